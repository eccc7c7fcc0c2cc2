package serve

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A pop that would find nothing stays out of the log. It is answered like a read, or parked if it may wait. A parked request is in no
// queue, so no deadline or overload ends it. When woken it starts as any write does, and if it finds nothing after all, it is parked again.

// roundOver is the reply to a round that has found nothing, and has left its request ID unused.
var roundOver = resp.AppendOK(nil)

// joinsLine parks a new blocking pop whose keys have waiters, or are known to be empty at the end of the log, and reports whether
// it did. The data may still show an element that is meant for another, and a provisional pop may have locked that.
func (a *admission) joinsLine(p *pending) bool {
	ws := a.waiters
	if ws == nil || !isNewBlockingPop(p) {
		return false
	}
	cmd, isAllEmpty, hasOthers := &p.Call.Commands[0], true, false
	for i := range cmd.SourceCount() {
		switch l := ws.lines[string(cmd.KeyAt(i))]; {
		case l == nil:
			isAllEmpty = false
		case a.knows(l) && !l.isAbsent():
			return false
		default:
			isAllEmpty, hasOthers = isAllEmpty && l.isExact, hasOthers || len(l.sleepers)+len(l.keyCluster().arrivals) > 0
		}
	}
	return (isAllEmpty || hasOthers) && a.parksNewPop(p)
}

func isNewBlockingPop(p *pending) bool {
	return mayWait(p.Request) && p.Wait.Waiter == nil && p.Write && isCommand(p.Call) && p.Call.Commands[0].IsPoll()
}

// parksNewPop makes a waiter of a request that may be one, and reports whether it did.
func (a *admission) parksNewPop(p *pending) bool {
	r := a.replica
	parks := isNewBlockingPop(p) && r.host.Machine.MayWait(r.id, p.Call, r.host.Now())
	if parks {
		a.park(p.Request, false)
	}
	return parks
}

// waitForKeys is for a request whose keys are locked, or owed to waiters. A blocking pop waits
// among the waiters, since in any other queue a later one could pass it.
func (a *admission) waitForKeys(p *pending) obstacle {
	if a.parksNewPop(p) {
		return none
	}
	return lockedKey
}

// startPoll parks or answers a prepared request that would find nothing, and reports whether it did.
func (a *admission) startPoll(p pending) (handled bool) {
	r, h := a.replica, a.replica.host
	var empty []byte
	if !p.followsPush && !a.followsWaiter(&p) {
		empty = h.Machine.EmptyReply(r.id, p.Call, h.Now())
	}
	mode := call.WaitToEnd
	if p.Wait != nil {
		mode = p.Wait.Mode
	}
	switch mustStoreReply := p.Call.RequestID != nil && mode == call.WaitToEnd && !p.needsNoStoredNull(); {
	case empty != nil && mayWait(p.Request):
		a.park(p.Request, true)
	case p.popsForSilentGateway():
		h.finish(p.Request, call.Unavailable) // its gateway would give no verdict, and comes again if it lives
	case p.Wait.IsLate(h.Now()) && p.PopName == nil && mode == call.WaitOneRound:
		h.finish(p.Request, call.Unavailable) // its cancel may be stuck on the link, and no verdict could undo it
	case mode == call.WaitToPeek && (empty == nil || a.mayFollowPush(p)):
		p.Reply.Body = resp.AppendOK(p.Reply.Body)
		h.finish(p.Request, call.Done) // a hint needs no confirmation
	case empty == nil || mustStoreReply || a.mayFollowPush(p):
		return false
	default:
		if mode == call.WaitOneRound {
			empty = roundOver
		}
		p.Reply.Body = append(p.Reply.Body, empty...)
		a.chargeRecall()
		a.endRead(p, call.Finished)
	}
	return true
}

func mayWait(request *call.Request) bool { return request.Wait != nil && !request.Wait.Ended.Load() }

// payloadToLog tells the replicas whether to store the reply of a blocking pop that finds nothing, whether a take
// is provisional, and what a block or script needs to know of subscribers.
func payloadToLog(p *pending) []byte {
	request, payload := p.Request, p.Payload
	if mayWait(request) || request.Wait != nil && request.Wait.Mode == call.WaitOneRound {
		payload = command.AllowWait(payload)
	}
	if request.Lookup != nil {
		payload = request.Lookup.Inputs.AppendTo(command.WithCounts(payload, request.Lookup.Counts))
	}
	if request.PopName != nil {
		return command.NamePop(payload, request.PopName, p.follows)
	}
	if p.isOnTrial {
		payload = command.PutOnTrial(payload)
	}
	if after := p.Call.PassesAfter; after != 0 {
		payload = command.RunAhead(payload, after)
	}
	return payload
}

// mayFollowPush reports whether an unapplied entry may fill a poll's key, and must come before it:
// a write of its own connection, or the end of a block that has been acknowledged.
func (a *admission) mayFollowPush(p pending) bool {
	r := a.replica
	if a.lastPush <= r.Applied() {
		return false
	}
	gate, _ := a.closedGate()
	return gate != nil || p.Behind && r.inflight.mayHaveWrite(p.Conn)
}

// mayPush reports whether a request may do more than pop.
func mayPush(p *pending) bool {
	c := p.Call
	return !p.Takes || c.MayGrow || len(c.Commands) != 1 || !c.Commands[0].IsPoll()
}

// beginningOf converts every wait by the same offset, unless the cluster's time has moved, so that their order is exact.
func (h *Host) beginningOf(wait *call.Wait) time.Duration {
	if wait.Since == 0 {
		return h.now - wait.Age
	}
	if offset := time.Duration(h.Now())*time.Millisecond - h.now; (offset - h.waitersOffset).Abs() > time.Second {
		h.waitersOffset = offset
	}
	return min(wait.Since-h.waitersOffset, h.now)
}

// park makes a request wait, in the place that it had if this is not the first time. sawEmpty says that it has just found nothing.
func (a *admission) park(request *call.Request, sawEmpty bool) {
	w := waiterOf(request)
	isNew := w == nil
	if isNew {
		w = a.addWaiter(request)
	} else {
		a.waiters.leave(w)
	}
	ws := a.waiters
	a.replica.host.closeCall(request)
	request.DiscardReply()
	for _, l := range w.sources {
		l.isSeenEmpty = l.isSeenEmpty || sawEmpty
	}
	mayHaveSome := func(l *line) bool { return !a.knows(l) || !l.isAbsent() }
	switch {
	case !w.Write:
		ws.enter(w, asleep)
		for _, l := range w.sources {
			ws.markUnread(l)
		}
	case !isNew:
		ws.enter(w, asleep)
		ws.doubt(w.lines...)
	case w.readsStreams(), !w.lines[0].keyCluster().isSettled(), slices.ContainsFunc(w.sources, mayHaveSome):
		ws.enter(w, arriving)
	default:
		ws.enter(w, asleep)
		return
	}
	a.replica.Touch()
}

// noteUnserved is told of a waiter that has not taken what it may have been woken for.
func (a *admission) noteUnserved(w *waiter) {
	if w.state >= woken && w.Write && !w.peeks() {
		a.waiters.doubt(w.lines...)
	}
}

// Review has a waiter that has not been woken start again as a new request: its time is over, or it may have a reply elsewhere.
func (w *waiter) Review() {
	if a, h, request := w.admission, w.admission.replica.host, w.Request; w.state < woken {
		a.keepPlace(w)
		a.waiters.remove(w)
		a.hold(pending{Request: request, ticket: h.NextTicket(), arrived: h.now}, noTurn)
		a.replica.Touch()
	}
}

// wakeTwins follows an entry, and wakes the waiters whose reply it may have stored.
func (a *admission) wakeTwins(c *runningCall) {
	if isCommand(c.call) && len(c.call.Commands) == 1 && c.call.Commands[0].Spec.Is(command.Blocks) {
		for _, w := range slices.Clone(a.waiters.byID[string(c.call.RequestID)]) {
			if w.Request != c.Request {
				a.noteUnserved(w)
				w.Review()
			}
		}
	}
}

// parksAgain is told of a request that may wait, and is about to be finished. It reports whether that has been parked instead.
func (h *Host) parksAgain(request *call.Request, outcome call.Outcome) bool {
	w := waiterOf(request)
	wasShed := w != nil && mayWait(request) && (outcome == call.Overloaded || outcome == call.Busy)
	if request.Reply.WaitsAgain && request.Wait.Mode == call.WaitOneRound && !mayWait(request) {
		request.DiscardReply()
		request.Reply.Body = append(request.Reply.Body, roundOver...)
	}
	if sequel := request.Reply.Sequel; sequel != nil && outcome == call.Done && mayWait(request) {
		request.Payload, request.Reply.WaitsAgain = sequel, true
	}
	if r := h.partition(request.Partition); r != nil && (wasShed || outcome == call.Done && request.Reply.WaitsAgain) {
		if r.admission.park(request, !wasShed); !mayWait(request) {
			request.Wait.Review()
		}
		return true
	}
	if w != nil {
		body := request.Reply.Body
		w.admission.endWaiter(w, outcome == call.Done && request.Logged && !resp.IsError(body) && !resp.IsNull(body) && !bytes.Equal(body, roundOver))
	}
	return false
}

// endWaiter removes a waiter whose request is being finished.
func (a *admission) endWaiter(w *waiter, hasTaken bool) {
	ws, wasTold := a.waiters, w.peeks() && mayWait(w.Request)
	if !hasTaken {
		a.noteUnserved(w)
	}
	ws.remove(w)
	a.replica.Touch()
	if wasTold { // its reply may be stored in another slot, where the other attempts must look for it
		for _, twin := range slices.Clone(ws.byID[w.requestID]) {
			if twin.peeks() && !twin.Wait.Ended.Swap(true) {
				twin.Review()
			}
		}
	}
}

// sweepWaiters drops the lines that are not needed any more, and sends the waiters away from a primary that may have been replaced
// without knowing it. A key that is never idle has its forecast checked here.
func (a *admission) sweepWaiters() {
	r, ws := a.replica, a.waiters
	if ws == nil {
		return
	}
	if r.lead != nil && !r.HasWorkingQuorum() {
		for _, w := range ws.asleep() {
			r.host.finish(w.Request, call.Unavailable)
		}
	}
	maps.DeleteFunc(ws.lines, func(_ string, l *line) bool { return l.users == 0 })
	for _, l := range ws.unchecked {
		if l.lastWrite > r.Applied() {
			ws.doubt(l)
		}
	}
	if len(ws.lines) == 0 {
		a.reviewYielding()
		a.waiters = nil
		r.host.Machine.ReportChanges(r.id, nil)
	}
}
