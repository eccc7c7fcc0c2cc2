package records

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// inspectors is how many files are checked at once.
const inspectors = 8

// An inspection has a store open for reading only. Opening it for use would delete
// whatever a damaged manifest has forgotten, and start compactions of files that are in doubt.
type inspection struct {
	db        *pebble.DB
	inventory *inventory
	// adopting says that there was no inventory, so that the files must be taken as they are.
	adopting bool
}

func inspect(options *Options, format int) (*inspection, error) {
	dir := options.FS.PathJoin(options.Dir, pebbleDir)
	if err := removeNeedlessFiles(options.FS, dir); err != nil {
		return nil, err
	}
	i := &inspection{inventory: newInventory(options.FS, options.Dir), adopting: true}
	// An older release may have changed a store since its inventory was made, unless a flush has been reported.
	if format != oldestFormatVersion || options.Reached != (Stamp{}) {
		found, err := i.inventory.load()
		if err != nil {
			return nil, err
		}
		i.adopting = !found
	}
	// Pebble must see a plain error, or it would report that by itself, and might panic.
	files := &checkedFiles{FS: options.FS, inventory: i.inventory, report: hideCorruptionMark}
	var err error
	i.db, err = pebble.Open(dir, &pebble.Options{
		FS: completeListing{files}, Merger: bucketMerger, ReadOnly: true, DisableConsistencyCheck: true,
		MaxOpenFiles: options.OpenFiles - uncachedFiles(options.OpenFiles),
		Logger:       pebbleLogger{fail: func(err error) { panic(err) }}, EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	return i, err
}

// syncManifests makes what the store is about to show durable. A killed process may have written a record without syncing it.
func syncManifests(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isManifest(name) }) {
		file, err := files.Open(files.PathJoin(dir, name))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return err
}

func hideCorruptionMark(err error) error {
	if isSystemError(err) {
		return err
	}
	return fmt.Errorf("%w: %s", errUnsound, err.Error())
}

// completeListing has Pebble open a missing file like any other, since it panics on a blob file that it does not know.
type completeListing struct{ *checkedFiles }

func (c completeListing) List(dir string) ([]string, error) {
	names, err := c.FS.List(dir)
	for path := range c.inventory.listings {
		names = append(names, c.PathBase(path))
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// liveFiles returns the paths of the tables and blob files that the manifest names.
func (i *inspection) liveFiles() map[string]bool {
	live, version := map[string]bool{}, i.db.DebugCurrentVersion() // nothing else lists the blob files
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			live[i.inventory.pathOf(table.TableBacking.DiskFileNum.String()+".sst")] = true
		}
	}
	for file := range version.BlobFiles.All() {
		live[i.inventory.pathOf(file.Physical.FileNum.String()+".blob")] = true
	}
	return live
}

// checkFiles compares each live file with the inventory. An error for which tolerate
// returns true makes that part of the file unreadable. It returns any other.
func (i *inspection) checkFiles(thorough bool, tolerate func(error) bool) error {
	v, live := i.inventory, i.liveFiles()
	maps.DeleteFunc(v.listings, func(path string, _ *listing) bool { return !live[path] })
	var checks errgroup.Group
	checks.SetLimit(inspectors)
	for path := range live {
		checks.Go(func() (err error) {
			unsound := wholeFile
			if i.adopting {
				err = v.adopt(path)
			} else {
				unsound, err = v.check(path, thorough)
			}
			if err == nil || !tolerate(err) {
				return err
			}
			if v.find(path) == nil {
				v.add(path, fingerprint{}, 0)
			}
			v.find(path).unsound = unsound
			return nil
		})
	}
	return checks.Wait()
}

// readContents checks the lineage, and reads the catalog.
func (i *inspection) readContents(options *Options) (found lineage, catalog map[PartitionID]catalogEntry, err error) {
	if found, err = readLineage(i.db); err == nil {
		err = found.vouch(options)
	}
	if err == nil {
		catalog, err = readCatalog(i.db)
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
	if err = i.checkFiles(d.options.Verify, func(error) bool { return false }); err == nil {
		d.lineage, catalog, err = i.readContents(&d.options)
	}
	if err == nil {
		err = syncManifests(d.options.FS, d.options.FS.PathJoin(d.options.Dir, pebbleDir))
	}
	d.inventory, d.found = i.inventory, d.lineage.last()
	for id, entry := range catalog {
		d.positions[id] = entry.state.Applied
	}
	if err = blameContents(err); err == nil {
		err = i.removeDeadFiles()
	}
	return errors.Join(err, i.db.Close())
}

// removeDeadFiles deletes the tables and blob files that a sound store does not name. Pebble would too,
// but only after it has written others, and these may be the half-written ones that have filled the disk.
func (i *inspection) removeDeadFiles() error {
	files, live := i.inventory.files, i.liveFiles()
	for _, part := range []string{pebbleDir, stagingDir} {
		dir := files.PathJoin(i.inventory.dir, part)
		names, err := files.List(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range names {
			if path := files.PathJoin(dir, name); isDataFile(name) && !live[path] {
				if err := files.Remove(path); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
