// Package diskspace budgets the free space of the disk that a store is on, and keeps the store going when that runs out.
package diskspace

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The disk is budgeted like memory. Its free space is promised in this order:
//
//	floor        a little for the node's small files, and what Pebble has yet to flush
//	jobs         results that are being streamed, layers that Pebble has yet to be given, and entries that the log has yet to write
//	compaction   the output of the largest one that Pebble may start, whose input goes only at its end
//	reserve      for the log, and for what is admitted before the news of a shortage has spread
//	growth       whatever is left
//
// A ballast file lies beside them, for when something else fills the disk. fulldisk.go has those last resorts.

const (
	kibibyte, mebibyte = 1 << 10, 1 << 20

	leastFloor = 4 * mebibyte
	// KeptForFreeing lets a compaction and the rewrite of a blob file run side by side.
	KeptForFreeing = 16 * mebibyte
	// With less than lastBytes free, and the ballast gone, the store will soon fail whatever is refused.
	lastBytes = 256 * kibibyte
	// largestCompaction is about where Pebble stops adding tables to one.
	largestCompaction = 1 << 30
	// lowerCompaction covers one between two levels below 0.
	lowerCompaction = 64 * mebibyte
	// The space is measured often once less than ampleSpace is left, which no node writes between two rare checks.
	ampleSpace            = 2 << 30
	rareCheck, oftenCheck = 250 * time.Millisecond, 50 * time.Millisecond
	// unlimited is the space of a file system that has no size, as one in memory.
	unlimited = 1 << 60
)

// Options configures a Budget. Its functions are called on any goroutine.
type Options struct {
	FS  vfs.FS
	Dir string
	// Reserve, if 0, follows the size of the store: see defaultReserve.
	Reserve int64
	// OnScarce, if set, is told at each measurement whether less is free than the reserve or the Backlog, and whether the budget IsShort.
	OnScarce func(belowReserve, short bool)
	// OtherwiseFull, if set, reports that space can't be had whatever is free, as under a quota.
	OtherwiseFull func() bool
	// Coming, if set, returns the space that writes which have been accepted will take, and that neither the disk nor the store shows yet.
	Coming func() int64
	// Inflow counts the bytes that Pebble has been given.
	Inflow func() int64
	// Sleep ends early if the store closes.
	Sleep func(time.Duration)
	// Check fails the store unless the error is nil.
	Check func(error)
}

// A Budget follows the free space. Any goroutine may use it.
type Budget struct {
	options Options
	// baseLevelBytes is Pebble's LBaseMaxBytes.
	baseLevelBytes int64

	growth, spare, reserve atomic.Int64
	jobBytes               atomic.Int64
	failedCompactions      atomic.Int64 // for want of space
	// flushing is the Inflow when the latest flush began, and flushed how much of it those that have ended have taken.
	flushing, flushed atomic.Int64
	// cut and committed count the bytes of layers, before and after their wait for Pebble. measuredCut is cut as of the last measurement.
	cut, committed, measuredCut atomic.Int64
	// logged counts the bytes that the log has been given, and measuredLogged is that as of the last measurement.
	logged, measuredLogged atomic.Int64

	ballastMutex sync.Mutex
	hasBallast   bool
}

// New returns a Budget that has yet to be measured.
func New(options Options) *Budget { return &Budget{options: options} }

// NoteJob adds the bytes that a job will write, or takes them off once it has ended.
func (b *Budget) NoteJob(bytes int64) { b.jobBytes.Add(bytes) }

// JobBytes is their sum.
func (b *Budget) JobBytes() int64 { return b.jobBytes.Load() }

// NoteCut counts a layer that is on its way to Pebble.
func (b *Budget) NoteCut(bytes int64) { b.cut.Add(bytes) }

// Cut is their sum.
func (b *Budget) Cut() int64 { return b.cut.Load() }

// NoteCommitted counts one that Pebble has been given.
func (b *Budget) NoteCommitted(bytes int64) { b.committed.Add(bytes) }

// NoteLogged takes the count of all bytes that the log has been given.
func (b *Budget) NoteLogged(total int64) { b.logged.Store(total) }

// Reserve is as of the last measurement.
func (b *Budget) Reserve() int64 { return b.reserve.Load() }

// Left returns how many more bytes of data the disk can take, which is negative if some must go.
// spare adds what is kept for the work of deleting, and is negative only if the disk is wholly full.
//
// A measurement can wait for Pebble for seconds, so what has been logged since is charged, for the log and for the store.
func (b *Budget) Left() (growth, spare int64) {
	measuredCut, measuredLogged := b.measuredCut.Load(), b.measuredLogged.Load()
	growth, spare = b.growth.Load(), b.spare.Load()
	since := max(b.cut.Load()-measuredCut, 2*(b.logged.Load()-measuredLogged))
	return growth - since, max(spare-since, min(spare, 0))
}

// IsShort reports whether there is no space to grow.
func (b *Budget) IsShort() bool { return b.growth.Load() < 0 }

// Usage returns a size of 0 if there is none to be had. A broken disk fails its writes soon enough.
func (b *Budget) Usage() (free, size int64) {
	usage, err := b.options.FS.GetDiskUsage(b.options.Dir)
	if err != nil {
		return unlimited, 0
	}
	return int64(usage.AvailBytes), int64(usage.TotalBytes)
}

// AboveFloor returns the free space that flushes do not need.
func (b *Budget) AboveFloor() int64 {
	free, _ := b.Usage()
	return free - b.floor()
}

// Unclaimed is AboveFloor without the layers that are on their way to Pebble.
func (b *Budget) Unclaimed() int64 { return b.committed.Load() - b.cut.Load() + b.AboveFloor() }

// Backlog returns the bytes of layers that have been cut, and that no flush has taken yet.
func (b *Budget) Backlog() int64 { return b.cut.Load() - b.committed.Load() + b.floor() - leastFloor }

func (b *Budget) floor() int64 { return leastFloor + b.options.Inflow() - b.flushed.Load() }

// Interval is how long the next measurement can wait.
func (b *Budget) Interval() time.Duration {
	if b.growth.Load() < ampleSpace {
		return oftenCheck
	}
	return rareCheck
}

// Measure looks at the disk, and makes or gives up the ballast.
func (b *Budget) Measure(db *pebble.DB) {
	if b.AboveFloor() < 0 {
		b.DropBallast()
	}
	logged, committed, cut := b.logged.Load(), b.committed.Load(), b.cut.Load()
	free, size := b.Usage()
	spare := free - b.floor() - b.jobBytes.Load() - (cut - committed)
	if b.options.Coming != nil {
		spare -= b.options.Coming()
	}
	// Pebble's metrics are costly, and are not asked for while even the largest store would have ample space.
	reserve := cmp.Or(b.options.Reserve, defaultReserve(size, size))
	growth := spare - reserve - largestCompaction
	if growth < ampleSpace {
		metrics := db.Metrics()
		reserve = cmp.Or(b.options.Reserve, defaultReserve(size, int64(metrics.DiskSpaceUsage())))
		dead := int64(metrics.Table.ObsoleteSize + metrics.BlobFiles.ObsoleteSize)
		growth = spare + dead - reserve - b.comingCompaction(metrics)
	}
	growth -= b.tendBallast(size, growth)
	spare = max(spare, 0)
	if free < lastBytes {
		spare = -1
	}
	if b.options.OtherwiseFull != nil && b.options.OtherwiseFull() {
		growth = min(growth, -1)
	}
	b.reserve.Store(reserve)
	b.spare.Store(spare)
	b.growth.Store(growth)
	b.measuredCut.Store(cut)
	b.measuredLogged.Store(logged)
	if b.options.OnScarce != nil {
		b.options.OnScarce(free < max(reserve, b.Backlog()), growth < 0)
	}
}

// defaultReserve is a quarter of the store, from 128 MiB to 2 GiB, so that a little data needs little of a large disk.
// A small disk keeps back only a twentieth of its size, or 32 MiB if that is more.
func defaultReserve(diskBytes, storeBytes int64) int64 {
	return min(max(storeBytes/4, 128*mebibyte), 2<<30, max(diskBytes/20, 32*mebibyte))
}

// comingCompaction returns what one may still write. It merges level 0 with the next level
// in use, or else some tables with those below them. A large lowest level is never that next one.
func (b *Budget) comingCompaction(metrics *pebble.Metrics) int64 {
	var total, next int64
	for level, tables := range metrics.Levels {
		largeLowest := level == len(metrics.Levels)-1 && tables.TablesSize > 2*b.baseLevelBytes
		if level > 0 && next == 0 && !largeLowest {
			next = tables.TablesSize
		}
		total += tables.TablesSize
	}
	largest := min(max(metrics.Levels[0].TablesSize+next, min(total, lowerCompaction)), largestCompaction) + blobFileBytes
	return max(largest-metrics.Compact.InProgressBytes, 0)
}

// Fit has Pebble keep to the budget, and keeps the compactions of a small disk small.
func (b *Budget) Fit(options *pebble.Options) {
	if _, size := b.Usage(); size > 0 {
		options.LBaseMaxBytes = min(options.LBaseMaxBytes, size/32)
		// A table may lie above ten times its size in the next level, all of which its compaction rewrites. That must fit in the reserve.
		for level, target := range options.TargetFileSizes {
			options.TargetFileSizes[level] = min(target, max(size/256, mebibyte))
		}
	}
	b.baseLevelBytes = options.LBaseMaxBytes
	options.FS = b.Guard(vfs.OnDiskFull(options.FS, b.findSpace))
	events := options.EventListener
	events.FlushBegin = func(pebble.FlushInfo) { b.flushing.Store(b.options.Inflow()) }
	events.FlushEnd = func(flush pebble.FlushInfo) {
		// It leaves the memtable that was open as it began, which in a flood is nearly full.
		b.flushed.Store(min(b.flushing.Load(), b.flushed.Load()+int64(flush.InputBytes)))
	}
}

// MostGarbage is what a disk that is short of space may leave unfreed, however large it is.
// Rewrites are admitted by what is spare, and would otherwise use that up before freeing began.
func (b *Budget) MostGarbage() int64 { return max(b.spare.Load()/8, 4*mebibyte) }
