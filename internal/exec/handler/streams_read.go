package handler

import (
	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Like the blocking pops, XREAD and XREADGROUP never wait here. The exported functions tell a primary when to run them.

func init() { bind(handlers{"xread": readStreams, "xreadgroup": readStreams}) }

func readStreams(c *run) {
	read, _ := command.ParseStreamRead(c.args)
	keys := span{read.FirstKey, (read.FirstKey + len(c.args)) / 2}
	c.requireName(read.Consumer)
	for i := keys.start; i < keys.stop && c.ok(); i++ {
		c.checkRead(&read, i, i+keys.len())
	}

	start, served := len(c.Body), 0
	c.Body = resp.WidenCount(resp.AppendNamedList(c.roomy(), 0))
	for i := keys.start; i < keys.stop && c.ok(); i++ {
		c.withStream(i, func(s *stream.Stream) {
			if key, after := c.args[i], c.args[i+keys.len()]; read.InGroup {
				served += oneIf(c.readInGroup(s, &read, key, after))
			} else if id := c.startOfPlainRead(s, key, after); s != nil && id.Before(s.Top()) {
				c.named(key)
				c.entries(s, idsAfter(id), read.Count, nil)
				served++
			}
		})
	}
	if resp.FillCount(c.Body, start, served); served == 0 {
		c.Body = resp.AppendNullArray(c.Body[:start])
	}
}

func (c *run) named(key []byte) {
	if c.hasRoom(len(key)) {
		c.Body = resp.AppendNamed(c.Body, key)
	}
}

func (c *run) checkRead(read *command.StreamRead, keyAt, idAt int) {
	c.withStream(keyAt, func(s *stream.Stream) {
		if read.InGroup && s.Group(read.Group) == nil {
			c.fail(noKeyOrGroup(c.args[keyAt], read.Group) + " in XREADGROUP with GROUP option")
		}
	})
	switch id := c.args[idAt]; {
	case command.IsUndelivered(id):
		c.require(read.InGroup, "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	case !command.IsFromNow(id) && !isLastEntry(id):
		c.strictID(idAt)
	case read.InGroup:
		sign := command.Error(id)
		c.fail("ERR The " + sign + " ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by " +
			"specifying a proper ID, or use the > ID to get new messages. The " + sign + " ID would just return an empty result set.")
	}
}

func isLastEntry(id []byte) bool { return string(id) == "+" }

// startOfRead returns the ID after which XREAD starts, given a sound argument. The stream may be nil.
func startOfRead(s *stream.Stream, text []byte) stream.ID {
	switch {
	case s != nil && command.IsFromNow(text):
		return s.Last
	case s != nil && isLastEntry(text):
		return s.Last.Previous()
	}
	id, _ := parseStreamID(text, 0)
	return id
}

// startOfPlainRead is startOfRead for a reader that keeps its own cursor.
func (s *Scope) startOfPlainRead(of *stream.Stream, name, text []byte) stream.ID {
	id := startOfRead(of, text)
	if s.Level() < sinceCountsNameHistories || isLastEntry(text) {
		return id
	}
	return resumeAfter(of, name, id)
}

// startInGroup is startOfRead for XREADGROUP, which takes the highest ID for >.
func startInGroup(text []byte) (_ stream.ID, wantsNew bool) {
	id, isID := parseStreamID(text, 0)
	return id, command.IsUndelivered(text) || isID && id == stream.MaxID
}

// readInGroup reports whether it has added the stream to the reply. A poll that finds nothing changes
// nothing once its consumer exists, not even the time when that was seen, so it need not be logged.
func (c *run) readInGroup(s *stream.Stream, read *command.StreamRead, key, after []byte) (served bool) {
	group := s.Group(read.Group)
	consumer, exists := group.Consumer(read.Consumer)
	id, wantsNew := startInGroup(after)
	served = !wantsNew || group.Last.Before(s.Top())
	switch {
	case !served && exists:
		return false
	case !served:
	case wantsNew:
		c.named(key)
		c.deliverNew(s, group, consumer, read)
	default:
		c.named(key)
		c.deliverAgain(s, group, consumer, idsAfter(id), read.Count)
	}
	c.saveSeen(group, consumer)
	return served
}

func (c *run) deliverNew(s *stream.Stream, group *stream.Group, consumer *stream.Consumer, read *command.StreamRead) {
	delivered := idList{tx: c.Tx}
	c.entries(s, idsAfter(group.Last), read.Count, delivered.add)
	for _, id := range delivered.ids {
		c.Tx.Step(1)
		if group.Advance(id); !read.NoAck {
			consumer.Take(id, c.readClock(), 1)
			consumer.ActiveAt = c.readClock()
		}
	}
}

func (c *run) deliverAgain(s *stream.Stream, group *stream.Group, consumer *stream.Consumer, ids stream.Range, count int) {
	array, delivered := c.openArray(), idList{tx: c.Tx}
	consumer.PendingIDs(ids, func(id stream.ID) bool {
		if e, found := s.Entry(id); found {
			c.entry(s, e)
			delivered.add(id)
		} else {
			c.Array(2)
			c.streamID(id)
			c.NullArray()
		}
		return array.added(count)
	})
	array.close()
	for _, id := range delivered.ids {
		earlier, _ := group.Delivery(id)
		consumer.Take(id, c.readClock(), earlier.Count+1)
	}
}

// EndOfStreamAt returns the ID that $ stood for at some time before now, or stands for if that is zero. It is nil if nobody can tell.
func EndOfStreamAt(scope *Scope, name []byte, at, now int64) []byte {
	key := scope.Tx.Key(name)
	if key.Type() != values.TypeStream {
		return stream.ID{}.Append(nil)
	}
	s := key.OpenStream()
	end := startOfRead(s, []byte("$"))
	s.Close()
	if at == 0 {
		return end.Append(nil)
	}
	if end, isKnown := scope.Partition.StreamEndAt(name, end, at, now); isKnown {
		return end.Append(nil)
	}
	return nil
}

var caughtUpReply = resp.AppendNullArray(nil)

// ReplyIfCaughtUp returns the reply of an XREADGROUP that would find nothing and change nothing.
// It is nil otherwise, or if only the disk could tell.
func ReplyIfCaughtUp(p *values.Partition, cmd *command.Command, now int64) []byte {
	read := cmd.StreamRead()
	if !read.InGroup || cmd.HasVersion || cmd.KeyCount() > mostEstimated {
		return nil
	}
	for i, id := range cmd.StreamIDs() {
		key, _ := p.Summarize(cmd.KeyAt(i))
		_, wantsNew := startInGroup(id)
		if isOverdue := key.ExpiresAt != 0 && key.ExpiresAt <= now; isOverdue || key.Frozen || !wantsNew {
			return nil
		}
		caughtUp := false
		p.PeekStream(cmd.KeyAt(i), func(s *stream.Stream) {
			if group := s.Group(read.Group); group != nil && !group.Last.Before(s.Top()) {
				_, caughtUp = group.Consumer(read.Consumer)
			}
		})
		if !caughtUp {
			return nil
		}
	}
	return caughtUpReply
}

// Unread counts the entries after a cursor, as far as some number. It returns that number if the
// reader would get an error or only the disk could tell, and for a plain reader if there are any.
func Unread(p *values.Partition, name []byte, cursor call.Cursor, most int) int {
	if key, known := p.Summarize(name); known && key.Type != values.TypeStream && !cursor.InGroup {
		return 0 // XREAD waits for the key to become a stream
	}
	count := most
	p.PeekStream(name, func(s *stream.Stream) {
		if !cursor.InGroup {
			text, scope := []byte(cursor.Name), Scope{Partition: p}
			count *= oneIf(startOfRead(s, text).Before(s.Top()) || scope.startOfPlainRead(s, name, text).Before(s.Top()))
			return
		}
		switch group := s.Group([]byte(cursor.Name)); {
		case group == nil:
		case group.Last.Before(s.Top()):
			count = s.Count(idsAfter(group.Last), most)
		default:
			count = 0 // without a look at the entries, which no reader that is woken would load
		}
	})
	return count
}
