package records

import "bytes"

// A scan brings a key into the cache for a small part of what a cold read costs. So a store that can hold
// much of its data fills its cache after a restart or a move, and is soon as quick as it was.

const (
	// preloadedRecords are cached in one turn on the core.
	preloadedRecords = 512
	// cachedKeyOverhead is about the memory of a cached key beside its name and value.
	cachedKeyOverhead = 80
	// With more than preloadedCaches of data, keys that are taken blindly would seldom be the ones in use.
	preloadedCaches = 2
)

// Preloading returns a chore that caches the partition's keys, with their packed values, while there is memory.
func (p *Partition) Preloading() func() {
	s, area := p.store, p.state.Area
	return func() {
		var batch recordBatch
		var retired uint64
		var wanted bool
		rest := area.Headers()
		s.OnCore(func() { wanted, retired = p.wantsPreload(area), p.stripe.retired })
		for wanted && !s.Closing() {
			s.Check(batch.read(s.disk, rest, preloadedRecords))
			s.OnCore(func() {
				wanted = p.wantsPreload(area)
				// While no layer has left the stripe, a record that none of them has is still current.
				if wanted && retired == p.stripe.retired {
					rest, wanted = rest.After(p.cacheUnknown(batch.packed)), batch.full
				}
				retired = p.stripe.retired
			})
		}
	}
}

func (p *Partition) wantsPreload(area Area) bool {
	s := p.store
	all := s.reclaimer.heldBytes + s.reclaimer.heldKeys*cachedKeyOverhead + s.memory.sortedSets.bytes
	partlyCold := s.memory.cache.found[family{area: uint64(area)}] < p.state.KeyCount
	return p.state.Area == area && partlyCold && all <= preloadedCaches*s.memory.limit && !s.CacheIsFull()
}

// cacheUnknown caches those of some records from the disk that are not in memory, and returns a copy of the last key.
func (p *Partition) cacheUnknown(packed []byte) (last []byte) {
	for len(packed) > 0 {
		var value []byte
		last, value, packed = nextRecord(packed)
		hash := hashKey(last)
		_, known := p.peek(last, hash, Uncounted)
		if !known {
			p.remember(last, hash, Present(value))
		}
	}
	return bytes.Clone(last)
}
