package zset

// Leaves are most of a set's memory, so they are kept fuller than in a textbook tree: a full one
// shares with a neighbour before two become three, and three become two as soon as they fit.

// widestSpread is the most leaves that are rearranged at once.
const widestSpread = 3

// relieve makes progress towards room in a full leaf. The caller seeks again, and may repeat it.
func (t *tree) relieve(l *leaf) {
	parent := t.branch(l.parent)
	from, count := parent.indexOf(l.id), min(2, parent.size)
	if from > 0 && (from == parent.size-1 || parent.counts[from-1] < parent.counts[from+1]) {
		from--
	}
	// Sharing must win enough room to pay for itself, and leave some in both leaves.
	worthSharing := max(2, t.limits.LeafEntries/6)
	switch {
	case count*t.limits.LeafEntries-entriesUnder(parent, from, count) >= worthSharing:
		t.spread(parent, from, count, count)
	case parent.size == t.limits.BranchChildren:
		t.splitBranch(parent, parent.size/2)
	default:
		t.spread(parent, from, count, count+1)
	}
}

// compact frees a leaf if one that lost an entry is empty, or fits in its neighbours with room to spare.
func (t *tree) compact(l *leaf) {
	if l.len() > t.limits.LeafEntries*3/5 || t.length == 0 {
		return
	}
	parent := t.branch(l.parent)
	count := min(widestSpread, parent.size)
	from := min(max(parent.indexOf(l.id)-1, 0), parent.size-count)
	if l.count == 0 || entriesUnder(parent, from, count) <= (count-1)*t.limits.LeafEntries*7/8 {
		t.spread(parent, from, count, count-1)
		t.compactBranch(parent)
	}
}

func entriesUnder(b *branch, from, count int) int {
	return int(b.countBefore(from+count) - b.countBefore(from))
}

// spread deals the entries of some neighbouring leaves evenly over newCount leaves.
func (t *tree) spread(parent *branch, from, count, newCount int) {
	entries := make([]entry, 0, widestSpread*leafCapacity)
	first := t.leaf(parent.children[from])
	prefix, prefixLength := first.prefix, int(first.prefixLength)
	for _, id := range parent.children[from+1 : from+count] {
		prefixLength = commonPrefixLength(prefix[:prefixLength], t.leaf(id).sharedPrefix())
	}
	for _, id := range parent.children[from : from+count] {
		t.leaf(id).shortenPrefix(prefixLength)
		entries = t.leaf(id).appendEntries(entries)
	}
	if newCount > count {
		t.adopt(parent, from+count, link{child: t.slabs.push().id})
	} else if newCount < count {
		defer t.freeLeaf(parent.children[from+newCount]) // which may renumber one of the others
		parent.removeLink(from + newCount)
	}
	for i := range newCount {
		l := t.leaf(parent.children[from+i])
		l.refill(share(entries, i, newCount), prefix[:prefixLength], t.names)
		parent.setLink(from+i, t.leafSummary(l))
	}
}

// share returns the i-th of n nearly equal parts.
func share[T any](all []T, i, n int) []T { return all[len(all)*i/n : len(all)*(i+1)/n] }

// adopt inserts a link and tells the child who its parent is.
func (t *tree) adopt(parent *branch, at int, l link) {
	parent.insertLink(at, l)
	if parent.height == 1 {
		child := t.leaf(l.child)
		child.parent, child.slot = parent.id, slotGuess(at)
	} else {
		child := t.branch(l.child)
		child.parent, child.slot = parent.id, slotGuess(at)
	}
}

// moveLinks moves a branch's links, from one on, to the end of another branch.
func (t *tree) moveLinks(source *branch, from int, target *branch) {
	for i := from; i < source.size; i++ {
		t.adopt(target, target.size, source.link(i))
	}
	source.size = from
}

// splitBranch leaves some links in a full branch, and as many in each full one above it.
func (t *tree) splitBranch(b *branch, kept int) {
	if b == t.root {
		t.root = t.newBranch(b.height + 1)
		t.adopt(t.root, 0, b.summary())
	} else if parent := t.branch(b.parent); parent.size == t.limits.BranchChildren {
		t.splitBranch(parent, kept)
	}
	right := t.newBranch(b.height)
	t.moveLinks(b, kept, right)
	parent := t.branch(b.parent)
	i := parent.indexOf(b.id)
	parent.setLink(i, b.summary())
	t.adopt(parent, i+1, right.summary())
}

// compactBranch follows the loss of a link: it publishes the branch's first entry, frees the
// branch if it is empty or merges it if it fits in a neighbour, and goes on upwards.
func (t *tree) compactBranch(b *branch) {
	if b == t.root {
		t.lowerRoot()
		return
	}
	parent := t.branch(b.parent)
	i := parent.indexOf(b.id)
	if b.size > 0 {
		t.publishFirst(b.summary(), b.parent)
		if i = max(i, 1); i == parent.size {
			return
		}
		left, right := t.branch(parent.children[i-1]), t.branch(parent.children[i])
		if left.size+right.size > t.limits.BranchChildren*3/4 {
			return
		}
		t.moveLinks(right, 0, left)
		parent.setLink(i-1, left.summary())
	}
	t.branches.remove(parent.children[i])
	parent.removeLink(i)
	t.compactBranch(parent)
}

func (t *tree) lowerRoot() {
	for t.root.size == 1 && t.root.height > 1 {
		t.branches.remove(t.root.id)
		t.root = t.branch(t.root.children[0])
		t.root.parent = 0
	}
}
