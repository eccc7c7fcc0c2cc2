package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache makes writes bypass the page cache, which saves CPU on each commit and
// leaves the cache to the store. Durability never rests on it, so a file system may decline.
func bypassCache(f vfs.File) (done bool) {
	var stat unix.Statx_t // a kernel that does not report the alignment leaves it zero
	_ = unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	if max(stat.Dio_offset_align, stat.Dio_mem_align) > blockSize { // the flag would be taken, and each write refused
		return false
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}
