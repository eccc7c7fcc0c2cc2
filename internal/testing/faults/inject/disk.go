package inject

import (
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is the file system of a node's log and store.
type disk struct{ vfs.FS }

func (d disk) Unwrap() vfs.FS { return d.FS }

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return wrap(name, f, err)
}

func (d disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	return wrap(name, f, err)
}

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return wrap(name, f, err)
}

func (d disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	return wrap(name, f, err)
}

func (d disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if faults := current.Load(); faults.DiskFull {
		usage.AvailBytes = 0
	} else if faults.DiskLow {
		usage.AvailBytes = 1 << 20
	} else if faults.DiskCramped {
		usage.AvailBytes = 16 << 20
	}
	return usage, err
}

type file struct {
	vfs.File
	inLog, staged bool
}

func wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	folder := filepath.Base(filepath.Dir(name))
	return file{f, folder == "log", folder == "staging"}, nil
}

func (f file) full() bool {
	faults := current.Load()
	return faults.DiskFull || faults.LogQuota && f.inLog
}

func (f file) Write(data []byte) (int, error) {
	if f.full() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	if f.lacksRoom(offset + int64(len(data))) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func (f file) Preallocate(offset, length int64) error {
	if f.lacksRoom(offset + length) {
		return syscall.ENOSPC
	}
	return f.File.Preallocate(offset, length)
}

// lacksRoom lets a file on a full disk use the blocks that it has.
func (f file) lacksRoom(size int64) bool {
	var stat syscall.Stat_t
	return f.full() && (syscall.Fstat(int(f.Fd()), &stat) != nil || size > stat.Blocks*512)
}

func (f file) ReadAt(buffer []byte, offset int64) (int, error) {
	for current.Load().ReadStalls && !f.inLog {
		time.Sleep(pollInterval)
	}
	return f.File.ReadAt(buffer, offset)
}

func (f file) Sync() error     { return f.sync(f.File.Sync) }
func (f file) SyncData() error { return f.sync(f.File.SyncData) }

func (f file) sync(really func() error) error {
	for f.syncStalls(current.Load()) {
		time.Sleep(pollInterval)
	}
	time.Sleep(current.Load().SyncDelay)
	if current.Load().SyncFails {
		return syscall.EIO
	}
	return really()
}

// AsCommit gives a call that writes and syncs the faults of a write and a sync of the log.
func AsCommit[Call ~func(uintptr, []byte, int64, int) (int, error)](write Call) Call {
	return func(fd uintptr, data []byte, offset int64, flags int) (int, error) {
		for current.Load().LogFrozen {
			time.Sleep(pollInterval)
		}
		count, err := write(fd, data, offset, flags)
		if err != nil {
			return count, err // the write is made again through the file, if it was only declined
		}
		return count, file{inLog: true}.sync(func() error { return nil })
	}
}

func (f file) syncStalls(faults *Faults) bool {
	if f.inLog {
		return faults.SyncStalls || faults.LogSyncStalls
	}
	return faults.SyncStalls || faults.StoreSyncStalls || faults.JobSyncStalls && f.staged
}
