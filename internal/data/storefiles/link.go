package storefiles

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LinkFrom fills a new store's folder with links to an inspected store's live files, which never change, and copies
// of the manifests and their markers. It returns the names of the damaged files, which stay unreadable where they are damaged.
func (v *Inventory) LinkFrom(source *Inventory) (unsound map[string]bool, err error) {
	files, unsound := v.files, map[string]bool{}
	if err := files.MkdirAll(v.pathOf(""), 0o700); err != nil {
		return nil, err
	}
	v.SetPositions(source.positions)
	for path, listed := range source.listings {
		name := files.PathBase(path)
		v.add(v.pathOf(name), listed.fingerprint, listed.modified.Load())
		v.find(v.pathOf(name)).unsound = listed.unsound
		if listed.unsound != (stretch{}) {
			unsound[name] = true
		}
	}
	if len(unsound) == 0 {
		return nil, errors.New("no file differs from the inventory")
	}
	names, err := files.List(source.pathOf(""))
	for _, name := range names {
		switch from, to := source.pathOf(name), v.pathOf(name); {
		case err != nil:
		case source.find(from) != nil:
			err = files.Link(from, to)
		case !isDataFile(name) && name != "LOCK":
			err = vfs.Copy(files, from, to)
		}
	}
	return unsound, errors.Join(err, SyncDirectory(files, v.pathOf("")))
}

// SaveWithout saves the inventory, less the files with some names.
func (v *Inventory) SaveWithout(names map[string]bool) error {
	for name := range names {
		v.Forget(v.pathOf(name))
	}
	v.unsaved = true
	return v.Save()
}
