package node

import (
	"errors"
	"runtime/debug"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
)

// No disk has room for the entries that the node has yet to store, and its store stands still. A slow machine can only add to the wait.
func TestLogOfANodeWaitsForItsStoreAndThenGoesOn(t *testing.T) {
	const memory = 1 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	n := nodeOnANewFolder(t)
	n.config, n.budget, n.syncTimes = Config{Memory: memory, SocketThreads: 1}, divideMemory(memory), newSyncHistogram()
	if err := n.startLoop(); err != nil {
		t.Fatal(err)
	}
	if err := n.openDisk(t.Context()); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := errors.Join(n.log.Close(), n.engine.Close(), n.mark.Close()); err != nil {
			t.Error(err)
		}
	}()
	n.unstored.Store(1 << 60)
	began := time.Now()
	n.log.Append(0, 1, []replog.Entry{{Position: clustermap.Position{Epoch: 1, Seq: 1}, Payload: make([]byte, 2<<20)}}) // it needs a new segment
	for n.log.Sync(); n.log.Durable() < n.log.Mark(); time.Sleep(time.Millisecond) {
		n.OnCore(n.log.Commit)
	}
	if took := time.Since(began); took < diskspace.Patience {
		t.Errorf("the log took the entry after %v", took)
	}
}
