package handler

import (
	"math"
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func init() {
	bind(handlers{
		"scan":  scanKeys,
		"keys":  allKeys,
		"hscan": scanHash,
		"sscan": scanSet,
		"zscan": scanSortedSet,
	})
}

// maxScanCount caps COUNT, which is only a hint, so that one page cannot stall the node.
const maxScanCount = 4096

// scan is one page of a walk over keys or members.
type scan struct {
	*run
	over      values.Type // the collection being walked, or anyType for the keys
	cursor    values.Cursor
	pageSize  int
	pattern   []byte
	filtered  bool
	kind      values.Type
	namesOnly bool

	headerAt, items int
}

func (c *run) parseCursor(i int) values.Cursor {
	cursor, err := strconv.ParseUint(string(c.args[i]), 10, 64)
	c.require(err == nil, "ERR invalid cursor")
	return values.Cursor(min(cursor, math.MaxUint32))
}

// parseOptions parses the arguments from position i on.
func (s *scan) parseOptions(i int) bool {
	s.pageSize = 10
	for ; i < len(s.args) && s.ok(); i++ {
		switch {
		case s.isOption(i, "count", 1):
			i++
			s.pageSize = atMost(s.integer(i), maxScanCount)
			s.require(s.pageSize > 0, errSyntax)
		case s.isOption(i, "match", 1):
			i++
			s.pattern, s.filtered = s.args[i], string(s.args[i]) != "*"
		case s.isOption(i, "type", 1) && s.over == anyType:
			i++
			s.kind = s.parseType(i)
		case s.is(i, "novalues"):
			s.namesOnly = s.require(s.over == values.TypeHash, "ERR NOVALUES option can only be used in HSCAN")
		case s.is(i, "noscores"):
			s.namesOnly = s.require(s.over == values.TypeSortedSet, "ERR NOSCORES option can only be used in ZSCAN")
		default:
			s.fail(errSyntax)
		}
	}
	return s.ok()
}

// streamType is a type that Valkey has, and no key here.
const streamType = values.TypeSortedSet + 1

func (c *run) parseType(i int) values.Type {
	for kind := values.TypeString; kind <= values.TypeSortedSet; kind++ {
		if c.is(i, kind.String()) {
			return kind
		}
	}
	if c.is(i, "stream") {
		return streamType
	}
	c.fail(command.Error("ERR unknown type name " + command.Quote(c.args[i])))
	return anyType
}

func (s *scan) begin() {
	s.headerAt = len(s.Body)
	s.Array(0)
}

func (s *scan) add(item []byte) {
	s.bulk(item)
	s.items++
}

// offer adds name if it matches, and reports whether its value should follow.
func (s *scan) offer(name []byte) bool {
	s.Tx.VisitOne(len(name))
	if s.filtered && !s.matchGlob(s.pattern, name) {
		return false
	}
	s.add(name)
	return !s.namesOnly
}

func (s *scan) offerKey(name []byte, kind values.Type) {
	if s.kind == anyType || s.kind == kind {
		s.offer(name)
	}
}

func (s *scan) endList() { s.Body = resp.SetCount(s.Body, s.headerAt, s.items) }

// endPage puts the next cursor, which is known last, in front of the items.
func (s *scan) endPage(next values.Cursor) {
	s.endList()
	s.scratch = resp.AppendBulk(resp.AppendArray(s.scratch[:0], 2), strconv.FormatUint(uint64(next), 10))
	s.Body = slices.Insert(s.Body, s.headerAt, s.scratch...)
}

func scanKeys(c *run) {
	s := scan{run: c, cursor: c.parseCursor(1)}
	if s.parseOptions(2) {
		s.begin()
		s.endPage(c.Tx.Scan(s.cursor, s.pageSize, s.offerKey))
	}
}

func allKeys(c *run) {
	s := scan{run: c, pattern: c.args[1], filtered: string(c.args[1]) != "*"}
	s.begin()
	for more := true; more && !c.overflowed; more = s.cursor != 0 {
		s.cursor = c.Tx.Scan(s.cursor, maxScanCount, s.offerKey)
	}
	s.endList()
}

// scanMembers parses a scan of the collection in the first key, and has walk fill the page.
func scanMembers(c *run, kind values.Type, walk func(*scan, *values.Key) values.Cursor) {
	s := &scan{run: c, over: kind, cursor: c.parseCursor(2)}
	key, ok := c.key(1, kind)
	switch {
	case ok && !exists(key):
		s.begin()
		s.endPage(0)
	case s.parseOptions(3):
		s.begin()
		s.endPage(walk(s, key))
	}
}

func scanHash(c *run) {
	scanMembers(c, values.TypeHash, func(s *scan, key *values.Key) values.Cursor {
		step := values.Hash.Scan
		if key.IsLittered() && s.isOnlyCopy() {
			step = values.Hash.ScanBriefly
		}
		return step(key.Hash(), s.cursor, s.pageSize, func(field, value []byte) {
			s.Tx.VisitLong(len(value))
			if s.offer(field) {
				s.add(value)
			}
		})
	})
}

func scanSet(c *run) {
	scanMembers(c, values.TypeSet, func(s *scan, key *values.Key) values.Cursor {
		return key.Set().Scan(s.cursor, s.pageSize, func(member []byte) { s.offer(member) })
	})
}

func scanSortedSet(c *run) {
	scanMembers(c, values.TypeSortedSet, func(s *scan, key *values.Key) values.Cursor {
		return key.SortedSet().Scan(s.cursor, s.pageSize, func(member []byte, score float64) {
			if s.offer(member) {
				s.scratch = resp.FormatDouble(s.scratch[:0], score)
				s.add(s.scratch)
			}
		})
	})
}
