package zset

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// HashName has no seed, because it fixes the order of ByHash on every replica.
func HashName(name []byte) uint32 { return uint32(xxhash.Sum64(name) >> 32) }

type hashedMember struct {
	hash uint32
	key
}

func compareHashed(a, b hashedMember) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return bytes.Compare(a.name, b.name)
}

// ByHash yields the members whose HashName is at least from, in order of that and then of name.
// So a scan can go on from a hash, even if the set changes or at another replica.
func (s *SortedSet) ByHash(from uint32) iter.Seq2[[]byte, float64] {
	return func(yield func([]byte, float64) bool) {
		s.ordered().walkHashes(from, func(m hashedMember) bool { return yield(m.name, m.score) })
	}
}
