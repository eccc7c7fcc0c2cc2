package zset

import (
	"errors"

	"lanternfall.example/tallow/internal/base/hashindex"
)

// PrefetchBatch is the most that PrefetchScores and Loader.Add take.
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

// ErrUnordered reports that a Loader's members did not ascend.
var ErrUnordered = errors.New("a sorted set's members are out of order")

// A Loader makes a set of members that come in order. Unlike Build it sorts nothing, and misses the cache only in the table.
type Loader struct {
	set     *indexed
	limits  *Limits
	entries []entry // of the next leaf
	links   []link
	last    key
	// NameBytes adds up the names that have been kept.
	NameBytes int64
}

// NewLoader returns a Loader for about count members.
func (l *Limits) NewLoader(count int) *Loader {
	x := &indexed{table: hashindex.New(l.SegmentMembers, count*builtFill/100)}
	x.tree = tree{names: &x.names, limits: l}
	return &Loader{set: x, limits: l}
}

// Add takes members, with their Amounts as scores. Of one that comes twice, as when its source has changed meanwhile, it keeps the first.
func (l *Loader) Add(batch []Increment) error {
	x := l.set
	var hashes [prefetchBatch]uint32
	for i := range batch {
		hashes[i] = HashName(batch[i].Member)
	}
	for _, hash := range hashes[:len(batch)] {
		x.table.Prefetch(hash)
	}
	for i, m := range batch {
		next := key{canonical(m.Amount), m.Member}
		if x.len() > 0 && !l.last.before(next) {
			return ErrUnordered
		}
		if _, repeated := x.find(hashes[i], m.Member); repeated {
			continue
		}
		r := x.names.add(m.Member)
		x.table.Insert(tableEntry(hashes[i], r))
		l.last, l.NameBytes = key{next.score, x.names.name(r)}, l.NameBytes+int64(len(m.Member))
		if l.entries = append(l.entries, entry{score: next.score, ref: r}); len(l.entries) == builtEntries(l.limits.LeafEntries) {
			l.endLeaf()
		}
	}
	return nil
}

func (l *Loader) endLeaf() {
	t := &l.set.tree
	filled := t.slabs.push()
	filled.fill(l.entries, t.names)
	l.links, t.length, l.entries = append(l.links, t.leafSummary(filled)), t.length+len(l.entries), l.entries[:0]
}

// Finish returns the set, and ends the Loader.
func (l *Loader) Finish() *SortedSet {
	if l.set.len() == 0 {
		return l.limits.NewSortedSet()
	}
	if len(l.entries) > 0 {
		l.endLeaf()
	}
	l.set.tree.buildBranches(l.links)
	return l.limits.setOf(l.set)
}
