package records

import "github.com/cockroachdb/pebble/v2"

// Pebble sizes its upper levels by the memtable, whatever the data, and learns that a value is stale only when a
// compaction meets the one that replaced it. A store of a few hundred megabytes would thus hold each value twice
// or more while it is overwritten. Values in blob files are cheap to merge, since only their keys are rewritten.

// hidesStaleValues reports whether the upper levels probably replace much of the data, and merging them costs little beside that.
func hidesStaleValues(metrics *pebble.Metrics, heldBytes int64) bool {
	var upperValues, tables int64
	for level := range metrics.Levels {
		tables += metrics.Levels[level].TablesSize
		if level < len(metrics.Levels)-1 {
			upperValues += int64(metrics.Levels[level].EstimatedReferencesSize)
		}
	}
	excess := int64(metrics.BlobFiles.ReferencedValueSize) - heldBytes
	return min(upperValues, excess) >= max(heldBytes/8, 2*tables, leastReclaimed)
}

// hasMuchGarbage reports whether the rewriting of blob files has fallen behind. Pebble does it only when it has nothing else to do.
func hasMuchGarbage(metrics *pebble.Metrics) bool {
	return blobGarbage(metrics) >= max(metrics.BlobFiles.ValueSize/6, leastReclaimed)
}

// blobGarbage is the size of the values to which no table refers. Pebble only guesses at a split table's references.
func blobGarbage(metrics *pebble.Metrics) uint64 {
	blobs := &metrics.BlobFiles
	return blobs.ValueSize - min(blobs.ReferencedValueSize, blobs.ValueSize)
}

// watchSpace is given Pebble's metrics several times a second, while anything is written.
func (d *disk) watchSpace(metrics *pebble.Metrics) {
	d.muchGarbage.Store(hasMuchGarbage(metrics))
	blobs := metrics.BlobFiles.LiveSize
	d.blobPercent.Store(int64(100 * blobs / max(blobs+uint64(metrics.Total().TablesSize), 1)))
	if !hidesStaleValues(metrics, d.heldBytes.Load()) {
		return
	}
	underWay := d.merging.Swap(true)
	if !underWay {
		d.upkeep.Go(func() {
			d.compact(Span{catalogArea.whole().From, lastArea.whole().To})
			d.merging.Store(false)
		})
	}
}

// compactionsAtOnce lets a second compaction run only when the first falls behind, or garbage piles up.
func (d *disk) compactionsAtOnce() (lower, upper int) {
	if d.muchGarbage.Load() {
		return 2, 2
	}
	return 1, 2
}
