package hugepages

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/raw"
)

const (
	hugeSize = 2 << 20
	// interval is how often Gather asks whether more memory has come into use.
	interval = 2 * time.Second
	// rest is how many times as long as it has worked Gather then sleeps.
	rest = 3
	// respite is how long a page that has been split again is left alone. Near its memory limit Go's
	// runtime gives parts of pages back all the time, and gathering them anew would never end.
	respite = time.Minute
)

// Gather puts small pages that are in full use on huge ones. It runs until ctx ends, or returns an error at its first scan
// on a kernel before 6.7.
func Gather(ctx context.Context) error {
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return err
	}
	defer func() { _ = pageMap.Close() }()
	mapping, err := unix.Mmap(-1, 0, 2*hugeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map a scratch page: %w", err)
	}
	defer func() { _ = unix.Munmap(mapping) }()
	scratch := mapping[-address(mapping)%hugeSize:][:hugeSize]
	if err := unix.Madvise(scratch, unix.MADV_HUGEPAGE); err != nil {
		return fmt.Errorf("ask for a huge page: %w", err)
	}

	gathered := map[uint64]time.Time{} // by address
	ticks := time.Tick(interval)
	for seen := int64(0); await(ctx, ticks); {
		faults := pageFaults()
		if faults-seen < int64(hugeSize/unix.Getpagesize()) {
			continue
		}
		seen = faults
		if err := gatherOnce(ctx, pageMap, scratch, gathered); err != nil {
			return err
		}
	}
	return nil
}

func pageFaults() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only on a bad argument
	return usage.Minflt
}

func gatherOnce(ctx context.Context, pageMap *os.File, scratch []byte, gathered map[uint64]time.Time) error {
	regions, err := smallPages(pageMap)
	for _, r := range regions {
		for at := r.start + -r.start%hugeSize; at+hugeSize <= r.end; at += hugeSize {
			if time.Since(gathered[at]) < respite {
				continue
			}
			gathered[at] = time.Now()
			if !collapse(ctx, uintptr(at), scratch) {
				return nil // a later pass tries again
			}
		}
	}
	return err
}

// collapse puts the memory at an address on one huge page, and then rests. It reports whether to go on to the next.
func collapse(ctx context.Context, at uintptr, scratch []byte) bool {
	began := time.Now()
	var err error
	onOneCore(func() { // a freed page goes to its core's own list
		allowHuge(at, hugeSize, func() {
			warmUp(scratch)
			err = raw.Advise(at, hugeSize, unix.MADV_COLLAPSE)
		})
	})
	return !errors.Is(err, unix.ENOMEM) && await(ctx, time.After(rest*time.Since(began)))
}

// warmUp touches a huge page and frees it, for the collapse to take. A hypervisor can need
// milliseconds to supply one, and during a collapse the process's page faults would wait for that.
func warmUp(scratch []byte) {
	raw.Touch(scratch)
	_ = unix.Madvise(scratch, unix.MADV_DONTNEED)
}

// await reports false once ctx has ended.
func await(ctx context.Context, event <-chan time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-event:
		return true
	}
}

// Prefer asks for huge pages for elements that have not been touched yet, and that will last.
func Prefer[T any](elements []T) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(elements)))
	end := start + uintptr(len(elements))*unsafe.Sizeof(elements[0])
	if start += -start % hugeSize; start < end {
		_ = raw.Advise(start, end-start, unix.MADV_HUGEPAGE) // without huge pages this fails, and small ones will do
	}
}
