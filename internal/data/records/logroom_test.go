package records_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

type diskWithFree struct {
	vfs.FS
	free uint64
}

func (d diskWithFree) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 1 << 40}, nil
}

// The log asks about its unstored entries at each look, and one of those is stored each time.
func TestLogWaitsOnlyWhileItWouldTakeTheSpaceOfFlushes(t *testing.T) {
	t.Parallel()
	const segment, entry = 16 << 20, 10 << 20
	for name, test := range map[string]struct {
		free                  uint64
		entries, entriesAfter int64
	}{
		"all fit":              {100 << 20, 3, 3},
		"two fit":              {60 << 20, 3, 2},
		"no segment would fit": {8 << 20, 1, 0},
	} {
		core := storetest.Open(t, records.Options{FS: diskWithFree{vfs.NewMem(), test.free}, Dir: "store", FlushInterval: time.Hour})
		left := test.entries + 1
		core.Store.AwaitRoomForLog(segment, func() int64 {
			storetest.Write(core, 0, "key", func(k *values.Key) { k.SetValue([]byte("progress")) })
			core.Await(core.Store.Flush)
			left--
			return left * entry
		})
		if left != test.entriesAfter {
			t.Errorf("%s: the log went on with %d entries unstored, and not %d", name, left, test.entriesAfter)
		}
	}
}

func TestLogDoesNotWaitForAStoreThatStandsStill(t *testing.T) {
	t.Parallel()
	core := storetest.Open(t, records.Options{FS: diskWithFree{vfs.NewMem(), 8 << 20}, Dir: "store"})
	looks := 0
	core.Store.AwaitRoomForLog(16<<20, func() int64 {
		if looks++; looks > 1000 {
			t.Fatal("it waits for good")
		}
		return 100 << 20
	})
}
