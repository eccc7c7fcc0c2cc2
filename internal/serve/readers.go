package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file serves the waiters of streams. An entry is for one member of each consumer group, which is woken as a pop is. It is
// also for every plain reader. Those take nothing and need no entry in the log, so they run as soon as it has been applied.

// mostUnread bounds the counting of a stream's entries. If a reader takes more, the next one finds nothing and waits again.
const mostUnread = 256

func cursorOf(cmd *command.Command, key int) call.Cursor {
	if read := cmd.StreamRead(); read.InGroup {
		return call.Cursor{InGroup: true, Name: string(read.Group)}
	}
	return call.Cursor{Name: string(cmd.StreamIDs()[key])}
}

// latenessOf says how long ago a read began, so that a $ in it can stand for its stream's end at that time.
func (h *Host) latenessOf(wait *call.Wait) call.Lateness {
	age, now := h.now.Milliseconds()-wait.Began.Milliseconds(), h.Now()
	if age <= 0 || age >= now {
		return call.Lateness{}
	}
	return call.Lateness{Began: now - age, Now: now}
}

func (w *waiter) readsStreams() bool { return w.cursors != nil }

func (w *waiter) cursorIn(l *line) call.Cursor { return w.cursors[slices.Index(w.sources, l)] }

// unreadIn returns a function that counts the entries after a cursor. A reader that would get an error has some.
func (a *admission) unreadIn(l *line) func(call.Cursor) int {
	r := a.replica
	return func(cursor call.Cursor) int { return r.host.Machine.Unread(r.id, []byte(l.key), cursor, mostUnread) }
}

// shareOut returns those of a line's waiters for whom there are entries. unread is asked once about each cursor.
func (l *line) shareOut(waiting []*waiter, unread func(call.Cursor) int) (chosen []*waiter) {
	shares := map[call.Cursor]*int{}
	var latest call.Cursor
	var left *int
	for _, w := range waiting {
		if !w.readsStreams() {
			continue
		}
		if cursor := w.cursorIn(l); left == nil || cursor != latest { // neighbours mostly share one
			if latest, left = cursor, shares[cursor]; left == nil {
				left = new(unread(cursor))
				shares[cursor] = left
			}
		}
		if *left <= 0 {
			continue
		}
		if chosen = append(chosen, w); latest.InGroup {
			*left -= min(w.pop.Count, mostUnread)
		}
	}
	return chosen
}

// wakeGroups wakes the first members of each group, and reports whether there were any.
func (a *admission) wakeGroups(l *line, unread func(call.Cursor) int) bool {
	chosen := l.shareOut(l.sleepers, unread)
	for _, w := range chosen {
		a.wakeMember(w, l)
	}
	return len(chosen) > 0
}

func (a *admission) wakeMember(w *waiter, from *line) {
	if a.wake(w, from); w.peeks() {
		a.promise(from)
	}
}

// serveGroups is serveLine for the members of groups. It pauses until those that it wakes have run, and then looks again.
func (a *admission) serveGroups(l *line) (isDone bool) {
	return len(l.promises) > 0 || a.isIdle(l) && !a.wakeGroups(l, a.unreadIn(l))
}

// wakeIfUnread is wakeIfFed for a new member of a group. A stream has nothing for it if another member is asleep there.
func (a *admission) wakeIfUnread(w *waiter) (isDecided bool) {
	for i, l := range w.sources {
		isFellow := func(other *waiter) bool { return other.readsStreams() && other.cursorIn(l) == w.cursors[i] }
		switch {
		case slices.ContainsFunc(l.sleepers, isFellow):
		case !a.isIdle(l):
			return false
		case a.unreadIn(l)(w.cursors[i]) > 0:
			a.wakeMember(w, l)
			return true
		}
	}
	return true
}

func (ws *waiters) markUnread(l *line) {
	if !l.isUnread && len(l.readers) > 0 {
		l.isUnread, ws.unread = true, append(ws.unread, l)
	}
}

// serveReaders runs the plain readers for whom the last entry has added something, since the next may remove that.
// It reports false if the replica's time has ended first.
func (a *admission) serveReaders() (isDone bool) {
	r, ws := a.replica, a.waiters
	for ws != nil && len(ws.unread) > 0 && r.Serving() && r.running == nil {
		l := ws.unread[0]
		for _, w := range l.shareOut(l.readers, a.unreadIn(l)) {
			if r.running != nil || !r.share.hasTime() {
				return false
			}
			ws.move(w, running)
			a.startWaiter(w)
		}
		l.isUnread, ws.unread = false, ws.unread[1:]
		if r.running != nil {
			return false
		}
	}
	return true
}

// feedsReaders reports whether readers wait for the first key of a call. They must get a turn between its entries.
func (a *admission) feedsReaders(c *call.Call) bool {
	if a.waiters == nil || a.waiters.readers == 0 || !isCommand(c) || len(c.Commands) == 0 {
		return false
	}
	l := a.waiters.lines[string(c.Commands[0].Key)]
	return l != nil && len(l.readers) > 0
}
