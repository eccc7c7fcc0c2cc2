// Package stream keeps a stream's entries, consumer groups and pending lists in trees of small numbered pages.
// A command reads and writes only the pages on its way, so none of these need fit in memory.
//
// The pages are the value's logical content, which snapshots carry and digests cover. So every replica
// must split and number them alike, and a change to that needs a feature level.
//
// Page 0 holds the numbers that Close writes. Any other is a node of one of these trees, or a part of a long body.
// A number has eight bytes, and an ID is two numbers. A root keeps its page, and is 0 until its tree has had an item.
//
//	tree                       name → value
//	entries, at page 1         ID   → the body, or where its pages are
//	groups, at page 2          name → last ID, entries read or -1, the root and count of its pending list and of its consumers
//	a group's pending list     ID   → time, deliveries, the consumer's name
//	a group's consumers        name → time seen, time active or -1, the root and count of its pending list
//	a consumer's pending list  ID   → nothing
//
// To read the source, follow page.go, tree.go, stream.go and group.go.
package stream

import "sync"

// A Stream is open for one command. Its changes are whole only after Close.
type Stream struct {
	// Last is the highest ID given out, and MaxDeleted the highest that Delete has removed.
	Last, MaxDeleted ID
	// Added counts the entries that it has ever had.
	Added int64

	pager
	// first and top are the lowest and highest IDs that it holds, or zero.
	first, top      ID
	bodyBytes       int64
	entries, groups tree
	// stored is the state page as it was read, and scratch holds one value while that is put together.
	stored, scratch []byte
	// newBytes is the size of the entry being added, and newPart is what has not been written of that.
	newBytes int
	newPart  []byte
}

var idleStreams = sync.Pool{New: func() any { return new(Stream) }}

func take(pages Pages) *Stream {
	s := idleStreams.Get().(*Stream)
	*s = Stream{pager: pager{pages, FixedPages, 0, s.edits[:0], s.held, nil}, stored: s.stored[:0], scratch: s.scratch, newPart: s.newPart}
	s.entries, s.groups = tree{&s.pager, entriesRoot, 0}, tree{&s.pager, groupsRoot, 0}
	return s
}

// Create opens a new stream, where there are no pages yet.
func Create(pages Pages) *Stream {
	s := take(pages)
	s.startEdit(entriesRoot, emptyLeaf, 0)
	s.startEdit(groupsRoot, emptyLeaf, 0)
	return s
}

// Open returns nil if there is no StatePage.
func Open(pages Pages) *Stream {
	state := pages.Read(StatePage)
	if len(state) == 0 {
		return nil
	}
	s := take(pages)
	s.stored = append(s.stored, state...)
	s.Last, s.MaxDeleted, s.first, s.top = idAt(state, 0), idAt(state, 2), idAt(state, 4), idAt(state, 6)
	s.Added, s.bodyBytes = int64(numberAt(state, 8)), int64(numberAt(state, 9))
	s.entries.count, s.groups.count = int(numberAt(state, 10)), int(numberAt(state, 11))
	s.nextPage, s.freed = numberAt(state, 12), numberAt(state, 13)
	return s
}

// PagesIn returns how many pages the stream with some StatePage has.
func PagesIn(state []byte) int { return int(numberAt(state, 12) - numberAt(state, 13)) }

// Close writes what has changed. The stream, its groups and its entries must not be used afterwards. It does nothing for nil.
func (s *Stream) Close() {
	if s == nil {
		return
	}
	s.flush()
	state := s.numbers(s.Last.Time, s.Last.Seq, s.MaxDeleted.Time, s.MaxDeleted.Seq, s.first.Time, s.first.Seq, s.top.Time, s.top.Seq,
		uint64(s.Added), uint64(s.bodyBytes), uint64(s.entries.count), uint64(s.groups.count), s.nextPage, s.freed)
	if string(state) != string(s.stored) {
		s.pages.Write(StatePage, state, len(s.stored))
	}
	s.pages = nil
	idleStreams.Put(s)
}

// numbers encodes a value, which is valid until the next.
func (s *Stream) numbers(numbers ...uint64) []byte {
	s.scratch = appendNumbers(s.scratch[:0], numbers...)
	return s.scratch
}

// Len counts the entries.
func (s *Stream) Len() int { return s.entries.count }

// First returns the ID of the oldest entry, or zero.
func (s *Stream) First() ID { return s.first }

// Top returns the ID of the newest entry, or zero.
func (s *Stream) Top() ID { return s.top }

// BodyBytes is the size of all bodies.
func (s *Stream) BodyBytes() int64 { return s.bodyBytes }

// UsualEntryBytes is the average size of a body.
func (s *Stream) UsualEntryBytes() int { return int(s.bodyBytes / int64(max(s.Len(), 1))) }

// An entry's value in its leaf is one of these. A long body is cut into pages with consecutive numbers.
//
//	0 body
//	1 first page(8) size(8)
const (
	inLeaf, inPages          = 0, 1
	longestInLeaf, partBytes = 512, 32 << 10
)

// An Entry is valid until its stream next changes. Its body is the caller's to define.
type Entry struct {
	ID    ID
	value []byte
}

// Size is that of the body.
func (e Entry) Size() int {
	if e.value[0] == inLeaf {
		return len(e.value) - 1
	}
	return int(numberAt(e.value[1:], 1))
}

func partsOf(size int) uint64 { return uint64(size+partBytes-1) / partBytes }

func firstPartOf(value []byte) uint64 {
	if value[0] == inLeaf {
		return 0
	}
	return numberAt(value[1:], 0)
}

// AppendBody appends an entry's body.
func (s *Stream) AppendBody(dst []byte, e Entry) []byte {
	if e.value[0] == inLeaf {
		return append(dst, e.value[1:]...)
	}
	for i := range partsOf(e.Size()) {
		dst = append(dst, s.pages.Read(firstPartOf(e.value)+i)...)
	}
	return dst
}

// Extend adds to the body of the entry that Add will store.
func (s *Stream) Extend(piece []byte) {
	s.newBytes += len(piece)
	for len(s.newPart)+len(piece) > partBytes {
		room := partBytes - len(s.newPart)
		s.newPart, piece = append(s.newPart, piece[:room]...), piece[room:]
		s.pages.Write(s.newNumber(), s.newPart, 0)
		s.newPart = s.newPart[:0]
	}
	s.newPart = append(s.newPart, piece...)
}

// Add directly follows Extend, and stores the entry. Its ID must be above Top.
func (s *Stream) Add(id ID) {
	if s.newBytes <= longestInLeaf {
		s.scratch = append(append(s.scratch[:0], inLeaf), s.newPart...)
	} else {
		s.pages.Write(s.newNumber(), s.newPart, 0)
		s.scratch = appendNumbers(append(s.scratch[:0], inPages), s.nextPage-partsOf(s.newBytes), uint64(s.newBytes))
	}
	s.entries.put(id.name(), s.scratch)
	s.noteAdded(id, s.newBytes)
	s.newPart, s.newBytes = s.newPart[:0], 0
}

func (s *Stream) noteAdded(id ID, size int) {
	if s.Len() == 1 {
		s.first = id
	}
	s.top, s.Last = id, Later(s.Last, id)
	s.Added++
	s.bodyBytes += int64(size)
}

// Append is Extend and Add for a stream whose IDs have only ever risen. It must come before any other change. A run of them spares most entries the way down the tree.
func (s *Stream) Append(id ID, body []byte) {
	const itemOverhead = 24
	leaf := s.lastPut
	if leaf == nil || len(body) > longestInLeaf || len(leaf.page)+len(body)+itemOverhead > PageBytes {
		s.Extend(body)
		s.Add(id)
		return
	}
	s.pages.Visit(1)
	s.scratch = append(append(s.scratch[:0], inLeaf), body...)
	leaf.insert(leaf.count(), id.name(), s.scratch)
	s.entries.count++
	s.noteAdded(id, len(body))
}

// Entry finds one.
func (s *Stream) Entry(id ID) (_ Entry, found bool) {
	value, found := s.entries.get(id.name())
	return Entry{id, value}, found
}

// Entries visits a range until visit returns false. The stream must not change meanwhile.
func (s *Stream) Entries(r Range, visit func(Entry) bool) {
	s.entries.walk(r.walk(func(name, value []byte) bool { return visit(Entry{idAt(name, 0), value}) }))
}

// Count counts the entries in a range, as far as some number.
func (s *Stream) Count(r Range, most int) (count int) {
	s.entries.walk(r.walk(func(_, _ []byte) bool {
		count++
		return count < most
	}))
	return min(count, most)
}

// Delete removes an entry, and reports whether there was one. It stays in any pending list.
func (s *Stream) Delete(id ID) bool {
	e, found := s.Entry(id)
	if !found {
		return false
	}
	s.releaseBody(e.value)
	s.entries.remove(id.name())
	s.MaxDeleted = Later(s.MaxDeleted, id)
	if id == s.first {
		s.first = s.entries.firstID(All)
	}
	if id == s.top {
		s.top = s.entries.firstID(All.Reversed())
	}
	return true
}

// Trim removes the oldest entries. The stream must have as many.
func (s *Stream) Trim(count int) {
	if count == 0 {
		return
	}
	s.entries.removeFirst(count, s.releaseBody)
	if s.first = s.entries.firstID(All); s.Len() == 0 {
		s.top = ID{}
	}
}

// ReplaceFirst gives the oldest entry another body, which must be short.
func (s *Stream) ReplaceFirst(body []byte) {
	old, _ := s.Entry(s.first)
	s.releaseBody(old.value)
	s.scratch = append(append(s.scratch[:0], inLeaf), body...)
	s.entries.put(s.first.name(), s.scratch)
	s.bodyBytes += int64(len(body))
}

func (s *Stream) releaseBody(value []byte) {
	size, number := Entry{value: value}.Size(), firstPartOf(value)
	s.bodyBytes -= int64(size)
	for ; number != 0 && size > 0; number, size = number+1, size-partBytes {
		s.freed++
		s.pages.Free(number, min(size, partBytes))
	}
}
