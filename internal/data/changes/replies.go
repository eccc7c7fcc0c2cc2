package changes

import (
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/zset"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A State describes a sorted set at one version.
type State struct {
	Version Version
	// Members counts them, and NameBytes their names.
	Members, NameBytes int64
	// Level is that of the set's partition, whose rules its reads follow.
	Level clustermap.Level
}

// A Kind says what a Pull has.
type Kind uint8

const (
	// Present has the changes from the cursor to the present State.
	Present Kind = iota
	// Partial has only the first of those, up to its Version.
	Partial
	// Whole has all the members of a small set, or of an absent key, in place of changes.
	Whole
	// Lost has only the present State, since the changes after the cursor are not known. That is zero for a key of another type.
	Lost
)

// PullBytes is about the longest list of a Pull. It takes a millisecond or two to apply.
const PullBytes = 48 << 10

// A Pull is the reply to ZCHANGES.
type Pull struct {
	Kind Kind
	State
	List List
}

// Pull answers for a set whose present state is the ring's head. It keeps the list in buffer.
func (r *Ring) Pull(buffer List, cursor Version, present State) Pull {
	list, reached, found := r.Since(buffer[:0], cursor, PullBytes)
	switch {
	case !found:
		return Pull{Lost, present, list}
	case reached != present.Version:
		present.Version = reached
		return Pull{Partial, present, list}
	}
	return Pull{Present, present, list}
}

// AppendHead encodes all but the List, which must follow.
func (p *Pull) AppendHead(dst []byte) []byte {
	return wire.AppendUint(dst, uint64(p.Kind), p.Version, uint64(p.Members), uint64(p.NameBytes), uint64(p.Level))
}

// ParsePull decodes one within the same memory. The list is checked as it is read.
func ParsePull(encoded []byte) (Pull, error) {
	const mostMembers, mostNameBytes = 1 << 32, 1 << 50
	var fields [5]uint64
	list, ok := wire.CutUints(encoded, fields[:])
	if !ok || fields[0] > uint64(Lost) || fields[2] > mostMembers || fields[3] > mostNameBytes {
		return Pull{}, wire.ErrMalformed
	}
	return Pull{Kind(fields[0]), State{fields[1], int64(fields[2]), int64(fields[3]), clustermap.Level(fields[4])}, list}, nil
}

// Hashes are those values of zset.HashName from From up to, but not including, To.
type Hashes struct{ From, To uint64 }

// HashCount is the To of the last hashes.
const HashCount = 1 << 32

// A page ends early once it has so many members or bytes.
const pageMembers, pageBytes = 4096, 128 << 10

// A Page is the reply to ZPAGE: the members at some version, from the first hash that was asked for up to To.
type Page struct {
	Version Version
	To      uint64
	List    List
}

// AppendHead is like that of a Pull.
func (p *Page) AppendHead(dst []byte) []byte { return wire.AppendUint(dst, p.Version, p.To) }

// ParsePage is like ParsePull.
func ParsePage(encoded []byte, asked Hashes) (Page, error) {
	var fields [2]uint64
	list, ok := wire.CutUints(encoded, fields[:])
	if !ok || fields[1] <= asked.From || fields[1] > asked.To {
		return Page{}, wire.ErrMalformed
	}
	return Page{fields[0], fields[1], list}, nil
}

// PageOf returns a set's page, without its Version, and keeps the list in buffer. It never ends among members with one hash.
func PageOf(set *zset.SortedSet, buffer List, asked Hashes) Page {
	page, members, last := Page{To: asked.To, List: buffer[:0]}, 0, uint32(0)
	set.WalkHashes(asked.From, asked.To, func(hash uint32, member []byte, score float64) bool {
		if (members >= pageMembers || len(page.List) >= pageBytes) && hash != last {
			page.To = uint64(hash)
			return false
		}
		page.List, members, last = page.List.WithScore(member, score), members+1, hash
		return true
	})
	return page
}
