package wal

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

func TestHugeEntriesAreReadWithoutASecondCopy(t *testing.T) {
	const huge = 8 << 20
	sizes := []int{10, huge, 10, huge - 100, 10}
	l := mustOpen(t, Options{Dir: testDir, FS: vfs.NewMem(), SegmentSize: 4 * huge})
	for i, size := range sizes {
		l.Append(0, 1, entry(clustermap.Seq(i+1), size))
		l.sync()
	}
	var got []replog.Entry
	eventually(t, "a read takes little more than its entries", func() bool { // the log may be preparing a segment meanwhile
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got = l.read(0, 1, 3*huge)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc-before.TotalAlloc < 5*huge/2 && len(got) == len(sizes)
	})
	for i, e := range got {
		if !bytes.Equal(e.Payload, entry(clustermap.Seq(i+1), sizes[i])[0].Payload) {
			t.Errorf("entry %d has changed", i+1)
		}
	}
	l.mustClose()
}
