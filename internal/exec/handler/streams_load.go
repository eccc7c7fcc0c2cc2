package handler

import (
	"lanternfall.example/tallow/internal/data/stream"
)

// XLOAD rebuilds a stream from what XINFO tells of it. Valkey's own commands can't set a consumer's times,
// or make an entry pending that has been deleted. Whatever its parts say, the stream that results is sound.
//
// XLOAD key part... creates the stream, and any group or consumer that a part names. Parts may repeat, in any order:
//
//	ENTRY id pairs field value ...                  appends an entry with so many pairs
//	GROUP group id entries-read                     sets a group's last delivered ID, and its counter or -1
//	CONSUMER group consumer seen-time active-time   sets a consumer's times, in Unix milliseconds; the second may be -1
//	PENDING group consumer id delivery-time count   records a delivery, whether or not the entry exists
//	STATE last-id max-deleted-id entries-added      acts as XSETID, but raises what is too low for the entries

func init() { bind(handlers{"xload": loadStream}) }

func loadStream(c *run) {
	check := streamLoader{run: c}
	c.withStream(1, func(s *stream.Stream) {
		if s != nil {
			check.top = s.Top()
		}
	})
	check.loadAll()
	c.withStreamMade(1, true, func(s *stream.Stream) {
		(&streamLoader{run: c, into: s}).loadAll()
		c.okay()
	})
}

// A streamLoader passes over the parts. It only checks them if into is nil.
type streamLoader struct {
	*run
	into *stream.Stream
	top  stream.ID
}

func (l *streamLoader) loadAll() {
	for i := 2; i < len(l.args) && l.ok(); {
		switch {
		case l.isOption(i, "entry", 2):
			i = l.loadEntry(i + 1)
		case l.isOption(i, "group", 3):
			i = l.loadGroup(i + 1)
		case l.isOption(i, "consumer", 4):
			seen, active := l.integer(i+3), l.integer(i+4)
			l.changeConsumer(i+1, func(c *stream.Consumer) { c.SeenAt, c.ActiveAt = seen, active })
			i += 5
		case l.isOption(i, "pending", 5):
			id, time, count := l.strictID(i+3), l.integer(i+4), l.integer(i+5)
			l.require(id != stream.ID{}, errBadStreamID)
			l.changeConsumer(i+1, func(c *stream.Consumer) { c.Take(id, time, count) })
			i += 6
		case l.isOption(i, "state", 3):
			i = l.loadState(i + 1)
		default:
			l.fail(errSyntax)
		}
	}
}

func (l *streamLoader) loadEntry(i int) (next int) {
	id, pairs, rest := l.strictID(i), l.atLeast(i+1, 1, errSyntax), l.args[i+2:]
	l.require(l.top.Before(id), "ERR each entry needs a higher ID than those before it")
	if !l.require(pairs <= int64(len(rest)/2), errSyntax) {
		return i
	}
	if l.top = id; l.into != nil {
		l.storeEntry(l.into, id, rest[:2*pairs])
	}
	return i + 2 + 2*int(pairs)
}

func (l *streamLoader) loadGroup(i int) (next int) {
	last, read := l.strictID(i+1), l.atLeast(i+2, stream.Unknown, errOutOfRange)
	l.changeGroup(i, func(g *stream.Group) { g.Last, g.Read = last, read })
	return i + 3
}

func (l *streamLoader) loadState(i int) (next int) {
	last, maxDeleted, added := l.strictID(i), l.strictID(i+1), l.atLeast(i+2, 0, errOutOfRange)
	if s := l.into; s != nil {
		s.Last, s.MaxDeleted, s.Added = stream.Later(last, s.Top()), maxDeleted, max(added, int64(s.Len()))
	}
	return i + 3
}

// changeGroup creates the group that is named at position i, if it must.
func (l *streamLoader) changeGroup(i int, change func(*stream.Group)) {
	if l.requireName(l.args[i]); l.into == nil {
		return
	}
	group := l.into.Group(l.args[i])
	if group == nil {
		group = l.into.NewGroup(l.args[i])
	}
	change(group)
	group.Save()
}

// changeConsumer does the same for a group and the consumer after it.
func (l *streamLoader) changeConsumer(i int, change func(*stream.Consumer)) {
	l.requireName(l.args[i+1])
	l.changeGroup(i, func(group *stream.Group) {
		consumer, _ := group.Consumer(l.args[i+1])
		change(consumer)
		consumer.Save()
	})
}
