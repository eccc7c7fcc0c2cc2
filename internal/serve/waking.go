package serve

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file serves waiters by one rule, which is Valkey's: after each write, and before anything else touches their keys, the keys
// that have got something are taken in turn, and each serves its waiters in order. A key that a waiter fills joins the end.
//
// The primary runs that loop on what the keys will hold at the end of the log (forecast.go), and logs the waiters in the order in
// which it wakes them. Where it can't know that yet, the loop pauses, and other requests for the same keys are held meanwhile.

// peekerPatience is how long an element is kept for a peeker that has been told of it. Its client may have found one in another slot.
const peekerPatience = 25 * time.Millisecond

// yieldsToWaiters reports whether a prepared request must be held, since a waiter may have to run before it.
func (a *admission) yieldsToWaiters(p *pending) bool {
	if a.yieldsToPlaces(p) {
		return true
	}
	ws := a.waiters
	if ws == nil || len(ws.active) == 0 || !isCommand(p.Call) || !a.waitersComeBefore(p) || waiterOf(p.Request) == nil && a.mayBeAwaited(p) {
		return false
	}
	ws.hasYielded = true
	a.currentGate() // which reviews the held requests
	return true
}

// takesTurnsWithWaiters reports whether a flow's first request is for a key whose waiters keep being served.
// Such a key takes one script in each few commits, so thousands wait for seconds with nothing wrong.
func (a *admission) takesTurnsWithWaiters(f *flow) bool {
	c, now := f.requests.Front().Call, a.replica.host.now
	if a.waiters == nil || !isCommand(c) || c.Step != nil || now-f.movedAt >= longestDoubt {
		return false
	}
	for _, l := range a.waiters.awaitedLines(&c.Call) {
		if at := l.keyCluster().movedAt; at != 0 && now-at < wantedPatience+stillQueue {
			return true
		}
	}
	return false
}

func (a *admission) waitersComeBefore(p *pending) bool {
	ws := a.waiters
	if w := waiterOf(p.Request); w != nil {
		return w.state == started && w.lines[0].keyCluster().woken[0] != w
	}
	for i := range p.Call.Commands {
		cmd := &p.Call.Commands[i]
		for _, l := range ws.linesOf(cmd) {
			if k := l.keyCluster(); !k.isSettled() && !a.joinsScripts(k, p) {
				return true
			}
			if l.unlogged > 0 && (l.isWanted || p.Call.Step != nil || !isBehindWoken(l, cmd)) {
				l.isWanted = true
				return true
			}
		}
	}
	return false
}

// isBehindWoken reports whether a command is a push that changes nothing for the woken waiters, even if it is logged before them.
// Without this, each push to a busy queue would wait for the verdict on the provisional pop that the last one has fed.
func isBehindWoken(l *line, push *command.Command) bool {
	if kind, _ := push.Push(); kind != "list" {
		return false
	}
	for _, w := range l.keyCluster().woken {
		at := slices.Index(w.lines, l)
		switch {
		case at < 0, w.peeks():
		case w.from == nil, at < slices.Index(w.lines, w.from), len(w.lines) > len(w.sources):
			return false
		case w.from == l && (w.pop.Count > 1 || w.pop.AtHead == push.PushesAtHead()):
			return false
		}
	}
	return true
}

// mayBeAwaited reports whether a woken waiter may itself be waiting for a request, because that leads to the end of a lock.
// Waiters whose cluster has no locked key get on by themselves, so no step needs to pass them.
func (a *admission) mayBeAwaited(p *pending) bool {
	if p.Call.Step == nil {
		return a.hasOwnLock(p)
	}
	records := a.replica.host.Machine.Blocks(a.replica.id)
	return settles(p.Request) || slices.ContainsFunc(a.waiters.unchecked, func(l *line) bool {
		lock := records.LockOn([]byte(l.key))
		return l.awake > 0 && lock != nil && !lock.IsPop && a.waiters.namesCluster(&p.Call.Call, l.keyCluster())
	})
}

func (ws *waiters) namesCluster(c *command.Call, k *keyCluster) bool {
	for _, l := range ws.awaitedLines(c) {
		if l.keyCluster() == k {
			return true
		}
	}
	return false
}

// awaitsVerdict reports whether the loop has paused for the verdict on a provisional pop.
func (ws *waiters) awaitsVerdict(lock *twophase.Lock) bool {
	for _, l := range ws.lines {
		if !l.isExact && !l.keyCluster().isSettled() && lock.Covers([]byte(l.key)) {
			return true
		}
	}
	return false
}

// followsWaiter reports whether a read must go through the log, to see its keys as the waiters have left them.
func (a *admission) followsWaiter(p *pending) bool {
	if a.waiters == nil || a.lastToFollow <= a.replica.Applied() || !isCommand(p.Call) || p.Call.Step != nil || p.Wait != nil {
		return false
	}
	for key := range p.Call.Keys() {
		if l := a.waiters.lines[string(key)]; l != nil && l.readsFollow > a.replica.Applied() {
			return true
		}
	}
	return false
}

// noteLogged is told of each request that has been logged. A step has been seen by forecastStep.
func (a *admission) noteLogged(p *pending) {
	ws, w := a.waiters, waiterOf(p.Request)
	switch {
	case w == nil && p.Write && p.Call.Step == nil && isCommand(p.Call):
		a.forecast(p, true)
	case w != nil && w.Write:
		ws.move(w, running)
		for _, l := range w.lines {
			l.readsFollow, a.lastToFollow = p.at.Seq, p.at.Seq
			ws.noteWrite(l, p.at.Seq)
		}
	}
}

// serveWaiters goes on with every loop that has paused.
func (a *admission) serveWaiters() {
	r, ws := a.replica, a.waiters
	if r.lead == nil { // each is redirected, or held until there is a primary
		for _, w := range ws.asleep() {
			w.Review()
		}
	}
	if !a.serveReaders() && r.running == nil {
		r.share.yield()
	}
	a.checkStocks()
	for _, k := range ws.active {
		ws.activate(k)
	}
	a.advance(true)
	ws.active = slices.DeleteFunc(ws.active, func(k *keyCluster) bool {
		k.isActive = !k.isSettled() || len(k.woken) > 0
		return !k.isActive
	})
}

// advance takes each cluster that is due as far as it can go. A provisional pop locks its keys, so one is started only
// if mayLock is set, as it is at the end of a step. The pushes that came together are in the log by then.
func (a *admission) advance(mayLock bool) {
	ws := a.waiters
	if ws.isAdvancing {
		return
	}
	ws.isAdvancing = true
	for i := 0; i < len(ws.due); i++ {
		k := ws.due[i]
		k.isDue = false
		a.settle(k)
		if len(k.woken) > 0 && k.woken[0].state == woken && (mayLock || k.woken[0].PopName == nil) {
			a.startWaiter(k.woken[0]) // which makes the cluster due again, unless it is held
		}
	}
	clear(ws.due)
	ws.due, ws.isAdvancing = ws.due[:0], false
}

// settle runs the loop until it ends, or needs a stock that is not known yet.
func (a *admission) settle(k *keyCluster) {
	if k.isSettled() || k.awaited > a.replica.Applied() {
		return
	}
	if k.awaited != 0 {
		k.awaited, k.quietRuns, k.movedAt = 0, k.quietRuns+1, a.replica.host.now
		slices.SortStableFunc(k.ready, func(l, m *line) int { return cmp.Compare(l.changedAt, m.changedAt) })
	}
	for !k.isSettled() {
		switch {
		case len(k.ready) > 0 && a.serveLine(k.ready[0]):
			k.ready[0].isReady, k.ready = false, k.ready[1:]
		case len(k.ready) > 0 || !a.serveArrival(k.arrivals[0]):
			return
		}
	}
	a.reviewYielding()
}

// reviewYielding has the requests tried again that may have been held for waiters.
func (a *admission) reviewYielding() {
	if a.waiters.hasYielded {
		a.waiters.hasYielded = false
		a.retry()
	}
}

// serveLine wakes a key's sleepers for as long as it has something for them. It reports false if it must pause.
func (a *admission) serveLine(l *line) (isDone bool) {
	if len(l.sleepers) > 0 && !a.knows(l) {
		return false
	}
	if l.members > 0 && !a.serveGroups(l) {
		return false
	}
	for at := 0; at < len(l.sleepers) && len(l.sleepers) > l.members; {
		switch w := l.sleepers[at]; {
		case !a.knows(l):
			return false
		case l.stock.Type != "" && l.unpromised() <= 0:
			return true
		case w.readsStreams() || l.stock.Type != "" && l.stock.Type != w.pop.Type:
			at++
		case !a.wakeIfFed(w):
			return false
		}
	}
	return true
}

// serveArrival wakes a new waiter or puts it to sleep. It reports false if it must pause.
func (a *admission) serveArrival(w *waiter) (isDone bool) {
	if w.readsStreams() {
		isDone = a.wakeIfUnread(w)
	} else {
		isDone = a.wakeIfFed(w)
	}
	if isDone && w.state == arriving {
		a.waiters.move(w, asleep)
	}
	return isDone
}

// wakeIfFed wakes a pop if one of its sources has something, and takes that out of the stock. It reports false if it can't tell yet.
func (a *admission) wakeIfFed(w *waiter) (isDecided bool) {
	ws, applied := a.waiters, a.replica.Applied()
	at := slices.IndexFunc(w.sources, func(l *line) bool {
		return !a.knows(l) || !l.isAbsent() && (l.stock.Type != w.pop.Type || l.unpromised() > 0)
	})
	if at < 0 {
		return true
	}
	from, to := w.sources[at], w.lines[len(w.lines)-1]
	moves := len(w.lines) > len(w.sources)
	switch {
	case !from.isExact, moves && !a.knows(to) && to.stock.Type != "list":
		return false
	case w.peeks() && w.requestID != "" && from.lastWrite > applied: // it pops by a block across slots, which is dear to try in vain
		return false
	}
	switch a.wake(w, from); {
	case w.peeks():
		a.promise(from)
	case from.stock.Type == "", moves && to.stock.Type == "": // it will have the key loaded
		ws.doubt(w.lines...)
	case !moves:
		from.take(w.pop)
	case (to.isAbsent() || to.stock.Type == "list") && from.take(w.pop) > 0:
		to.add("list", 1)
		ws.markReady(to)
	}
	return true
}

// wake gives a waiter the next turn.
func (a *admission) wake(w *waiter, from *line) {
	k := from.keyCluster()
	w.from, w.turn, k.quietRuns, k.movedAt = from, a.replica.host.NextTicket(), 0, a.replica.host.now
	a.waiters.move(w, woken)
	for _, l := range w.lines {
		a.waiters.markUnchecked(l)
	}
}

// promise keeps an element for a peeker. Its client looks at the key before it pops.
func (a *admission) promise(l *line) {
	l.promises, a.waiters.promised[l] = append(l.promises, a.replica.host.now), struct{}{}
	l.readsFollow, a.lastToFollow = l.lastWrite, max(a.lastToFollow, l.lastWrite)
	a.replica.Watch()
}

// tickWaiters ends the promises that are overdue, and reports whether any are left.
func (a *admission) tickWaiters() bool {
	if a.waiters == nil {
		return false
	}
	for l := range a.waiters.promised {
		for len(l.promises) > 0 && a.replica.host.now-l.promises[0] >= peekerPatience {
			l.promises = l.promises[1:]
			a.waiters.markReady(l)
			a.replica.Touch()
		}
		if len(l.promises) == 0 {
			delete(a.waiters.promised, l)
		}
	}
	return len(a.waiters.promised) > 0
}

// startWaiter starts a woken waiter as if it were a new request.
func (a *admission) startWaiter(w *waiter) {
	h := a.replica.host
	if w.state == woken {
		w.state = started
	}
	p := pending{Request: w.Request, ticket: h.NextTicket(), arrived: h.now, followsPush: true}
	if why := a.dispatch(p); why != none {
		a.hold(p, why)
	}
}

// takeBack is told of a request that was logged, and must be logged again. A blocking pop has its turn back, even if it has
// never waited.
func (a *admission) takeBack(p *pending) {
	if w := waiterOf(p.Request); w != nil && w.Write {
		a.waiters.move(w, started)
	} else if p.Logged && mayWait(p.Request) && a.replica.host.callOf(p.Request).Decode() == nil && isNewBlockingPop(p) {
		w = a.addWaiter(p.Request)
		w.turn = p.Wait.Turn
		a.waiters.enter(w, started)
		a.waiters.doubt(w.lines...)
	}
}
