package values

import (
	"math"

	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
)

// This file serves the copies of a sorted set, and lets one be read like the set itself. See package copies.

// noteSavedSet tells a spread sorted set's ring of the key's new version.
func (k *Key) noteSavedSet() {
	var from changes.Version
	if k.stored.generation == k.generation {
		from = k.stored.version
	}
	k.records.NoteSaved(k.generation, k.treeExtent(), from, k.version)
}

// Mark returns the pull that has no changes, which is alike at all replicas.
// Each then keeps a ring, however small the set, since a read that an update has passed needs it if that replica takes over.
func (k *Key) Mark() changes.Pull {
	if k.exists() && k.kind != TypeSortedSet {
		return changes.Pull{Kind: changes.Marked}
	}
	if k.spread() && !k.tx.partition.IsPulled(k.generation) {
		k.tx.MustBeAlone() // or the new ring would take the changes of a bundle's earlier entries for those of the next
		k.tx.partition.ExpectPulls(k.generation)
	}
	return changes.Pull{Kind: changes.Marked, Latest: k.version, State: changes.State{
		Version: k.version, Members: int64(k.count), NameBytes: k.size - int64(k.count)*records.ScoreBytes, Level: k.tx.Settings().Level,
	}}
}

// HasChangesSince reports whether a key is a sorted set whose ring has a version.
func (p *Partition) HasChangesSince(name []byte, cursor changes.Version) bool {
	l, known := p.peekKey(name)
	return known && l.kind == TypeSortedSet && l.spread() && p.Ring(l.generation, l.version).Has(cursor)
}

// Pull returns the changes to a key since a version. It keeps their list in buffer, and is for a Tx that changes nothing.
func (k *Key) Pull(buffer changes.List, cursor changes.Cursor) changes.Pull {
	pull := k.Mark()
	switch pull.From, pull.List = cursor.Version, buffer[:0]; {
	case k.exists() && k.kind != TypeSortedSet:
		pull.Kind = changes.Lost
	case k.spread():
		return k.tx.partition.Ring(k.generation, k.version).Pull(buffer, cursor, pull.State)
	case cursor.Version == k.version && k.version != 0:
		pull.Kind = changes.Present
	default:
		pull.Kind = changes.Whole
		for member, score := range k.SortedSet().Range(0, k.count, false) {
			pull.List = pull.List.WithScore(member, score)
		}
	}
	return pull
}

// HasRing reports whether the key is a spread sorted set.
func (k *Key) HasRing() bool { return k.kind == TypeSortedSet && k.spread() }

// Lend is Pull without the copying, for a key that HasRing. See changes.Ring.Lend.
func (k *Key) Lend(cursor changes.Cursor) (_ changes.Pull, pieces [][]byte) {
	return k.tx.partition.Ring(k.generation, k.version).Lend(cursor, k.Mark().State)
}

// PullAtCommit is Lend for a Tx that may change the key before and after.
func (k *Key) PullAtCommit(cursor changes.Cursor, puller records.Puller) {
	k.records.PullAtCommit(k.generation, cursor, k.Mark().State, puller)
}

// Page returns some members, and keeps their list in buffer.
func (s SortedSet) Page(buffer changes.List, asked changes.PageRequest) (changes.Page, error) {
	page, err := changes.PageOf(s.members(), buffer, asked)
	page.Version = s.key.version
	s.key.records.Step(page.Work)
	return page, err
}

// NewCopyMirror returns a mirror of no store, for ShowCopy.
func NewCopyMirror() *Mirror { return new(Store).NewMirror() }

// ShowCopy makes a copy of a sorted set the one key that can be read. The mirror holds on to it until the next call.
func (m *Mirror) ShowCopy(name []byte, set *zset.SortedSet, copied changes.State) {
	const generation = 1
	state := records.State{LastGeneration: math.MaxInt64}
	state.Settings.Level, state.Settings.CallBytes = copied.Level, mebibyte // below any node's, so what a node would refuse is left to it
	m.records.ShowState(0, &state)
	l := &m.store.lookup
	l.recordKey, l.header, l.cacheVersion = state.Area.HeaderKey(l.recordKey[:0], name), header{}, m.store.CacheVersion()
	if copied.Members > 0 {
		l.header = header{
			kind: TypeSortedSet, version: copied.Version, generation: generation,
			count: int(copied.Members), size: copied.NameBytes + copied.Members*records.ScoreBytes,
		}
	}
	m.records.ShowSortedSet(generation, set)
}
