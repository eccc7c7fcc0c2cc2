package idtable

import "testing"

// evictedSlice returns a table whose index has lost the date of 3,000 IDs. The last thousand are not in the Reader yet.
func evictedSlice(t *testing.T) (*Table, *memorySide) {
	side := newMemorySide()
	table := mustOpen(t, NewIndex(1<<20), side)
	for n := range 3000 {
		if n == 2000 {
			side.save(table)
		}
		apply(t, table, oldID(n))
	}
	evictAll(table.index)
	return table, side
}

func oldID(n int) logged { return logged{Record{request(startTime, n), []byte("25")}, startTime} }

func evictAll(index *Index) {
	for index.latest = nil; len(index.slices) > 0; {
		index.evict(0)
	}
}

func TestReindexedSliceSparesLookUpsTheirSearch(t *testing.T) {
	table, side := evictedSlice(t)
	x := table.Reindex(oldID(0).Request)
	x.Read()
	apply(t, table, oldID(3000))
	side.save(table)
	x.Finish()
	side.scans = 0
	expect(t, table, oldID(3001), verdict{outcome: New})
	if side.scans != 0 || table.Reindex(oldID(0).Request) != nil {
		t.Errorf("a late ID took %d reads, or its slice is not indexed", side.scans)
	}
	for n := range 3002 {
		expect(t, table, oldID(n), verdict{Stored, "25"})
	}
	if evictAll(table.index); table.index.Bytes() != 0 {
		t.Errorf("an empty index counts %d bytes", table.index.Bytes())
	}
}

func TestReindexingThatOutlastsItsSliceForgetsNoID(t *testing.T) {
	table, _ := evictedSlice(t)
	x := table.Reindex(oldID(0).Request)
	x.Read()
	apply(t, table, oldID(3000))
	evictAll(table.index)
	x.Finish()
	expect(t, table, oldID(3000), verdict{Stored, "25"})
}
