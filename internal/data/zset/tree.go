package zset

import (
	"unsafe"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// tree is a B+tree whose branches count the entries under each child. The root is always a
// branch, and no leaf is empty unless the tree is. Each link holds its child's exact first
// entry, so that no branch refers to a record that is gone.
type tree struct {
	names    *nameArena
	limits   *Limits
	slabs    leafSlabs
	branches registry[nodeID, *branch]
	root     *branch
	length   int
	expected *expectedLeaves
}

// place is an index in a leaf, valid until the tree changes.
type place struct {
	leaf  *leaf
	index int
}

func (p place) score() float64 { return p.leaf.scores[p.index] }

func (t *tree) init(names *nameArena, limits *Limits) {
	*t = tree{names: names, limits: limits}
	t.root = t.newBranch(1)
	t.adopt(t.root, 0, link{child: t.slabs.push().id})
}

func (t *tree) bytes() int {
	return t.slabs.bytes() + t.branches.bytes() + t.branches.len()*int(unsafe.Sizeof(branch{}))
}

func (t *tree) leaf(id nodeID) *leaf     { return t.slabs.at(id) }
func (t *tree) branch(id nodeID) *branch { return *t.branches.at(id) }

// freeLeaf gives the place and the number of a leaf that has left the tree to another.
func (t *tree) freeLeaf(id nodeID) {
	if moved := t.slabs.top(); moved.id != id {
		parent := t.branch(moved.parent)
		parent.children[parent.indexOf(moved.id)] = id
		for _, r := range moved.refs[:moved.count] {
			t.names.setLeaf(r, id)
		}
		moved.id = id
		*t.leaf(id) = *moved
	}
	t.slabs.pop()
}

func (t *tree) newBranch(height int) *branch {
	b := &branch{height: height}
	b.id = t.branches.add(b)
	return b
}

// locate finds a member that is in the tree.
func (t *tree) locate(r ref) place {
	l := t.leaf(t.names.leaf(r))
	prefetch.SharedValue(l)
	return place{l, l.indexOf(r)}
}

// seek returns the place where a key would be inserted.
func (t *tree) seek(k key) place {
	for b := t.root; ; {
		child := b.children[b.search(k, t.names)]
		if b.height == 1 {
			l := t.leaf(child)
			prefetch.SharedValue(l)
			return place{l, l.search(k, t.names)}
		}
		b = t.branch(child)
	}
}

func (t *tree) seekRank(rank int) place {
	if rank < 0 || rank >= t.length {
		panic("collection: rank out of range")
	}
	for b := t.root; ; {
		var child nodeID
		if child, rank = b.childWithRank(rank); b.height == 1 {
			l := t.leaf(child)
			prefetch.SharedValue(l)
			return place{l, rank}
		}
		b = t.branch(child)
		b.prefetchCounts()
	}
}

// climb visits the link to a node and those to its ancestors, until visit returns false.
func (t *tree) climb(child, parent nodeID, slot *slotGuess, visit func(b *branch, i int) bool) {
	for parent != 0 {
		b := t.branch(parent)
		if !visit(b, b.find(child, slot)) {
			return
		}
		child, parent, slot = parent, b.parent, &b.slot
	}
}

// rankAt corrects no slotGuess, as climb would, since several goroutines may read a tree at once.
func (t *tree) rankAt(at place) int {
	rank := at.index
	for child, parent, slot := at.leaf.id, at.leaf.parent, at.leaf.slot; parent != 0; {
		b := t.branch(parent)
		rank += int(b.countBefore(b.find(child, &slot)))
		child, parent, slot = b.id, b.parent, b.slot
	}
	return rank
}

func (t *tree) insert(k key, r ref, expected nodeID) {
	at := t.seekExpected(k, expected)
	for at.leaf.len() == t.limits.LeafEntries {
		t.relieve(at.leaf)
		at = t.seek(k)
	}
	at.leaf.insert(at.index, k, r)
	t.names.setLeaf(r, at.leaf.id)
	t.changed(at, 1)
}

func (t *tree) remove(at place) {
	at.leaf.remove(at.index)
	t.changed(at, -1)
	t.compact(at.leaf)
}

// replace follows a record that the arena moved.
func (t *tree) replace(old, moved ref) {
	l := t.leaf(t.names.leaf(moved))
	at := place{l, l.indexOf(old)}
	l.refs[at.index] = moved
	t.changed(at, 0)
}

// changed brings the links above a leaf up to date after a change at one place.
func (t *tree) changed(at place, added int) {
	t.length += added
	t.climb(at.leaf.id, at.leaf.parent, &at.leaf.slot, func(b *branch, i int) bool {
		b.counts[i] += uint32(added)
		return true
	})
	if at.index == 0 && at.leaf.count > 0 {
		t.publishFirst(t.leafSummary(at.leaf), at.leaf.parent)
	}
}

// leafSummary is the link that the parent of a leaf with entries should hold.
func (t *tree) leafSummary(l *leaf) link {
	summary := link{child: l.id, count: uint32(l.count), score: l.scores[0], first: nameHead{ref: l.refs[0]}}
	copy(summary.first.head[:], t.names.name(l.refs[0]))
	return summary
}

// publishFirst copies a node's first entry to every link that it is the first entry of.
func (t *tree) publishFirst(summary link, parent nodeID) {
	t.climb(summary.child, parent, new(slotGuess), func(b *branch, i int) bool {
		b.scores[i], b.firsts[i] = summary.score, summary.first
		return i == 0
	})
}
