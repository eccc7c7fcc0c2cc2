package handler

import (
	"bytes"
	"math"

	"lanternfall.example/tallow/internal/data/stream"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/resp"
)

// The streams_*.go files serve the stream type. An entry's body is its fields as a neutral reply, so reading one is a copy.

func init() {
	bind(handlers{
		"xadd":      addEntry,
		"xtrim":     trimStream,
		"xdel":      deleteEntries,
		"xlen":      streamLength,
		"xrange":    func(c *run) { entryRange(c, c.idRange(2, 3)) },
		"xrevrange": func(c *run) { entryRange(c, c.idRange(3, 2).Reversed()) },
		"xsetid":    setLastID,
	})
}

// withStream opens the key at position i for use, unless the command has failed. The stream is nil if the key is absent.
func (c *run) withStream(i int, use func(*stream.Stream)) { c.withStreamMade(i, false, use) }

// withStreamMade is withStream that may create the stream.
func (c *run) withStreamMade(i int, create bool, use func(*stream.Stream)) {
	key, ok := c.key(i, values.TypeStream)
	if !ok {
		return
	}
	s := key.OpenStream()
	if !c.require(s != nil || !exists(key), "ERR this stream is an unfinished copy from a backup") {
		return
	}
	if s == nil && create {
		s = key.CreateStream()
	}
	use(s)
	s.Close() // not after a panic, which takes back the whole call
}

func addEntry(c *run) {
	options, at := c.parseTrim(true)
	var wanted newID
	if at < len(c.args) {
		wanted = c.parseNewID(at)
	}
	fields := c.args[min(at+1, len(c.args)):]
	c.requireArity(len(fields) > 0 && len(fields)%2 == 0)
	c.require(wanted != newID{}, "ERR The ID specified in XADD must be greater than 0-0")
	c.withStreamMade(1, !options.onlyIfExists, func(s *stream.Stream) {
		if s == nil {
			c.null()
			return
		}
		id := wanted.after(s.Last, c.readClock())
		c.require(s.Last != stream.MaxID, "ERR The stream has exhausted the last possible ID, unable to add more items")
		if c.require(s.Last.Before(id), "ERR The ID specified in XADD is equal or smaller than the target stream top item") {
			c.Partition.NoteStreamEntry(c.args[1], s.Last, id, c.Now)
			c.storeEntry(s, id, fields)
			s.Trim(options.excess(s))
			c.streamID(id)
		}
	})
}

func (c *run) storeEntry(s *stream.Stream, id stream.ID, fields [][]byte) {
	var header [framingBytes]byte
	s.Extend(resp.AppendArray(header[:0], len(fields)))
	for _, text := range fields {
		c.Tx.Step(1)
		s.Extend(resp.StartBulk(header[:0], len(text)))
		s.Extend(text)
	}
	s.Add(id)
}

func deleteEntries(c *run) {
	c.withStream(1, func(s *stream.Stream) {
		if s == nil {
			c.count(0)
		} else {
			c.countIDsWhere(2, s.Delete)
		}
	})
}

// countIDsWhere is countWhere for the IDs from a position on, unless one of them is malformed.
func (c *run) countIDsWhere(first int, test func(stream.ID) bool) {
	for i := first; i < len(c.args); i++ {
		c.strictID(i)
	}
	total := 0
	for i := first; i < len(c.args) && c.ok(); i++ {
		total += oneIf(test(c.strictID(i)))
	}
	c.count(total)
}

func streamLength(c *run) {
	c.withStream(1, func(s *stream.Stream) {
		if s == nil {
			c.count(0)
		} else {
			c.count(s.Len())
		}
	})
}

func entryRange(c *run, ids stream.Range) {
	count := math.MaxInt
	for i := 4; i < len(c.args) && c.require(c.isOption(i, "count", 1), errSyntax); i += 2 {
		count = int(c.integer(i + 1))
	}
	c.withStream(1, func(s *stream.Stream) {
		switch {
		case s == nil:
			c.Array(0)
		case count <= 0:
			c.NullArray()
		default:
			if cursor, isOpen := bytes.CutPrefix(c.args[2], []byte("(")); isOpen && !ids.Backward {
				ids.Low = c.startOfPlainRead(s, c.args[1], cursor).Next()
			}
			c.entries(s, ids, count, nil)
		}
	})
}

func setLastID(c *run) {
	last, maxDeleted, added := c.strictID(2), stream.ID{}, int64(stream.Unknown)
	for i := 3; i < len(c.args) && c.ok(); i += 2 {
		switch {
		case c.isOption(i, "entriesadded", 1):
			added = c.integer(i + 1)
			c.require(added >= 0, "ERR entries_added must be positive")
		case c.isOption(i, "maxdeletedid", 1):
			maxDeleted = c.strictID(i + 1)
			c.require(!last.Before(maxDeleted), "ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id")
		default:
			c.fail(errSyntax)
		}
	}
	c.withStream(1, func(s *stream.Stream) {
		if !c.require(s != nil, errNoSuchKey) {
			return
		}
		if added == stream.Unknown {
			added = s.Added
		}
		c.require(!last.Before(s.MaxDeleted), "ERR The ID specified in XSETID is smaller than current max_deleted_entry_id")
		c.require(!last.Before(s.Top()), "ERR The ID specified in XSETID is smaller than the target stream top item")
		if c.require(added >= int64(s.Len()), "ERR The entries_added specified in XSETID is smaller than the target stream length") {
			if s.Last, s.Added = last, added; maxDeleted != (stream.ID{}) {
				s.MaxDeleted = maxDeleted
			}
			c.okay()
		}
	})
}

// An openArray is one in a reply whose length is known only once its elements have been added.
type openArray struct {
	run        *run
	at, length int
}

func (c *run) openArray() openArray {
	at := len(c.Body)
	c.Array(0)
	c.Body = resp.WidenCount(c.Body)
	return openArray{c, at, 0}
}

// added counts an element, and reports whether one more may follow in an array of some length at most.
func (a *openArray) added(most int) bool {
	a.length++
	// A write whose reply has no Limit is not undone, so it must go on as it does on the replicas that build none.
	isDoomed := a.run.overflowed && (a.run.Limit > 0 || !a.run.writes)
	return a.length < most && !isDoomed
}

func (a *openArray) close() { resp.FillCount(a.run.Body, a.at, a.length) }

// longestIDBytes is the most that an ID takes in a reply.
const longestIDBytes = 48

func (c *run) streamID(id stream.ID) {
	var text [longestIDBytes]byte
	if c.hasRoom(longestIDBytes) {
		c.Body = resp.AppendBulk(c.Body, id.Append(text[:0]))
	}
}

func (c *run) entry(s *stream.Stream, e stream.Entry) {
	c.Tx.VisitLong(e.Size())
	c.Array(2)
	c.streamID(e.ID)
	if c.hasRoom(e.Size()) {
		start := len(c.Body)
		c.Body = s.AppendBody(c.Body, e)
		c.unpackRecord(start)
	}
}

// entries replies with an array of up to count entries. note, unless nil, is told of each.
func (c *run) entries(s *stream.Stream, ids stream.Range, count int, note func(stream.ID)) {
	array := c.openArray()
	s.Entries(ids, func(e stream.Entry) bool {
		if c.entry(s, e); note != nil {
			note(e.ID)
		}
		return array.added(count)
	})
	array.close()
}
