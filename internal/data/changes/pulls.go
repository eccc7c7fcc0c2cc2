package changes

import (
	"lanternfall.example/tallow/internal/base/wire"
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
