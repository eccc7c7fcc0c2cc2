package records_test

import (
	"bytes"
	"io"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func TestAPassOverALargeBoardDoesNotFillTheBlockCache(t *testing.T) {
	const boardMiB = 96
	core := storetest.Open(t, records.Options{Memory: 4 << 30})
	for mebibyte := range boardMiB {
		storetest.Write(core, 0, "board", func(k *values.Key) {
			for i := range 256 {
				k.SortedSet().Put(bytes.Repeat(storetest.MemberName(mebibyte*256+i), 256), 1)
			}
		})
	}
	core.Await(core.Store.Flush)
	source := storetest.SnapshotOf(core, 0)
	defer source.Close()
	_, err := source.WriteTo(io.Discard)
	storetest.Must(t, err)
	if cached := core.Store.DiskStats().BlockCacheBytes >> 20; cached > boardMiB*2/3 {
		t.Errorf("the block cache has %d MiB", cached)
	}
}
