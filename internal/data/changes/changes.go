// Package changes is the form in which a sorted set's changes and members travel to its copies, and the ring that keeps the latest changes.
// Package copies explains how those use them.
//
// A key's version names its state: the same version means the same members and scores, on every replica and
// through restores and forced recoveries, which never give out a version twice. So a version is all that a cursor needs to be.
//
// A list of changes is a run of items, each of which starts with a varint:
//
//	0, step                    a mark: the changes so far make the version that is step above the last
//	length<<2 | 1, name        the member was removed
//	length<<2 | 2, name, 8     its score, as the bits of a float
//	length<<2 | 3, name, n     its score, if that is a whole number, as a signed varint
//
// Scores are absolute, so a change that is applied twice does no harm.
package changes

import (
	"encoding/binary"
	"math"

	"lanternfall.example/tallow/internal/base/wire"
)

// A Version is a key's. An absent key has 0.
type Version = uint64

const (
	mark = iota
	removal
	floatScore
	wholeScore

	kindBits = 2
)

// A List is some items.
type List []byte

func (l List) withName(kind uint64, member []byte) List {
	return append(binary.AppendUvarint(l, uint64(len(member))<<kindBits|kind), member...)
}

// WithScore appends a member's new score.
func (l List) WithScore(member []byte, score float64) List {
	if math.Abs(score) < 1<<48 && score == math.Trunc(score) {
		return binary.AppendVarint(l.withName(wholeScore, member), int64(score))
	}
	return binary.LittleEndian.AppendUint64(l.withName(floatScore, member), math.Float64bits(score))
}

// WithRemoval appends the removal of a member.
func (l List) WithRemoval(member []byte) List { return l.withName(removal, member) }

func (l List) withMark(step uint64) List { return binary.AppendUvarint(append(l, mark), step) }

// An Item is a change, or a mark if it has a Step.
type Item struct {
	Member  []byte
	Score   float64
	Removed bool
	Step    uint64
}

// Cut takes the first item off a list that is not empty. The item shares the list's memory.
func (l *List) Cut(item *Item) error {
	head, width := binary.Uvarint(*l)
	if width <= 0 || head>>kindBits > uint64(len(*l)-width) {
		return wire.ErrMalformed
	}
	end := width + int(head>>kindBits)
	*item = Item{Member: (*l)[width:end:end]}
	rest, valid := (*l)[end:], true
	switch head & (1<<kindBits - 1) {
	case mark:
		item.Step, width = binary.Uvarint(rest)
		valid = item.Step > 0
	case removal:
		item.Removed, width = true, 0
	case floatScore:
		if width, valid = 8, len(rest) >= 8; valid {
			item.Score = math.Float64frombits(binary.LittleEndian.Uint64(rest))
		}
	case wholeScore:
		var whole int64
		whole, width = binary.Varint(rest)
		item.Score, valid = float64(whole), width > 0
	}
	if !valid || math.IsNaN(item.Score) {
		return wire.ErrMalformed
	}
	*l = rest[width:]
	return nil
}
