package serve

import (
	"math"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// This file has provisional pops wait for their keys. Package twophase has their rules.

// longestDoubt is how long a patient request waits to learn the fate of its entry.
const longestDoubt = 5 * time.Minute

// judgePop makes a prepared pop final if the replicas could not lock for it, and a script provisional if it is likely to pop.
func (a *admission) judgePop(p *pending) {
	r := a.replica
	switch {
	case p.PopName == nil && p.TrialName == nil:
	case len(p.Payload) > twophase.MaxPopBytes || r.host.Machine.ReplyBytes(r.id, p.Call) > twophase.MaxVoteBytes:
		p.PopName, p.TrialName = nil, nil
	case p.PopName == nil && a.isLikelyToPop(p.Call):
		p.PopName = p.TrialName
	}
	p.isOnTrial = p.TrialName != nil && r.LoggedLevel() >= clustermap.Level7
}

// stackLimit returns how many provisional pops may hold a key, with this one as the last.
// A simple pop that would find its keys drained by those before it waits outside the log.
func (a *admission) stackLimit(p *pending) int {
	r := a.replica
	if p.PopName == nil || r.LoggedLevel() < clustermap.Level6 {
		return 0
	}
	// Any other request waits for a whole stack, which takes a commit for each pop. A long line needs a high one, since it is seldom reviewed.
	const waitersPerPlace = 16
	height := min(r.host.tuning.Stack+a.held.locked.Len()/waitersPerPlace, twophase.MostStacked)
	cmd := &p.Call.Commands[0]
	if p.Call.IsBlock || !cmd.IsPoll() || p.followsPush {
		return height
	}
	elements := 0
	for i := 0; i < cmd.SourceCount() && elements < height; i++ {
		elements += r.host.Machine.Stock(r.id, cmd.KeyAt(i)).Elements
	}
	return min(elements, height)
}

// putsOffReview reports whether a long line of pops has been reviewed so lately that another look would take much of the core's time.
// A later step does it then, or the next tick.
func (a *admission) putsOffReview() bool {
	const shortLine, pausePerWaiter = 256, 5 * time.Microsecond
	l, now, length := a.replica.lead, a.replica.host.now, a.held.locked.Len()
	if length <= shortLine || l == nil || len(l.pops) == 0 {
		return false
	}
	if now-a.held.reviewedAt < time.Duration(length)*pausePerWaiter {
		a.retryHeld = true
		return true
	}
	a.held.reviewedAt = now
	return false
}

// leavesSlowLine reports whether a pop has waited for its key, and the log has room for a slow commit's work.
// The verdicts on the last stack may be filling the window, and a pop that missed its commit would find the key locked again.
func (a *admission) leavesSlowLine(p *pending) bool {
	r := a.replica
	hasRoom := time.Duration(r.End().Seq-r.Applied())*r.window.entryCost < mostAhead
	return p.PopOwner != nil && p.Call != nil && r.host.now-p.arrived >= briefWait && hasRoom
}

// popsForSilentGateway reports whether a waiter is to be sent away instead of taking anything.
func (p *pending) popsForSilentGateway() bool {
	return p.PopName != nil && p.Wait != nil && p.Wait.IsSilent != nil && p.Wait.IsSilent()
}

// needsNoStoredNull reports whether a gateway's pop that finds nothing may leave its request ID unused. If a lost attempt
// turns up later, the gateway declines its reply and it is withdrawn. That is not so on the link of blocking commands.
func (p *pending) needsNoStoredNull() bool {
	return p.PopName != nil && !p.Call.Commands[0].Spec.Is(command.Blocks)
}

// hasOwnLock reports whether a request asks again for the reply of a pop that has yet to get its verdict.
func (a *admission) hasOwnLock(p *pending) bool {
	return a.replica.host.Machine.Blocks(a.replica.id).LockOfPop(&p.Call.Call) != nil
}

// namesOfOpenPops stands in for hasOwnLock where many requests wait. It is nil unless some do.
func (a *admission) namesOfOpenPops() (names map[string]bool) {
	if a.held.locked.Len() > 1 {
		names = map[string]bool{}
		for _, lock := range a.replica.host.Machine.Blocks(a.replica.id).Locks() {
			if lock.IsPop {
				names[string(lock.Attempt)] = true
			}
		}
	}
	return names
}

// notePop follows the logging of a provisional pop.
func (a *admission) notePop(p *pending) {
	visitor := a.visitor(p, true)
	a.currentGate().NoteLogged(p.at.Seq, &visitor)
	a.gate.lastPop = p.at.Seq
	a.noteFenced(p)
	a.replica.AnnounceReleases(replica.PopSet{})
	a.replica.lead.heat.locking++
}

// skipsVerdict answers a step that says a pop was delivered, if that has no lock. A gateway does not know which ones were final.
func (a *admission) skipsVerdict(p pending) (skipped bool) {
	r, step := a.replica, p.Call.Step
	if step.Kind != twophase.Finish || !step.Commit || !requestid.IsProvisional(step.Attempt) || r.host.Machine.Blocks(r.id).LockOf(step) != nil {
		return false
	}
	p.Reply.Body = resp.AppendBulk(p.Reply.Body, (&twophase.Answer{Outcome: twophase.Done}).AppendTrailer(nil))
	r.host.finish(p.Request, call.Done)
	return true
}

// rankOfLocked returns how to order the flows that wait for locks. While any is a provisional pop, that is by place.
func (a *admission) rankOfLocked() func(*flow) int64 {
	if !slices.ContainsFunc(a.held.locked.Items(), func(f *flow) bool { return f.requests.Front().PopName != nil }) {
		return (*flow).rank
	}
	return func(f *flow) int64 { return a.placeInLine(f.requests.Front()) }
}

// placeInLine orders the requests for a key that provisional pops keep busy. They go in the order in which they came.
// But a call that needs no verdict goes ahead. It does so at once if it removes nothing,
// or if it is a step, whose block may be keeping other slots locked. Prepares alternate with the pops, which they would starve.
func (a *admission) placeInLine(p *pending) int64 {
	const firstOfPrepares = math.MinInt64 / 2
	switch {
	case p.Write && p.Wait != nil:
		return int64(p.Wait.Began)
	case p.PopName != nil, !isCommand(p.Call):
	case p.Call.Step != nil && p.Call.Step.Kind == twophase.Prepare:
		if a.gate.lastPrepare < a.gate.lastPop {
			return firstOfPrepares + (&twophase.Visitor{Step: p.Call.Step}).Rank()
		}
	case p.Call.Step != nil, !mayRemove(p.Call), a.replica.host.now-p.arrived >= briefWait:
		return math.MinInt64
	}
	return int64(p.arrived)
}

func mayRemove(c *call.Call) bool {
	return slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.MayRemove() })
}

// isPatient reports whether a logged write is kept until its fate is known, although its time is over.
// A pop that is final always is, since UNKNOWN could not withdraw it.
func (h *Host) isPatient(p pending) bool {
	return h.canWait(p) && (!p.Impatient.Load() || p.Removes && p.PopName == nil)
}

// canWait reports whether a logged write may have removed data for a client that is still there, and can't ask for it again.
func (h *Host) canWait(p pending) bool {
	return (p.Removes || p.MayPop) && !p.Abandoned.Load() && h.now-p.started < longestDoubt
}

// isInMovingLine reports whether a flow's first request waits for pops, which are being delivered.
// One key passes only a pop in each commit, so thousands of workers wait for seconds with nothing wrong.
func (a *admission) isInMovingLine(f *flow) bool {
	r, first := a.replica, f.requests.Front()
	if l, now := r.lead, r.host.now; l == nil || l.deliveredAt == 0 || now-l.deliveredAt >= wantedPatience+stillQueue || now-f.movedAt >= longestDoubt {
		return false
	}
	if first.PopName != nil || !isCommand(first.Call) {
		return first.PopName != nil
	}
	key, _ := first.Call.FirstKey()
	lock := r.host.Machine.Blocks(r.id).LockOn(key)
	return lock != nil && lock.IsPop
}
