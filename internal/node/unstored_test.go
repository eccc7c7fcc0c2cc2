package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// Each is counted until the store's own budget has it, and no longer.
func TestWritesInOpenLayersAreCountedAgainstTheDisk(t *testing.T) {
	const keys, valueBytes = 20, 1000
	core := storetest.Open(t, records.Options{FS: vfs.NewMem(), Dir: "store", FlushInterval: time.Hour})
	n := &Node{store: core.Store}
	n.host = serve.New(serve.Config{Tuning: serve.DefaultTuning(), Ports: serve.Ports{Log: emptyLog{}}})
	for i := range keys {
		storetest.Write(core, 0, string(storetest.MemberName(i)), func(k *values.Key) { k.SetValue(make([]byte, valueBytes)) })
	}
	core.Do(n.noteUnstored)
	if open, cut := n.unstored.Load(), core.Store.WrittenBytes(); open == 0 || open+cut < keys*valueBytes {
		t.Errorf("of %d bytes, %d are counted as open and %d as cut", keys*valueBytes, open, cut)
	}
	core.Await(core.Store.Flush)
	if core.Do(n.noteUnstored); n.unstored.Load() != 0 {
		t.Errorf("%d bytes are still counted after a flush", n.unstored.Load())
	}
}
