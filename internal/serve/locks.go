package serve

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file has requests wait for the locks of blocks across slots. The Machine enforces them.

// A lockGate is the gate of one epoch.
type lockGate struct {
	twophase.Gate
	epoch clustermap.Epoch
	// roaming has the logged reads that may meet a lock on a key that they don't name, oldest first. Such a
	// read starts again, so what follows it on its connection stays out of the log until it has been applied.
	roaming []roamingRead
	// fenced has the provisional takes and the fenced scripts in the log, oldest first.
	fenced []fencedEntry
	// isReviewDue says that keys have been freed since the requests that wait were last looked at.
	isReviewDue bool
	// lastTake and lastPrepare are the latest of each in the log.
	lastTake, lastPrepare clustermap.Seq
}

type roamingRead struct {
	seq          clustermap.Seq
	conn, number uint64
}

// noteLoggedRead follows the logging of a request that does not write.
func (a *admission) noteLoggedRead(p *pending) {
	if slices.ContainsFunc(p.Call.Commands, func(cmd command.Command) bool { return cmd.Spec.Is(command.FollowsPatterns) }) {
		a.currentGate()
		a.gate.roaming = append(a.gate.roaming, roamingRead{p.at.Seq, p.Conn, p.Number})
	}
}

// endRoaming follows the applying of an entry.
func (a *admission) endRoaming() {
	for a.gate != nil && len(a.gate.roaming) > 0 && a.gate.roaming[0].seq <= a.replica.Applied() {
		a.gate.roaming, a.retryHeld = a.gate.roaming[1:], true
	}
}

func (a *admission) followsRoamingRead(p *pending) bool {
	if a.gate == nil || a.gate.epoch != a.replica.Epoch() {
		return false
	}
	return slices.ContainsFunc(a.gate.roaming, func(read roamingRead) bool { return read.conn == p.Conn && p.Follows(read.number) })
}

// unorder takes a step or a waiter out of its connection's order, so that it does not hold up the request that it waits for.
func unorder(request *call.Request, ticket uint64) {
	const noConnection = 1 << 63
	request.Conn, request.Behind = noConnection|ticket, false
	request.Refusals, request.Since, request.Declared, request.InRuns = nil, request.Number, false, false
}

// flowKey names the flow in which a request is held: that of its connection. But a run of Tallow's own client waits
// for a lock or in a longWait by itself, since the connection has the requests of many other callers, perhaps for the hot board.
func flowKey(request *call.Request, why obstacle) uint64 {
	const ofRun = 1 << 62
	if !why.holdsOnlyRun() || !request.InRuns {
		return request.Conn
	}
	return ofRun | (request.Conn<<32 + request.Since)
}

// followsHeldRun reports whether an earlier request of the same run waits in a flow of its own.
func (a *admission) followsHeldRun(p *pending) bool {
	if a.held.Len() == 0 || !p.InRuns {
		return false
	}
	run := a.held.flows[flowKey(p.Request, lockedKey)]
	return run != nil && run.requests.Front().ticket < p.ticket
}

// settles reports whether a request is a step that frees locks. It goes ahead of held requests, and is never shed.
func settles(request *call.Request) bool {
	return request.Write && twophase.KindOf(request.Payload).Settles()
}

// passesWindow reports whether a request may be logged although the window is closed.
func (a *admission) passesWindow(p *pending) bool {
	r := a.replica
	return (settles(p.Request) || a.leavesSlowLine(p)) && r.HasWorkingQuorum() && r.End().Seq-r.Applied() < mostWindow && !r.FillsTail()
}

// closedGate returns the gate and the partition's locks, or nil if any call would pass.
func (a *admission) closedGate() (*twophase.Gate, *twophase.Records) {
	r := a.replica
	records := r.host.Machine.Blocks(r.id)
	if a.gate == nil && !records.HasLocks() {
		return nil, nil
	}
	gate := a.currentGate()
	if a.held.Len() == 0 {
		gate.Review()
	}
	if gate.IsOpen(records, r.Applied()) {
		return nil, nil
	}
	return gate, records
}

func (a *admission) currentGate() *twophase.Gate {
	if epoch := a.replica.Epoch(); a.gate == nil || a.gate.epoch != epoch {
		a.gate = &lockGate{epoch: epoch}
	}
	return &a.gate.Gate
}

func (a *admission) visitor(p *pending, logged bool) twophase.Visitor {
	h, c := a.replica.host, p.Call
	now := h.Now()
	arrived := now - (h.now - p.arrived).Milliseconds()
	return twophase.Visitor{
		Call: &c.Call, Step: c.Step, Take: p.Take, MayStack: a.mayStack(p),
		Met: c.LockedKey, Found: c.FoundLocks, Logged: logged, Arrived: arrived, Now: now,
	}
}

func isCommand(c *call.Call) bool {
	return c != nil && c.Kind == call.Command && c.Decoded() && c.Decode() == nil
}

// judgeLocks returns the gate's verdict on a prepared request.
func (a *admission) judgeLocks(p *pending, logged bool) twophase.Verdict {
	gate, records := a.closedGate()
	if gate == nil || p.IsProbe || !isCommand(p.Call) {
		return twophase.Pass
	}
	visitor := a.visitor(p, logged)
	if a.gate.isReviewDue && logged && p.Call.Step == nil && gate.IsWanted(&visitor) {
		return twophase.Hold // or it would pass those who have waited
	}
	verdict := gate.Judge(records, &visitor)
	p.Call.FoundLocks = visitor.Found
	return verdict
}

// start is the end of dispatch, for a request that only a lock or the room for its reply can still hold up.
func (a *admission) start(p pending, logged bool) obstacle {
	r, h := a.replica, a.replica.host
	if a.followsHeldRun(&p) || a.followsFenced(&p) {
		return lockedKey
	}
	if a.followsRoamingRead(&p) {
		return awaitsEarlier
	}
	a.summonGathered(&p)
	if a.yieldsToWaiters(&p) {
		return lockedKey
	}
	a.judgeTake(&p)
	switch verdict := a.judgeLocks(&p, logged); {
	case verdict == twophase.Hold:
		return lockedKey
	case verdict == twophase.Refuse:
		p.Reply.Body = resp.AppendBulk(p.Reply.Body, (&twophase.Answer{Outcome: twophase.Locked}).AppendTrailer(nil))
		h.finish(p.Request, call.Done)
	case p.Write && p.Allowance != nil && !p.ReserveReply(h.Machine.ReplyBytes(r.id, p.Call)):
		return noMemory
	case logged || verdict == twophase.PassThroughLog:
		a.startWrite(p)
	default:
		if a.startRead(p); a.readMetLock {
			a.readMetLock = false
			a.retry() // its Finish may be in the log already
			if p.Call.LockedKey == nil && p.Census != nil {
				return a.held.longWaitIfRoom()
			}
			return lockedKey
		}
	}
	return none
}

// noteStep follows the logging of a step. A Finish lets the next in line be logged right behind it.
func (a *admission) noteStep(p *pending) {
	visitor := a.visitor(p, true)
	a.currentGate().NoteLogged(p.at.Seq, &visitor)
	if kind := visitor.Step.Kind; kind == twophase.Prepare || kind == twophase.Finish {
		a.replica.lead.heat.locking++
	}
	if visitor.TakesLock() {
		a.gate.lastPrepare = p.at.Seq
	}
	if visitor.Step.Kind == twophase.Finish {
		a.lastFinish, a.gate.isReviewDue = p.at.Seq, a.held.locked.Len() > 0
	}
	a.wakeAfter(visitor.Step)
}

// noteSkippedSteps follows a stop of the log. The steps that free locks go back into it first. Behind
// a write that meets one of those locks they would be skipped again, and so on for ever.
func (a *admission) noteSkippedSteps(skipped []pending) {
	if a.gate != nil {
		a.gate.NoteStop()
	}
	for i := range skipped {
		if settles(skipped[i].Request) {
			skipped[i].ticket = 0
		}
	}
}

// FollowsClosely has a backup apply a Finish together with its Prepare, while the lock is in the
// processor's cache. It would have waited for the next append to apply the Finish anyway.
func (application) FollowsClosely(payload []byte) bool {
	return twophase.KindOf(payload) == twophase.Finish
}

// wakeAfter follows the logging of a step, and its applying.
func (a *admission) wakeAfter(step *twophase.Step) {
	if step.Kind == twophase.Finish && a.held.locked.Len() > 0 {
		a.retry()
	}
}

// reviewLocked makes those flows ready whose turn at their keys has come.
func (a *admission) reviewLocked() {
	r, q := a.replica, &a.held
	gate, records := a.currentGate(), r.host.Machine.Blocks(r.id)
	gate.Review()
	gate.IsOpen(records, r.Applied())
	rank := a.rankOfLocked()
	for _, f := range q.locked.Items() {
		f.place = rank(f)
	}
	slices.SortStableFunc(q.locked.Items(), func(f, g *flow) int { return cmp.Compare(f.place, g.place) })
	lines := a.countTakes()
	a.gate.isReviewDue = false
	for range q.locked.Len() {
		f := q.locked.Pop()
		if p := f.requests.Front(); r.Serving() && isCommand(p.Call) {
			visitor := a.visitor(p, p.Write)
			line := lines[string(firstKey(p.Call))]
			if a.stops(line, p) || a.yieldsToWaiters(p) || gate.Judge(records, &visitor) == twophase.Hold {
				q.locked.Push(f)
				continue
			}
			if visitor.TakesLock() {
				gate.Reserve(&visitor)
			} else if p.Take != nil {
				a.letTake(f, line)
			}
		}
		q.ready.Push(f)
	}
}

func (f *flow) rank() int64 {
	var visitor twophase.Visitor
	if c := f.requests.Front().Call; c != nil {
		visitor.Step = c.Step
	}
	return visitor.Rank()
}

// holdLockedRead follows a read that has met a lock on a key that it does not name. atOnce says that start is still under way.
func (a *admission) holdLockedRead(c *runningCall, atOnce bool) {
	r, p := a.replica, c.pending
	if c.entry == nil && atOnce {
		a.readMetLock = true
		return
	}
	if c.entry != nil {
		key := c.call.LockedKey
		c.Request = nil
		r.endEntry(c)
		follows := func(later pending) bool { return later.Conn == p.Conn && later.Follows(p.Number) }
		if c.inDoubt || slices.ContainsFunc(r.inflight.writes.Items(), follows) { // it can no longer run before those
			r.inflight.giveUp(p)
			return
		}
		p.DiscardReply()
		r.host.callOf(p.Request).LockedKey = key
	}
	a.holdFirst(p)
	a.retry()
}

// lockHeat says whether a partition takes so many writes that a block should not lock its keys.
// Entries that take or free locks are left out, or blocks alone could make it so.
type lockHeat struct {
	tooHotToLock bool
	// The present measurement began at since, when the log ended at end. locking counts its entries that are left out.
	since        time.Duration
	end, locking clustermap.Seq
}

// measure takes the end of the log about once a sweep.
func (t *lockHeat) measure(now time.Duration, end clustermap.Seq, tuning *Tuning) {
	if elapsed := now - t.since; elapsed >= tuning.Sweep/2 {
		isHot := t.since != 0 && float64(end-t.end-t.locking)/elapsed.Seconds() >= tuning.HotRate
		*t = lockHeat{tooHotToLock: isHot, since: now, end: end}
	}
}
