package records

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/data/zset"
)

// A Mirror is a partition for one goroutine outside the core to read. It has a store of its own, with no disk and
// no records, so a Tx on it can reach nothing of the core's but the state and the tree that it has been shown.
// Whatever else the Tx asks for would have to be loaded, which ends a coroutine's Try.
type Mirror struct {
	*Partition
	shown residentSet
}

// NewMirror returns a mirror that shows nothing.
func NewMirror() *Mirror {
	s := &Store{disk: new(disk), memory: memory{limit: math.MaxInt64, cache: newCache(0), sortedSets: sortedSetCache{now: time.Now}}}
	m := &Mirror{Partition: &Partition{store: s, stripe: new(stripe)}}
	m.sortedSets = map[Generation]*residentSet{0: &m.shown}
	m.shown.partition, m.shown.place = m.Partition, s.memory.sortedSets.recent.PushFront(&m.shown)
	return m
}

// Store returns the mirror's own store.
func (m *Mirror) Store() *Store { return m.store }

// ShowState gives the mirror a partition's committed state.
func (m *Mirror) ShowState(id PartitionID, state *State) { m.id, m.state = id, *state }

// ShowSortedSet makes a tree, which may be nil, the only one in the mirror's memory.
func (m *Mirror) ShowSortedSet(g Generation, set *zset.SortedSet) {
	if g != m.shown.generation {
		clear(m.sortedSets)
		m.sortedSets[g] = &m.shown
	}
	m.shown.generation, m.shown.set = g, set
}

// HideSortedSet lets go of the tree, which an idle mirror would otherwise keep in memory.
func (m *Mirror) HideSortedSet() { m.shown.set = nil }
