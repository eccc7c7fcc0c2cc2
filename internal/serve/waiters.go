package serve

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file lists the blocking pops that wait at a primary. parking.go decides when they run.

// A waiter is a request that has found its keys empty. It keeps its place in their lines until it is finished.
type waiter struct {
	*call.Request
	admission *admission
	// since and ticket order a line.
	since  time.Duration
	ticket uint64

	lines      []*line
	sourceType string
	requestID  string
	// A reader of streams has a cursor for each of its keys, and takes up to appetite entries from each.
	cursors  []cursor
	appetite int
	// awake says that it is held or under way, like any other request.
	awake bool
	// isLogged says that it has gone into the log since it was woken.
	isLogged bool
	// wokenFor is the index of the line whose element it was allotted.
	wokenFor int
	// isGathered says that it is among the gathered, and isSummoned that it has left them.
	isGathered, isSummoned bool
}

func bySeniority(a, b *waiter) int {
	return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.ticket, b.ticket))
}

func (w *waiter) peeks() bool { return w.Wait.Mode == call.WaitToPeek }

func (w *waiter) setAwake(awake bool) {
	if awake == w.awake {
		return
	}
	change := -1
	w.isLogged = false
	if w.awake = awake; awake {
		change = 1
	} else {
		w.wokenFor = 0
	}
	for _, l := range w.lines {
		l.awake += change
	}
}

// A line is the waiters for one key, the longest waiting first.
type line struct {
	key     string
	waiters []*waiter
	awake   int
	readers int // of streams
	// promised counts the peeking waiters that have been told of a push which is still in the log.
	promised int
	// unsureUntil is the latest entry that may give the key another type, for which a woken waiter would get an error.
	// Until it is applied, none is woken ahead.
	unsureUntil clustermap.Seq
	isDue       bool
	// offer is what the key has, or is about to have, for waiters that are asleep. It lasts until allot.
	offer call.Stock
}

// waiters are those of one replica.
type waiters struct {
	lines   map[string]*line
	readers int // of all lines
	// byID has those with a request ID. Another attempt of the same request may store their reply.
	byID map[string][]*waiter
	// The next step looks at the lines that are due, and wakes the waiters that are ready.
	due   []*line
	ready []*waiter
	// gathered have been parked whatever their keys hold, and are served at gatheredUntil.
	gathered      []*waiter
	gatheredUntil time.Duration
	// rechecks has the keys of which a peeking waiter has been told. It may never come to pop.
	rechecks fifo.Queue[recheck]
}

type recheck struct {
	key string
	at  time.Duration
}

func (ws *waiters) add(w *waiter, cmd *command.Command) {
	for i := range cmd.SourceCount() {
		l := ws.lines[string(cmd.KeyAt(i))]
		if l == nil {
			l = &line{key: string(cmd.KeyAt(i))}
			ws.lines[l.key] = l
		}
		if at, isRepeat := slices.BinarySearchFunc(l.waiters, w, bySeniority); !isRepeat {
			l.waiters, w.lines = slices.Insert(l.waiters, at, w), append(w.lines, l)
		}
		if cmd.Spec.Is(command.ReadsStreams) {
			w.addCursor(l, cmd, i)
			ws.readers++
		}
	}
	if w.requestID != "" {
		ws.byID[w.requestID] = append(ws.byID[w.requestID], w)
	}
}

func (ws *waiters) remove(w *waiter) {
	w.setAwake(false)
	for _, c := range w.cursors {
		c.line.readers--
		ws.readers--
	}
	for _, l := range w.lines {
		if at, _ := slices.BinarySearchFunc(l.waiters, w, bySeniority); at == 0 {
			l.waiters[0], l.waiters = nil, l.waiters[1:]
		} else {
			l.waiters = slices.Delete(l.waiters, at, at+1)
		}
		if len(l.waiters) == 0 {
			delete(ws.lines, l.key)
		}
	}
	if twins := slices.DeleteFunc(ws.byID[w.requestID], func(twin *waiter) bool { return twin == w }); len(twins) > 0 {
		ws.byID[w.requestID] = twins
	} else {
		delete(ws.byID, w.requestID)
	}
	w.Wait.Waiter, w.Request, w.lines = nil, nil, nil
}

// noteChange is called in the middle of an entry, which may yet be taken back.
func (ws *waiters) noteChange(key []byte) {
	if key != nil {
		ws.markDue(ws.lines[string(key)])
		return
	}
	for _, w := range ws.asleep() {
		ws.markDue(w.lines...)
	}
}

// markDue takes lines that may be nil.
func (ws *waiters) markDue(lines ...*line) {
	for _, l := range lines {
		if l != nil && !l.isDue {
			l.isDue, ws.due = true, append(ws.due, l)
		}
	}
}

// threatenedBy yields the lines from whose keys a call may remove elements.
func (ws *waiters) threatenedBy(c *call.Call) iter.Seq[*line] {
	return func(yield func(*line) bool) {
		visit := func(key []byte) bool {
			l := ws.lines[string(key)]
			return l == nil || yield(l)
		}
		for i := range c.Commands {
			cmd := &c.Commands[i]
			if !cmd.MayRemove() {
				continue
			}
			if cmd.Spec.Is(command.PerPartition) {
				for _, key := range slices.Sorted(maps.Keys(ws.lines)) {
					if !visit([]byte(key)) {
						return
					}
				}
			}
			for key := range cmd.Keys() {
				if !visit(key) {
					return
				}
			}
		}
		if c.LockedKey != nil {
			visit(c.LockedKey)
		}
	}
}

// owes reports whether a waiter that was parked before a ticket has been woken for an element, and is still held.
func (l *line) owes(ticket uint64) bool {
	return l.awake > 0 && slices.ContainsFunc(l.waiters, func(w *waiter) bool { return w.isOwed() && w.ticket < ticket })
}

// isOwed reports whether it has been woken for an element, and is not in the log yet.
func (w *waiter) isOwed() bool { return w.awake && !w.isLogged && w.Write && !w.peeks() }

// wouldPass reports whether a waiter that has been woken could take an element that is owed to an earlier one.
// It takes from the first of its keys that has any, whichever it was woken for.
func (w *waiter) wouldPass() bool {
	return w.isOwed() && slices.ContainsFunc(w.lines, func(l *line) bool {
		at, _ := slices.BinarySearchFunc(l.waiters, w, bySeniority)
		return l.awake > 1 && slices.ContainsFunc(l.waiters[:at], (*waiter).isOwed)
	})
}

// asleep returns the waiters that are not awake, the longest waiting first.
func (ws *waiters) asleep() (all []*waiter) {
	for _, l := range ws.lines {
		for _, w := range l.waiters {
			if !w.awake && w.lines[0] == l {
				all = append(all, w)
			}
		}
	}
	slices.SortFunc(all, bySeniority)
	return all
}

// next appends the first waiters of the line that are asleep and would take from a type, or from any if that is empty.
func (l *line) next(chosen []*waiter, count int, kind string) []*waiter {
	for _, w := range l.waiters {
		if count <= 0 {
			break
		}
		if !w.awake && (kind == "" || kind == w.sourceType) {
			chosen, count = append(chosen, w), count-1
		}
	}
	return chosen
}

// divert takes from a push what will go to waiters that were woken for a later key of theirs, and have yet to be logged.
// The elements that they leave are offered again once they have run.
func (l *line) divert() {
	for at, sleepers := 0, 0; at < len(l.waiters) && sleepers < l.offer.Elements; at++ {
		switch w := l.waiters[at]; {
		case !w.isOffered(l):
		case !w.awake:
			sleepers++
		case w.isOwed() && slices.Contains(w.lines[:w.wokenFor], l):
			l.offer.Elements, w.wokenFor = l.offer.Elements-1, slices.Index(w.lines, l)
		}
	}
}

// allot shares out the lines' offers, and appends the waiters that get some. The longest waiting
// chooses first, and takes from the first of its keys that has anything left, as its command will.
func allot(chosen []*waiter, lines []*line) []*waiter {
	total := 0
	for _, l := range lines {
		total += max(l.offer.Elements, 0)
	}
	var candidates []*waiter
	for _, l := range lines {
		if l.offer.Elements > 0 {
			candidates = l.next(candidates, total, l.offer.Type)
		}
	}
	slices.SortFunc(candidates, bySeniority)
	for _, w := range slices.Compact(candidates) {
		if i := slices.IndexFunc(w.lines, w.isOffered); i >= 0 {
			w.lines[i].offer.Elements--
			chosen, w.wokenFor = append(chosen, w), i
		}
	}
	for _, l := range lines {
		l.offer = call.Stock{}
	}
	return chosen
}

func (w *waiter) isOffered(l *line) bool {
	return l.offer.Elements > 0 && (l.offer.Type == "" || l.offer.Type == w.sourceType)
}
