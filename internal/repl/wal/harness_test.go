package wal

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
)

const (
	testDir         = "/node/log"
	testSegmentSize = 16 << 10 // without the ring
	patience        = 30 * time.Second
)

// testLog is a Log with a stand-in for the node around it.
type testLog struct {
	*Log
	t      testing.TB
	synced signal
	fatal  chan error
	core   sync.Mutex
}

func tryOpen(t testing.TB, options Options) (*testLog, error) {
	l := &testLog{t: t, synced: make(signal, 1), fatal: make(chan error, 1)}
	options.Post = func(f func()) {
		l.core.Lock()
		defer l.core.Unlock()
		f()
		l.Commit()
	}
	observe := options.Synced
	options.Synced = func(mark control.Mark) {
		if observe != nil {
			observe(mark)
		}
		l.synced.raise()
	}
	options.Fatal = func(err error) { l.fatal <- err }
	var err error
	if l.Log, err = Open(options); err == nil {
		t.Cleanup(func() { _ = l.Close() })
	}
	return l, err
}

// Sync is followed by Commit, as at the end of a node's turn.
func (l *testLog) Sync() {
	l.Log.Sync()
	l.Commit()
}

// awaitRow has the row take all that is durable, as it does within a moment in a node.
func (l *testLog) awaitRow() {
	l.mutex.Lock()
	l.wantedInRow = l.durable
	l.mutex.Unlock()
	l.wakeScribe.raise()
	l.awaitScribe()
}

func (l *testLog) awaitScribe() {
	eventually(l.t, "the scribe is idle", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.failure != nil || l.scribeBegan.IsZero() && !l.rowIsDue() && !l.needsRowFirst()
	})
}

func smallOptions(fs vfs.FS) Options {
	return Options{Dir: testDir, FS: fs, SegmentSize: testSegmentSize + leastRing, Retain: 2 * testSegmentSize}
}

func mustOpen(t testing.TB, options Options) *testLog {
	t.Helper()
	l, err := tryOpen(t, options)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// trySync waits until all changes so far are reported durable, or the log has failed.
func (l *testLog) trySync() error {
	l.Sync()
	for mark := l.Mark(); l.Durable() < mark; {
		select {
		case <-l.synced:
		case err := <-l.fatal:
			return err
		case <-time.After(patience):
			return errors.New("no sync came")
		}
	}
	return nil
}

func (l *testLog) sync() {
	l.t.Helper()
	if err := l.trySync(); err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLog) mustClose() {
	l.t.Helper()
	if err := l.Close(); err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLog) read(p clustermap.PartitionID, seq clustermap.Seq, maxBytes int) []replog.Entry {
	l.t.Helper()
	result := make(chan []replog.Entry, 1)
	l.Read(p, seq, maxBytes, func(entries []replog.Entry) { result <- entries })
	select {
	case entries := <-result:
		return entries
	case err := <-l.fatal:
		l.t.Fatal(err)
		return nil
	}
}

// readAll returns every entry of p that can be read.
func (l *testLog) readAll(p clustermap.PartitionID, maxBytes int) (all []replog.Entry) {
	l.t.Helper()
	for seq := l.Oldest(p); seq != 0; {
		entries := l.read(p, seq, maxBytes)
		if len(entries) == 0 {
			break
		}
		all, seq = append(all, entries...), seq+clustermap.Seq(len(entries))
	}
	return all
}

// write appends entries of epoch 1, each with a sync of its own.
func (l *testLog) write(p clustermap.PartitionID, first, last clustermap.Seq, size int) {
	l.t.Helper()
	for seq := first; seq <= last; seq++ {
		l.Append(p, 1, entry(seq, size))
		l.sync()
	}
}

func entry(seq clustermap.Seq, size int) []replog.Entry {
	payload := make([]byte, size)
	for i := range payload {
		payload[i] = byte(int(seq) + i)
	}
	return []replog.Entry{{Position: clustermap.Position{Epoch: 1, Seq: seq}, Payload: payload}}
}

func eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// faultyFS asks hook before each operation.
func faultyFS(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(hook))
}

// stallingFS holds up every commit while the lock is held.
func stallingFS(fs vfs.FS) (vfs.FS, sync.Locker) {
	var stall sync.RWMutex
	return faultyFS(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			stall.RLock()
			defer stall.RUnlock()
		}
		return nil
	}), &stall
}
