package records_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// steadyDisk has the same free space whatever is written to it.
type steadyDisk struct{ vfs.FS }

func (steadyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}, nil
}

func TestLayerTakesRoomBeforePebbleHasIt(t *testing.T) {
	const keys, valueBytes = 1000, 200
	core := storetest.Open(t, records.Options{FS: steadyDisk{vfs.NewMem()}, Dir: "store", FlushInterval: time.Hour})
	defer core.Store.HoldCommits()()
	_, before := core.Store.DiskSpace()
	for i := range keys {
		storetest.Write(core, 0, string(storetest.MemberName(i)), func(k *values.Key) { k.SetValue(make([]byte, valueBytes)) })
	}
	core.Do(func() { core.Store.Partition(0).CutLayer() })
	for range 30 { // both before and after the disk is next measured
		if _, spare := core.Store.DiskSpace(); before-spare < keys*valueBytes {
			t.Fatalf("%d bytes took %d of the room", keys*valueBytes, before-spare)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestShortDiskGetsBackTheSpaceOfForgottenRequestIDs(t *testing.T) {
	const ids, replyBytes, date, retention = 2000, 500, 1_000_000_000, time.Minute
	core := storetest.Open(t, records.Options{
		FS: steadyDisk{vfs.NewMem()}, Dir: "store", FlushInterval: time.Hour, OtherwiseFull: func() bool { return true },
	})
	random, reply := rand.NewChaCha8([32]byte{}), make([]byte, replyBytes)
	storetest.ApplyAt(core, 0, date, func(tx *values.Tx) {
		tx.RequestIDs().Follow(date, retention)
		for range ids {
			request := idtable.Request{Time: date}
			_, _ = random.Read(request.Digest[:])
			_, _ = random.Read(reply)
			tx.RequestIDs().Record(&request, reply)
		}
	})
	storetest.Fill(core, 0, "kept", values.TypeHash, 1000)
	for range 3 { // the first compaction since a start needs no reason
		core.Await(core.Store.Flush)
		core.Store.AwaitReclaim()
	}
	before := core.Store.DiskStats().DiskBytes
	later := date + time.Hour.Milliseconds()
	storetest.ApplyAt(core, 0, later, func(tx *values.Tx) { tx.RequestIDs().Follow(later, retention) })
	storetest.Eventually(t, "the space is back", func() bool {
		core.Await(core.Store.Flush)
		return core.Store.DiskStats().DiskBytes < before-ids*replyBytes/2
	})
}

func TestChangesThatCrowdTheDiskAreFlushedEarly(t *testing.T) {
	t.Parallel()
	var flushed atomic.Bool
	core := storetest.Open(t, records.Options{
		FS: crampedDisk{vfs.NewMem(), 200 << 20}, Dir: "store", FlushInterval: time.Hour, Memory: 32 << 20,
		OnDurable: func(records.PartitionID, records.Position) { flushed.Store(true) },
	})
	for i := range 4000 {
		storetest.Write(core, 0, string(storetest.MemberName(i)), func(k *values.Key) { k.SetValue(make([]byte, 16_000)) })
	}
	storetest.Eventually(t, "the log can be trimmed", flushed.Load)
}
