package host

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func stat(path string) (File, error) {
	var s unix.Stat_t
	if err := unix.Stat(path, &s); err != nil {
		return File{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return File{Device: uint64(s.Dev), Inode: s.Ino, Born: s.Btim.Nano()}, nil
}
