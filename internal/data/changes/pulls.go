package changes

import (
	"cmp"
	"strconv"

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
	// Marked has only the State, and is what every replica stores for a pull under a request ID. The first attempt gets a usual reply.
	Marked
)

// PullBytes is about the longest list of a Pull. It takes a millisecond or two to apply.
const PullBytes = 48 << 10

// A Pull is the reply to ZCHANGES.
type Pull struct {
	Kind Kind
	// From is the version after which the source has looked for changes.
	From Version
	// Latest is the set's version at the instant of the pull. Only the Version of a Partial one differs.
	Latest Version
	State
	List List
}

// A Cursor says from where a pull wants the changes.
type Cursor struct {
	// Version is the one that its sender had when it left.
	Version Version
	Ticket  Ticket
}

// ParseCursor reads the last arguments of ZCHANGES.
func ParseCursor(version, ticket []byte) (Cursor, error) {
	v, badVersion := strconv.ParseUint(string(version), 10, 64)
	t, badTicket := strconv.ParseUint(string(ticket), 10, 64)
	return Cursor{v, Ticket(t)}, cmp.Or(badVersion, badTicket)
}

// A Ticket names a pull. Its upper half names a chain of pulls, and its lower half counts them.
// The replies to a chain's earlier pulls may still be on their way, so a source goes on from where the last of them has ended.
type Ticket uint64

// Chain returns the upper half.
func (t Ticket) Chain() uint32 { return uint32(t >> 32) }

// A served is the latest pull of a chain that a ring has answered. Forgetting it costs only bytes.
type served struct {
	ticket   Ticket
	from, to Version
}

// mostChains is many times the copies that one source can feed.
const mostChains = 1024

// Pull answers for a set whose present state is the ring's head. It keeps the list in buffer.
func (r *Ring) Pull(buffer List, cursor Cursor, present State) Pull {
	list := buffer[:0]
	pull := r.answer(cursor, present, func(piece List) { list = append(list, piece...) })
	pull.List = list
	return pull
}

// Lend is Pull without the copying. In place of the List it returns pieces of the ring, which never change.
func (r *Ring) Lend(cursor Cursor, present State) (_ Pull, pieces [][]byte) {
	const usualPieces = 3
	pieces = make([][]byte, 0, usualPieces)
	pull := r.answer(cursor, present, func(piece List) { pieces = append(pieces, piece) })
	return pull, pieces
}

func (r *Ring) answer(cursor Cursor, present State, visit func(piece List)) Pull {
	from := cursor.Version
	switch last := r.chains[cursor.Ticket.Chain()]; cursor.Ticket {
	case last.ticket:
		from = max(from, last.from)
	case last.ticket + 1:
		from = max(from, last.to)
	}
	reached, found := r.visitSince(from, PullBytes, visit)
	if !found {
		return Pull{Lost, from, present.Version, present, nil}
	}
	if r.noteEnd(); r.chains == nil || len(r.chains) >= mostChains {
		r.chains = map[uint32]served{}
	}
	if cursor.Ticket.Chain() != 0 {
		r.chains[cursor.Ticket.Chain()] = served{cursor.Ticket, from, reached}
	}
	pull := Pull{Present, from, present.Version, present, nil}
	if reached != present.Version {
		pull.Kind, pull.Version = Partial, reached
	}
	return pull
}

// SkipTo drops the changes through a version from a pull that has some. It reports false if they don't pass that version.
func (p *Pull) SkipTo(version Version) bool {
	for item := new(Item); p.From < version && len(p.List) > 0 && p.List.Cut(item) == nil; {
		p.From += item.Step
	}
	return p.From == version
}

// AppendHead encodes all but the List, which must follow.
func (p *Pull) AppendHead(dst []byte) []byte {
	return wire.AppendUint(dst, uint64(p.Kind), p.Version, uint64(p.Members), uint64(p.NameBytes), uint64(p.Level), p.From, p.Latest)
}

// ParsePull decodes one within the same memory. The list is checked as it is read.
func ParsePull(encoded []byte) (Pull, error) {
	const mostMembers, mostNameBytes = 1 << 32, 1 << 50
	var fields [7]uint64
	list, ok := wire.CutUints(encoded, fields[:])
	if !ok || fields[0] > uint64(Marked) || fields[2] > mostMembers || fields[3] > mostNameBytes {
		return Pull{}, wire.ErrMalformed
	}
	return Pull{Kind(fields[0]), fields[5], fields[6], State{fields[1], int64(fields[2]), int64(fields[3]), clustermap.Level(fields[4])}, list}, nil
}
