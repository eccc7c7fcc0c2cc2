package zset

import (
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/base/hashindex"
)

// PrefetchBatch is the most that PrefetchScores takes.
const PrefetchBatch = prefetchBatch

// PrefetchScores is Prefetch for a set that is not shared, where each Amount is the member's new score.
func (s *SortedSet) PrefetchScores(batch []Increment) {
	if x, large := s.form.(*indexed); large {
		x.prefetch(batch, true)
	}
}

// CountThrough counts the members up to and including a place in the order, whether or not there is one there.
func (s *SortedSet) CountThrough(member []byte, score float64) int {
	var next key
	next.setAfter(member, score)
	return s.ordered().countBefore(next)
}

// AppendBatch members fill whole leaves of the usual size.
const AppendBatch = 4 * (leafCapacity * builtFill / 100)

// ErrUnordered reports that Append was given a member that the set has, or one that does not come last.
var ErrUnordered = errors.New("a sorted set's members are out of order")

// NewForAppends returns an empty set that is about to get some number of members by Append.
func (l *Limits) NewForAppends(count int) *SortedSet {
	set := l.NewSortedSet()
	if count > l.PackedMembers {
		x := newIndexed(l)
		x.table, set.form = hashindex.New(l.SegmentMembers, count*builtFill/100), x
	}
	return set
}

// Append adds members that ascend from the set's last, with their Amounts as scores. Unlike Build it sorts nothing, and misses
// the cache only in the table. The set must not be shared or have views, and is of no use after an error.
func (s *SortedSet) Append(members []Increment) error {
	var last key
	if s.Len() > 0 {
		last.name, last.score = s.At(s.Len() - 1)
	}
	for i, m := range members {
		next := key{m.Amount, m.Member}
		if i+s.Len() > 0 && !last.before(next) {
			return ErrUnordered
		}
		last = next
	}
	for some := range slices.Chunk(members, builtEntries(s.limits.LeafEntries)) {
		if x, large := s.form.(*indexed); large {
			if !x.appendLeaf(some) {
				return ErrUnordered
			}
			continue
		}
		for _, m := range some {
			if _, existed := s.Set(m.Member, m.Amount); existed {
				return ErrUnordered
			}
		}
	}
	return nil
}

// appendLeaf reports whether all the members are new.
func (x *indexed) appendLeaf(members []Increment) bool {
	var hashes [leafCapacity]uint32
	for i := range members {
		hashes[i] = HashName(members[i].Member)
	}
	for _, hash := range hashes[:len(members)] {
		x.table.Prefetch(hash)
	}
	var entries [leafCapacity]entry
	for i, m := range members {
		if _, repeated := x.find(hashes[i], m.Member); repeated {
			return false
		}
		entries[i] = entry{score: canonical(m.Amount), ref: x.add(hashes[i], m.Member)}
	}
	l := x.tree.emptyLastLeaf()
	l.fill(entries[:len(members)], &x.names)
	x.tree.changed(place{l, 0}, len(members))
	return true
}

// emptyLastLeaf adds one, unless the tree is empty and so has one.
func (t *tree) emptyLastLeaf() *leaf {
	b := t.lastBranch()
	if t.length == 0 {
		return t.leaf(b.children[0])
	}
	if b.size == t.limits.BranchChildren {
		t.splitBranch(b, builtEntries(b.size))
		b = t.lastBranch()
	}
	l := t.slabs.push()
	t.adopt(b, b.size, link{child: l.id})
	return l
}

func (t *tree) lastBranch() *branch {
	b := t.root
	for b.height > 1 {
		b = t.branch(b.children[b.size-1])
	}
	return b
}
