package values

import (
	"bytes"
	"slices"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/spinlock"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The core shares its hot keys with other goroutines, which read them through a Mirror. A shared key is a copy of
// its record, with the tree itself if it is a large sorted set. Every writing Tx of the partition locks the
// readers out, and brings the copies up to date as it ends. So a reader sees exactly the entries applied so far.

// Each write copies all of its partition's shared keys, and each copy takes up to longestShared.
const mostSharedInPartition, mostSharedPartitions, longestShared = 4, 256, 8 * kibibyte

// sharing is a store's index of the partitions that have shared keys.
type sharing struct {
	byID       [clustermap.SlotCount]atomic.Pointer[sharedPartition] // for any goroutine
	partitions []*Partition
}

type sharedPartition struct {
	lock  spinlock.RW
	state records.State
	keys  []*sharedKey
}

type sharedKey struct {
	name []byte
	lookup
	tree *zset.SortedSet
	// renewed belongs to the core. It says that Share has been called since the last UnshareIdle.
	renewed bool
}

func (s *sharedPartition) find(name []byte) *sharedKey {
	for _, k := range s.keys {
		if bytes.Equal(k.name, name) {
			return k
		}
	}
	return nil
}

// Share lets mirrors read a key, if it is in memory and there is room. It counts as a use of the key, which their reads do not.
func (p *Partition) Share(name []byte) {
	all := p.store.sharing
	if p.Busy() || p.shared == nil && len(all.partitions) == mostSharedPartitions {
		return
	}
	if p.shared == nil {
		p.shared, all.partitions = new(sharedPartition), append(all.partitions, p)
		all.byID[p.ID()].Store(p.shared)
	}
	if k := p.shared.find(name); k != nil {
		k.renewed = p.WhollyResident(name)
	} else if len(p.shared.keys) < mostSharedInPartition {
		p.lockShared()
		p.shared.keys = append(p.shared.keys, &sharedKey{name: bytes.Clone(name), renewed: true})
		p.publishShared()
	}
}

// IsShared reports whether a partition has shared keys. Any goroutine may call it.
func (s *Store) IsShared(id records.PartitionID) bool { return s.sharing.byID[id].Load() != nil }

// UnshareIdle takes back the keys for which Share has not been called since the last time.
func (s *Store) UnshareIdle() {
	s.sharing.partitions = slices.DeleteFunc(s.sharing.partitions, func(p *Partition) bool {
		if !p.Busy() {
			p.unshareIdle()
		}
		return p.shared == nil
	})
}

func (p *Partition) unshareIdle() {
	p.lockShared()
	p.shared.keys = slices.DeleteFunc(p.shared.keys, func(k *sharedKey) bool { return !k.renewed })
	p.publishShared()
	for _, k := range p.shared.keys {
		k.renewed = false
	}
	if len(p.shared.keys) == 0 {
		p.shared = nil
		p.store.sharing.byID[p.ID()].Store(nil)
	}
}

// lockShared keeps mirrors out until publishShared.
func (p *Partition) lockShared() {
	if p.shared != nil {
		p.shared.lock.Lock()
		p.sharedIsLocked = true
	}
}

// publishShared shows mirrors what is committed now. A key that has left memory is no longer shared.
func (p *Partition) publishShared() {
	if !p.sharedIsLocked {
		return
	}
	s := p.shared
	s.state = *p.State()
	s.keys = slices.DeleteFunc(s.keys, func(k *sharedKey) bool { return !k.copyFrom(p) })
	p.sharedIsLocked = false
	s.lock.Unlock()
}

func (k *sharedKey) copyFrom(p *Partition) (inMemory bool) {
	l, known := p.peekKey(k.name)
	if !known || len(l.packed) > longestShared {
		return false
	}
	k.recordKey, k.header, k.packed, k.tree = append(k.recordKey[:0], l.recordKey...), l.header, append(k.packed[:0], l.packed...), nil
	if k.kind == TypeSortedSet && k.spread() {
		k.tree = p.ResidentSortedSet(k.generation)
	}
	return !k.spread() || k.tree != nil
}
