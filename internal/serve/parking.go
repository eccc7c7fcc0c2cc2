package serve

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A pop that would find nothing stays out of the log. It is answered like a read, or parked if it may wait.
// A parked request is in no queue, so no deadline or overload ends it. When woken it starts as any write does,
// and if its entry finds nothing after all, it is parked again. So waking too many costs only time.

// peekerPatience is how long a peeking waiter has to come for its element, before the next one is told of it.
const peekerPatience = 25 * time.Millisecond

// roundOver is the reply to a round that has found nothing, and has left its request ID unused.
var roundOver = resp.AppendOK(nil)

// startPoll parks or answers a prepared request that would find nothing, and reports whether it did.
func (a *admission) startPoll(p pending) (handled bool) {
	r, h := a.replica, a.replica.host
	var empty []byte
	if !p.followsPush {
		empty = h.Machine.EmptyReply(r.id, p.Call, h.Now())
	}
	mode := call.WaitToEnd
	if p.Wait != nil {
		mode = p.Wait.Mode
	}
	switch mustStoreReply := p.Call.RequestID != nil && mode == call.WaitToEnd && !p.needsNoStoredNull(); {
	case a.mustGather(p.Request, empty == nil):
		a.gather(p.Request)
	case empty != nil && mayWait(p.Request):
		a.park(p.Request)
	case p.takesForSilentGateway():
		h.finish(p.Request, call.Unavailable) // its gateway would give no verdict, and comes again if it lives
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
	if request.Take != nil {
		payload = command.NameTake(payload, request.Take, p.follows)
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

// park puts a request to sleep, in the places that it had if this is not the first time.
func (a *admission) park(request *call.Request) *waiter {
	h := a.replica.host
	w, isListed := request.Wait.Waiter.(*waiter)
	if !isListed {
		w = a.addWaiter(request)
	}
	w.setAwake(false)
	for _, l := range w.lines {
		if isListed && w.peeks() { // it may have been woken for a push, and has not been told of it
			l.promised = 0
		}
	}
	h.closeCall(request)
	request.DiscardReply()
	return w
}

func (a *admission) addWaiter(request *call.Request) *waiter {
	r, h := a.replica, a.replica.host
	if a.waiters == nil {
		a.waiters = &waiters{lines: map[string]*line{}, byID: map[string][]*waiter{}}
		h.Machine.ReportChanges(r.id, a.waiters.noteChange)
	}
	c := h.callOf(request)
	_ = c.Decode() // it has been decoded before
	cmd := &c.Commands[0]
	w := &waiter{
		Request: request, admission: a, since: request.Wait.Began, ticket: h.NextTicket(),
		sourceType: cmd.SourceType(), requestID: string(c.RequestID),
	}
	a.waiters.add(w, cmd)
	unorder(request, w.ticket)
	request.Wait.Waiter, request.Waited = w, 0
	return w
}

// Review has a waiter whose time is over make its last attempt.
func (w *waiter) Review() {
	a := w.admission
	a.waiters.ready = append(a.waiters.ready, w)
	a.replica.Touch()
}

// wake starts waiters, but none that has been started or finished since it was chosen. It overwrites the slice.
// All count as awake before the first starts, since a move that is logged wakes others in turn.
func (a *admission) wake(followsPush bool, chosen ...*waiter) {
	woken := chosen[:0]
	for _, w := range chosen {
		if w.Request != nil && !w.awake {
			w.setAwake(true)
			woken = append(woken, w)
		}
	}
	h := a.replica.host
	for _, w := range woken {
		p, why := pending{Request: w.Request, ticket: h.NextTicket(), arrived: h.now, followsPush: followsPush}, noTurn
		if !w.wouldPass() {
			why = a.dispatch(p)
		}
		if why != none {
			a.hold(p, why)
		}
	}
}

// owesWaiters reports whether a write might remove what was pushed for earlier waiters, which a lock keeps out of the log.
func (a *admission) owesWaiters(p *pending) bool {
	if a.waiters == nil || a.gate == nil || a.held.Len() == 0 || !p.Write || p.Wait != nil || !isCommand(p.Call) {
		return false
	}
	for l := range a.waiters.threatenedBy(p.Call) {
		if l.owes(p.ticket) {
			return true
		}
	}
	return false
}

// yieldsToWaiters reports whether such a write must wait although its keys are free. One whose own lock they may be waiting for must not.
func (a *admission) yieldsToWaiters(p *pending) bool {
	return a.owesWaiters(p) && p.Call.Step == nil && !a.hasOwnLock(p)
}

// noteLogged is told of each request that is logged. It returns the waiters for whatever that is likely to push.
// If they are logged right behind it, they share its sync, and no later pop takes their elements.
func (a *admission) noteLogged(p *pending) (fed []*waiter) {
	c := p.Call
	if p.Wait != nil && p.Wait.Waiter != nil {
		p.Wait.Waiter.(*waiter).isLogged = true
	}
	if isPoll := p.Takes && len(c.Commands) == 1 && c.Commands[0].IsPoll(); isPoll && !c.MayGrow {
		return nil
	}
	a.lastPush = p.at.Seq
	if a.waiters == nil || c.Step != nil || !isCommand(c) {
		return nil
	}
	const mostCommands = 16
	var named []*line // the last command to name a key decides
	for i := len(c.Commands) - 1; i >= max(len(c.Commands)-mostCommands, 0); i-- {
		fed, named = a.fedBy(&c.Commands[i], len(c.Commands) == 1, fed, named)
	}
	readers := len(fed)
	fed = allot(fed, named)
	for _, w := range fed[readers:] {
		if w.peeks() {
			w.lines[slices.IndexFunc(w.lines, func(l *line) bool { return slices.Contains(named, l) })].promised++
		}
	}
	return fed
}

// fedBy appends the readers that a command feeds, and the lines that it names, which get their offers.
func (a *admission) fedBy(cmd *command.Command, isAlone bool, fed []*waiter, named []*line) ([]*waiter, []*line) {
	const mostKeys = 32
	r := a.replica
	for k := min(cmd.KeyCount(), mostKeys) - 1; k >= 0 && cmd.Changes(); k-- {
		l := a.waiters.lines[string(cmd.KeyAt(k))]
		if l == nil || slices.Contains(named, l) {
			continue
		}
		isOfReaders := l.readers >= len(l.waiters)
		// One that removes elements in a block leaves open what the earlier commands come to.
		if !isOfReaders && !mayCreate(cmd, k) && (isAlone || cmd.Spec.Is(command.SetsExpiry)) {
			continue
		}
		named = append(named, l)
		if isOfReaders {
			fed = l.fedByEntry(fed, cmd)
			continue
		}
		push := likelyPush(cmd, k)
		if push.Type != l.waiters[0].sourceType {
			l.unsureUntil = a.lastPush
		}
		if l.unsureUntil > r.Applied() {
			continue
		}
		stock := r.host.Machine.Stock(r.id, cmd.KeyAt(k))
		if wouldFail := stock.Elements > 0 && stock.Type != push.Type; wouldFail {
			continue
		}
		// One that pops by a block across slots must see its element, since that is dear to try in vain.
		mustSeeElement := func(w *waiter) bool { return w.peeks() && w.requestID != "" }
		if before := slices.IndexFunc(l.next(nil, push.Elements, push.Type), mustSeeElement); before >= 0 {
			push.Elements = before
		}
		l.offer = push
		l.divert()
	}
	return fed, named
}

// mayCreate reports whether a command may give one of its keys a value, and so a type.
func mayCreate(cmd *command.Command, key int) bool {
	if cmd.Spec.Is(command.Renames | command.MovesElement) {
		return key > 0
	}
	return cmd.Spec.Is(command.MayGrow | command.RunsScript)
}

// likelyPush returns what a command will probably add to one of its keys.
func likelyPush(cmd *command.Command, key int) call.Stock {
	switch spec := cmd.Spec; {
	case key != cmd.KeyCount()-1:
	case spec.Is(command.AddsEntry):
	case spec.Is(command.Enqueues) && spec.Arity < 0:
		return call.Stock{Type: "list", Elements: len(cmd.Args) - 2}
	case spec.Is(command.Enqueues):
		return call.Stock{Type: "list", Elements: 1}
	case spec.Is(command.AddsScores):
		return call.Stock{Type: "zset", Elements: len(cmd.Args)/2 - 1}
	}
	return call.Stock{}
}

// wakeTwins follows an entry, and wakes the waiters whose reply it may have stored.
func (a *admission) wakeTwins(c *call.Call) {
	if ws := a.waiters; isCommand(c) && len(c.Commands) == 1 && c.Commands[0].Spec.Is(command.Blocks) {
		for _, w := range ws.byID[string(c.RequestID)] {
			if !w.awake {
				w.Review()
			}
		}
	}
}

// serveWaiters wakes the waiters that have something to do.
func (a *admission) serveWaiters() {
	r, ws := a.replica, a.waiters
	if r.lead == nil { // each is redirected, or held until there is a primary
		ws.ready = ws.asleep()
	}
	if r.Serving() && r.running == nil {
		due := ws.due
		ws.due = nil
		var readers []*waiter
		for _, l := range due {
			switch l.isDue = false; {
			case len(l.waiters) == l.awake:
			case r.host.Machine.Blocks(r.id).LockOn([]byte(l.key)) != nil: // only the Finish will show what it has
				ws.markDue(l)
			default:
				a.offerStock(l)
				readers = append(readers, a.readersToWake(l)...)
			}
		}
		a.wake(false, allot(readers, due)...)
	}
	ready := ws.ready
	ws.ready = nil
	a.wake(false, ready...)
}

// offerStock offers a line what its key holds, beyond what those who are awake will take.
func (a *admission) offerStock(l *line) {
	r := a.replica
	stock := r.host.Machine.Stock(r.id, []byte(l.key))
	switch stock.Type {
	case "":
		stock.Elements = 1 // the first waiter has the key loaded
	case command.StreamType:
		stock.Elements = 0 // each reader has a count of its own
	}
	stock.Elements -= l.awake + l.promised
	l.offer, l.promised = stock, 0
}

// parksAgain is told of a request that may wait, and is about to be finished. It reports whether that has been parked instead.
func (h *Host) parksAgain(request *call.Request, outcome call.Outcome) bool {
	w, isListed := request.Wait.Waiter.(*waiter)
	wasShed := isListed && mayWait(request) && (outcome == call.Overloaded || outcome == call.Busy)
	if request.Reply.WaitsAgain && request.Wait.Mode == call.WaitOneRound && !mayWait(request) {
		request.DiscardReply()
		request.Reply.Body = append(request.Reply.Body, roundOver...)
	}
	if sequel := request.Reply.Sequel; sequel != nil && outcome == call.Done && mayWait(request) {
		request.Payload, request.Reply.WaitsAgain = sequel, true
	}
	r := h.partition(request.Partition)
	if r != nil && (wasShed || outcome == call.Done && request.Reply.WaitsAgain) {
		w = r.admission.park(request)
		r.admission.waiters.markDue(w.lines...)
		if r.Touch(); !mayWait(request) {
			w.Review()
		}
		return true
	}
	if isListed {
		w.admission.removeWaiter(w)
	}
	return false
}

// removeWaiter offers the next in line whatever a waiter has left.
func (a *admission) removeWaiter(w *waiter) {
	r, ws := a.replica, a.waiters
	for _, l := range w.lines {
		switch {
		case len(l.waiters) == 1:
		case w.peeks():
			ws.rechecks.Push(recheck{l.key, r.host.now + peekerPatience})
			r.Watch()
		default:
			ws.markDue(l)
			r.Touch()
		}
	}
	wasTold := w.peeks() && mayWait(w.Request)
	if ws.remove(w); wasTold { // its reply may be stored in another slot, where the other attempts must look for it
		for _, twin := range ws.byID[w.requestID] {
			if twin.peeks() && !twin.Wait.Ended.Swap(true) {
				twin.Review()
			}
		}
	}
}

// tickWaiters reports whether anything is left to time.
func (a *admission) tickWaiters() bool {
	r, ws := a.replica, a.waiters
	if ws == nil {
		return false
	}
	for ws.rechecks.Len() > 0 && ws.rechecks.Front().at <= r.host.now {
		if l := ws.lines[ws.rechecks.Pop().key]; l != nil {
			l.promised = 0
			ws.markDue(l)
			r.Touch()
		}
	}
	return a.tickGathered() || ws.rechecks.Len() > 0
}

// sweepWaiters sends the waiters away from a primary that may have been replaced without knowing it.
func (a *admission) sweepWaiters() {
	switch r, ws := a.replica, a.waiters; {
	case ws == nil:
	case len(ws.lines) == 0:
		a.waiters = nil
		r.host.Machine.ReportChanges(r.id, nil)
	case r.lead != nil && !r.HasWorkingQuorum():
		r.lead.servesSince, r.lead.hasDismissed = 0, true
		for _, w := range ws.asleep() {
			r.host.finish(w.Request, call.Unavailable)
		}
	}
}
