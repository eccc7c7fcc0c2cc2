package zset

import (
	"slices"
	"unsafe"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// prefetchBatch is about as many cache misses as a core can have outstanding.
const prefetchBatch = 64

// An Increment is an amount that is about to be added to a member's score. For a member that
// will only be read it is 0.
type Increment struct {
	Member []byte
	Amount float64
}

// Prefetch pulls into the processor's cache what some increments will need, and changes nothing.
// On a large set each waits for about ten misses in a row, on the way to the member's leaf and
// then down to the leaf that it moves to. Taking many through each stage together overlaps those waits.
func (s *SortedSet) Prefetch(increments []Increment) {
	x, large := s.form.(*indexed)
	for batch := range slices.Chunk(increments, prefetchBatch) {
		if q := s.queue(); q != nil {
			q.prefetch(batch)
		} else if large {
			x.prefetch(batch, false)
		}
	}
}

// A destination is where a member will be. Its ref is 0 if the member is absent.
type destination struct {
	key
	ref  ref
	leaf nodeID
}

func (x *indexed) prefetch(batch []Increment, areScores bool) {
	var hashes [prefetchBatch]uint32
	for i := range batch {
		hashes[i] = HashName(batch[i].Member)
	}
	var refs [prefetchBatch]ref
	x.prefetchRecords(hashes[:len(batch)], &refs)
	leaves := x.tree.prefetchLeaves(refs[:len(batch)])
	destinations := make([]destination, 0, prefetchBatch)
	for i, increment := range batch {
		to := destination{key: key{increment.Amount, increment.Member}, ref: refs[i]}
		if l := leaves[i]; l == nil || areScores {
			destinations = append(destinations, to)
		} else if increment.Amount != 0 {
			to.score += l.scores[l.indexOf(to.ref)]
			destinations = append(destinations, to)
		}
	}
	x.tree.prefetchPaths(destinations)
	for _, to := range destinations {
		if to.ref != 0 {
			x.tree.expect(to.ref, to.leaf)
		}
	}
}

// prefetchLeaves fetches the leaves that a batch of members are in. A ref of 0 has none.
func (t *tree) prefetchLeaves(refs []ref) (leaves [prefetchBatch]*leaf) {
	for i, r := range refs {
		if r != 0 {
			leaves[i] = t.leaf(t.names.leaf(r))
			prefetch.SharedValue(leaves[i])
		}
	}
	var parents [prefetchBatch]**branch
	for i, l := range leaves[:len(refs)] {
		if l != nil {
			parents[i] = t.branches.at(l.parent)
			prefetch.SharedValue(parents[i])
		}
	}
	for _, parent := range parents[:len(refs)] {
		if parent != nil {
			(*parent).prefetchCounts()
		}
	}
	return leaves
}

// prefetchRecords sets the ref that the member with each hash probably has, unless it is surely absent.
func (x *indexed) prefetchRecords(hashes []uint32, refs *[prefetchBatch]ref) {
	x.table.PrefetchAll(hashes)
	for i, hash := range hashes {
		if matches := x.table.Matches(hash); len(matches) > 0 {
			refs[i] = ref(matches[0].Value())
		}
	}
	x.names.prefetchAll(refs[:len(hashes)])
}

// prefetchAll passes over refs of 0.
func (a *nameArena) prefetchAll(refs []ref) {
	for _, r := range refs {
		if r != 0 {
			prefetch.SharedValue(a.pages.at(r.page()))
		}
	}
	for _, r := range refs {
		if r != 0 {
			a.prefetch(r)
		}
	}
}

// prefetchPaths descends to some keys together, a level at a time, and notes their leaves.
func (t *tree) prefetchPaths(keys []destination) {
	var branches [prefetchBatch]*branch
	for i := range keys {
		branches[i] = t.root
	}
	for range t.root.height - 1 {
		var children [prefetchBatch]**branch
		for i := range keys {
			children[i] = t.branches.at(branches[i].children[branches[i].search(keys[i].key, t.names)])
			prefetch.SharedValue(children[i])
		}
		for i := range keys {
			branches[i] = *children[i]
			prefetch.SharedStart(branches[i], unsafe.Offsetof(branches[i].firsts))
		}
	}
	for i, k := range keys {
		from, to := branches[i].tied(k.score)
		prefetch.SharedSlice(branches[i].firsts[from:to])
	}
	var leaves [prefetchBatch]*leaf
	for i, k := range keys {
		keys[i].leaf = branches[i].children[branches[i].search(k.key, t.names)]
		leaves[i] = t.leaf(keys[i].leaf)
	}
	for _, l := range leaves[:len(keys)] {
		prefetch.SharedValue(l)
	}
}

// PrefetchRanks pulls into the processor's cache what short walks from some ranks will need.
func (s *SortedSet) PrefetchRanks(walks []Walk) {
	if x, large := s.ordered().(*indexed); large {
		for batch := range slices.Chunk(walks, prefetchBatch) {
			x.prefetchWalks(batch)
		}
	}
}

// A Walk starts at a valid rank, and goes on in steps of 1 or -1.
type Walk struct{ Rank, Step int }

func (x *indexed) prefetchWalks(batch []Walk) {
	var (
		branches [prefetchBatch]*branch
		places   [prefetchBatch]place
		child    nodeID
	)
	for i, walk := range batch {
		branches[i], places[i].index = x.tree.root, walk.Rank
	}
	for height := x.tree.root.height; height > 0; height-- {
		for i := range batch {
			if child, places[i].index = branches[i].childWithRank(places[i].index); height > 1 {
				branches[i] = x.tree.branch(child)
				branches[i].prefetchCounts()
			} else {
				places[i].leaf = x.tree.leaf(child)
				prefetch.SharedValue(places[i].leaf)
			}
		}
	}
	for i, walk := range batch {
		x.prefetchNames(places[i], walk.Step)
	}
}

// prefetchCounts fetches what a climb through the branch needs.
func (b *branch) prefetchCounts() { prefetch.SharedStart(b, unsafe.Offsetof(b.scores)) }

func (a *nameArena) prefetch(r ref) {
	prefetch.SharedSlice(a.record(r)[:min(a.pages.at(r.page()).stride, longName)])
}

// prefetchedNames is enough for a page of a leaderboard.
const prefetchedNames = 12

// prefetchNames fetches the names that a walk from a place meets next, which lie far apart.
func (x *indexed) prefetchNames(at place, step int) {
	for i, left := at.index, prefetchedNames; 0 <= i && i < at.leaf.len() && left > 0; i, left = i+step, left-1 {
		x.names.prefetch(at.leaf.refs[i])
	}
}
