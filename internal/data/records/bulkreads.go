package records

import (
	"sync"
	"time"
)

// Pebble keeps each block that it reads while its cache has room. The buckets of a large sorted set are read
// once, for a build, a copy or a snapshot, and would then fill memory that nothing else had asked for.

const (
	// bulkBucketBytes is the size of a bucket in a set of about a million members.
	bulkBucketBytes = 32 * kibibyte
	// bulkSlack is how much the cache may grow before it is cut back.
	bulkSlack = 16 * mebibyte
	// Reads that are bulkPause apart belong to different passes.
	bulkPause = time.Second
)

// bulkReads is for any goroutine.
type bulkReads struct {
	mutex  sync.Mutex
	lastAt time.Time
	cached int64 // the cache's size when the pass began
}

// noteBucket follows the reading of one, and keeps a pass over large ones from growing the block cache.
func (d *disk) noteBucket(size int) {
	if size < bulkBucketBytes {
		return
	}
	b, cache := &d.bulkReads, d.pebbleOptions.Cache
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch cached := cache.Size(); {
	case time.Since(b.lastAt) > bulkPause:
		b.cached = cached
	case cached > b.cached+bulkSlack:
		memtables := d.db.Metrics().MemTable // which have reserved their own part
		release := cache.Reserve(int(max(cache.MaxSize()-int64(memtables.Size+memtables.ZombieSize)-b.cached, 0)))
		release()
	}
	b.lastAt = time.Now()
}
