package hashindex

import "math"

// Divide returns tables that several goroutines may fill at once, each with the hashes of its own equal part.
// parts is a power of two. The table must be new, and is of no use until Rejoin.
func (t *Table) Divide(parts int) []Table {
	for len(t.directory) < parts {
		for i, depth := 0, t.depth; i < 1<<depth; i++ {
			t.split(uint32(i) << (32 - depth))
		}
	}
	tables := make([]Table, parts)
	for i := range tables {
		// They share the directory, so their segments only grow.
		tables[i] = Table{directory: t.directory, depth: t.depth, splitAt: math.MaxUint32}
	}
	return tables
}

// Rejoin takes back the tables from Divide.
func (t *Table) Rejoin(tables []Table) {
	for _, part := range tables {
		t.length += part.length
		t.segmentBytes += part.segmentBytes
	}
}
