package storefiles

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// inspectors is how many files are checked at once.
const inspectors = 8

// An Inspection has a store open for reading only. Opening it for use would delete
// whatever a damaged manifest has forgotten, and start compactions of files that are in doubt.
type Inspection struct {
	DB        *pebble.DB
	Inventory *Inventory
	// adopting says that there was no inventory, so that the files must be taken as they are.
	adopting bool
}

// Inspect opens the store in dir with some of Pebble's options. If its inventory is outdated, the files are taken as they are.
func Inspect(files vfs.FS, dir string, outdated bool, options pebble.Options) (*Inspection, error) {
	i := &Inspection{Inventory: NewInventory(files, dir), adopting: true}
	if err := removeNeedlessFiles(files, files.PathJoin(dir, PebbleDir)); err != nil {
		return nil, err
	}
	if !outdated {
		found, err := i.Inventory.Load()
		if err != nil {
			return nil, err
		}
		i.adopting = !found
	}
	options.FS, options.ReadOnly, options.DisableConsistencyCheck = i.Inventory.Tolerant(files), true, true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	var err error
	i.DB, err = pebble.Open(files.PathJoin(dir, PebbleDir), &options)
	return i, err
}

// SyncManifests makes what the store is about to show durable. A killed process may have written a record without syncing it.
func (i *Inspection) SyncManifests() error {
	files := i.Inventory.files
	dir := files.PathJoin(i.Inventory.dir, PebbleDir)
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
	if IsSystemError(err) {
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
func (v *Inventory) liveFiles(db *pebble.DB) map[string]bool {
	live, version := map[string]bool{}, db.DebugCurrentVersion() // nothing else lists the blob files
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			live[v.pathOf(table.TableBacking.DiskFileNum.String()+".sst")] = true
		}
	}
	for file := range version.BlobFiles.All() {
		live[v.pathOf(file.Physical.FileNum.String()+".blob")] = true
	}
	return live
}

// CheckFiles compares each live file with the inventory. An error for which tolerate
// returns true makes that part of the file unreadable. It returns any other.
func (i *Inspection) CheckFiles(thorough bool, tolerate func(error) bool) error {
	v, live := i.Inventory, i.Inventory.liveFiles(i.DB)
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

// RemoveDeadFiles deletes the tables and blob files that a sound store does not name. Pebble would too,
// but only after it has written others, and these may be the half-written ones that have filled the disk.
func (i *Inspection) RemoveDeadFiles() error {
	files, live := i.Inventory.files, i.Inventory.liveFiles(i.DB)
	for _, part := range []string{PebbleDir, StagingDir} {
		dir := files.PathJoin(i.Inventory.dir, part)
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

// removeNeedlessFiles deletes the log files that Pebble makes although it writes no log. It would replay and flush
// them as it opens, which starts any compaction that is due, and it would then wait seconds for that to end.
// It also deletes Pebble's record of its options, damage to which would keep a sound store shut.
func removeNeedlessFiles(files vfs.FS, dir string) error {
	const trailerBytes = 19 // all that a clean close leaves in one, and less than any record takes
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Pebble reports it
	} else if err != nil {
		return err
	}
	for _, name := range names {
		isLog := strings.HasSuffix(name, ".log")
		if !isLog && !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		path := files.PathJoin(dir, name)
		info, err := files.Stat(path)
		if err == nil && (!isLog || info.Size() <= trailerBytes) {
			err = files.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
