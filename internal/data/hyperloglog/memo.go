package hyperloglog

import "hash/maphash"

// A Memo remembers the counts of dense sketches by digests of their bytes, which are many times quicker to
// compute. It stands in for the count that Valkey stores in the string, and a read here cannot. The zero Memo is empty.
type Memo struct{ counts map[digest]int64 }

// A digest has 128 bits under secret seeds, so that in practice no two sketches share one.
type digest [2]uint64

var digestSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

const mostRemembered = 1024

// Count is s.Count.
func (m *Memo) Count(s *Sketch) int64 {
	if !s.IsDense() {
		return s.Count()
	}
	name := digest{maphash.Bytes(digestSeeds[0], s.Bytes), maphash.Bytes(digestSeeds[1], s.Bytes)}
	count, known := m.counts[name]
	if !known {
		if m.counts == nil || len(m.counts) == mostRemembered {
			m.counts = map[digest]int64{}
		}
		count = s.Count()
		m.counts[name] = count
	}
	return count
}
