package serve

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A transaction across slots locks its keys, from its Prepare step to its Finish. The Machine enforces the locks. This
// file keeps requests for locked keys waiting outside the log, and lets them go in the order that [twophase.Gate] gives.

// A lockGate is what a primary knows, in one epoch, of the locks that its unapplied entries will take or free.
type lockGate struct {
	twophase.Gate
	epoch clustermap.Epoch
	// patternReads has the logged reads that follow patterns to keys which they don't name, as SORT ... BY does, oldest
	// first. Such a read may meet a lock and have to start again. So what follows it on its connection stays out of the log
	// until it has been applied.
	patternReads []patternRead
	// fenced has the provisional pops and the fenced scripts in the log, oldest first.
	fenced []fencedEntry
	// isReviewDue says that keys have been freed since the requests that wait were last looked at.
	isReviewDue bool
	// expectsPops says that the last review kept requests behind pops that it let go. If one finds its key empty, they need another.
	expectsPops bool
	// judged is the ticket of the last request that the gate has seen, and judgedKey the hash of its first key.
	judged, judgedKey uint64
	// lastPop and lastPrepare are the latest of each in the log.
	lastPop, lastPrepare clustermap.Seq
}

type patternRead struct {
	seq          clustermap.Seq
	conn, number uint64
}

// noteLoggedRead follows the logging of a request that does not write.
func (a *admission) noteLoggedRead(p *pending) {
	if slices.ContainsFunc(p.Call.Commands, func(cmd command.Command) bool { return cmd.Spec.Is(command.FollowsPatterns) }) {
		a.currentGate()
		a.gate.patternReads = append(a.gate.patternReads, patternRead{p.at.Seq, p.Conn, p.Number})
	}
}

// endPatternReads follows the applying of an entry.
func (a *admission) endPatternReads() {
	for a.gate != nil && len(a.gate.patternReads) > 0 && a.gate.patternReads[0].seq <= a.replica.Applied() {
		a.gate.patternReads, a.retryHeld = a.gate.patternReads[1:], true
	}
}

func (a *admission) followsPatternRead(p *pending) bool {
	if a.gate == nil || a.gate.epoch != a.replica.Epoch() {
		return false
	}
	return slices.ContainsFunc(a.gate.patternReads, func(read patternRead) bool { return read.conn == p.Conn && p.Follows(read.number) })
}

// settles reports whether a request is a step that frees locks. Others may be waiting for it, so it passes held
// requests, and is never refused for overload.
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
		Call: &c.Call, Step: c.Step, PopName: p.PopName, WasPutOff: p.wasPutOff,
		Met: c.LockedKey, Found: c.FoundLocks, Logged: logged, Arrived: arrived, Now: now, Level: a.replica.LoggedLevel(),
	}
}

// waitingVisitor is visitor for a request that is to be judged.
func (a *admission) waitingVisitor(p *pending, logged bool) twophase.Visitor {
	v := a.visitor(p, logged)
	v.StackLimit, v.Place = a.stackLimit(p), twophase.Place{Order: a.placeInLine(p), Ticket: p.ticket}
	if p.Call.Step == nil && p.Wait == nil {
		v.ArrivedAfter = a.arrivedAfter(p)
	}
	if a.waiters != nil {
		a.limitSharing(p, &v)
	}
	return v
}

// A lastStart is where the log ended when a flow last had a request started. key is the hash of that one's first, or zero.
type lastStart struct {
	at  clustermap.Position
	key uint64
}

func (a *admission) noteStartIn(f *flow, ticket uint64) {
	if r := a.replica; a.gate != nil && r.lead != nil {
		if f.lastStart = (lastStart{at: clustermap.Position{Epoch: r.Epoch(), Seq: r.End().Seq}}); a.gate.judged == ticket {
			f.lastStart.key = a.gate.judgedKey
		}
	}
}

func hashOfFirstKey(c *call.Call) uint64 {
	key, _ := c.FirstKey()
	return xxh3.Hash(key)
}

// arrivedAfter returns the last entry whose share a request must wait for (G4). It counts as arriving no sooner than the one before
// it in its flow has started, since that may have seen a later block. On the same key that can't be, so a pipeline waits only once.
func (a *admission) arrivedAfter(p *pending) clustermap.Seq {
	r := a.replica
	f := a.held.flows[flowKey(p.Request, lockedKey)]
	if f == nil || f.requests.Len() == 0 || f.requests.Front().ticket != p.ticket {
		return r.End().Seq
	}
	after := r.Marker()
	if p.heldAt.Epoch == r.Epoch() {
		after = max(after, p.heldAt.Seq)
	}
	if f.lastStart.at.Epoch == r.Epoch() && f.lastStart.key != hashOfFirstKey(p.Call) {
		after = max(after, f.lastStart.at.Seq)
	}
	return after
}

func isCommand(c *call.Call) bool {
	return c != nil && c.Kind == call.Command && c.Decoded() && c.Decode() == nil
}

// judgeLocks returns the gate's verdict on a prepared request.
func (a *admission) judgeLocks(p *pending, logged bool) twophase.Verdict {
	gate, records := a.closedGate()
	if p.Call.PassesAfter = 0; gate == nil || p.IsProbe || !isCommand(p.Call) {
		return twophase.Pass
	}
	visitor := a.waitingVisitor(p, logged)
	mayJump := a.gate.isReviewDue && logged && p.Call.Step == nil && gate.IsWanted(&visitor)
	verdict := gate.Judge(records, &visitor)
	p.Call.FoundLocks, a.gate.judged, a.gate.judgedKey = visitor.Found, p.ticket, hashOfFirstKey(p.Call)
	switch {
	case verdict == twophase.PassAhead:
		p.Call.PassesAfter = visitor.ArrivedAfter
		return twophase.Pass
	case mayJump:
		return twophase.Hold // or it would pass those who have waited
	}
	return verdict
}

// noteStep follows the logging of a step. A Finish lets the next in line be logged right behind it.
func (a *admission) noteStep(p *pending) {
	visitor := a.visitor(p, true)
	if a.waiters != nil && visitor.Opens() {
		a.noteOpenShare(visitor.Call)
	}
	a.currentGate().NoteLogged(p.at.Seq, &visitor)
	if kind := visitor.Step.Kind; kind == twophase.Prepare || kind == twophase.Finish {
		a.replica.lead.heat.locking++
	}
	if visitor.TakesLock() {
		a.gate.lastPrepare = p.at.Seq
	}
	if visitor.Step.Kind == twophase.Finish {
		a.gate.isReviewDue = a.held.locked.Len() > 0
	}
	if a.waiters != nil {
		a.forecastStep(p)
	}
	a.wakeAfter(visitor.Step)
}

// noteSkippedSteps is called after a stop of the log, and puts the steps that free locks first among the skipped
// requests. If one stayed behind a write that stops at its lock, it would be skipped again each time.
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

// HoldsUp reports whether later shares wait for the Finish of one of a partition's locks.
func (h *Host) HoldsUp(id clustermap.PartitionID, lock *twophase.Lock) bool {
	r := h.partition(id)
	return r != nil && r.admission.gate != nil && r.admission.currentGate().HoldsUp(lock)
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
		if first := f.requests.Front(); first.PopName != nil { // as its turn will see it. So pipelines of pops take turns
			first.arrived = max(first.arrived, f.movedAt)
		}
		if f.place = max(rank(f), math.MinInt64+1); a.waiters != nil && onlyLooks(f.requests.Front()) {
			f.place = math.MinInt64
		}
	}
	slices.SortStableFunc(q.locked.Items(), func(f, g *flow) int {
		return cmp.Or(cmp.Compare(f.place, g.place), cmp.Compare(f.requests.Front().ticket, g.requests.Front().ticket))
	})
	a.gate.isReviewDue = false
	var heldPop []byte // the commands of the last pop that has had to stay. Thousands of workers may have sent the same
	isOpen, wasReady := a.namesOfOpenPops(), q.ready.Len()
	for range q.locked.Len() {
		f := q.locked.Pop()
		if p := f.requests.Front(); r.Serving() && isCommand(p.Call) {
			if p.PopName != nil && bytes.Equal(p.Call.Identity, heldPop) && !isOpen[string(p.PopName)] || a.yieldsToWaiters(p) {
				q.locked.Push(f)
				continue
			}
			visitor := a.waitingVisitor(p, p.Write)
			if gate.Judge(records, &visitor) == twophase.Hold {
				if q.locked.Push(f); p.PopName != nil && len(p.Call.Watches) == 0 && p.Call.LockedKey == nil {
					heldPop = p.Call.Identity
				}
				continue
			}
			if visitor.TakesLock() {
				gate.Reserve(&visitor)
			} else if p.PopName != nil {
				gate.Expect(&visitor)
			}
		}
		q.ready.Push(f)
	}
	q.readySuccessors(wasReady)
	a.gate.expectsPops = gate.EndReview() && q.locked.Len() > 0
}

// onlyLooks reports whether a request is a read, or a waiter whose time is over. Those go first, since a
// key with waiters takes one script in each few commits, and a line of those may last for seconds.
func onlyLooks(p *pending) bool {
	return !p.Write && p.Call != nil && p.Call.Step == nil || p.Wait != nil && p.Wait.Ended.Load()
}

// readySuccessors has each Finish among the ready flows, from some place on, followed by the chain of those that wait for it.
// With a review for each, a board that all matches hold would pass only a few hundred a second.
func (q *heldRequests) readySuccessors(from int) {
	type share struct {
		slot    clustermap.Slot
		attempt string
	}
	var waiting map[share]*flow
	for _, f := range q.locked.Items() {
		if s := f.finish(); s != nil && s.Turn.Time != 0 {
			if waiting == nil {
				waiting = map[share]*flow{}
			}
			waiting[share{s.Slot, string(s.Turn.After)}] = f
		}
	}
	moved := map[*flow]bool{}
	for i := from; i < q.ready.Len() && waiting != nil; i++ {
		if s := q.ready.Items()[i].finish(); s != nil {
			if next := waiting[share{s.Slot, string(s.Attempt)}]; next != nil && !moved[next] {
				moved[next] = true
				q.ready.Push(next)
			}
		}
	}
	if len(moved) > 0 {
		q.locked.Truncate(len(slices.DeleteFunc(q.locked.Items(), func(f *flow) bool { return moved[f] })))
	}
}

// finish returns the flow's first request if that is a Finish, or else nil.
func (f *flow) finish() *twophase.Step {
	if c := f.requests.Front().Call; c != nil && c.Step != nil && c.Step.Kind == twophase.Finish {
		return c.Step
	}
	return nil
}

func (f *flow) rank() int64 {
	var visitor twophase.Visitor
	if c := f.requests.Front().Call; c != nil {
		visitor.Step = c.Step
	}
	return visitor.Rank()
}

// holdLockedRead holds a read again that has met a lock on a key which it does not name. atOnce says that it did so in
// its first slice, so that start is still on the stack and will hold it.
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
