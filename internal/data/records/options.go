package records

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

type (
	// PartitionID names a partition.
	PartitionID = clustermap.PartitionID
	// Position is a place in a partition's log.
	Position = clustermap.Position
)

// Options configures a Store. Dir and Post are required.
type Options struct {
	Dir string
	// FS defaults to the real disk.
	FS vfs.FS
	// Memory bounds the caches, the unwritten changes, the request-ID index and
	// Pebble's memtables together. It defaults to 256 MiB.
	Memory int64
	// SortedSetsLike, if above Memory, lets the large sorted sets in use take what they would in a store of that much.
	SortedSetsLike int64
	// OpenFiles bounds the files that the store keeps open. It defaults to 8,192.
	OpenFiles int
	// DiskReserve is free space that is kept beyond what flushes and compactions will need.
	// It defaults to a twentieth of the disk, from 32 MiB to 2 GiB.
	DiskReserve int64
	// OnScarce, if set, is told now and then, off the core, whether less than that is free, and whether there is no disk space to grow.
	OnScarce func(belowReserve, short bool)
	// OtherwiseFull, if set, reports off the core that space can't be had whatever is free, as under a quota.
	OtherwiseFull func() bool
	// ComingBytes, if set, returns off the core the space that accepted writes will take, before the store has seen them.
	ComingBytes func() int64
	// Now is the clock by which a sorted set counts as being written. It defaults to time.Now.
	Now func() time.Time
	// Post runs a function on the core. The store calls it only from its own goroutines.
	Post func(func())
	// OnFatal is told of a disk error or corruption, on any goroutine, and should
	// end the process. The store panics if it is nil or returns.
	OnFatal func(error)
	// OnDurable reports, on the core, that a partition's Durable position rose.
	OnDurable func(PartitionID, Position)
	// Owner names the node's folder, and Reached is the last stamp that OnFlush was given. Zero is unknown.
	// Open returns ErrCorrupt for another folder's store, and for one that lacks that flush.
	Owner   uint64
	Reached Stamp
	// OnFlush reports a flush on the core, before anything else is told that it has ended.
	OnFlush func(Stamp)
	// Verify has Open read every file, and not only those whose size or time has changed.
	Verify bool
	// Preload has keys read into the cache unasked, if they all fit. Tests of cold data leave it off.
	Preload bool
	// FlushInterval is how long a change may wait for its flush to start, and so
	// about how much of the log a restart replays. It defaults to ten seconds.
	FlushInterval time.Duration
}

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

func (o Options) withDefaults() Options {
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.Memory = cmp.Or(o.Memory, 256*mebibyte)
	o.OpenFiles = cmp.Or(o.OpenFiles, 8192)
	o.FlushInterval = cmp.Or(o.FlushInterval, 10*time.Second)
	return o
}

// budget divides Options.Memory. All figures are bytes.
type budget struct {
	pebble     int64 // the block cache, out of which Pebble also pays for its memtables
	memtable   int64 // one of at most four
	stripes    int   // enough that a cut, which holds the core, has few partitions to record
	layer      int64 // the size at which a stripe's layer is cut
	backlog    int64 // cut layers beyond which the store is congested
	requestIDs int64
	cache      int64 // records and large sorted sets
	setsCache  int64 // the cache by which the sorted sets' share is sized
}

func (o *Options) budget() budget {
	b := divide(o.Memory)
	b.setsCache = divide(max(o.Memory, o.SortedSetsLike)).cache
	return b
}

func divide(memory int64) budget {
	b := budget{
		pebble:     memory / 6,
		memtable:   min(max(memory/32, 256*kibibyte), 64*mebibyte),
		stripes:    int(min(max(memory/(16*mebibyte), 16), 64)),
		backlog:    min(memory/32, 64*mebibyte),
		requestIDs: min(memory/16, 64*mebibyte),
	}
	b.layer = min(memory/32/int64(b.stripes), mebibyte)
	b.cache = memory - b.pebble - b.layer*int64(b.stripes) - b.backlog - b.requestIDs
	return b
}

// sortedSets is the most of the cache that large sorted sets keep when records want memory too.
func (b *budget) sortedSets() int64 { return b.setsCache - b.setsCache/4 }

// leastRecords is the memory that records always have, so that a load is not evicted before its use.
func (b *budget) leastRecords() int64 { return b.cache / 16 }

// leastCallPool is the memory that calls share however little the cache can spare.
func (b *budget) leastCallPool() int64 { return b.cache / 32 }

// rankIndexes is the most of the cache that rank indexes take.
func (b *budget) rankIndexes() int64 { return b.cache / 32 }

// filters is the most of the cache that name filters take.
func (b *budget) filters() int64 { return b.cache / 8 }
