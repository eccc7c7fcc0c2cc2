package records

// Counters count events since the store was opened.
type Counters struct {
	SortedSetLoads  uint64 // large sorted sets built off the core
	RankIndexLoads  uint64 // rank indexes counted off the core
	FilterLoads     uint64 // name filters made off the core
	AbsentReads     uint64 // reads of the disk that found no record
	StreamedResults uint64 // large results written to the disk by jobs
	BlockingReads   uint64 // records, sorted sets and rank indexes that a running call had to wait for
}

// Stats describes the store's memory. Sizes are bytes.
type Stats struct {
	Counters
	CacheBudget    int64 // for RecordBytes and SortedSetBytes together
	Records        int
	RecordBytes    int64 // scan caches, filters and rank indexes included
	SortedSets     int
	SortedSetBytes int64
	RequestIDBytes int64
	CallBytes      int64 // held by running calls, and by their large changes
	BacklogBytes   int64 // changes waiting for Pebble to take them
}

// Stats takes constant time.
func (s *Store) Stats() Stats {
	return Stats{
		Counters:       s.counters,
		CacheBudget:    s.memory.limit,
		Records:        s.memory.cache.index.Len(),
		RecordBytes:    s.memory.recordBytes(),
		SortedSets:     s.memory.sortedSets.recent.Len(),
		SortedSetBytes: s.memory.sortedSets.bytes,
		RequestIDBytes: int64(s.requestIDs.Bytes()),
		CallBytes:      s.memory.calls.bytes,
		BacklogBytes:   s.writeback.backlog + s.memory.heldBack,
	}
}

// OffHeapBytes is the part of Options.Memory that the Go runtime does not see, and
// that its memory limit must therefore leave room for. Any goroutine may call it.
func (d *disk) OffHeapBytes() int64 {
	if pebbleOffHeap {
		return d.budget.pebble + d.budget.pebble/4 // C's allocator cannot fill every gap
	}
	return 0
}

// DiskStats describes Pebble. Sizes are bytes.
type DiskStats struct {
	DiskBytes         uint64
	DataBytes         int64  // what the partitions hold, before compression and without request IDs
	TableBytes        int64  // the part of DiskBytes that is not in blob files
	GarbageBytes      uint64 // values in blob files that compactions have found dead
	WrittenBytes      uint64 // by flushes and compactions, since the store was opened
	CompactionDebt    uint64
	ReadAmplification int
	BlockCacheBytes   int64
	MemtableBytes     uint64
}

// DiskStats is for use off the core. It is zero once the store has closed.
func (d *disk) DiskStats() (stats DiskStats) {
	_ = d.WhileOpen(func() error {
		metrics := d.db.Metrics()
		stats = DiskStats{
			// Pebble's local figure leaves out the blob files that were there when it opened.
			DiskBytes:         metrics.DiskSpaceUsage() - metrics.BlobFiles.Local.LiveSize + metrics.BlobFiles.LiveSize,
			DataBytes:         d.heldBytes.Load(),
			TableBytes:        metrics.Total().TablesSize,
			GarbageBytes:      blobGarbage(metrics),
			WrittenBytes:      d.pacer.written.Load(), // Pebble's figures have flushed blobs twice, and lack rewritten ones
			CompactionDebt:    metrics.Compact.EstimatedDebt,
			ReadAmplification: metrics.ReadAmp(),
			BlockCacheBytes:   metrics.BlockCache.Size,
			MemtableBytes:     metrics.MemTable.Size,
		}
		return nil
	})
	return stats
}
