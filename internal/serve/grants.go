package serve

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A committed entry can't be refused because one replica's disk is full. So the primary logs a grant, which says how
// much the partition's writes may store, and every replica enforces that alike.
//
// A write that exceeds the grant changes nothing, and stops the log: the writes behind it are skipped too, which keeps
// each connection's order. The primary then starts them all again. The first claims its space from every replica, and
// either gets a larger grant or is refused.

// awaitsDiskSpace reports whether a prepared write should wait for space that will soon be free.
// It stops waiting early enough to be refused for want of space, and not to time out.
func (a *admission) awaitsDiskSpace(p pending) bool {
	r := a.replica
	h, c := r.host, p.Call
	c.DiskNeed, c.Stops = p.diskNeed, p.stops
	onlyAdds := c.MayGrow && c.DiskNeed == 0 && len(c.Streaming) == 0 && !c.IsLong() // like most writes, which are spared the question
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

// restartOverGrant is called for an entry that has stopped the log. It logs that entry's request again if it can, and
// holds those that were skipped behind it.
func (a *admission) restartOverGrant(c *runningCall) {
	r := a.replica
	p, decoded := c.pending, c.call
	c.Request = nil
	if p.Request != nil { // decoding a long call again would keep the core
		p.Call, r.opened.Front().Call = decoded, nil
		decoded.Committed, decoded.Crowded = false, false
		p.diskNeed, p.stops = max(p.diskNeed, decoded.DiskNeed), p.stops+1
		p.arrived, p.claim, decoded.DiskPromised = r.host.now, nil, 0
		if p.Lookup != nil {
			p.Lookup.After = r.End().Seq
		}
		// One that has stopped for a lock or an answer has nothing to claim.
		if p.diskNeed > 0 && r.lead != nil {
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

// restartBehindRefusal follows an entry whose refusal has stopped the partition: a resend, or a script.
// Of the writes that are skipped, those that were declared to follow it are refused, and the others are logged again.
func (a *admission) restartBehindRefusal(c *runningCall) {
	if c.Request != nil && c.Declared {
		c.NoteRefusal()
	}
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

// mayLogAgain reports whether a write that has stopped the log can go straight back into it. It then does so even if its
// client has abandoned it, just as it would have run had the grant been enough. Otherwise a long write could never run
// through a gateway, which cancels every write at its timeout.
func (a *admission) mayLogAgain(p pending) bool {
	r := a.replica
	canCommit := r.Serving() && r.HasWorkingQuorum()
	return canCommit && !p.Lookup.IsOpen() && !p.IsOutOfTurn() && !a.waitsForTime(p) && !a.awaitsDiskSpace(p)
}

// isBeingPromised reports whether a held write waits only for the first answers to its claim. It is then about to be
// logged again, so it is not dropped for having been abandoned. mayLogAgain says why.
func (r *partition) isBeingPromised(p *pending) bool {
	return r.AwaitsFirstAnswers(p.claim) && r.Serving() && r.HasWorkingQuorum()
}
