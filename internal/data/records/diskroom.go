package records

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
//	jobs         results that are being streamed, and layers that Pebble has yet to be given
//	compaction   the output of the largest one that Pebble may start, whose input goes only at its end
//	reserve      for the log, and for what is admitted before the news of a shortage has spread
//	growth       whatever is left
//
// A ballast file lies beside them, for when something else fills the disk. fulldisk.go has those last resorts.

const (
	leastFloor = 4 * mebibyte
	// With less than lastBytes free, and the ballast gone, the store will soon fail whatever is refused.
	lastBytes = 256 * kibibyte
	// largestCompaction is about where Pebble stops adding tables to one.
	largestCompaction = 1 << 30
	// lowerCompaction covers one between two levels below 0.
	lowerCompaction = 64 * mebibyte
	// The room is measured often once less than ampleRoom is left, which no node writes between two rare checks.
	ampleRoom                     = 2 << 30
	rareRoomCheck, oftenRoomCheck = 250 * time.Millisecond, 50 * time.Millisecond
	// unlimited is the room of a file system that has no size, as one in memory.
	unlimited = 1 << 60
)

// diskRoom follows the free space. Any goroutine may use it.
type diskRoom struct {
	growth, spare, reserve atomic.Int64
	jobBytes               atomic.Int64
	failedCompactions      atomic.Int64 // for want of room
	// flushing and flushed are the pacer's inflow when the latest flush began, and when the latest to end did.
	flushing, flushed atomic.Int64
	// cut and committed count the bytes of layers, before and after their wait for Pebble. measuredCut is cut as of the last measurement.
	cut, committed, measuredCut atomic.Int64

	ballastMutex sync.Mutex
	hasBallast   bool
}

// Room returns how many more bytes of data the disk can take, which is negative if some must go.
// spare adds what is kept for the work of deleting, and is negative only if the disk is wholly full. Any goroutine may call it.
func (d *disk) Room() (growth, spare int64) {
	measured := d.room.measuredCut.Load()
	growth, spare = d.room.growth.Load(), d.room.spare.Load()
	since := d.room.cut.Load() - measured
	return growth - since, max(spare-since, min(spare, 0))
}

func (d *disk) isShort() bool { return d.room.growth.Load() < 0 }

// usage returns a size of 0 if there is none to be had. A broken disk fails its writes soon enough.
func (d *disk) usage() (free, size int64) {
	usage, err := d.options.FS.GetDiskUsage(d.options.Dir)
	if err != nil {
		return unlimited, 0
	}
	return int64(usage.AvailBytes), int64(usage.TotalBytes)
}

// aboveFloor returns the free space that flushes do not need.
func (d *disk) aboveFloor() int64 {
	free, _ := d.usage()
	return free - d.floor()
}

func (d *disk) floor() int64 { return leastFloor + d.pacer.inflow.Load() - d.room.flushed.Load() }

// watchRoom runs until the store closes.
func (s *Store) watchRoom() {
	for {
		interval := rareRoomCheck
		if s.room.growth.Load() < ampleRoom {
			interval = oftenRoomCheck
		}
		if !untilClosed(s.disk, time.After(interval)) {
			return
		}
		wasShort := s.isShort()
		s.measureRoom()
		if s.isShort() && !wasShort {
			signal(s.writeback.urgent) // a flush decides on reclaiming
		}
	}
}

func (d *disk) measureRoom() {
	if d.aboveFloor() < 0 {
		d.dropBallast()
	}
	committed, cut := d.room.committed.Load(), d.room.cut.Load()
	free, size := d.usage()
	reserve := cmp.Or(d.options.DiskReserve, min(max(size/20, 32*mebibyte), 2<<30))
	spare := free - d.floor() - d.room.jobBytes.Load() - (cut - committed)
	growth := spare - reserve - largestCompaction
	if growth < ampleRoom {
		metrics := d.db.Metrics()
		dead := int64(metrics.Table.ObsoleteSize + metrics.BlobFiles.ObsoleteSize)
		growth = spare + dead - reserve - d.comingCompaction(metrics)
	}
	growth -= d.tendBallast(size, growth)
	spare = max(spare, 0)
	if free < lastBytes {
		spare = -1
	}
	if d.options.OtherwiseFull != nil && d.options.OtherwiseFull() {
		growth = min(growth, -1)
	}
	d.room.reserve.Store(reserve)
	d.room.spare.Store(spare)
	d.room.growth.Store(growth)
	d.room.measuredCut.Store(cut)
	if d.options.OnScarce != nil {
		d.options.OnScarce(free < reserve, growth < 0)
	}
}

// comingCompaction returns what one may still write. It merges level 0 with the next level
// in use, or else some tables with those below them. A large lowest level is never that next one.
func (d *disk) comingCompaction(metrics *pebble.Metrics) int64 {
	var total, next int64
	for level, tables := range metrics.Levels {
		largeLowest := level == len(metrics.Levels)-1 && tables.TablesSize > 2*d.pebbleOptions.LBaseMaxBytes
		if level > 0 && next == 0 && !largeLowest {
			next = tables.TablesSize
		}
		total += tables.TablesSize
	}
	largest := min(max(metrics.Levels[0].TablesSize+next, min(total, lowerCompaction)), largestCompaction) + blobFileBytes
	return max(largest-metrics.Compact.InProgressBytes, 0)
}

// fitToDisk has Pebble keep to the budget, and keeps the compactions of a small disk small.
func (d *disk) fitToDisk(options *pebble.Options) {
	if _, size := d.usage(); size > 0 {
		options.LBaseMaxBytes = min(options.LBaseMaxBytes, size/32)
		// A table may lie above ten times its size in the next level, all of which its compaction rewrites. That must fit in the reserve.
		for level, target := range options.TargetFileSizes {
			options.TargetFileSizes[level] = min(target, max(size/256, mebibyte))
		}
	}
	options.FS = blobGuard{spaceGuard{vfs.OnDiskFull(options.FS, d.findSpace), d}, d}
	events := options.EventListener
	events.FlushBegin = func(pebble.FlushInfo) { d.room.flushing.Store(d.pacer.inflow.Load()) }
	events.FlushEnd = func(pebble.FlushInfo) { d.room.flushed.Store(d.room.flushing.Load()) }
}

// blobPolicy rewrites blob files for less garbage while space is short.
func (d *disk) blobPolicy() pebble.ValueSeparationPolicy {
	policy := largeValues
	if d.isShort() {
		policy.TargetGarbageRatio = min(0.01, float64(d.mostGarbage())/float64(max(d.heldBytes.Load(), 1)))
	}
	return policy
}

// mostGarbage is what a disk that is short of space may leave unfreed, however large it is.
// Rewrites are admitted by what is spare, and would otherwise use that up before freeing began.
func (d *disk) mostGarbage() int64 { return max(d.room.spare.Load()/8, 4*mebibyte) }
