package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Answer is where a sealed replica's log ends.
type Answer struct {
	From       clustermap.Member
	End        clustermap.Position
	Unfit      bool                `cbor:",omitempty"`
	LogFrom    clustermap.Seq      `cbor:",omitempty"`
	Backlogged bool                `cbor:",omitempty"`
	PanickedAt clustermap.Position `cbor:",omitzero"`
	// IntactSince is the incarnation that the set names, if the sender's folder holds all that it wrote, and else the sender's own.
	IntactSince clustermap.Incarnation
}

// Failover is what is known of a partition between the end of its last active
// epoch and the next activation, over however many attempts. Nothing commits in
// that time (R10), so what one attempt learns holds for the next. A Failover is
// replaced, never changed, so it may be handed out.
type Failover struct {
	// Recorded holds the first answer of each incarnation that the in-sync set
	// names. It outlasts the epoch, since that process may restart before it can answer again.
	Recorded []Answer
	// Latest holds each replica's answer to the present epoch.
	Latest []Answer
	// Floor is the lowest found so far; nil until the answers suffice.
	Floor *clustermap.Position
	// Least is the highest answer of an inquest. A replica may have joined the set unseen, so no floor is lower.
	Least *Answer `cbor:",omitempty"`
	// BesideLeast lists the members that can't have been in one set with its sender, since they shared its machine.
	BesideLeast []clustermap.NodeID `cbor:",omitempty"`
	// Successor is the node that the last leader recommended.
	Successor clustermap.NodeID
	// Tried lists the leaders of the latest epochs, which others now get to precede.
	Tried []clustermap.Member
	// Rebuilt says that the set comes from a rebuild, so that its first member need not have been the primary.
	Rebuilt bool `cbor:",omitempty"`
	// Saved is what the rebuild's map said, if there was one.
	Saved *SavedSet `cbor:",omitempty"`
	// Doubted says that the set may not be the last, so that no floor is to be trusted (R15).
	Doubted bool `cbor:",omitempty"`
}

// withAnswers returns f with the answers counted that p's replicas gave in their current incarnations (R2).
func (f Failover) withAnswers(m *clustermap.Map, p *clustermap.Partition, answers []Answer) *Failover {
	f.Recorded, f.Latest = slices.Clone(f.Recorded), slices.Clone(f.Latest)
	for _, answer := range answers {
		if _, assigned := p.Replica(answer.From.Node); !assigned || !m.Current(answer.From) {
			continue
		}
		f.Latest = append(slices.DeleteFunc(f.Latest, answerOf(answer.From.Node)), answer)
		isMember := slices.Contains(p.InSync, answer.From) ||
			broken.Rule("R1 a restarted node answers for the recorded one") && holdsNode(p.InSync, answer.From.Node)
		if isMember && !slices.ContainsFunc(f.Recorded, answerOf(answer.From.Node)) {
			f.Recorded = append(f.Recorded, answer)
		}
	}
	// R6: each of three sets of answers is sure to include a log with every
	// committed entry. R8: each gives a floor, and reaching any floor is enough.
	f.lowerFloor(f.recordedAnswers(p.InSync[:1], 1))
	f.lowerFloor(f.recordedAnswers(p.Backups(), broken.If("R6 one backup's answer is enough", 1, p.SealingQuorum())))
	primaryHasAll := !failsOverWithinTheSet(m.Level) && (!f.Rebuilt || broken.Rule("R6 the first member of a rebuilt set passes for the primary"))
	f.lowerFloor(answersOfAll(p, primaryHasAll, f.Recorded, f.Latest))
	// A recorded answer may name an uncommitted tail that has since been lost with its disk.
	f.lowerFloor(answersOfAll(p, primaryHasAll, f.Latest, f.Recorded))
	if f.Least != nil && !broken.Rule("R15 an inquest asks only the set") {
		f.keepToInquest(m, p)
	}
	if instant, promoted := promotedFrom(m, p); promoted && f.Floor != nil && f.Floor.Less(instant) && !broken.Rule("S5 a replica that lacks the instant may lead") {
		f.Floor = &instant
	}
	return &f
}

// keepToInquest raises the floor to Least. That may be an uncommitted tail that has since been lost with its disk,
// so it gives way to the answers of all replicas, if no more than a quorum of copies are empty, that one included.
func (f *Failover) keepToInquest(m *clustermap.Map, p *clustermap.Partition) {
	empty, counted := 0, false
	for _, member := range p.InSync {
		if answer, _ := firstAnswer(member.Node, f.Latest); answer.EmptyFor(member) {
			empty++
			counted = counted || member.Node == f.Least.From.Node || slices.Contains(f.BesideLeast, member.Node)
		}
	}
	if !counted {
		empty++
	}
	least := f.Least.End
	if len(f.Latest) == len(p.Replicas) && empty <= m.LeastQuorum(p) && highest(f.Latest).End.Less(least) {
		least = highest(f.Latest).End
	}
	if f.Floor != nil && f.Floor.Less(least) {
		f.Floor = &least
	}
}

func answerOf(node clustermap.NodeID) func(Answer) bool {
	return func(a Answer) bool { return a.From.Node == node }
}

// recordedAnswers returns the lowest answers of so many of exactly these incarnations, or nil if too few have answered.
func (f *Failover) recordedAnswers(members []clustermap.Member, needed int) []Answer {
	answers := slices.DeleteFunc(slices.Clone(f.Recorded), func(a Answer) bool { return !holdsNode(members, a.From.Node) })
	if broken.Rule("R6 two answers of four backups are enough") {
		needed = min(needed, 2)
	}
	if broken.Rule("R6 all four backups must answer") {
		needed = len(members)
	}
	if len(answers) < needed || needed < 0 { // a standby's set may be smaller than a quorum
		return nil
	}
	slices.SortFunc(answers, func(a, b Answer) int { return a.End.Compare(b.End) })
	return answers[:needed]
}

// answersOfAll returns an answer from the node of each member, restarted or not.
// It returns nil if one is missing, or if those that are empty may have been the only holders of a
// committed entry. Backups alone never are (R3), which counts if the first member is known to be the primary.
func answersOfAll(p *clustermap.Partition, primaryHasAll bool, preferred, others []Answer) (answers []Answer) {
	members, empty := p.InSync, 0
	for _, member := range members {
		answer, ok := firstAnswer(member.Node, preferred, others)
		if !ok {
			return nil
		}
		if answer.EmptyFor(member) {
			empty++
		}
		answers = append(answers, answer)
	}
	if broken.Rule("R6 three copies of five may be empty") {
		empty -= int(p.ExtraQuorum)
	}
	if broken.Rule("R6 one copy of five may be empty") {
		empty *= p.Quorum()
	}
	if primaryIntact := primaryHasAll && !answers[0].EmptyFor(members[0]); !primaryIntact && broken.If("R6 two copies may be empty", empty > 2, empty > p.Quorum()) {
		return nil
	}
	return answers
}

// AnswerFor returns the answer that speaks for node in the search for a floor.
func (f *Failover) AnswerFor(node clustermap.NodeID) (Answer, bool) {
	return firstAnswer(node, f.Recorded, f.Latest)
}

func firstAnswer(node clustermap.NodeID, lists ...[]Answer) (Answer, bool) {
	for _, answers := range lists {
		if i := slices.IndexFunc(answers, answerOf(node)); i >= 0 {
			return answers[i], true
		}
	}
	return Answer{}, false
}

// EmptyFor reports whether the answer's disk came after the incarnation that the
// set names. Such a copy is empty, however much it holds by now (R7).
func (a Answer) EmptyFor(recorded clustermap.Member) bool {
	if broken.Rule("R7 a copy that holds anything is not empty") && a.End.Seq > 0 {
		return false
	}
	return a.IntactSince > recorded.Incarnation
}

func (f *Failover) lowerFloor(sufficient []Answer) {
	if len(sufficient) == 0 {
		return
	}
	if floor := highest(sufficient).End; f.Floor == nil || floor.Less(*f.Floor) {
		f.Floor = &floor
	}
}

func highest(answers []Answer) Answer {
	best := answers[0]
	for _, answer := range answers[1:] {
		if best.End.Less(answer.End) {
			best = answer
		}
	}
	return best
}

// standing returns the answers to this epoch whose senders are still there, and fit to serve.
func (f *Failover) standing(m *clustermap.Map) []Answer {
	return slices.DeleteFunc(slices.Clone(f.Latest), func(a Answer) bool { return a.Unfit || !m.Current(a.From) })
}

// MayLead reports whether member is sealed in this epoch, and at or above the floor (R8).
// A damaged copy may lead only if the fit ones are all below the floor. It never
// serves: it passes its log to one of them, and resigns. So that log must reach back to one.
func (f *Failover) MayLead(m *clustermap.Map, member clustermap.Member) bool {
	reachesFloor := func(a Answer) bool {
		return f.Floor != nil && (!a.End.Less(*f.Floor) || broken.Rule("R8 a replica below the floor may lead"))
	}
	if broken.Rule("R8 a long log of an old epoch reaches the floor") {
		reachesFloor = func(a Answer) bool { return f.Floor != nil && a.End.Seq >= f.Floor.Seq }
	}
	i := slices.IndexFunc(f.Latest, func(a Answer) bool { return a.From == member })
	if f.Doubted || i < 0 || !m.Current(member) || !reachesFloor(f.Latest[i]) {
		return false
	}
	fit := f.standing(m)
	canBeFed := func(a Answer) bool { return a.End.Seq+1 >= f.Latest[i].LogFrom }
	return !f.Latest[i].Unfit || slices.ContainsFunc(fit, canBeFed) && !slices.ContainsFunc(fit, reachesFloor)
}

// Best returns the answer that a forced recovery would go on from: the highest
// from a fit replica that is up.
func (f *Failover) Best(m *clustermap.Map) (Answer, bool) {
	present := slices.DeleteFunc(f.standing(m), func(a Answer) bool { return m.Node(a.From.Node).Down })
	if len(present) == 0 {
		return Answer{}, false
	}
	return highest(present), true
}
