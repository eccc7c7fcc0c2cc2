package diskqueue

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

// writeThrough writes and syncs in one call, which is one operation on a disk that can write through its cache.
// It does not take turns with other syncs, so it must not use the page cache, as some file systems do even for
// a direct file. RWF_NOWAIT has the kernel decline those writes, and any other that could not start at once.
func writeThrough(w *Write) (taken bool, err error) {
	count, err := writeAt(w.File.Fd(), w.Data, w.Offset, unix.RWF_DSYNC|unix.RWF_NOWAIT)
	if err == nil {
		return count == len(w.Data), nil
	}
	return !slices.Contains(refusals, err), err
}

// writeAt is replaced by tests.
var writeAt = func(file uintptr, data []byte, offset int64, flags int) (int, error) {
	return raw.WriteAt(file, data, offset, flags)
}

var refusals = []error{unix.EAGAIN, unix.EOPNOTSUPP, unix.ENOSYS, unix.EINTR}

// sleepUntil is more exact than time.Sleep.
func sleepUntil(end time.Time) {
	for left := time.Until(end); left > 0; left = time.Until(end) {
		raw.Nap(left)
	}
}
