package diskspace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFlushLeavesTheOpenMemtableInTheFloor(t *testing.T) {
	inflow := int64(100 * mebibyte)
	b := New(Options{FS: vfs.NewMem(), Inflow: func() int64 { return inflow }})
	events := new(pebble.EventListener)
	b.Fit(&pebble.Options{FS: vfs.NewMem(), EventListener: events})
	for _, step := range []struct{ memtables, left int64 }{{60 * mebibyte, 40 * mebibyte}, {50 * mebibyte, 0}} {
		flush := pebble.FlushInfo{InputBytes: uint64(step.memtables)}
		events.FlushBegin(flush)
		if events.FlushEnd(flush); b.Backlog() != step.left {
			t.Errorf("after a flush of %d bytes, %d are counted as left, and not %d", step.memtables, b.Backlog(), step.left)
		}
	}
}

func TestLoggedBytesAreChargedUntilTheyAreMeasured(t *testing.T) {
	b := New(Options{FS: vfs.NewMem(), Inflow: func() int64 { return 0 }})
	b.Measure(nil)
	before, _ := b.Left()
	b.NoteLogged(mebibyte)
	if growth, _ := b.Left(); growth != before-2*mebibyte {
		t.Errorf("a MiB in the log has taken %d bytes", before-growth)
	}
	b.Measure(nil)
	if growth, _ := b.Left(); growth != before {
		t.Errorf("%d bytes are charged beside the measurement", before-growth)
	}
}
