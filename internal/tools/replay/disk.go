package replay

import "github.com/cockroachdb/pebble/v2/vfs"

// scratchDisk is the real disk without syncs, since nothing in a Store need outlast a crash.
func scratchDisk() vfs.FS { return unsyncedDisk{vfs.Default} }

type unsyncedDisk struct{ vfs.FS }

func (d unsyncedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return unsynced(d.FS.Create(name, category))
}

func (d unsyncedDisk) OpenDir(name string) (vfs.File, error) { return unsynced(d.FS.OpenDir(name)) }

// GetDiskUsage reports no size and ample room, so that a Store sets no space aside as a node does. A full disk just ends the replay.
func (unsyncedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 60}, nil
}

type unsyncedFile struct{ vfs.File }

func unsynced(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return false, nil }
