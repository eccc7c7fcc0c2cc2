package serve

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file lists the blocked commands of a primary. parking.go adds and removes them, and waking.go has the rule by
// which they are served.

// A waiter is a request whose blocking command has found nothing.
type waiter struct {
	*call.Request
	admission *admission
	state     waiterState
	// since and ticket give its place in a line, and turn its place among the woken.
	since        time.Duration
	ticket, turn uint64
	requestID    string

	// lines has one for each key that the command names. The sources are the first of them.
	lines, sources []*line
	pop            command.Pop
	// from is the source that it has been woken for.
	from *line
	// cursors has one for each source, if it reads streams.
	cursors []call.Cursor
}

type waiterState uint8

const (
	arriving waiterState = iota // it goes to sleep, or is woken, once its keys' earlier waiters have been served
	asleep
	woken   // it waits for those that were woken before it to be logged
	started // it is held like any other request
	running // it is in the log, or is a read
)

func bySeniority(a, b *waiter) int {
	return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.ticket, b.ticket))
}

// peeks reports whether it only wants to be told of an element, which its client will then come to pop.
func (w *waiter) peeks() bool { return w.Wait.Mode == call.WaitToPeek }

// A line is what a primary knows of one key that waiters name, or have lately named.
type line struct {
	key     string
	cluster *keyCluster
	// sleepers would take from the key, and readers would only read it. Each has the longest waiting first.
	sleepers, readers []*waiter
	// members counts the sleepers that are members of consumer groups.
	members int
	// users counts the waiters that name it, awake counts those that have been woken, and unlogged those of them that are not in the log.
	users, awake, unlogged int

	// stock is what the key will hold once the log and the woken waiters have run, if isExact is set. Otherwise the key will be
	// absent or of that Type, which is empty if it could be any.
	stock   call.Stock
	isExact bool
	// isSeenEmpty says that a waiter has found nothing there since it last changed. That stands in for a key which is not in memory.
	isSeenEmpty bool
	// lastWrite is the latest entry that may change it, and changedAt orders the keys that this entry has created.
	lastWrite clustermap.Seq
	changedAt uint64
	// readsFollow is an entry that a read must not pass, since the push that it follows from may have been answered.
	readsFollow clustermap.Seq
	// promises has the times at which peekers were told of elements that nobody has popped yet.
	promises []time.Duration
	// isWanted says that a request is held until the unlogged waiters are in the log.
	isWanted bool
	// isOnlyFed says that the open shares which hold the key do no more than feed its waiters.
	isOnlyFed bool

	// These say whether it is in keyCluster.ready, waiters.unchecked and waiters.unread.
	isReady, isUnchecked, isUnread bool
}

// A keyCluster is a set of keys that waiters join together, by naming several. Serving one of them can change any other.
type keyCluster struct {
	mergedInto *keyCluster
	// awaited is an entry that may feed its sleepers in a way that only running it will show, or zero.
	awaited clustermap.Seq
	// firstScript is the entry that made it wait, if that and all that it waits for are scripts. Otherwise it is zero.
	firstScript clustermap.Seq
	// movedAt is when it last got on after such a wait, or woke a waiter.
	movedAt time.Duration
	// quietRuns counts its waits since it last woke anybody.
	quietRuns int
	// isJoint says that it has had more than one key.
	isJoint bool
	// ready has the keys that may have something for their sleepers, in the order in which they got it.
	ready    []*line
	arrivals []*waiter
	// woken has the waiters that must be logged next, in this order.
	woken           []*waiter
	isActive, isDue bool
}

func (l *line) keyCluster() *keyCluster {
	for l.cluster.mergedInto != nil {
		l.cluster = l.cluster.mergedInto
	}
	return l.cluster
}

// isSettled reports whether it is known who gets what, for all that has been logged.
func (k *keyCluster) isSettled() bool { return k.awaited == 0 && len(k.ready)+len(k.arrivals) == 0 }

// waiters are those of one partition.
type waiters struct {
	all   map[*waiter]struct{}
	lines map[string]*line
	// byID has those with a request ID. Another attempt of the same request may store their reply.
	byID map[string][]*waiter
	// active has the clusters that are not settled, or have woken waiters. Those that have changed since they last advanced are also due.
	active, due []*keyCluster
	// unchecked has the lines whose stock is to be compared with the data, once nothing is under way there.
	unchecked []*line
	// unread has the lines that have changed since their readers last looked.
	unread []*line
	// readers counts the waiters that only read.
	readers int
	// promised has the lines with promises.
	promised map[*line]struct{}
	// hasYielded says that some request is held for waiters.
	hasYielded bool
	// isAdvancing keeps a waiter that is logged from starting the next one by recursion.
	isAdvancing bool
}

// lineOf returns a key's line. A new one knows nothing until the log has been applied as far as it goes now.
func (a *admission) lineOf(key []byte) *line {
	l := a.waiters.lines[string(key)]
	if l == nil {
		l = &line{key: string(key), cluster: new(keyCluster), lastWrite: a.replica.End().Seq}
		a.waiters.lines[l.key] = l
	}
	return l
}

func (a *admission) addWaiter(request *call.Request) *waiter {
	r, h := a.replica, a.replica.host
	if a.waiters == nil {
		a.waiters = &waiters{all: map[*waiter]struct{}{}, lines: map[string]*line{}, byID: map[string][]*waiter{}, promised: map[*line]struct{}{}}
		h.Machine.ReportChanges(r.id, a.noteChange)
	}
	ws, c := a.waiters, h.callOf(request)
	_ = c.Decode() // it has been decoded before
	cmd := &c.Commands[0]
	w := &waiter{Request: request, admission: a, since: request.Wait.Began, ticket: h.NextTicket(), requestID: string(c.RequestID), pop: cmd.Pop()}
	for i := range cmd.KeyCount() {
		l := a.lineOf(cmd.KeyAt(i))
		l.users++
		if w.lines = append(w.lines, l); request.Write {
			ws.merge(w.lines[0].keyCluster(), l.keyCluster())
		}
		if cmd.Spec.Is(command.ReadsStreams) {
			w.cursors = append(w.cursors, cursorOf(cmd, i))
		}
	}
	w.sources, ws.all[w] = w.lines[:cmd.SourceCount()], struct{}{}
	if !w.Write {
		ws.readers++
	}
	if w.requestID != "" {
		ws.byID[w.requestID] = append(ws.byID[w.requestID], w)
	}
	unorder(request, w.ticket)
	request.Wait.Waiter, request.Waited = w, 0
	return w
}

func (ws *waiters) remove(w *waiter) {
	ws.leave(w)
	for _, l := range w.lines {
		l.users--
	}
	if twins := without(ws.byID[w.requestID], w); len(twins) > 0 {
		ws.byID[w.requestID] = twins
	} else {
		delete(ws.byID, w.requestID)
	}
	if delete(ws.all, w); !w.Write {
		ws.readers--
	}
	w.Wait.Waiter, w.Request = nil, nil
}

func (ws *waiters) merge(k, other *keyCluster) {
	if k == other {
		return
	}
	k.awaited, k.ready = max(k.awaited, other.awaited), append(k.ready, other.ready...)
	k.arrivals, k.woken, k.isJoint = append(k.arrivals, other.arrivals...), append(k.woken, other.woken...), true
	if k.firstScript = 0; other.isActive {
		ws.activate(k)
	}
	*other = keyCluster{mergedInto: k}
}

func (ws *waiters) activate(k *keyCluster) {
	if !k.isActive {
		k.isActive, ws.active = true, append(ws.active, k)
	}
	if !k.isDue {
		k.isDue, ws.due = true, append(ws.due, k)
	}
}

// enter gives a waiter a state, and puts it in the lists of that. It must have left its last one.
func (ws *waiters) enter(w *waiter, state waiterState) {
	k := w.lines[0].keyCluster()
	switch w.state = state; state {
	case arriving:
		k.arrivals = append(k.arrivals, w)
		ws.activate(k)
	case asleep:
		for _, l := range w.sources {
			list := l.listFor(w)
			if at, isRepeat := slices.BinarySearchFunc(*list, w, bySeniority); !isRepeat {
				*list = slices.Insert(*list, at, w)
			}
		}
	case woken, started:
		at := len(k.woken)
		for at > 0 && k.woken[at-1].turn > w.turn {
			at--
		}
		k.woken = slices.Insert(k.woken, at, w)
		ws.activate(k)
	case running:
	}
	w.count(+1)
}

// leave undoes enter.
func (ws *waiters) leave(w *waiter) {
	switch k := w.lines[0].keyCluster(); w.state {
	case arriving:
		k.arrivals = without(k.arrivals, w)
	case asleep:
		for _, l := range w.sources {
			*l.listFor(w) = without(*l.listFor(w), w)
		}
	case woken, started:
		if k.woken = without(k.woken, w); len(k.woken) == 0 || k.woken[0].state == started {
			w.admission.reviewYielding()
		}
		ws.activate(k)
	case running:
	}
	w.count(-1)
}

func (ws *waiters) move(w *waiter, state waiterState) {
	ws.leave(w)
	ws.enter(w, state)
}

// count adds a waiter to its lines' counters, or takes it away.
func (w *waiter) count(change int) {
	for _, l := range w.lines {
		switch {
		case !w.Write, w.state == arriving:
		case w.state == running:
			l.awake += change
		case w.state != asleep:
			l.awake, l.unlogged = l.awake+change, l.unlogged+change
			l.isWanted = l.isWanted && l.unlogged > 0
		case w.readsStreams():
			l.members += change
		}
	}
}

func (l *line) listFor(w *waiter) *[]*waiter {
	if w.Write {
		return &l.sleepers
	}
	return &l.readers
}

// without removes a waiter from a list, in constant time if it is the first.
func without(list []*waiter, w *waiter) []*waiter {
	switch at := slices.Index(list, w); at {
	case -1:
		return list
	case 0:
		list[0] = nil
		return list[1:]
	default:
		return slices.Delete(list, at, at+1)
	}
}

// asleep returns the waiters that have not been woken, the longest waiting first.
func (ws *waiters) asleep() (found []*waiter) {
	for w := range ws.all {
		if w.state < woken {
			found = append(found, w)
		}
	}
	slices.SortFunc(found, bySeniority)
	return found
}

// waiterOf returns nil for a request that is not listed.
func waiterOf(request *call.Request) (w *waiter) {
	if request.Wait != nil {
		w, _ = request.Wait.Waiter.(*waiter)
	}
	return w
}
