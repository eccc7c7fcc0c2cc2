package records_test

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

const (
	bulkKeys, bulkValueBytes = 3072, 8 << 10
	bulkBytes                = bulkKeys * bulkValueBytes
)

// writeBulk stores data that cannot be compressed, and is several memtables large.
func writeBulk(core *storetest.Core) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, bulkValueBytes)
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(bulkKeys) {
		_, _ = random.Read(value)
		storetest.Write(core, 0, string(storetest.MemberName(i)), func(k *values.Key) { k.SetValue(value) })
		storetest.AwaitRelief(core)
	}
}

// deleteBulk spares a few keys, so that no file can simply be dropped.
func deleteBulk(core *storetest.Core) {
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(bulkKeys) {
		if i%25 != 0 {
			storetest.Write(core, 0, string(storetest.MemberName(i)), func(k *values.Key) { k.Delete() })
		}
	}
}

func flushAndAwaitSpace(t *testing.T, core *storetest.Core) {
	t.Helper()
	core.Await(core.Store.Flush)
	storetest.Eventually(t, "the space is back", func() bool { return core.Store.DiskStats().DiskBytes < bulkBytes/5 })
}

func TestSpaceComesBackFromDataThatLivedBetweenTwoFlushes(t *testing.T) {
	core := storetest.Open(t, records.Options{FlushInterval: time.Hour})
	writeBulk(core)
	storetest.Eventually(t, "Pebble has written the data", func() bool { return core.Store.DiskStats().DiskBytes > bulkBytes/2 })
	deleteBulk(core)
	flushAndAwaitSpace(t, core)
}

func TestSpaceComesBackFromDataDeletedDuringAFlush(t *testing.T) {
	var duringFlush atomic.Pointer[func()]
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			if work := duringFlush.Swap(nil); work != nil {
				(*work)()
			}
		}
		return nil
	}))
	core := storetest.Open(t, records.Options{FS: disk, Dir: "store", FlushInterval: time.Hour})
	writeBulk(core)
	core.Await(core.Store.Flush)

	deleted := make(chan struct{})
	work := func() { deleteBulk(core); close(deleted) }
	duringFlush.Store(&work)
	storetest.Write(core, 0, "cause", func(k *values.Key) { k.SetValue([]byte("of a flush")) })
	core.Await(core.Store.Flush)
	<-deleted
	// A compaction that this flush set off would by now have run, and found nothing to remove.
	core.Store.AwaitReclaim()
	flushAndAwaitSpace(t, core)
}

// Under a quarter of the data goes, but the tables are so small beside it that they are worth compacting.
func TestSpaceComesBackFromASmallShareOfLargeValues(t *testing.T) {
	const rounds = 5
	core := storetest.Open(t, records.Options{FlushInterval: time.Hour})
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, bulkValueBytes)
	for i := bulkKeys; i < rounds*bulkKeys; i++ {
		_, _ = random.Read(value)
		storetest.Write(core, 0, string(storetest.MemberName(i)), func(k *values.Key) { k.SetValue(value) })
		storetest.AwaitRelief(core)
	}
	writeBulk(core)
	core.Await(core.Store.Flush)
	storetest.Must(t, core.Store.CompactAll())
	deleteBulk(core)
	core.Await(core.Store.Flush)
	storetest.Eventually(t, "the space is back", func() bool { return core.Store.DiskStats().DiskBytes < rounds*bulkBytes-bulkBytes/2 })
}

func TestOverwrittenValuesDoNotLingerInTheUpperLevels(t *testing.T) {
	core := storetest.Open(t, records.Options{Memory: 1 << 30})
	for range 4 {
		writeBulk(core)
		core.Await(core.Store.Flush)
	}
	storetest.Eventually(t, "the old values are gone", func() bool { return core.Store.DiskStats().DiskBytes < 2*bulkBytes })
}

func TestDiskStatsTellDataFromGarbage(t *testing.T) {
	core := storetest.Open(t, records.Options{})
	writeBulk(core)
	core.Await(core.Store.Flush)
	const deleted = bulkKeys / 128 // too few for a rewrite
	for i := range deleted {
		storetest.Write(core, 0, string(storetest.MemberName(i)), func(k *values.Key) { k.Delete() })
	}
	core.Await(core.Store.Flush)
	storetest.Must(t, core.Store.CompactAll())
	const dead, live = deleted * bulkValueBytes, (bulkKeys - deleted) * bulkValueBytes
	stats := core.Store.DiskStats()
	if stats.GarbageBytes < dead || stats.GarbageBytes > dead+dead/100 {
		t.Errorf("%d bytes of garbage, want a little over %d", stats.GarbageBytes, dead)
	}
	if stats.DataBytes < live || stats.DataBytes > live+live/100 {
		t.Errorf("%d bytes of data, want a little over %d", stats.DataBytes, live)
	}
	if stats.TableBytes == 0 || stats.TableBytes > live/50 {
		t.Errorf("%d bytes of tables for %d keys", stats.TableBytes, bulkKeys)
	}
}
