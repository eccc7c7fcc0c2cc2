package records

import (
	"encoding/binary"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/data/zset"
)

// An Area is the range of Pebble keys that holds one copy of one partition. Area 0
// is the catalog, which names each partition's area, so replacing a partition
// changes one record. Numbers are big-endian.
//
//	0(4)    'p' partition(2)                  → partition state
//	0(4)    's'                               → the store's lineage
//	area(4) 'b' name                          → a copy of a big key's header, or nothing in format 1
//	area(4) 'e' expiry(8) name                → nothing
//	area(4) 'k' cursor(4) name                → header and packed value
//	area(4) 'm' generation(8) cursor(4) name  → a field's value, or nothing
//	area(4) 'm' generation(8) slot(8)         → a list's element or bundle; a fraction(4) may follow
//	area(4) 'o' generation(8) cursor(4) name  → a score; in Pebble, part of a bucket
//	area(4) 'r' anything                      → the request-ID table's record
//	area(4) 't' end(8)                        → a part of the feeds' outbox
//
// The methods that end in Key append one to dst.
type Area uint32

const (
	catalogArea Area = 0
	lastArea    Area = math.MaxUint32
)

// A space is one kind of record within an area.
type space byte

const (
	spaceBig        space = 'b'
	spaceExpiry     space = 'e'
	spaceKeys       space = 'k'
	spaceMembers    space = 'm'
	spaceScores     space = 'o'
	spacePartitions space = 'p'
	spaceRequestIDs space = 'r'
	spaceLineage    space = 's'
	spaceOutbox     space = 't'
)

// A Generation names the records of one collection. A committed one is never used
// again in its area, so the records of a deleted collection can be cleared at leisure.
type Generation uint64

const (
	areaBytes       = 4
	spaceBytes      = areaBytes + 1
	generationBytes = spaceBytes + 8
	cursorBytes     = 4
	expiryBytes     = 8
	// ScoreBytes is the length of a stored score.
	ScoreBytes = 8
)

// Cursor is a place in the canonical order of keys or members: by a hash of the
// name, then by the name. It is the same on every replica and in every encoding.
type Cursor uint32

// CursorOf returns a name's place.
func CursorOf(name []byte) Cursor { return Cursor(zset.HashName(name)) }

func (a Area) prefix(dst []byte, s space) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(a)), byte(s))
}

func (a Area) generationPrefix(dst []byte, s space, g Generation) []byte {
	return binary.BigEndian.AppendUint64(a.prefix(dst, s), uint64(g))
}

func appendCursor(dst []byte, cursor Cursor) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(cursor))
}

func appendName(dst, name []byte) []byte { return append(appendCursor(dst, CursorOf(name)), name...) }

// HeaderKey names the record of a key.
func (a Area) HeaderKey(dst, name []byte) []byte { return appendName(a.prefix(dst, spaceKeys), name) }

// BigKey names a key's entry in the list of big ones.
func (a Area) BigKey(dst, name []byte) []byte { return append(a.prefix(dst, spaceBig), name...) }

// ExpiryKey names a key's entry in the list by expiry.
func (a Area) ExpiryKey(dst []byte, unixMilli int64, name []byte) []byte {
	return append(binary.BigEndian.AppendUint64(a.prefix(dst, spaceExpiry), uint64(unixMilli)), name...)
}

// MemberKey names a hash's field or a set's member.
func (a Area) MemberKey(dst []byte, g Generation, member []byte) []byte {
	return appendName(a.generationPrefix(dst, spaceMembers, g), member)
}

// ScoreKey names a sorted set's member.
func (a Area) ScoreKey(dst []byte, g Generation, member []byte) []byte {
	return appendName(a.generationPrefix(dst, spaceScores, g), member)
}

// ElementKey names a list's element or a string's chunk. Slots are signed, since a list grows both ways from 0.
func (a Area) ElementKey(dst []byte, g Generation, slot int64) []byte {
	return binary.BigEndian.AppendUint64(a.generationPrefix(dst, spaceMembers, g), uint64(slot^math.MinInt64))
}

// ParseElementKey returns the slot that ElementKey was given, and what has been appended to the key.
func ParseElementKey(key []byte) (slot int64, rest []byte) {
	const slotBytes = 8
	return int64(binary.BigEndian.Uint64(key[generationBytes:])) ^ math.MinInt64, key[generationBytes+slotBytes:]
}

// RequestIDKey names a record of the request-ID table.
func (a Area) RequestIDKey(dst, key []byte) []byte {
	return append(a.prefix(dst, spaceRequestIDs), key...)
}

// OutboxKey names the record of an outbox that ends at an offset.
func (a Area) OutboxKey(dst []byte, end uint64) []byte {
	return binary.BigEndian.AppendUint64(a.prefix(dst, spaceOutbox), end)
}

// Outbox spans the records that end after one offset, and no later than another.
func (a Area) Outbox(after, through uint64) Span {
	return Span{a.OutboxKey(nil, after+1), a.OutboxKey(nil, through+1)}
}

func catalogKey(dst []byte, id PartitionID) []byte {
	return binary.BigEndian.AppendUint16(catalogArea.prefix(dst, spacePartitions), uint16(id))
}

// AreaOf returns the area that a key lies in.
func AreaOf(key []byte) Area { return Area(binary.BigEndian.Uint32(key)) }

func spaceOf(key []byte) space { return space(key[areaBytes]) }

// NameOfHeaderKey returns what HeaderKey was given.
func NameOfHeaderKey(key []byte) []byte { return key[spaceBytes+cursorBytes:] }

// NameOfMemberKey returns what MemberKey or ScoreKey was given.
func NameOfMemberKey(key []byte) []byte { return key[generationBytes+cursorBytes:] }

// NameOfListedKey returns what BigKey, OutboxKey or RequestIDKey was given.
func NameOfListedKey(key []byte) []byte { return key[spaceBytes:] }

// ParseExpiryKey returns what ExpiryKey was given.
func ParseExpiryKey(key []byte) (unixMilli int64, name []byte) {
	return int64(binary.BigEndian.Uint64(key[spaceBytes:])), key[spaceBytes+expiryBytes:]
}

// AppendScore stores -0 as 0, as the set in memory does, so that the two never differ.
func AppendScore(dst []byte, score float64) []byte {
	if score == 0 {
		score = 0
	}
	return binary.BigEndian.AppendUint64(dst, math.Float64bits(score))
}

// ParseScore is the inverse of AppendScore.
func ParseScore(stored []byte) float64 { return math.Float64frombits(binary.BigEndian.Uint64(stored)) }

// groupOf returns the prefix of the records that may be scanned together with key:
// one collection's members, or else one space.
func groupOf(key []byte) []byte {
	if s := spaceOf(key); s == spaceMembers || s == spaceScores {
		return key[:generationBytes]
	}
	return key[:spaceBytes]
}

// A Span is the Pebble keys from one up to, but not including, another.
type Span struct{ From, To []byte }

func (a Area) whole() Span { return Span{a.prefix(nil, 0), a.prefix(nil, math.MaxUint8)} }

func (a Area) space(s space) Span { return Span{a.prefix(nil, s), a.prefix(nil, s+1)} }

// Headers spans the records of all keys.
func (a Area) Headers() Span { return a.space(spaceKeys) }

// BigKeys spans the list of big keys.
func (a Area) BigKeys() Span { return a.space(spaceBig) }

// RequestIDs spans the request-ID table.
func (a Area) RequestIDs() Span { return a.space(spaceRequestIDs) }

// ExpiriesFrom spans the list by expiry, from a time on.
func (a Area) ExpiriesFrom(unixMilli int64) Span {
	return Span{a.ExpiryKey(nil, unixMilli, nil), a.space(spaceExpiry).To}
}

// Members spans a generation of fields, members, elements or chunks.
func (a Area) Members(g Generation) Span { return a.generation(spaceMembers, g) }

// Scores spans a generation of scores.
func (a Area) Scores(g Generation) Span { return a.generation(spaceScores, g) }

func (a Area) generation(s space, g Generation) Span {
	both := make([]byte, 0, 2*generationBytes)
	both = a.generationPrefix(a.generationPrefix(both, s, g), s, g+1)
	return Span{both[:generationBytes:generationBytes], both[generationBytes:]}
}

// StartingAt narrows the span of an area's headers or of a collection's members.
func (s Span) StartingAt(cursor Cursor) Span {
	return Span{appendCursor(slices.Clip(s.From), cursor), s.To}
}

// parts narrows the span of a collection's members to some of the HashParts. Its bounds are as short as a bucket's key.
func (s Span) parts(first, end int) Span {
	start := func(part int) []byte {
		return binary.BigEndian.AppendUint16(slices.Clip(s.From), uint16(part<<16/HashParts))
	}
	if end == HashParts {
		return Span{start(first), s.To}
	}
	return Span{start(first), start(end)}
}

// Part returns the one of the HashParts that the cursor lies in.
func (c Cursor) Part() int { return int(uint64(c) * HashParts >> 32) }
func (s Span) clone() Span { return Span{slices.Clone(s.From), slices.Clone(s.To)} }

// After narrows the span to what follows key.
func (s Span) After(key []byte) Span { return Span{append(slices.Clip(key), 0), s.To} }
