package storetest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Must ends the test if err is not nil.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ApplyAt applies the partition's next entry.
func ApplyAt(core *Core, id records.PartitionID, unixMilli int64, change func(*values.Tx)) {
	core.Do(func() {
		p := core.Store.Partition(id)
		seq := uint64(p.Applied().Seq) + 1
		tx := p.Apply(Position(seq), unixMilli)
		change(tx)
		tx.End()
	})
}

// Write changes one key in an entry of its own.
func Write(core *Core, id records.PartitionID, name string, change func(*values.Key)) {
	ApplyAt(core, id, 1, func(tx *values.Tx) { change(tx.Key([]byte(name))) })
}

// Read looks at one key.
func Read[T any](core *Core, id records.PartitionID, name string, get func(*values.Key) T) (result T) {
	core.Do(func() {
		tx := core.Store.Partition(id).Read()
		result = get(tx.Key([]byte(name)))
		tx.End()
	})
	return result
}

// MemberName names the element that Fill adds at an index.
func MemberName(i int) []byte { return fmt.Appendf(nil, "player:%09d", i) }

// Fill adds numbered elements to a collection, a thousand to an entry.
func Fill(core *Core, id records.PartitionID, name string, kind values.Type, count int) {
	for start := 0; start < count; start += 1000 {
		Write(core, id, name, func(k *values.Key) {
			for i := start; i < min(start+1000, count); i++ {
				switch member := MemberName(i); kind {
				case values.TypeHash:
					k.Hash().Put(member, member)
				case values.TypeSet:
					k.Set().Add(member)
				case values.TypeList:
					k.List().Push(values.Tail, member)
				default:
					k.SortedSet().Put(member, float64(i*7919%100003))
				}
			}
		})
		AwaitRelief(core)
	}
}

// AwaitRelief returns when the store is not congested.
func AwaitRelief(core *Core) {
	core.Await(func(done func()) {
		if core.Store.Partition(0).Congested() {
			core.Store.Partition(0).WhenRelieved(done)
		} else {
			done()
		}
	})
}

// CollectionTypes lists the types that Fill takes.
var CollectionTypes = []values.Type{values.TypeHash, values.TypeSet, values.TypeList, values.TypeSortedSet}

// SnapshotOf opens a snapshot of a partition.
func SnapshotOf(core *Core, id records.PartitionID) (opened *snapshot.Snapshot) {
	core.Do(func() { opened = snapshot.Open(core.Store.Partition(id)) })
	return opened
}

// StreamOf returns the stream of a snapshot of a partition.
func StreamOf(t testing.TB, core *Core, id records.PartitionID) []byte {
	t.Helper()
	snapshot := SnapshotOf(core, id)
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	Must(t, err)
	Must(t, snapshot.Close())
	return stream.Bytes()
}

// DigestOf returns the digest of a partition.
func DigestOf(t testing.TB, core *Core, id records.PartitionID) uint64 {
	t.Helper()
	snapshot := SnapshotOf(core, id)
	digest, err := snapshot.Digest()
	Must(t, err)
	Must(t, snapshot.Close())
	return digest
}

// Install replaces a partition with a stream, and waits until that is durable.
func Install(t testing.TB, core *Core, id records.PartitionID, stream []byte) {
	t.Helper()
	staged, err := snapshot.Stage(core.Store, bytes.NewReader(stream))
	Must(t, err)
	core.Await(func(done func()) { core.Store.Install(id, staged, done) })
}

// StatsOf returns the figures of the store.
func StatsOf(core *Core) (stats values.Stats) {
	core.Do(func() { stats = core.Store.Stats() })
	return stats
}

// Eventually waits up to a minute for a condition.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// Position is the place of an entry in the first epoch.
func Position(seq uint64) records.Position {
	return records.Position{Epoch: 1, Seq: clustermap.Seq(seq)}
}

// Cold fills a store and opens it again, with nothing cached.
func Cold(t *testing.T, options records.Options, fill func(*Core)) *Core {
	options.FS, options.Dir = vfs.NewMem(), "store"
	core := Open(t, options)
	fill(core)
	core.Close()
	return Open(t, options)
}

// DiskRecords counts the records in Pebble, live or abandoned, apart from the catalog.
func (c *Core) DiskRecords() (count int) {
	c.Store.ScanDisk(records.Span{From: records.Area(1).BigKeys().From}, func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}
