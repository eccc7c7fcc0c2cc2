package values

import (
	"bytes"
	"slices"
	"sync/atomic"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The core shares its hot keys with other goroutines, which read them through a Mirror. A shared key is a copy of
// its record, with the tree itself if it is a large sorted set. Every writing Tx of the partition publishes
// new copies as it ends. So a reader sees whole entries, and at least those that were applied before it came.

// Each write copies all of its partition's shared keys, and each copy takes up to longestShared.
const mostSharedInPartition, mostSharedPartitions, longestShared = 4, 256, 8 * kibibyte

// sharing is a store's index of the partitions that have shared keys.
type sharing struct {
	byID       [clustermap.SlotCount]atomic.Pointer[sharedPartition] // for any goroutine
	partitions []*Partition
}

type sharedPartition struct {
	// keys and lookahead belong to the core.
	keys []*hotKey
	lookahead
	showcase
}

type hotKey struct {
	name []byte
	tree *zset.SortedSet
	// renewed says that Share has been called since the last UnshareIdle, and dropped that the next edition is to lack the key.
	renewed, dropped bool
}

func (s *sharedPartition) find(name []byte) *hotKey {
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
		p.shared.init()
		all.byID[p.ID()].Store(p.shared)
	}
	if k := p.shared.find(name); k != nil {
		k.renewed = p.WhollyResident(name)
	} else if len(p.shared.keys) < mostSharedInPartition {
		p.shared.keys = append(p.shared.keys, &hotKey{name: bytes.Clone(name), renewed: true})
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
	for _, k := range p.shared.keys {
		k.renewed, k.dropped = false, !k.renewed
	}
	p.publishShared()
	if len(p.shared.keys) == 0 {
		p.shared = nil
		p.store.sharing.byID[p.ID()].Store(nil)
	}
}

// publishShared shows mirrors what is committed now. A key that has left memory is no longer shared.
func (p *Partition) publishShared() {
	s := p.shared
	trees := make([]*zset.SortedSet, 0, mostSharedInPartition)
	for _, k := range s.keys {
		l, tree := p.peekShared(k)
		if k.dropped = l == nil; !k.dropped {
			s.draft.add(l)
			trees = append(trees, tree)
		}
		if k.tree != tree && k.tree != nil {
			s.Exclude()
			k.tree.Unshare()
		}
	}
	s.keys = slices.DeleteFunc(s.keys, func(k *hotKey) bool { return k.dropped })
	for i, tree := range trees { // only now, since a tree may have passed from one key to another
		if tree != nil {
			if tree != s.keys[i].tree {
				tree.Share(&s.showcase)
			}
			s.draft.keys[i].tree = tree.Seal()
		}
		s.keys[i].tree = tree
	}
	s.draft.state = *p.State()
	s.publish()
}

// peekShared returns nothing if the key can no longer be shared.
func (p *Partition) peekShared(k *hotKey) (*lookup, *zset.SortedSet) {
	l, known := p.peekKey(k.name)
	switch {
	case k.dropped || !known || len(l.packed) > longestShared:
	case !l.spread():
		return l, nil
	case l.kind == TypeSortedSet:
		if tree := p.ResidentSortedSet(l.generation); tree != nil {
			return l, tree
		}
	}
	return nil, nil
}
