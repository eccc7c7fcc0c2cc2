package diskqueue

import (
	"time"

	"golang.org/x/sys/unix"
)

// writeThrough writes and syncs in one call, which is one operation on a disk that can write through its cache.
func (q *Queue) writeThrough(w *Write) error {
	if q.Delay > 0 {
		defer sleepUntil(q.simulatedEnd())
	}
	for {
		count, err := unix.Pwritev2(int(w.File.Fd()), [][]byte{w.Data}, w.Offset, unix.RWF_DSYNC)
		if err != unix.EINTR { //nolint:errorlint // a bare Errno
			return w.errorOf(count, err)
		}
	}
}

// sleepUntil is more exact than time.Sleep.
func sleepUntil(end time.Time) {
	for left := time.Until(end); left > 0; left = time.Until(end) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(left))), nil) // a signal cuts it short
	}
}
