package storefiles

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Mender makes damaged files fit to stay in a store of links, and needs at most their own size of disk space.
// No live record may lie in a damaged part, and Pebble must do no work unasked.
type Mender struct {
	DB *pebble.DB
	// Options are the store's, with the inventory's Tolerant file system.
	Options   *pebble.Options
	Inventory *Inventory
	// StandIn returns a value for the place of a lost one, which only compactions will read.
	StandIn func(length int) []byte
	// Reserve returns an error unless the disk has room for so many bytes.
	Reserve func(bytes int64) error
}

// Mend mends those of some files that Pebble still has, and takes them out of the names.
func (m *Mender) Mend(names map[string]bool) error {
	if err := m.rebuildBlobFiles(names); err != nil {
		return err
	}
	live := m.Inventory.liveFiles(m.DB)
	for name := range names {
		path := m.Inventory.pathOf(name)
		if !live[path] || m.Inventory.find(path).unsound == wholeFile {
			continue
		}
		err := m.Inventory.adopt(path)
		if IsReadFault(err) {
			err = m.copyOffBadSector(path)
		}
		if err != nil {
			return err
		}
		delete(names, name)
	}
	return nil
}

// copyOffBadSector replaces a table with a copy that has zeroes for the page that cannot be read.
func (m *Mender) copyOffBadSector(path string) (err error) {
	v := m.Inventory
	listed := v.find(path)
	if err := m.Reserve(listed.size); err != nil {
		return err
	}
	input, err := v.files.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, input.Close()) }()
	output, err := m.createAnew(path)
	if err != nil {
		return err
	}
	_, failure := readAroundBadPage(input, listed.size, func(part []byte) {
		if err == nil {
			_, err = output.Write(part)
		}
	})
	if err := errors.Join(err, output.Sync(), output.Close()); err != nil {
		return err
	}
	if listed.differences(v.find(path).fingerprint) != listed.unsound { // another page has gone bad
		return errors.Join(errUnsound, failure)
	}
	return nil
}

// createAnew first removes the link, so that the damaged store's file stays as it is. Closing the new file lists it.
func (m *Mender) createAnew(path string) (vfs.File, error) {
	if err := m.Options.FS.RemoveAll(path); err != nil {
		return nil, err
	}
	return m.Options.FS.Create(path, vfs.WriteCategoryUnspecified)
}
