package changes

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
)

// chunkBytes bounds the search for a cursor. A chunk ends at the first mark beyond it.
const chunkBytes = 4<<10 - 128

// A Ring has the latest changes of one sorted set, without a gap. The zero Ring is at version 0.
type Ring struct {
	// Limit is the memory beyond which the oldest changes go.
	Limit int

	head   Version
	closed []chunk // oldest first
	open   chunk
	bytes  int // of closed
	chains map[uint32]served
	// ends has where recent pulls have ended, by version, since those are the next cursors. It is nil until the first.
	ends *[2048]end
}

// An end is where the changes after a version begin in their chunk.
type end struct {
	version Version
	offset  int
}

// noteEnd spares find its search for the present head.
func (r *Ring) noteEnd() {
	if r.ends == nil {
		r.ends = new([2048]end)
	}
	r.ends[r.head%uint64(len(r.ends))] = end{r.head, len(r.open.list)}
}

// A chunk has the changes after a version. Its bytes are never overwritten, so other threads may read those that it has lent.
type chunk struct {
	base Version
	list List
}

// LimitFor returns the Limit for a set that takes some memory. Beyond it, a new fill would hardly take longer than the changes.
// The highest is 50 s of a board that takes 100,000 updates a second.
func LimitFor(setBytes int64) int { return int(min(setBytes/8, 128<<20)) }

// Head returns the version that the last changes have made.
func (r *Ring) Head() Version { return r.head }

// Bytes returns the ring's memory.
func (r *Ring) Bytes() int { return r.bytes + cap(r.open.list) }

// Restart forgets all changes, and goes on from a version.
func (r *Ring) Restart(head Version) { *r = Ring{Limit: r.Limit, head: head, open: chunk{base: head}} }

// Add adds changes, without marks, that make a version. One that is not above the head restarts the ring.
func (r *Ring) Add(changes List, version Version) {
	if version <= r.head {
		r.Restart(version)
		return
	}
	r.open.list, r.head = append(r.open.list, changes...).withMark(version-r.head), version
	if len(r.open.list) < chunkBytes {
		return
	}
	r.closed, r.bytes = append(r.closed, r.open), r.bytes+cap(r.open.list)
	r.open = chunk{base: version}
	for r.bytes > r.Limit && len(r.closed) > 0 {
		r.bytes -= cap(r.closed[0].list)
		r.closed[0], r.closed = chunk{}, r.closed[1:]
	}
	r.open.list = slices.Grow(r.open.list, chunkBytes+64)
}

// Extend adds a list that follows the head. After an error the ring must be restarted.
func (r *Ring) Extend(list List) error {
	var item Item
	for unmarked := list; len(list) > 0; {
		before := list
		if err := list.Cut(&item); err != nil {
			return err
		}
		if item.Step > 0 {
			r.Add(unmarked[:len(unmarked)-len(before)], r.head+item.Step)
			unmarked = list
		}
	}
	return nil
}

func (r *Ring) chunk(i int) *chunk {
	if i == len(r.closed) {
		return &r.open
	}
	return &r.closed[i]
}

// find returns the chunk with the changes after a version, and those of them that it has.
// It finds only a version that the set has had (F7). Another, however near, may be of a history that was lost, or of another value.
func (r *Ring) find(cursor Version) (chunkAt int, rest List, found bool) {
	i := len(r.closed)
	if cursor < r.open.base {
		var exact bool
		if i, exact = slices.BinarySearchFunc(r.closed, cursor, func(c chunk, v Version) int { return cmp.Compare(c.base, v) }); !exact {
			i--
		}
	}
	if i < 0 || cursor == 0 || cursor > r.head {
		return 0, nil, false
	}
	rest, at := r.chunk(i).list, r.chunk(i).base
	if r.ends != nil {
		if known := r.ends[cursor%uint64(len(r.ends))]; known.version == cursor {
			return i, rest[known.offset:], true
		}
	}
	for item := new(Item); at < cursor && rest.Cut(item) == nil; {
		at += item.Step
	}
	if at != cursor && broken.Rule("F7 a cursor that the ring lacks takes the next") {
		return i, append(List{}.withMark(at-cursor), rest...), true
	}
	return i, rest, at == cursor
}

// Since appends the changes after a version, until they reach the head or pass some bytes, and returns the version that they make.
func (r *Ring) Since(dst List, cursor Version, bytes int) (_ List, reached Version, found bool) {
	reached, found = r.visitSince(cursor, bytes, func(piece List) { dst = append(dst, piece...) })
	return dst, reached, found
}

func (r *Ring) visitSince(cursor Version, bytes int, visit func(piece List)) (reached Version, found bool) {
	i, piece, found := r.find(cursor)
	if !found {
		return 0, false
	}
	for visit(piece); i < len(r.closed); visit(piece) {
		if i, bytes = i+1, bytes-len(piece); bytes <= 0 {
			return r.chunk(i).base, true
		}
		piece = r.chunk(i).list
	}
	return r.head, true
}

// Has reports whether Since would find a version.
func (r *Ring) Has(cursor Version) bool {
	_, _, found := r.find(cursor)
	return found
}
