package serve

import (
	"cmp"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// The log does not show whether a provisional pop that is open at a cut had been answered by then. Its primary knows (P3).

// Ends adds the open pops to a node's part in a cut.
type Ends struct {
	*replica.Ends
	held    bool
	replied []repliedPop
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

// A repliedPop is one whose reply may have left a primary by a cut's instant. Without a lock it stands for all of its partition's.
type repliedPop struct {
	partition clustermap.PartitionID
	lock      *twophase.Lock
	pop       *openPop
}

// noteReplied must run at the cut's instant or after it, and before any entry past the ends is applied.
// A pop that is open at the cut then has its lock, or has yet to be applied, and so to be answered.
func (e *Ends) noteReplied() {
	e.replied = nil
	for noted, stillLeads := range e.Replicas {
		r := partitionOf(noted)
		if !stillLeads || r.Busy() || r.Applied() < r.Marker() {
			e.replied = append(e.replied, repliedPop{partition: r.id})
			continue
		}
		// The leader knows every pop that it has released or inherited. In the middle of a long call it can't tell which have ended, which does no harm.
		for _, lock := range slices.SortedFunc(maps.Keys(r.lead.pops), byVersion) {
			if pop := r.lead.pops[lock]; !pop.isHeld && (r.running != nil || r.host.Machine.Blocks(r.id).Has(lock)) {
				e.replied = append(e.replied, repliedPop{r.id, lock, pop})
			}
		}
	}
}

func byVersion(a, b *twophase.Lock) int { return cmp.Compare(a.Version, b.Version) }

// ExpectsVerdict reports whether the owner of a pop has lately been given its reply, and has yet to say what became of it.
func (e *Ends) ExpectsVerdict() bool {
	return slices.ContainsFunc(e.replied, func(t repliedPop) bool {
		return t.pop != nil && t.pop.verdictAt == 0 && t.pop.age < wantedPatience
	})
}

// Delivered yields the pops that are open at the cut, and whose clients may have had their replies by its instant.
// A nil lock stands for all of a partition's.
func (e *Ends) Delivered(yield func(clustermap.PartitionID, *twophase.Lock) bool) {
	for _, t := range e.replied {
		// A new primary may have learned since the cut that an inherited pop was never released.
		if (t.pop == nil || !t.pop.isDropped && !t.pop.isHeld) && !yield(t.partition, t.lock) {
			return
		}
	}
}
