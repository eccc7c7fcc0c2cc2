package serve

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A hot board's updates come in batches, and the Machine would say the same of each. So it is asked about the first. If nothing
// is short, that one is a precedent, and those like it are logged behind it without being decoded. Only their request IDs are looked at.
// The marks among them follow it too (marks.go).
// They then make up bundles as they are applied (bundles.go).

// A precedent lasts until the period ends, or its partition logs or applies anything else.
type precedent struct {
	partition    *partition
	period       uint64
	end, applied clustermap.Seq
	likeness     command.Likeness
}

// notePrecedent is for a write that the Machine has admitted with room to spare, and that is logged next.
func (a *admission) notePrecedent(p *pending) {
	r, h := a.replica, a.replica.host
	if likeness, ok := p.Call.LikenessOf(p.Payload); ok {
		h.precedent = precedent{r, h.period.number, r.End().Seq + 1, r.Applied(), likeness}
	}
}

// followsPrecedent reports whether a request may be logged without any more checks. It takes the place of those from Prepare on.
func (a *admission) followsPrecedent(p *pending) bool {
	r, h := a.replica, a.replica.host
	last := &h.precedent
	if last.partition != r || last.period != h.period.number || last.end != r.End().Seq || last.applied != r.Applied() {
		return false
	}
	id, isLike := last.likeness.Matches(p.Payload)
	if p.stops != 0 || p.diskNeed != 0 || p.claim != nil || p.Lookup != nil || p.PopName != nil || a.mayMeetOthers(p) {
		return false
	}
	if !isLike {
		return a.isMarkBehindPrecedent(p)
	}
	return (id == nil || h.Machine.AdmitsID(r.id, id, h.Now())) && (p.Allowance == nil || p.ReserveReply(0))
}

// mayMeetOthers reports whether a lock, a waiter, a script's rerun or an earlier request of its connection could hold up a write.
func (a *admission) mayMeetOthers(p *pending) bool {
	if closed, _ := a.closedGate(); closed != nil || a.gate != nil && len(a.gate.fenced)+len(a.gate.patternReads) > 0 {
		return true
	}
	return a.waiters != nil || a.places != nil || a.rerun.lookup != nil || len(a.replica.inflight.offers) > 0 || a.followsHeldRun(p)
}

// logBehindPrecedent is logRequest for a request that followsPrecedent.
func (a *admission) logBehindPrecedent(p *pending) {
	a.propose(p, p.Payload)
	p.isHarmless = true
	a.lastWrite, a.lastPush, a.replica.host.precedent.end = p.at.Seq, p.at.Seq, p.at.Seq
	a.awaitCommit(p)
}
