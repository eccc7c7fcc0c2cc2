package records

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/storefiles"
)

// blobGuard fails the store as soon as a blob file cannot be written. Pebble would report
// that too, but if the error comes as it finishes the file, version 2.1.7 panics first.
type blobGuard struct {
	vfs.FS
	disk *disk
}

func (g blobGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if err != nil || !storefiles.IsBlobFile(name) {
		return file, err
	}
	return guardedBlob{file, g.disk}, nil
}

func (g blobGuard) Unwrap() vfs.FS { return g.FS }

type guardedBlob struct {
	vfs.File
	disk *disk
}

func (b guardedBlob) Write(data []byte) (int, error) {
	count, err := b.File.Write(data)
	b.disk.Check(err)
	return count, nil
}

func (b guardedBlob) SyncData() error {
	b.disk.Check(b.File.SyncData())
	return nil
}
