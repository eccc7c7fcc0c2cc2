package zset

import (
	"bytes"
	"slices"
	"unsafe"

	"lanternfall.example/tallow/internal/base/hashindex"
)

// indexed is a large set. The table finds a member's record, and the record names its leaf, so
// score, rank and removal compare no names in the tree, however many scores are tied.
type indexed struct {
	names nameArena
	table hashindex.Table
	tree  tree
}

func newIndexed(limits *Limits) *indexed {
	x := &indexed{table: hashindex.New(limits.SegmentMembers, 0)}
	x.tree.init(&x.names, limits)
	return x
}

func unpack(small *packed, limits *Limits) *indexed {
	x := newIndexed(limits)
	small.walk(0, 1, func(member []byte, score float64) bool {
		x.update(member, change{value: score})
		return true
	})
	return x
}

func (x *indexed) len() int              { return x.table.Len() }
func (x *indexed) countBefore(k key) int { return x.tree.rankAt(x.tree.seek(k)) }

func (x *indexed) bytes() int {
	return int(unsafe.Sizeof(*x)) + x.names.bytes() + x.table.Bytes() + x.tree.bytes()
}

func tableEntry(hash uint32, r ref) hashindex.Entry { return hashindex.MakeEntry(hash, uint32(r)) }

func (x *indexed) find(hash uint32, name []byte) (ref, bool) {
	for _, match := range x.table.Matches(hash) {
		if r := ref(match.Value()); bytes.Equal(x.names.name(r), name) {
			return r, true
		}
	}
	return 0, false
}

func (x *indexed) score(member []byte) (float64, bool) {
	r, found := x.find(HashName(member), member)
	if !found {
		return 0, false
	}
	return x.tree.locate(r).score(), true
}

func (x *indexed) rank(member []byte) (int, float64, bool) {
	r, found := x.find(HashName(member), member)
	if !found {
		return 0, 0, false
	}
	at := x.tree.locate(r)
	return x.tree.rankAt(at), at.score(), true
}

func (x *indexed) update(member []byte, c change) (old float64, existed bool) {
	hash := HashName(member)
	r, existed := x.find(hash, member)
	var at place
	if existed {
		at = x.tree.locate(r)
		old = at.score()
	}
	score := c.result(old)
	if !takesEffect(score, old, existed) {
		return old, existed
	}
	if existed {
		x.tree.remove(at)
	} else {
		r = x.add(hash, member)
	}
	x.tree.insert(key{score, member}, r, x.tree.takeExpected(r))
	return old, existed
}

// add enters a new member everywhere but in the tree.
func (x *indexed) add(hash uint32, member []byte) ref {
	r := x.names.add(member)
	x.table.Insert(tableEntry(hash, r))
	return r
}

func (x *indexed) remove(member []byte) (float64, bool) {
	hash := HashName(member)
	r, found := x.find(hash, member)
	if !found {
		return 0, false
	}
	at := x.tree.locate(r)
	score := at.score()
	x.tree.remove(at)
	x.table.Remove(tableEntry(hash, r))
	if moved := x.names.remove(r); moved != r {
		x.table.Replace(tableEntry(HashName(x.names.name(r)), moved), uint32(r))
		x.tree.replace(moved, r)
	}
	return score, true
}

func (x *indexed) at(rank int) ([]byte, float64) {
	at := x.tree.seekRank(rank)
	return x.names.name(at.leaf.refs[at.index]), at.score()
}

// walk descends again for each leaf. That costs little beside reading the leaf's names, and
// spares the leaves any links to their neighbours.
func (x *indexed) walk(rank, step int, visit func([]byte, float64) bool) {
	for 0 <= rank && rank < x.tree.length {
		at := x.tree.seekRank(rank)
		for first := at.index; 0 <= at.index && at.index < at.leaf.len(); at.index += step {
			if (at.index-first)%prefetchedNames == 0 {
				x.prefetchNames(at, step)
			}
			if !visit(x.names.name(at.leaf.refs[at.index]), at.score()) {
				return
			}
			rank += step
		}
	}
}

func (x *indexed) walkHashes(from uint32, visit func(hashedMember) bool) {
	var tied []hashedMember // the table does not order equal hashes
	visitTied := func() bool {
		slices.SortFunc(tied, compareHashed)
		return !slices.ContainsFunc(tied, func(m hashedMember) bool { return !visit(m) })
	}
	for e := range x.table.From(from) {
		if len(tied) > 0 && tied[0].hash != e.Hash() {
			if !visitTied() {
				return
			}
			tied = tied[:0]
		}
		r := ref(e.Value())
		tied = append(tied, hashedMember{e.Hash(), key{x.tree.locate(r).score(), x.names.name(r)}})
	}
	visitTied()
}
