package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache makes writes bypass the page cache, which saves CPU on each commit and
// leaves the cache to the store. Durability never rests on it, so a file system may decline.
func bypassCache(f vfs.File) (done bool) {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}
