package copies

import (
	"errors"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/zset"
)

// Why a board has lost its members.
var (
	ErrLost = errors.New("the source no longer has the changes since the copy's version")
	// ErrWrong means a bug, or failing hardware, here or at a replica.
	ErrWrong = errors.New("the copy differs from its source")
)

// A Phase says how far a Board has come.
type Phase uint8

const (
	// Empty has no members, and only follows the set's state.
	Empty Phase = iota
	// Filling has the members up to some place, as they were at the version of its last page. It keeps the changes since.
	Filling
	// Replaying has all members, and works through those changes.
	Replaying
	// Exact has the set as it was at the end of the last pull.
	Exact
)

func (p Phase) String() string { return [...]string{"empty", "filling", "replaying", "ready"}[p] }

// A Board is the members of a copy. The zero Board is Empty.
type Board struct {
	phase Phase
	// latest is the state of the last pull taken, and isPresent says that the pull was not Partial.
	latest    changes.State
	isPresent bool

	set       *zset.SortedSet
	version   changes.Version // of the last mark applied
	nameBytes int64
	// longest is at least the length of each name.
	longest int

	// backlog has the changes after version, until the board is Exact.
	backlog      []changes.List
	backlogBytes int64
	// edge is the place through which a Filling board with a set has the members.
	edge  changes.Item
	fills FillNumber
}

// A FillNumber names one fill of a board.
type FillNumber uint64

// Phase returns the board's.
func (b *Board) Phase() Phase { return b.phase }

// State returns that of the last pull.
func (b *Board) State() changes.State { return b.latest }

// Set returns the members for the reads that the last pull covers, or nil if those must be relayed (F5).
func (b *Board) Set() *zset.SortedSet {
	if b.phase != Exact && !broken.Rule("F5 a board answers while it replays") {
		return nil
	}
	return b.set
}

// IsSure reports whether it would answer every SureRead. A page of very long names is left to the primary.
func (b *Board) IsSure() bool {
	const longestInPage = 4 << 10
	return b.phase == Exact && b.longest <= longestInPage
}

// Bytes returns the memory that the board takes, or will once it is filled.
func (b *Board) Bytes() int64 {
	switch b.phase {
	case Empty:
		return 0
	case Exact:
		return int64(b.set.Bytes())
	default:
		return FillBytes(b.latest)
	}
}

// Take takes each pull that the Follower has accepted, in order. An error says why the board has just become Empty.
func (b *Board) Take(pull *changes.Pull) error {
	b.latest, b.isPresent = pull.State, pull.Kind != changes.Partial
	switch {
	case pull.Kind == changes.Whole:
		b.Clear()
		b.phase, b.set, b.version = Exact, zset.NewSortedSet(), pull.Version
	case b.phase == Empty:
		return nil
	case pull.Kind == changes.Lost && !broken.Rule("F7 a board goes on after a gap"):
		return b.fail(ErrLost)
	case b.phase != Exact:
		return b.putOff(pull.List)
	}
	if _, err := b.apply(pull.List, math.MaxUint64); err != nil {
		return b.fail(err)
	}
	return b.checkSize()
}

func (b *Board) putOff(list changes.List) error {
	if len(list) > 0 && (b.phase != Filling || !broken.Rule("F8 changes during a fill are dropped")) {
		b.backlog, b.backlogBytes = append(b.backlog, slices.Clone(list)), b.backlogBytes+int64(len(list))
	}
	for b.backlogBytes > mostBacklog(b.latest) {
		if err := b.replayList(math.MaxUint64); err != nil {
			return err
		}
	}
	return nil
}

func (b *Board) checkSize() error {
	if b.isPresent && (int64(b.set.Len()) != b.latest.Members || b.nameBytes != b.latest.NameBytes) {
		return b.fail(ErrWrong)
	}
	return nil
}

// Clear makes the board Empty. A fill under way will be ignored.
func (b *Board) Clear() { *b = Board{latest: b.latest, isPresent: b.isPresent, fills: b.fills + 1} }

func (b *Board) fail(err error) error {
	b.Clear()
	return err
}

// WantsFill reports whether the board is Empty, and its key has a sorted set.
func (b *Board) WantsFill() bool { return b.phase == Empty && b.latest.Members > 0 }

// BeginFill has the board keep its changes. It can take no page of an earlier version, so it should come well before the first.
func (b *Board) BeginFill() FillNumber {
	b.Clear()
	b.phase, b.version = Filling, b.latest.Version
	return b.fills
}

// Replay does a short step of a Replaying board's work, and reports whether there may be more before the next pull. An error is as for Take.
func (b *Board) Replay() (more bool, err error) {
	switch {
	case b.phase != Replaying:
		return false, nil
	case len(b.backlog) > 0:
		err := b.replayList(math.MaxUint64)
		return err == nil, err
	}
	b.phase, b.backlog = Exact, nil
	return false, b.checkSize()
}

// replayList applies the backlog's oldest list, or as much of it as reaches a version.
func (b *Board) replayList(until changes.Version) error {
	rest, err := b.apply(b.backlog[0], until)
	if err != nil {
		return b.fail(err)
	}
	if b.backlogBytes -= int64(len(b.backlog[0]) - len(rest)); len(rest) == 0 {
		b.backlog[0], b.backlog = nil, b.backlog[1:]
	} else {
		b.backlog[0] = rest
	}
	return nil
}

// apply takes a batch of changes through each cache miss together, which halves their cost on a large set.
// It stops once it has reached a version.
func (b *Board) apply(list changes.List, until changes.Version) (rest changes.List, _ error) {
	var (
		item    changes.Item
		batch   [zset.PrefetchBatch]zset.Increment
		removed [zset.PrefetchBatch]bool
	)
	for len(list) > 0 && b.version < until {
		count := 0
		for count < len(batch) && len(list) > 0 && b.version < until {
			if err := list.Cut(&item); err != nil {
				return nil, err
			}
			if b.version += item.Step; item.Step == 0 && b.set != nil {
				batch[count], removed[count] = zset.Increment{Member: item.Member, Amount: item.Score}, item.Removed || b.isBeyondEdge(&item)
				count++
			}
		}
		if count > 1 {
			b.set.PrefetchScores(batch[:count])
		}
		for i, change := range batch[:count] {
			b.change(change.Member, change.Amount, removed[i])
		}
	}
	return list, nil
}

func (b *Board) change(member []byte, score float64, removed bool) {
	if !removed {
		if _, existed := b.set.Set(member, score); !existed {
			b.nameBytes, b.longest = b.nameBytes+int64(len(member)), max(b.longest, len(member))
		}
	} else if _, existed := b.set.Remove(member); existed {
		b.nameBytes -= int64(len(member))
	}
}
