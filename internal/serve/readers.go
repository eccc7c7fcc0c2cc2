package serve

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// Readers of a stream wait in its line as pops do. An entry is for each plain reader, and for one member of each group.

// largestAppetite is the most entries that a reader is expected to take. It bounds the counting of those.
const largestAppetite = 256

// A cursor is where a waiter is in one of its streams.
type cursor struct {
	call.Cursor
	line *line
}

func (w *waiter) addCursor(l *line, cmd *command.Command, key int) {
	read := cmd.StreamRead()
	name := cmd.StreamIDs()[key]
	if read.InGroup {
		name = read.Group
	}
	w.cursors = append(w.cursors, cursor{call.Cursor{InGroup: read.InGroup, Name: string(name)}, l})
	w.appetite = min(read.Count, largestAppetite)
	l.readers++
}

// cursors yields the line's readers, the longest waiting first.
func (l *line) cursors(yield func(*waiter, call.Cursor) bool) {
	for _, w := range l.waiters {
		for _, c := range w.cursors {
			if c.line == l && !yield(w, c.Cursor) {
				return
			}
		}
	}
}

// shareOut appends the sleeping readers for whom there are entries. unread is asked once about each cursor.
// If awakeFirst is set, the readers that are awake will get their entries before the others.
func (l *line) shareOut(chosen []*waiter, awakeFirst bool, unread func(call.Cursor) int) []*waiter {
	shares := map[call.Cursor]*int{}
	var latest call.Cursor
	var left *int
	for w, cursor := range l.cursors {
		if left == nil || cursor != latest { // neighbours mostly share one
			if latest, left = cursor, shares[cursor]; left == nil {
				left = new(unread(cursor))
				shares[cursor] = left
			}
		}
		if *left <= 0 || w.awake && !awakeFirst {
			continue
		}
		if !w.awake {
			chosen = append(chosen, w)
		}
		if cursor.InGroup {
			*left -= w.appetite
		}
	}
	return chosen
}

// readersToWake returns those that would get entries or an error.
func (a *admission) readersToWake(l *line) []*waiter {
	if l.readers == 0 {
		return nil
	}
	r, key := a.replica, []byte(l.key)
	return l.shareOut(nil, true, func(cursor call.Cursor) int { return r.host.Machine.Unread(r.id, key, cursor, largestAppetite) })
}

// fedByEntry appends a member of each group if a command adds an entry, to be logged right behind that.
// Plain readers need no entry in the log, so they are woken once it has been applied.
func (l *line) fedByEntry(fed []*waiter, cmd *command.Command) []*waiter {
	if !cmd.Spec.Is(command.AddsEntry) || l.awake == len(l.waiters) {
		return fed
	}
	return l.shareOut(fed, false, func(cursor call.Cursor) int {
		if cursor.InGroup {
			return 1
		}
		return 0
	})
}

// serveReaders runs the plain readers for whom the last entry has added something, since the next may remove that.
// It reports false if the replica's time has ended first.
func (a *admission) serveReaders() (done bool) {
	r := a.replica
	if !a.hasReaders() || !r.Serving() {
		return true
	}
	for _, l := range a.waiters.due {
		for _, w := range a.readersToWake(l) {
			if w.Write {
				continue
			}
			if r.running != nil || !r.share.hasTime() {
				return false
			}
			a.wake(false, w)
		}
	}
	return r.running == nil
}

func (a *admission) hasReaders() bool { return a.waiters != nil && a.waiters.readers > 0 }

// feedsReaders reports whether readers wait for the first key of a call. They must get a turn between its entries.
func (a *admission) feedsReaders(c *call.Call) bool {
	if !a.hasReaders() || !isCommand(c) || len(c.Commands) == 0 {
		return false
	}
	l := a.waiters.lines[string(c.Commands[0].Key)]
	return l != nil && l.readers > 0
}
