package zset

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"lanternfall.example/tallow/internal/base/hashindex"
)

// A build is a sample sort. Each worker reads its part of the members, and deals them into ranges of the final
// order. Each range is then sorted by itself, within the processor's cache. Meanwhile the members wait in
// the very leaves that they will end in, so a build takes little more memory than its result.

// ErrInvalidMembers reports that Build was given a member twice or in the wrong part, or a NaN.
var ErrInvalidMembers = errors.New("sorted set has a repeated member or a score that is not a number")

// builtFill, in percent, leaves room in built nodes, so that the first updates seldom split them.
const builtFill = 85

// A Source visits the members whose HashName lies in one of some equal parts of all hashes, until
// visit returns false. The number of parts is a power of two. In order of hash, a build is quickest.
type Source func(part, parts int, visit func(member []byte, score float64) bool)

func partOf(hash uint32, parts int) int { return int(uint64(hash) * uint64(parts) >> 32) }

// Build makes a set of about count members, many times faster than Set would, and need not run on the
// set's thread. Up to so many workers read the source at once, each in a part of its own.
func Build(count, workers int, source Source) (*SortedSet, error) {
	return DefaultLimits.Build(count, workers, source)
}

// BuildOverhead is about the memory that Build takes beyond its result: the ranges being sorted, and a link to each leaf.
func BuildOverhead(count int) int {
	const mostBeingSorted = 1 << 20
	return min(count, mostBeingSorted)*int(unsafe.Sizeof(sortItem{})) + count/builtEntries(leafCapacity)*int(unsafe.Sizeof(link{}))
}

// Build makes a set with these limits.
func (l *Limits) Build(count, workers int, source Source) (*SortedSet, error) {
	x := &indexed{}
	x.tree = tree{names: &x.names, limits: l}
	b := builder{set: x, bounds: sampleBounds(count/l.SortedMembers+1, source)}
	b.parts = make([]builtPart, powerOfTwoUpTo(min(workers, count/l.SortedMembers)))

	var making sync.WaitGroup
	making.Go(func() { x.table = hashindex.New(l.SegmentMembers, count*builtFill/100) })
	b.eachPart(func(part int) { b.read(part, source) })
	making.Wait()
	b.joinParts()
	b.fillTable()
	switch {
	case b.invalid.Load():
		return nil, ErrInvalidMembers
	case x.len() == 0:
		return l.NewSortedSet(), nil
	}
	links, starts, leftOver := b.dealLeaves()
	b.fillLeaves(links, starts)
	x.tree.buildBranches(links)
	slices.Sort(leftOver)
	for _, id := range slices.Backward(leftOver) { // so that none is moved into another's place
		x.tree.leaf(id).id = id
		x.tree.freeLeaf(id)
	}
	return l.setOf(x), nil
}

// setOf gives a set that has been built the form that suits it.
func (l *Limits) setOf(x *indexed) *SortedSet {
	set := &SortedSet{form: x, limits: l}
	if set.Len() <= l.PackedMembers && set.namesAreShort() {
		set.form = &packed{data: set.AppendPacked(nil), count: set.Len()}
	}
	return set
}

type builder struct {
	set     *indexed
	bounds  rangeBounds
	parts   []builtPart
	invalid atomic.Bool
}

// A builtPart is what one worker has read.
type builtPart struct {
	names nameArena
	slabs leafSlabs
	// offset turns a ref in those names into one in the set's.
	offset ref
	// leafOffset does the same for the numbers of its leaves.
	leafOffset nodeID
	piles      []pile // by range
}

// A pile is unsorted members, in leaves that are in no tree yet.
type pile struct {
	leaves []nodeID // within its part
	last   *leaf
	count  int
	room   int // in the last
}

func (p *pile) add(r ref, score float64, slabs *leafSlabs, perLeaf int) {
	if p.room == 0 {
		p.last, p.room = slabs.push(), perLeaf
		p.leaves = append(p.leaves, p.last.id)
	}
	p.last.refs[perLeaf-p.room], p.last.scores[perLeaf-p.room] = r, score
	p.room--
	p.count++
}

func (p *pile) appendItems(items []sortItem, part *builtPart, perLeaf int) []sortItem {
	for i, id := range p.leaves {
		l := part.slabs.at(id)
		for at := range min(perLeaf, p.count-i*perLeaf) {
			items = append(items, sortItem{scoreKey(l.scores[at]), l.refs[at] + part.offset})
		}
	}
	return items
}

func (b *builder) perLeaf() int { return builtEntries(b.set.tree.limits.LeafEntries) }

func builtEntries(capacity int) int { return capacity * builtFill / 100 }

func nodesFor(count, each int) int { return (count + each - 1) / each }

func (b *builder) eachPart(work func(part int)) {
	var others sync.WaitGroup
	for part := 1; part < len(b.parts); part++ {
		others.Go(func() { work(part) })
	}
	work(0)
	others.Wait()
}

func (b *builder) read(part int, source Source) {
	p, perLeaf := &b.parts[part], b.perLeaf()
	p.piles = make([]pile, b.bounds.ranges())
	source(part, len(b.parts), func(member []byte, score float64) bool {
		if math.IsNaN(score) {
			b.invalid.Store(true)
			return false
		}
		p.piles[b.bounds.rangeOf(key{score, member})].add(p.names.add(member), score, &p.slabs, perLeaf)
		return true
	})
}

func (b *builder) joinParts() {
	for i := range b.parts {
		p := &b.parts[i]
		p.offset = b.set.names.adopt(&p.names)
		p.leafOffset = b.set.tree.slabs.adopt(&p.slabs)
		for _, pile := range p.piles {
			b.set.tree.length += pile.count
		}
	}
}

func (b *builder) fillTable() {
	x := b.set
	tables := x.table.Divide(len(b.parts))
	b.eachPart(func(part int) {
		p, own := &b.parts[part], indexed{names: x.names, table: tables[part]}
		for r, name := range p.names.all {
			hash := HashName(name)
			if partOf(hash, len(b.parts)) != part {
				b.invalid.Store(true)
				break
			}
			if _, repeated := own.find(hash, name); repeated {
				b.invalid.Store(true)
				break
			}
			own.table.Insert(tableEntry(hash, r+p.offset))
		}
		tables[part] = own.table
	})
	x.table.Rejoin(tables)
}

// fillLeaves sorts each range back into its leaves, and completes the links to them.
func (b *builder) fillLeaves(links []link, starts []int) {
	t, perLeaf := &b.set.tree, b.perLeaf()
	var taken atomic.Int64
	b.eachPart(func(int) {
		var items []sortItem
		for number := int(taken.Add(1)) - 1; number < b.bounds.ranges(); number = int(taken.Add(1)) - 1 {
			items = items[:0]
			for i := range b.parts {
				items = b.parts[i].piles[number].appendItems(items, &b.parts[i], perLeaf)
			}
			radixSort(items)
			t.fillRange(links[starts[number]:starts[number+1]], items)
		}
	})
}

// dealLeaves starts a link to as many of each range's leaves as it needs. starts has how many come before each range, and after the last.
func (b *builder) dealLeaves() (links []link, starts []int, leftOver []nodeID) {
	links = make([]link, 0, b.set.len()/b.perLeaf()+b.bounds.ranges())
	var all []nodeID
	for number := range b.bounds.ranges() {
		count := 0
		starts, all = append(starts, len(links)), all[:0]
		for i := range b.parts {
			part := &b.parts[i]
			count += part.piles[number].count
			for _, id := range part.piles[number].leaves {
				all = append(all, id+part.leafOffset)
			}
		}
		needed := nodesFor(count, b.perLeaf())
		for _, id := range all[:needed] {
			links = append(links, link{child: id})
		}
		leftOver = append(leftOver, all[needed:]...)
	}
	return links, append(starts, len(links)), leftOver
}

// fillRange shares items that are in order of score among the leaves of some links, and completes those.
// It breaks ties just ahead of each leaf, so that a name is fetched from memory only once.
func (t *tree) fillRange(links []link, sorted []sortItem) {
	entries := make([]entry, 0, leafCapacity)
	settled := 0
	for i := range links {
		if end := len(sorted) * (i + 1) / len(links); settled < end {
			for _, item := range sorted[settled:end] {
				t.names.prefetch(item.ref)
			}
			for end < len(sorted) && sorted[end].key == sorted[end-1].key {
				end++
			}
			breakTies(sorted[settled:end], t.names, 0)
			settled = end
		}
		entries = entries[:0]
		for _, item := range share(sorted, i, len(links)) {
			entries = append(entries, entry{score: keyScore(item.key), ref: item.ref})
		}
		l := t.leaf(links[i].child)
		l.id = links[i].child
		l.fill(entries, t.names)
		links[i] = t.leafSummary(l)
	}
}

// buildBranches completes the tree above at least one leaf.
func (t *tree) buildBranches(links []link) {
	for height := 1; height == 1 || len(links) > 1; height++ {
		parents := make([]link, nodesFor(len(links), builtEntries(t.limits.BranchChildren)))
		for i := range parents {
			t.root = t.newBranch(height)
			for at, l := range share(links, i, len(parents)) {
				t.adopt(t.root, at, l)
			}
			parents[i] = t.root.summary()
		}
		links = parents
	}
}
