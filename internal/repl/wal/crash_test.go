package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
	"lanternfall.example/tallow/internal/repl/replica"
)

const modelPartitions = 5

type modelEntry struct {
	replog.Entry
	prev     clustermap.Epoch
	released bool
}

// model is what a log that never trims would hold after the change that ends at mark.
type model struct {
	mark       control.Mark
	mapVersion clustermap.Version
	entries    [modelPartitions][]*modelEntry
}

// workload makes random changes to a log, and keeps the model after each.
type workload struct {
	random *rand.Rand
	states []model
	epoch  clustermap.Epoch
}

func (w *workload) step(l *testLog) {
	m := w.states[len(w.states)-1]
	p := clustermap.PartitionID(min(w.random.IntN(modelPartitions), w.random.IntN(modelPartitions)))
	held := m.entries[p]
	switch choice := w.random.IntN(100); {
	case choice < 2:
		l.Reset(p)
		m.entries[p] = nil
	case choice < 4:
		m.mapVersion++
		l.NoteMap(m.mapVersion)
	case choice < 30 && len(held) > 0:
		released := held[:len(held)-w.random.IntN(min(len(held), 3))]
		for _, e := range released {
			e.released = true
		}
		l.Release(p, released[len(released)-1].Seq, 0)
	case choice < 38:
		for len(held) > 1 && !held[len(held)-1].released && w.random.IntN(5) > 0 {
			held = held[:len(held)-1]
		}
		m.entries[p] = w.append(l, p, held, true)
	default:
		m.entries[p] = w.append(l, p, held, len(held) == 0)
	}
	if w.random.IntN(2) == 0 {
		l.Sync()
	}
	m.mark = l.Mark()
	w.states = append(w.states, m)
}

// append adds entries that fit one record, so that a crash keeps all or none.
func (w *workload) append(l *testLog, p clustermap.PartitionID, held []*modelEntry, newEpoch bool) []*modelEntry {
	last := clustermap.Position{Epoch: w.epoch, Seq: clustermap.Seq(w.random.IntN(50))}
	if len(held) > 0 {
		last = held[len(held)-1].Position
	}
	prev, epoch := last.Epoch, last.Epoch
	if newEpoch {
		w.epoch++
		epoch = w.epoch
	}
	held = slices.Clone(held)
	var entries []replog.Entry
	for i := range 1 + w.random.IntN(3) {
		e := replog.Entry{Position: clustermap.Position{Epoch: epoch, Seq: last.Seq + 1}, Time: w.random.Int64() - 1<<62, Seed: w.random.Uint32()}
		size := w.random.IntN(600)
		if i == 0 && w.random.IntN(60) == 0 {
			size = testSegmentSize + w.random.IntN(testSegmentSize)
		}
		for range size {
			e.Payload = append(e.Payload, byte(w.random.IntN(3)))
		}
		entries, held = append(entries, e), append(held, &modelEntry{Entry: e, prev: last.Epoch})
		last = e.Position
	}
	l.Append(p, prev, entries)
	return held
}

// check requires a freshly opened log to hold some prefix of the changes, less
// only entries that were released, and rewinds the model to that prefix.
func (w *workload) check(t *testing.T, l *testLog) {
	w.states = slices.DeleteFunc(w.states, func(m model) bool { return m.mark > l.Durable() })
	m := w.states[len(w.states)-1]
	if got := l.NotedMap(); got != m.mapVersion {
		t.Fatalf("noted map is %d, want %d", got, m.mapVersion)
	}
	for id, want := range m.entries {
		p := clustermap.PartitionID(id)
		got := l.readAll(p, 1+w.random.IntN(4000))
		kept := checkSuffix(t, p, got, want)
		history, ok := l.Recovered(p)
		if ok != (len(kept) > 0) {
			t.Fatalf("partition %d: recovered is %v with %d entries", p, ok, len(kept))
		}
		if ok {
			wantHistory := replica.History{Base: clustermap.Position{Epoch: kept[0].prev, Seq: kept[0].Seq - 1}}
			for _, e := range kept {
				wantHistory.Extend(e.Position)
			}
			if !reflect.DeepEqual(history, wantHistory) {
				t.Fatalf("partition %d: history is %v, want %v", p, history, wantHistory)
			}
		}
	}
}

func checkSuffix(t *testing.T, p clustermap.PartitionID, got []replog.Entry, want []*modelEntry) (kept []*modelEntry) {
	lost := len(want) - len(got)
	if lost < 0 {
		t.Fatalf("partition %d has %d entries, but should have at most %d", p, len(got), len(want))
	}
	for i, e := range want {
		if i < lost && !e.released {
			t.Fatalf("partition %d lost entry %v, which was never released", p, e.Position)
		}
		if i >= lost && !reflect.DeepEqual(got[i-lost], e.Entry) {
			t.Fatalf("partition %d has entry %v in place of %v, or its contents differ", p, got[i-lost].Position, e.Position)
		}
	}
	return want[lost:]
}

var errCrashed = errors.New("the machine has crashed")

// doomedDisk dies at some operation. It leaves all that was synced, and random blocks and names of the rest.
type doomedDisk struct {
	disk   *vfs.MemFS
	config vfs.CrashCloneCfg

	mutex      sync.Mutex
	operations int
	remains    *vfs.MemFS
	reported   control.Mark
}

func (d *doomedDisk) beforeOperation(errorfs.Op) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.operations--; d.operations > 0 {
		return nil
	}
	if d.remains == nil {
		d.remains = d.disk.CrashClone(d.config)
	}
	return errCrashed
}

// synced ignores reports made after the crash: a sync that had already been let
// through when the janitor's operation crashed the disk would never have returned.
func (d *doomedDisk) synced(mark control.Mark) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.remains == nil {
		d.reported = mark
	}
}

// The seed fixes the changes and the number of the fatal operation; the scheduler adds variety of its own.
func TestCrashKeepsAPrefix(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			w := &workload{random: rand.New(rand.NewPCG(seed, 2)), states: []model{{}}}
			disk := vfs.NewCrashableMem()
			for range 12 {
				doomed := &doomedDisk{disk: disk, operations: 1 + random.IntN(300)}
				doomed.config = vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
				w.runUntilCrash(t, doomed)
				disk = doomed.remains
				// Checking a copy leaves the next round to crash during the first recovery.
				l := mustOpen(t, smallOptions(disk.CrashClone(vfs.CrashCloneCfg{})))
				if l.Durable() < doomed.reported {
					t.Fatalf("recovered up to %x, but %x was reported", l.Durable(), doomed.reported)
				}
				w.check(t, l)
				l.mustClose()
			}
		})
	}
}

func (w *workload) runUntilCrash(t *testing.T, doomed *doomedDisk) {
	options := smallOptions(faultyFS(doomed.disk, doomed.beforeOperation))
	options.Synced = doomed.synced
	l, err := tryOpen(t, options)
	for err == nil {
		for range 1 + w.random.IntN(12) {
			w.step(l)
		}
		if err = l.trySync(); err == nil && len(w.states)%3 == 0 {
			l.Tick(time.Time{})
			l.Tick(time.Time{}.Add(sealAfter))
			l.Commit()
		}
	}
	if l.Log != nil {
		_ = l.Close()
	}
	if len(l.fatal) > 0 {
		t.Fatal("Fatal was called twice")
	}
	if !errors.Is(err, errCrashed) && !errors.As(err, new(renameError)) {
		t.Fatal(err)
	}
}

func TestReadsMatchTheModelWhileTrimming(t *testing.T) {
	w := &workload{random: rand.New(rand.NewPCG(7, 7)), states: []model{{}}}
	l := mustOpen(t, smallOptions(vfs.NewMem()))
	for range 3000 {
		w.step(l)
		l.sync()
		p := w.random.IntN(modelPartitions)
		want := w.states[len(w.states)-1].entries[p]
		if len(want) == 0 {
			continue
		}
		want = want[len(want)-1-w.random.IntN(min(len(want), 30)):]
		got := l.read(clustermap.PartitionID(p), want[0].Seq, 1<<20)
		if kept := checkSuffix(t, clustermap.PartitionID(p), got, want[:max(1, len(got))]); len(kept) > 0 && len(got) != len(want) {
			t.Fatalf("read %d entries of %d", len(got), len(want))
		}
	}
}
