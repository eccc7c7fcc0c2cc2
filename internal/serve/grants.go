package serve

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A write that exceeds its partition's disk grant changes nothing, and neither do the writes that are in the
// log behind it. The primary starts them all again, in order, and the Machine gives the first a larger grant or refuses it.

// awaitsDiskSpace reports whether a prepared write should wait for space that will soon be free.
// It stops waiting early enough to be refused for want of space, and not to time out.
func (a *admission) awaitsDiskSpace(p pending) bool {
	r := a.replica
	h, c := r.host, p.Call
	c.DiskNeed, c.Stops = p.diskNeed, p.stops
	onlyAdds := c.MayGrow && c.DiskNeed == 0 && len(c.Streaming) == 0 // like most writes, which are spared the question
	if onlyAdds {
		return false
	}
	c.Backups = r.FollowersCapacity()
	late := h.now-p.arrived >= h.tuning.Hold/2
	if !late && h.Machine.AwaitsDiskSpace(r.id, c) {
		r.EndClaim(p.claim, 0)
		return true
	}
	if p.claim == nil {
		return false
	}
	promised, wait := r.Pursue(p.claim, func() call.DiskClaim { return h.Machine.DiskClaimOf(c) }, late)
	c.DiskPromised = cmp.Or(promised, call.DiskDenied)
	return wait
}

// restartOverGrant follows the entry that has exceeded the grant.
func (a *admission) restartOverGrant(c *runningCall) {
	r := a.replica
	p, decoded := c.pending, c.call
	c.Request = nil
	if p.Request != nil { // decoding a long call again would keep the core
		p.Call, r.opened.Front().Call = decoded, nil
		decoded.Committed, decoded.Crowded = false, false
		p.diskNeed, p.stops = max(p.diskNeed, decoded.DiskNeed), p.stops+1
		p.arrived, p.claim, decoded.DiskPromised = r.host.now, nil, 0
		if p.Census != nil {
			p.Census.After = r.End().Seq
		}
		// One that has stopped for a lock or an answer has nothing to claim.
		if p.diskNeed > 0 && r.lead != nil && r.LoggedLevel() >= clustermap.Level5 {
			p.claim = new(replica.Claim)
		}
	}
	r.endEntry(c)
	skipped := a.takeSkipped()
	switch {
	case p.Request == nil:
		a.holdAgain(skipped)
	case a.mayLogAgain(p) && a.judgeLocks(&p, true) == twophase.Pass:
		a.holdAgain(skipped)
		a.startWrite(p)
	default:
		a.holdAgain(append(skipped, p))
	}
}

// restartBehindRefusal follows an entry whose refusal has stopped the partition, as happens only at Level5.
func (a *admission) restartBehindRefusal(c *runningCall) {
	a.replica.endEntry(c)
	a.holdAgain(a.takeSkipped())
}

// takeSkipped returns the writes that are in the log behind a stop. It must be called
// as the stop is applied: a write that is logged any later comes with a grant, and runs.
func (a *admission) takeSkipped() []pending {
	r := a.replica
	skipped := slices.Clone(r.inflight.writes.Items())
	r.inflight.writes.Truncate(0)
	for i := range skipped {
		skipped[i].arrived = r.host.now
	}
	for f := range a.held.all { // a flow that is held anew would otherwise forget that it has been moving
		first := f.requests.Front()
		first.arrived = max(first.arrived, f.movedAt)
	}
	a.noteSkippedSteps(skipped)
	if r.lead != nil {
		r.lead.restartedAt = r.End().Seq
	}
	return skipped
}

// mayLogAgain reports whether a write can go straight back into the log. It then does so even if it has been abandoned,
// as it would have run the first time. A gateway cancels every write at its timeout, and a long one could otherwise never run.
func (a *admission) mayLogAgain(p pending) bool {
	r := a.replica
	canCommit := r.Serving() && r.HasWorkingQuorum()
	return canCommit && !p.Census.IsOpen() && !p.IsOutOfTurn() && !a.waitsForTime(p) && !a.awaitsDiskSpace(p)
}

// outrunsRestart lets the log run only as far ahead as it has been applied since writes were last
// started again. So a pipeline in which every write exceeds the grant is not logged once for each.
func (w *window) outrunsRestart(unapplied clustermap.Seq) bool {
	r := w.replica
	return r.lead.restartedAt != 0 && r.Applied() < r.lead.restartedAt+unapplied
}

// isBeingPromised reports whether a held write waits only for the first answers to its claim. It is
// then as good as back in the log, so it is not dropped for having been abandoned. mayLogAgain says why.
func (r *partition) isBeingPromised(p *pending) bool {
	return r.AwaitsFirstAnswers(p.claim) && r.Serving() && r.HasWorkingQuorum()
}
