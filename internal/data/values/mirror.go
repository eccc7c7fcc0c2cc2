package values

import (
	"time"

	"lanternfall.example/tallow/internal/data/records"
)

// A Mirror lets one goroutine outside the core read the keys that a store shares, with an ordinary Tx.
// The Tx must run in a coroutine's Try, which it gives up if it needs anything but the key that is shown.
type Mirror struct {
	*Partition
	records *records.Mirror
	source  *sharing
	entered *sharedPartition
}

// NewMirror returns a mirror of the store. Any goroutine may call it.
func (s *Store) NewMirror() *Mirror {
	mirror := records.NewMirror()
	own := &Store{Store: mirror.Store(), packing: s.packing}
	return &Mirror{Partition: &Partition{Partition: mirror.Partition, store: own}, records: mirror, source: s.sharing}
}

// MayEnter reports whether a partition has shared keys.
func (m *Mirror) MayEnter(id records.PartitionID) bool { return m.source.byID[id].Load() != nil }

// Enter has the mirror reflect a partition, whose trees then stay as they are until Leave. It gives up on a write that outlasts its patience.
func (m *Mirror) Enter(id records.PartitionID, patience time.Duration) (entered bool) {
	shared := m.source.byID[id].Load()
	if shared == nil || !shared.enter(patience) {
		return false
	}
	m.entered = shared
	m.records.ShowState(id, &shared.shown.state)
	return true
}

// Show makes a key the one that can be read, if it is shared.
func (m *Mirror) Show(name []byte) (shared bool) {
	k := m.entered.shown.find(name)
	if k == nil || k.spread() && k.tree.Set() == nil {
		return false
	}
	l := &m.store.lookup
	l.recordKey, l.header, l.packed, l.cacheVersion = append(l.recordKey[:0], k.recordKey...), k.header, k.packed, m.store.CacheVersion()
	m.records.ShowSortedSet(k.generation, k.tree.Set())
	return true
}

// Preview is Store.Preview for the members of the key that is shown.
func (m *Mirror) Preview(accesses []Access) {
	for i := range accesses {
		accesses[i].partition = m.Partition
	}
	m.store.previewMembers(accesses)
}

// Leave undoes Enter.
func (m *Mirror) Leave() {
	m.entered.leave()
	m.records.HideSortedSet()
	m.entered = nil
}
