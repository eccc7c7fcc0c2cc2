package records

import (
	"errors"
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// positions says how far each partition has been applied. The inventory keeps it with the lineage, outside Pebble.
// So even if Pebble's files are lost altogether, the node knows where each partition's log ends, and need not count as empty.
// It may be ahead of the data, which does no harm: it is used only for condemned copies, and names committed entries.
type positions map[PartitionID]Position

// notePositions has the inventory's next save record the lineage and the positions. It belongs to the goroutine that flushes.
func (d *disk) notePositions() {
	record := wire.AppendBytes(nil, d.lineage.record())
	for _, id := range slices.Sorted(maps.Keys(d.positions)) {
		if at := d.positions[id]; at.Seq > 0 {
			record = wire.AppendUint(record, uint64(id), uint64(at.Epoch), uint64(at.Seq))
		}
	}
	d.inventory.SetPositions(record)
}

// condemnedCatalog returns the lineage, and an empty and condemned copy of each partition, from what notePositions gave the inventory.
func condemnedCatalog(record []byte) (lineage, map[PartitionID]catalogEntry, error) {
	in, catalog := wire.NewReader(record), map[PartitionID]catalogEntry{}
	found, err := parseLineage(in.Bytes())
	for in.Len() > 0 && in.Err() == nil {
		id := PartitionID(in.Uint())
		catalog[id] = condemnedEntry(Area(id)+1, Position{Epoch: clustermap.Epoch(in.Uint()), Seq: clustermap.Seq(in.Uint())})
	}
	return found, catalog, errors.Join(err, in.Err())
}

func condemnedEntry(area Area, applied Position) catalogEntry {
	state := emptyState(area)
	state.Applied = applied
	return catalogEntry{state: state, condemned: true}
}
