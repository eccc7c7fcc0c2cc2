package cores

import (
	"errors"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// slice is the shortest that the kernel allows.
const slice = 100 * time.Microsecond

// ShortenSlices asks the kernel to give the process's threads their share of the processors in
// small pieces. It sometimes wakes a thread on a processor that is busy, though others are idle,
// and with the usual slices that thread then waits several milliseconds. Later threads inherit
// the setting. It needs no privilege, and kernels before 6.12 ignore it.
func ShortenSlices() error {
	ids, err := threadIDs()
	for _, id := range ids {
		attributes, getErr := unix.SchedGetAttr(id, 0)
		if getErr != nil {
			return getErr
		}
		attributes.Runtime = uint64(slice)
		err = errors.Join(err, unix.SchedSetAttr(id, attributes, 0))
	}
	return err
}

func threadIDs() (ids []int, err error) {
	entries, err := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids, err
}
