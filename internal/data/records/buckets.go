package records

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/base/wire"
)

// Pebble spends microseconds on each record, in the memtable and again in every compaction.
// A sorted set's scores are nearly always read all together, so it gets them in buckets, by the top
// bits of their cursors. A layer's changes to a bucket are one merge operand, and the rest of
// the store sees a record for each member.
//
//	key      area(4) 'o' generation(8) top 10 bits of the cursor, then zeros (2)
//	value    entries, in canonical order
//	entry    cursor(4) varint(name length << 2 | marks) name score(8, unless removed)
const (
	bucketKeyBytes = generationBytes + 2
	// bucketMask keeps the bits that count of the key's last byte.
	bucketMask = 0xc0
)

// Marks let a removal and the addition that it undoes vanish together. Pebble cannot say
// whether a merge has reached a bucket's oldest operand, so removals would otherwise stay for good.
const (
	markRemoved = 1 << iota
	markAdded   // no older operand leaves the member present
	markBits    = iota
)

type bucketEntry struct {
	cursor Cursor
	name   []byte
	score  Record
	added  bool
}

func (e *bucketEntry) appendTo(bucket []byte) []byte {
	if e.added && !e.score.Found {
		return bucket
	}
	lengthAndMarks := uint64(len(e.name)) << markBits
	if e.added {
		lengthAndMarks |= markAdded
	} else if !e.score.Found {
		lengthAndMarks |= markRemoved
	}
	bucket = binary.AppendUvarint(appendCursor(bucket, e.cursor), lengthAndMarks)
	return append(append(bucket, e.name...), e.score.Value...)
}

// emptyBucket returns a bucket of some length that has only removals. A compaction can merge it, which is all that it does with any value.
func emptyBucket(length int) []byte {
	const removalBytes = cursorBytes + 1
	bucket := make([]byte, 0, length)
	for removal := (bucketEntry{name: make([]byte, length%removalBytes)}); len(bucket) < length; removal.name = nil {
		bucket = removal.appendTo(bucket)
	}
	return bucket
}

// measureEntry returns the length of a bucket's first entry, or 0 if it is empty or damaged.
func measureEntry(bucket []byte) int {
	if len(bucket) <= cursorBytes {
		return 0
	}
	lengthAndMarks, width := binary.Uvarint(bucket[cursorBytes:])
	length := uint64(cursorBytes+width) + lengthAndMarks>>markBits
	if lengthAndMarks&markRemoved == 0 {
		length += ScoreBytes
	}
	if width <= 0 || length > uint64(len(bucket)) {
		return 0
	}
	return int(length)
}

// parseEntry takes exactly one entry.
func parseEntry(entry []byte) bucketEntry {
	lengthAndMarks, width := binary.Uvarint(entry[cursorBytes:])
	rest, length := entry[cursorBytes+width:], lengthAndMarks>>markBits
	return bucketEntry{
		cursor: Cursor(binary.BigEndian.Uint32(entry)), name: rest[:length],
		score: Record{rest[length:], lengthAndMarks&markRemoved == 0}, added: lengthAndMarks&markAdded != 0,
	}
}

// visitBucket presents a bucket as a record for each member, with keys built in a buffer.
func visitBucket(key, bucket []byte, buffer *[]byte, visit func(key, value []byte) bool) (more bool, err error) {
	*buffer = append((*buffer)[:0], key[:generationBytes]...)
	for len(bucket) > 0 {
		length := measureEntry(bucket)
		if length == 0 {
			return false, wire.ErrMalformed
		}
		if e := parseEntry(bucket[:length]); e.score.Found {
			*buffer = append(appendCursor((*buffer)[:generationBytes], e.cursor), e.name...)
			if !visit(*buffer, e.score.Value) {
				return false, nil
			}
		}
		bucket = bucket[length:]
	}
	return true, nil
}

// fromStartOfBucket widens a span that begins among a bucket's scores, and so beyond the bucket's
// own key. The visitor that it returns passes over the scores before the span.
func fromStartOfBucket(keys Span, visit func(key, value []byte) bool) (Span, func(key, value []byte) bool) {
	if len(keys.From) <= bucketKeyBytes || spaceOf(keys.From) != spaceScores {
		return keys, visit
	}
	bucket := bytes.Clone(keys.From[:bucketKeyBytes])
	bucket[bucketKeyBytes-1] &= bucketMask
	return Span{bucket, keys.To}, func(key, value []byte) bool { return bytes.Compare(key, keys.From) < 0 || visit(key, value) }
}

// A bucketWriter turns scores, given in key order, into operands.
type bucketWriter struct {
	merge  func(key, operand []byte) error
	key    [bucketKeyBytes]byte
	bucket []byte
}

func (w *bucketWriter) add(key []byte, score Record, added bool) (err error) {
	const last = bucketKeyBytes - 1
	if [last]byte(key) != [last]byte(w.key[:]) || key[last]&bucketMask != w.key[last] {
		err = w.flush()
		w.key = [bucketKeyBytes]byte(key)
		w.key[last] &= bucketMask
	}
	entry := bucketEntry{Cursor(binary.BigEndian.Uint32(key[generationBytes:])), NameOfMemberKey(key), score, added}
	w.bucket = entry.appendTo(w.bucket)
	return err
}

func (w *bucketWriter) flush() (err error) {
	if len(w.bucket) > 0 {
		err, w.bucket = w.merge(w.key[:], w.bucket), w.bucket[:0]
	}
	return err
}

var bucketMerger = &pebble.Merger{
	Name: "tallow.buckets.1",
	Merge: func(_, operand []byte) (pebble.ValueMerger, error) {
		m := idleMerges.Get().(*bucketMerge)
		return m, m.push(operand)
	},
}

var idleMerges = sync.Pool{New: func() any { return new(bucketMerge) }}

// A bucketMerge keeps a stack of runs, and joins neighbours of about one size. So a hundred
// small operands take a few passes, and a large one takes one.
type bucketMerge struct {
	runs, joined []byte
	starts       []int
	rising       bool // later runs are newer
}

func (m *bucketMerge) MergeNewer(operand []byte) error {
	m.rising = true
	return m.push(operand)
}

func (m *bucketMerge) MergeOlder(operand []byte) error { return m.push(operand) }

func (m *bucketMerge) push(operand []byte) (err error) {
	m.starts, m.runs = append(m.starts, len(m.runs)), append(m.runs, operand...)
	for top := len(m.starts) - 1; top > 0 && err == nil && m.starts[top]-m.starts[top-1] <= 2*(len(m.runs)-m.starts[top]); top-- {
		err = m.joinTop()
	}
	return err
}

func (m *bucketMerge) joinTop() (err error) {
	top := len(m.starts) - 1
	newer, older := m.runs[m.starts[top-1]:m.starts[top]], m.runs[m.starts[top]:]
	if m.rising {
		newer, older = older, newer
	}
	m.joined, err = joinBuckets(m.joined[:0], older, newer)
	m.runs, m.starts = append(m.runs[:m.starts[top-1]], m.joined...), m.starts[:top]
	return err
}

func (m *bucketMerge) Finish(bool) (_ []byte, _ io.Closer, err error) {
	for len(m.starts) > 1 && err == nil {
		err = m.joinTop()
	}
	return m.runs, m, err
}

func (m *bucketMerge) Close() error {
	m.runs, m.starts, m.rising = m.runs[:0], m.starts[:0], false
	idleMerges.Put(m)
	return nil
}

func joinBuckets(joined, older, newer []byte) ([]byte, error) {
	joined = slices.Grow(joined, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		if before := lengthBefore(older, newer); before > 0 {
			joined, older = append(joined, older[:before]...), older[before:]
			continue
		}
		if before := lengthBefore(newer, older); before > 0 {
			joined, newer = append(joined, newer[:before]...), newer[before:]
			continue
		}
		oldBytes, newBytes := measureEntry(older), measureEntry(newer)
		if oldBytes == 0 || newBytes == 0 {
			return joined, wire.ErrMalformed
		}
		first, second := parseEntry(older[:oldBytes]), parseEntry(newer[:newBytes])
		switch order := bytes.Compare(first.name, second.name); { // the cursors are equal
		case order < 0:
			joined, older = append(joined, older[:oldBytes]...), older[oldBytes:]
		case order > 0:
			joined, newer = append(joined, newer[:newBytes]...), newer[newBytes:]
		default:
			second.added = first.added
			joined, older, newer = second.appendTo(joined), older[oldBytes:], newer[newBytes:]
		}
	}
	return append(append(joined, older...), newer...), nil
}

// lengthBefore measures the entries of a bucket whose cursors are below the first of another.
func lengthBefore(bucket, other []byte) (length int) {
	if len(other) < cursorBytes {
		return 0
	}
	for limit := binary.BigEndian.Uint32(other); ; {
		next := measureEntry(bucket[length:])
		if next == 0 || binary.BigEndian.Uint32(bucket[length:]) >= limit {
			return length
		}
		length += next
	}
}
