package serve

import (
	"cmp"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// The log does not show whether a provisional take that is open at a cut had been answered by then. Its primary knows (P3).

// Ends adds the open takes to a node's part in a cut.
type Ends struct {
	*replica.Ends
	held    bool
	replied []repliedTake
}

// Ends notes where the log of each partition ends, if this node is its primary.
func (h *Host) Ends() *Ends {
	e := &Ends{Ends: h.Host.Ends()}
	e.noteReplied() // without a hold, this is the instant (C1)
	return e
}

// HoldEnds is Ends, and lets nothing after them commit until Resume. It returns nil during another hold.
func (h *Host) HoldEnds() *Ends {
	e := &Ends{Ends: h.Host.HoldEnds(), held: true}
	if e.Ends == nil {
		return nil
	}
	e.noteReplied()
	return e
}

// Check is [replica.Ends.Check]. After a hold, this is the cut's instant.
func (e *Ends) Check() {
	if e.held {
		e.noteReplied()
	}
	e.Ends.Check()
}

// A repliedTake is one whose reply may have left a primary by a cut's instant. Without a lock it stands for all of its partition's.
type repliedTake struct {
	partition clustermap.PartitionID
	lock      *twophase.Lock
	take      *openTake
}

// noteReplied must run at the cut's instant or after it, and before any entry past the ends is applied.
// A take that is open at the cut then has its lock, or has yet to be applied, and so to be answered.
func (e *Ends) noteReplied() {
	e.replied = nil
	for noted, stillLeads := range e.Replicas {
		r := partitionOf(noted)
		if !stillLeads || r.Busy() || r.Applied() < r.Marker() {
			e.replied = append(e.replied, repliedTake{partition: r.id})
			continue
		}
		// The leader knows every pop that it has released or inherited. In the middle of a long call it can't tell which have ended, which does no harm.
		for _, lock := range slices.SortedFunc(maps.Keys(r.lead.takes), byVersion) {
			if take := r.lead.takes[lock]; !take.isHeld && (r.running != nil || r.host.Machine.Blocks(r.id).Has(lock)) {
				e.replied = append(e.replied, repliedTake{r.id, lock, take})
			}
		}
	}
}

func byVersion(a, b *twophase.Lock) int { return cmp.Compare(a.Version, b.Version) }

// ExpectsVerdict reports whether the owner of a take has lately been given its reply, and has yet to say what became of it.
func (e *Ends) ExpectsVerdict() bool {
	return slices.ContainsFunc(e.replied, func(t repliedTake) bool {
		return t.take != nil && t.take.verdictAt == 0 && t.take.age < wantedPatience
	})
}

// Delivered yields the takes that are open at the cut, and whose clients may have had their replies by its instant.
// A nil lock stands for all of a partition's.
func (e *Ends) Delivered(yield func(clustermap.PartitionID, *twophase.Lock) bool) {
	for _, t := range e.replied {
		// A new primary may have learned since the cut that an inherited pop was never released.
		if (t.take == nil || !t.take.isDropped && !t.take.isHeld) && !yield(t.partition, t.lock) {
			return
		}
	}
}
