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
	replied map[*partition]*repliedPops
}

// Ends notes where the log of each partition ends, if this node is its primary.
func (h *Host) Ends() *Ends {
	h.yieldIfQuiet()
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

// repliedPops are those of a partition whose replies may have left a primary by a cut's instant.
type repliedPops struct {
	// isKnown is false while they may be any.
	isKnown bool
	pops    []repliedPop
}

type repliedPop struct {
	lock *twophase.Lock
	*openPop
}

// noteReplied must run at the cut's instant or after it, and before any entry past the ends is applied.
// A pop that is open at the cut then has its lock, or has yet to be applied, and so to be answered.
func (e *Ends) noteReplied() {
	e.replied = map[*partition]*repliedPops{}
	for r := range e.leaders {
		switch l := r.lead; {
		case l == nil, r.Busy():
			e.replied[r] = new(repliedPops)
		case r.Applied() < r.Marker(): // it has answered none, so they are those that it is about to inherit
			l.inheritance = cmp.Or(l.inheritance, new(repliedPops))
			e.replied[r] = l.inheritance
		default:
			e.replied[r] = r.repliedPops()
		}
	}
}

// leaders yields the partitions that still lead. The end of any other is not confirmed, so its successor speaks for it.
func (e *Ends) leaders(yield func(*partition) bool) {
	for noted, stillLeads := range e.Replicas {
		if stillLeads && !yield(partitionOf(noted)) {
			return
		}
	}
}

// repliedPops returns those that the leader has released or inherited. In the middle of a long call it can't tell which have ended, which does no harm.
func (r *partition) repliedPops() *repliedPops {
	replied := &repliedPops{isKnown: true}
	for _, lock := range slices.SortedFunc(maps.Keys(r.lead.pops), byVersion) {
		if pop := r.lead.pops[lock]; !pop.isHeld && (r.running != nil || r.host.Machine.Blocks(r.id).Has(lock)) {
			replied.pops = append(replied.pops, repliedPop{lock, pop})
		}
	}
	return replied
}

// noteInheritance tells the cuts that came before the marker was applied which pops were open then.
func (r *partition) noteInheritance() {
	if l := r.lead; l.inheritance != nil {
		*l.inheritance, l.inheritance = *r.repliedPops(), nil
	}
}

func byVersion(a, b *twophase.Lock) int { return cmp.Compare(a.Version, b.Version) }

// ExpectsVerdict reports whether a short wait may show that some reply was not delivered: a primary has yet
// to find its pops, or the owner of one has lately been given its reply, and has yet to say what became of it.
func (e *Ends) ExpectsVerdict() bool {
	isAwaited := func(pop repliedPop) bool { return pop.verdictAt == 0 && pop.age < wantedPatience }
	for r := range e.leaders {
		if replied := e.replied[r]; !replied.isKnown || slices.ContainsFunc(replied.pops, isAwaited) {
			return true
		}
	}
	return false
}

// Delivered yields the pops that are open at the cut, and whose clients may have had their replies by its instant.
// A nil lock stands for all of a partition's.
func (e *Ends) Delivered(yield func(clustermap.PartitionID, *twophase.Lock) bool) {
	for r := range e.leaders {
		replied := e.replied[r]
		if !replied.isKnown && !yield(r.id, nil) {
			return
		}
		for _, pop := range replied.pops {
			// A new primary may have learned since the cut that an inherited pop was never released.
			if !pop.isDropped && !pop.isHeld && !yield(r.id, pop.lock) {
				return
			}
		}
	}
}
