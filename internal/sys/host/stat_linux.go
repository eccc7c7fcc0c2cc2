package host

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

func stat(path string) (File, error) {
	var s unix.Stat_t
	if err := unix.Stat(path, &s); err != nil {
		return File{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	file := File{Device: s.Dev, Inode: s.Ino}
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
		file.Born = time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec)).UnixNano()
	}
	return file, nil
}
