package records

import (
	"slices"
	"time"
)

// A big sorted set under sustained writes is live: its writers would wait seconds for it to be built again.
// Every other set is evicted before it, and a call that only reads a set is refused rather than displace it.

const (
	// A set is live from liveWrites writes on, until none comes for liveFor. Those written less often take turns in memory.
	liveWrites = 1000
	liveFor    = 5 * time.Second
	// quickBuildBytes is what quick sets may take beyond the budget, so that they never displace a live one.
	quickBuildBytes = mostQuickBuilds * quickSetBytes
)

// leastLiveBytes also keeps the live sets few.
func (b *budget) leastLiveBytes() int64 {
	return max(min(b.sortedSets()/16, 32*mebibyte), quickSetBytes)
}

// NoteWritten counts a write to a tree that the Tx holds.
func (tx *Tx) NoteWritten(g Generation) {
	const writesPerReading, millisecondsPerReading = 64, 50 // of the clock, which would cost a score update 2%
	m, r := &tx.partition.store.memory, tx.partition.findSortedSet(g)
	if r.bytes < m.budget.leastLiveBytes() {
		return
	}
	if r.writes%writesPerReading == 0 || tx.OwnTime-r.stampAtReading >= millisecondsPerReading {
		now := m.sortedSets.now()
		if now.Sub(r.writtenAt) >= liveFor {
			r.writes = 0
		}
		r.writtenAt, r.stampAtReading = now, tx.OwnTime
	}
	r.writes, r.credit = r.writes+1, min(r.credit+creditPerWrite, fullCredit)
	if r.writes >= liveWrites && !r.live {
		r.live, m.sortedSets.live = true, append(m.sortedSets.live, r)
	}
}

// liveBytes sums the live sets, and forgets those that no longer are.
func (c *sortedSetCache) liveBytes() (bytes int64) {
	c.live = slices.DeleteFunc(c.live, func(r *residentSet) bool {
		r.live = r.writes >= liveWrites && c.now().Sub(r.writtenAt) < liveFor
		return !r.live
	})
	for _, r := range c.live {
		bytes += r.bytes
	}
	return bytes
}

func (c *sortedSetCache) forgetLive(r *residentSet) {
	if c.guest == r {
		c.guest = nil
	}
	if r.live {
		c.live = slices.DeleteFunc(c.live, func(other *residentSet) bool { return other == r })
	}
}

// A set that has no memory beside the live ones in the sorted sets' share may come as a
// guest, in the memory of the cached records. It stays until it has been idle for guestPatience.
const guestPatience = 5 * time.Second

func (m *memory) memoryWithGuest() int64 {
	return max(m.budget.sortedSets(), m.limit-m.budget.leastRecords())
}

// admitGuest precedes the building of a set that takes some bytes.
func (m *memory) admitGuest(r *residentSet, bytes int64) {
	live := m.sortedSets.liveBytes()
	if live > 0 && bytes > quickSetBytes && live+bytes > m.budget.sortedSets() {
		m.sortedSets.guest = r
	}
}

// sortedSetsOverflow reports whether they take more than they may now.
func (m *memory) sortedSetsOverflow() bool {
	sets := &m.sortedSets
	if sets.bytes <= m.budget.sortedSets() {
		return false
	}
	switch guest := sets.guest; {
	case guest == nil:
		return true
	case guest.set == nil:
	case guest.idleSince.IsZero():
		guest.idleSince = time.Now()
	case time.Since(guest.idleSince) > guestPatience:
		sets.guest = nil
		return true
	}
	return sets.bytes > m.memoryWithGuest()
}

// displacesLive reports whether sets of some bytes cannot be held beside the live ones.
func (m *memory) displacesLive(bytes int64) bool {
	live := m.sortedSets.liveBytes()
	return live > 0 && live+max(bytes-quickBuildBytes, 0) > m.budget.sortedSets() && live+bytes > m.memoryWithGuest()
}

// MemoryBesideLiveSets returns the most that building a set may take without displacing the live ones, or 0 if there are none.
func (s *Store) MemoryBesideLiveSets() int64 {
	live := s.memory.sortedSets.liveBytes()
	if live == 0 {
		return 0
	}
	return max(max(s.budget.sortedSets()-live, 0)+quickBuildBytes, s.memory.memoryWithGuest()-live)
}

// HoldsSortedSets reports whether any of the partition's trees is in memory, or on its way there.
func (p *Partition) HoldsSortedSets() bool { return len(p.sortedSets) > 0 }

// IsIdleTreeOver reports whether a tree in memory takes over some bytes to build, and has
// not been written for so long that even a replica that lags would not count it as live.
func (p *Partition) IsIdleTreeOver(g Generation, bytes int64) bool {
	r := p.sortedSets[g]
	return r != nil && r.set != nil && buildBytes(Extent{Count: r.set.Len(), Bytes: r.bytes}) > bytes && p.store.memory.sortedSets.now().Sub(r.writtenAt) > time.Minute
}

// DisplacesLiveSet reports whether fetching what is missing would evict a sorted set that is being written.
func (p *Partition) DisplacesLiveSet(missing *Needs) bool {
	onItsWay := p.sortedSets[missing.sortedSet] != nil
	return missing.BigSortedSet() && !onItsWay && p.store.memory.displacesLive(buildBytes(missing.size))
}
