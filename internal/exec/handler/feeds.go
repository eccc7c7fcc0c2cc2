package handler

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/feed"
)

// This file keeps the streams of feeds. Package feed has the rules.

func init() {
	byOpcode[command.Reap.Opcode] = func(c *run) { c.okay() }
	byOpcode[command.FeedPut.Opcode] = putInFeed
	byOpcode[command.FeedDrop.Opcode] = dropFeed
	byOpcode[command.FeedTrim.Opcode] = trimFeed
}

// recordOverhead is about what a stream's pages spend on a record beside its body.
const recordOverhead = 24

var restoredGap = feed.Restored.Record().Append(nil)

// putInFeed ignores the changes of a feed that has been deleted.
func putInFeed(c *run) {
	id, _ := binary.Uvarint(c.args[2])
	events := c.Partition.Events()
	if !c.require(events != nil && id <= events.Revision, "TRYAGAIN this partition has yet to hear of the feed") {
		return
	}
	if c.okay(); events.Feed(id) == nil {
		return
	}
	key, inboxes := c.Tx.Key(c.args[1]), feed.UnpackInboxes(c.Tx.Inboxes())
	inbox := inboxes.Find(string(c.args[1]))
	if inbox == nil {
		inboxes = append(inboxes, feed.Inbox{Key: string(c.args[1]), Feed: id, Generation: c.Tx.Generation()})
		inbox = &inboxes[len(inboxes)-1]
	} else if inbox.Feed != 0 && inbox.Feed != id { // the name has been used again
		key.Delete()
		inbox.Close()
	}
	w := feedWriter{Stream: openFeedStream(key), inbox: inbox}
	if last := (stream.ID{Time: inbox.LastTime, Seq: inbox.Count}); w.Last != last || inbox.Feed != id || inbox.Generation != c.Tx.Generation() { // F4
		inbox.LastTime, inbox.Count = max(last.Time, w.Last.Time), max(last.Seq, w.Last.Seq)
		if c.Level() >= sinceCountsNameHistories {
			history := feed.HistoryOf(inbox.Count)
			if wasRestored := w.Last != last && w.Last != (stream.ID{}); wasRestored || inbox.Generation != c.Tx.Generation() {
				history++
			}
			inbox.Count = feed.InHistory(inbox.Count, max(history, c.Tx.Generation()))
		}
		w.add(c.readClock(), feed.Reset.Record().Append(nil))
	}
	for source, change := range (&feed.Batch{Bytes: c.args[3]}).All() {
		isNeedless := inbox.Gaps == 0 && bytes.Equal(change.Record, feed.Start) // F6
		if c.Tx.Step(1); !isNeedless && inbox.Admit(source, change.End) {
			// A stream that was restored empty shows that by this gap alone.
			if feed.HistoryOf(inbox.Count) == 0 && bytes.Equal(change.Record, restoredGap) && c.Level() >= sinceCountsNameHistories {
				inbox.Count, w.endsInGap = feed.InHistory(inbox.Count, 1), false
			}
			w.add(change.Time, change.Record)
		}
	}
	trimRecords(w.Stream, w.BodyBytes()+int64(w.Len())*recordOverhead-events.Feed(id).MaxBytes/int64(events.Feed(id).Shards))
	w.Close()
	inbox.Feed, inbox.Generation = id, c.Tx.Generation()
	c.Tx.SetInboxes(inboxes.Pack())
}

// openFeedStream goes on with a stream that is there, as after a restore, and replaces any other value.
// So too a stream whose last ID leaves no room for the count.
func openFeedStream(key *values.Key) *stream.Stream {
	if key.Type() == values.TypeStream {
		key.SetExpiresAt(0)
		key.SetFrozen(false)
		if s := key.OpenStream(); s != nil && s.Last.Seq <= math.MaxInt64 {
			return s
		}
	}
	key.Delete()
	return key.CreateStream()
}

type feedWriter struct {
	*stream.Stream
	inbox *feed.Inbox
	// endsInGap says that its last record is one, which no reader has seen yet. That stands for any that follow at once.
	endsInGap bool
}

func (w *feedWriter) add(time int64, record []byte) {
	op, _ := feed.Peek(record)
	if op == feed.Gap && w.endsInGap {
		return
	}
	in := w.inbox
	w.endsInGap = op == feed.Gap
	in.LastTime, in.Count, in.Gaps = max(in.LastTime, uint64(time)), in.Count+1, in.Gaps+uint64(oneIf(w.endsInGap))
	w.Append(stream.ID{Time: in.LastTime, Seq: in.Count}, record)
}

// trimRecords leaves a gap in place of the oldest (F5). A restored stream that is far too long shrinks in steps, which no limit refuses.
func trimRecords(s *stream.Stream, bytes int64) {
	excess, count := min(bytes, feed.MostTrimmed), 0
	if excess <= 0 {
		return
	}
	s.Entries(stream.All, func(e stream.Entry) bool {
		count, excess = count+1, excess-int64(e.Size()+recordOverhead)
		return excess > -4*recordOverhead // which leaves room for the gap
	})
	s.Trim(count - 1)
	s.ReplaceFirst(feed.Trimmed.Record().Append(nil))
}

func trimFeed(c *run) {
	bytes, _ := binary.Varint(c.args[2])
	c.withStream(1, func(s *stream.Stream) {
		if c.okay(); s != nil && s.Len() > 1 {
			trimRecords(s, bytes)
		}
	})
}

// resumeAfter returns the ID after which a reader goes on. That is its cursor, unless this stream is a feed's,
// and another history gave the cursor out. The reader then starts at a gap (F8).
func resumeAfter(s *stream.Stream, name []byte, cursor stream.ID) stream.ID {
	if s == nil || !feed.IsStream(name) || feed.HistoryOf(s.Top().Seq) == 0 || !feed.IsCount(cursor.Seq) {
		return cursor
	}
	reached := lastThrough(s, cursor)
	isOwn := reached == cursor || cursor.Before(s.Top()) && lastThrough(s, cursor.Next()) == cursor.Next() // as to read from a record on
	if isOwn || feed.HistoryOf(reached.Seq) == 0 {                                                         // then a gap is still ahead
		return cursor
	}
	if history := min(feed.HistoryOf(cursor.Seq), feed.HistoryOf(reached.Seq)); history < feed.HistoryOf(s.Top().Seq) {
		if end := startOfHistory(s, history+1); !reached.Before(lastThrough(s, end)) {
			return end
		}
	}
	return startOfHistory(s, feed.HistoryOf(reached.Seq)) // which is a twin of the cursor's
}

// startOfHistory returns an ID just before the first record of a history, or of a later one.
func startOfHistory(s *stream.Stream, history uint32) stream.ID {
	first := stream.ID{Seq: feed.InHistory(0, history)}
	first.Time = uint64(sort.Search(int(s.Top().Time), func(time int) bool {
		return lastThrough(s, stream.ID{Time: uint64(time), Seq: math.MaxUint64}).Seq >= first.Seq
	}))
	return first
}

// lastThrough returns the highest ID that is not above another, or else zero. It looks at no entry for a reader that has caught up.
func lastThrough(s *stream.Stream, id stream.ID) (last stream.ID) {
	if !id.Before(s.Top()) {
		return s.Top()
	}
	s.Entries(stream.Range{High: id, Backward: true}, func(e stream.Entry) bool {
		last = e.ID
		return false
	})
	return last
}

func dropFeed(c *run) {
	events, inboxes := c.Partition.Events(), feed.UnpackInboxes(c.Tx.Inboxes())
	if inbox := inboxes.Find(string(c.args[1])); inbox != nil && inbox.Feed != 0 && (events == nil || events.Feed(inbox.Feed) == nil) {
		c.Tx.Key(c.args[1]).Delete()
		inbox.Close()
		c.Tx.SetInboxes(inboxes.Pack())
	}
	c.okay()
}

// unpackRecord replaces an entry's body, which ends the reply, with its fields if it is a feed's record.
func (c *run) unpackRecord(start int) {
	if c.Body[start] != feed.RecordTag {
		return
	}
	c.scratch = feed.AppendFields(c.scratch[:0], c.Body[start:])
	if c.Body = c.Body[:start]; c.hasRoom(len(c.scratch)) {
		c.Body = append(c.Body, c.scratch...)
	}
}
