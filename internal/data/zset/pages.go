package zset

import (
	"unsafe"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// WalkHashes visits the members whose HashName is in [from, to), in the order of that, until visit returns false.
// It is several times quicker than ByHash on a large set, since it takes a batch through each cache miss together.
func (s *SortedSet) WalkHashes(from, to uint64, visit func(hash uint32, member []byte, score float64) bool) {
	x, large := s.ordered().(*indexed)
	if !large {
		s.form.walkHashes(uint32(from), func(m hashedMember) bool { return uint64(m.hash) < to && visit(m.hash, m.name, m.score) })
		return
	}
	var batch hashBatch
	for e := range x.table.From(uint32(from)) {
		if uint64(e.Hash()) >= to {
			break
		}
		batch.hashes[batch.count], batch.refs[batch.count] = e.Hash(), ref(e.Value())
		if batch.count++; batch.count == prefetchBatch && !batch.flush(&x.tree, visit) {
			return
		}
	}
	batch.flush(&x.tree, visit)
}

type hashBatch struct {
	count  int
	hashes [prefetchBatch]uint32
	refs   [prefetchBatch]ref
}

func (b *hashBatch) flush(t *tree, visit func(hash uint32, member []byte, score float64) bool) (goesOn bool) {
	refs := b.refs[:b.count]
	b.count = 0
	t.names.prefetchAll(refs)
	var places [prefetchBatch]place
	for i, r := range refs {
		places[i].leaf = t.leaf(t.names.leaf(r))
		prefetch.SharedStart(places[i].leaf, unsafe.Offsetof(leaf{}.hints))
	}
	for i, r := range refs {
		at := &places[i]
		at.index = at.leaf.indexOf(r)
		prefetch.SharedValue(&at.leaf.scores[at.index])
	}
	for i, r := range refs {
		if !visit(b.hashes[i], t.names.name(r), places[i].score()) {
			return false
		}
	}
	return true
}

// PrefetchScores is Prefetch for a set that is not shared, where each Amount is the member's new score.
func (s *SortedSet) PrefetchScores(batch []Increment) {
	if x, large := s.form.(*indexed); large {
		x.prefetch(batch, true)
	}
}

// PrefetchBatch is the most that PrefetchScores takes.
const PrefetchBatch = prefetchBatch
