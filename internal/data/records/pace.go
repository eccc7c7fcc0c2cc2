package records

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/base/background"
	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/data/diskspace"
)

// Left alone, Pebble flushes and compacts as fast as it can. For seconds at a time that takes
// whole cores, and fills the disk's queue ahead of the log's syncs. So its writes are spread out.
const (
	// writeStep is how much goes to the disk at a time, between pauses.
	writeStep = 128 * kibibyte
	// Flushes go at flushHaste times the inflow of changes, and at least at leastFlushPace.
	flushHaste     = 4
	leastFlushPace = 16 * mebibyte
	// The rest are for compactionPace.
	leastCompactionPace  = 2 * mebibyte
	debtSeconds          = 300
	sublevelsPerDoubling = 6
	bulkInflow           = 12 * mebibyte
	bulkHaste            = 8
	reclaimPace          = 64 * mebibyte
	freeingSeconds       = 10
	inflowSeconds        = 5
	// paceInterval is how often the paces are set, while anything is written.
	paceInterval = 250 * time.Millisecond
)

// pacer holds the speeds at which Pebble may write. Any goroutine may use it.
type pacer struct {
	flushes, compactions atomic.Int64
	inflow               atomic.Int64  // counts the bytes given to Pebble
	written              atomic.Uint64 // counts the bytes of its flushes and compactions
	awaited              atomic.Int32  // counts those who wait for a flush, which then goes at full speed
	reclaiming           atomic.Bool   // a compaction for the sake of space is running
	wrote                chan struct{}
}

// fullSpeed is a pace, in bytes a second like all of them, that no disk reaches.
const fullSpeed = 1 << 50

// compactionPace is about the slowest that keeps up, since nodes that share a machine tend to
// compact at the same time. A pace that proves too slow rises as flushed tables pile up.
// A bulk load needs many times its inflow, and should leave no debt to the work that follows.
func compactionPace(inflow int64, debt uint64, sublevels int) int64 {
	if sublevels >= mostSublevels*2/3 {
		return fullSpeed
	}
	steady := float64(leastCompactionPace + inflow + int64(debt/debtSeconds))
	steady *= math.Exp2(float64(max(sublevels-usualSublevels, 0)) / sublevelsPerDoubling)
	return int64(steady) + bulkHaste*max(inflow-bulkInflow, 0)
}

// freeingPace is added for the rewrites of blob files, which Pebble makes while they hold more than a target ratio of garbage.
// It follows the excess, so steady overwriting causes no bursts, and the garbage of a mass deletion goes at reclaimPace.
func freeingPace(metrics *pebble.Metrics, targetRatio float64) int64 {
	excess := int64(blobGarbage(metrics)) - int64(targetRatio*float64(metrics.BlobFiles.ValueSize))
	return min(max(excess, 0)/freeingSeconds, reclaimPace)
}

// release goes to full speed, until the paces are next set.
func (p *pacer) release() {
	p.flushes.Store(fullSpeed)
	p.compactions.Store(fullSpeed)
}

// setPaces runs until the store closes. Pacing ends well before Pebble would stall its writers.
func (d *disk) setPaces() {
	p := &d.pacer
	p.flushes.Store(leastFlushPace)
	p.compactions.Store(leastFlushPace)
	defer p.release()
	var inflow, measured int64
	for measuredAt := time.Now(); untilClosed(d, p.wrote) && untilClosed(d, time.After(paceInterval)); {
		// Layers come in lumps, so the inflow is averaged over several seconds.
		now, total := time.Now(), p.inflow.Load()
		seconds := now.Sub(measuredAt).Seconds()
		inflow += int64((float64(total-measured)/seconds - float64(inflow)) * min(seconds/inflowSeconds, 1))
		measured, measuredAt = total, now
		metrics := d.db.Metrics()
		d.watchSpace(metrics)
		flushes := max(flushHaste*inflow, leastFlushPace)
		if metrics.MemTable.Size > uint64(d.budget.memtable)*(mostMemtables-2) {
			flushes = fullSpeed
		}
		compactions := compactionPace(inflow, metrics.Compact.EstimatedDebt, int(metrics.Levels[0].Sublevels))
		if d.pacer.reclaiming.Load() || d.space.IsShort() {
			compactions += reclaimPace
		} else {
			compactions += freeingPace(metrics, d.garbageTarget.ratio())
		}
		p.flushes.Store(flushes)
		p.compactions.Store(compactions)
	}
}

// untilClosed waits for an event, and returns false if the store closes first.
func untilClosed[T any](d *disk, event <-chan T) bool {
	select {
	case <-event:
		return true
	case <-d.lifetime.Done():
		return false
	}
}

// pacedDisk makes Pebble's flushes and compactions keep to their paces.
type pacedDisk struct {
	vfs.FS
	pacer *pacer
}

func (p pacedDisk) Unwrap() vfs.FS { return p.FS }

func (p pacedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	switch {
	case err != nil:
	case category == "pebble-memtable-flush":
		file = &pacedFile{File: file, pacer: p.pacer, pace: &p.pacer.flushes, began: time.Now()}
	case diskspace.IsCompaction(category):
		file = &pacedFile{File: file, pacer: p.pacer, pace: &p.pacer.compactions, began: time.Now()}
	}
	return file, err
}

type pacedFile struct {
	vfs.File
	pacer *pacer
	pace  *atomic.Int64
	// The current step began then, and has this many bytes so far.
	began   time.Time
	written int64
}

// Write sleeps once for each step, since a wake-up for each block would cost more than the block.
func (f *pacedFile) Write(data []byte) (int, error) {
	background.GiveWay()
	f.pacer.written.Add(uint64(len(data)))
	f.written += int64(len(data))
	if f.written >= writeStep {
		signal(f.pacer.wrote)
		if f.pace != &f.pacer.flushes || f.pacer.awaited.Load() == 0 {
			time.Sleep(time.Duration(min(f.written, mebibyte)*int64(time.Second)/f.pace.Load()) - time.Since(f.began))
		}
		f.began, f.written = time.Now(), 0
	}
	buffers.MakeRoom(len(data)) // Pebble makes new buffers for each large value, and the next is likely to be as large
	return f.File.Write(data)
}
