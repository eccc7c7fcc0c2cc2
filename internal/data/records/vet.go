package records

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/storefiles"
)

func inspect(options *Options, format int) (*storefiles.Inspection, error) {
	// An older release may have changed a store since its inventory was made, unless a flush has been reported.
	outdated := format == oldestFormatVersion && options.Reached == Stamp{}
	return storefiles.Inspect(options.FS, options.Dir, outdated, pebble.Options{
		Merger: bucketMerger, MaxOpenFiles: options.OpenFiles - uncachedFiles(options.OpenFiles),
		Logger: pebbleLogger{fail: func(err error) { panic(err) }},
	})
}

// readContents checks the lineage, and reads the catalog.
func readContents(db *pebble.DB, options *Options) (found lineage, catalog map[PartitionID]catalogEntry, err error) {
	if found, err = readLineage(db); err == nil {
		err = found.vouch(options)
	}
	if err == nil {
		catalog, err = readCatalog(db)
	}
	return found, catalog, err
}

// vet returns ErrCorrupt unless the store is whole, and the one that its owner expects.
func (d *disk) vet(format int) error {
	i, err := inspect(&d.options, format)
	if err != nil {
		return blameContents(err)
	}
	var catalog map[PartitionID]catalogEntry
	if err = i.CheckFiles(d.options.Verify, func(error) bool { return false }); err == nil {
		d.lineage, catalog, err = readContents(i.DB, &d.options)
	}
	if err == nil {
		err = i.SyncManifests()
	}
	d.inventory, d.found = i.Inventory, d.lineage.last()
	for id, entry := range catalog {
		d.positions[id] = entry.state.Applied
	}
	if err = blameContents(err); err == nil {
		err = i.RemoveDeadFiles()
	}
	return errors.Join(err, i.DB.Close())
}
