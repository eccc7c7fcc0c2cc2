package records

import (
	"bytes"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"lanternfall.example/tallow/internal/base/background"
)

// Pebble computes for milliseconds at a time when it takes a batch or writes a table, and has no hook for a pause.
// So two functions that it calls in those loops give way. Their names and results are the default ones.

// About so many of each take 50 µs.
const (
	memtableComparisons = 512
	sortComparisons     = 4096
	batchedChanges      = 256
)

func (d *disk) makePebbleGiveWay(options *pebble.Options) {
	comparer := *pebble.DefaultComparer
	comparer.Compare = func(a, b []byte) int {
		if d.applying.Load() && rand.Uint32()%memtableComparisons == 0 { // reads compare too, so no count can be kept
			background.GiveWay()
		}
		return bytes.Compare(a, b)
	}
	const defaultBundleSize = 16
	schema := colblk.DefaultKeySchema(pebble.DefaultComparer, defaultBundleSize)
	newKeyWriter := schema.NewKeyWriter
	schema.NewKeyWriter = func() colblk.KeyWriter { return yieldingKeyWriter{newKeyWriter()} }
	options.Comparer, options.KeySchema, options.KeySchemas = &comparer, schema.Name, sstable.MakeKeySchemas(&schema)
}

// yieldingKeyWriter gives way once for each block of a table.
type yieldingKeyWriter struct{ colblk.KeyWriter }

func (w yieldingKeyWriter) WriteKey(row int, key []byte, prefixLength, sharedLength int32) {
	if row == 0 {
		background.GiveWay()
	}
	w.KeyWriter.WriteKey(row, key, prefixLength, sharedLength)
}
