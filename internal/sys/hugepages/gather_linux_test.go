package hugepages

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyWhollyResidentMemoryIsGathered(t *testing.T) {
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = pageMap.Close() })
	if _, err := smallPages(pageMap); err != nil {
		t.Skip(err)
	}
	mapping, err := unix.Mmap(-1, 0, 4*hugeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugeSize:]
	full, sparse, scratch := aligned[:hugeSize], aligned[hugeSize:][:hugeSize], aligned[2*hugeSize:][:hugeSize]
	for i := range full {
		full[i] = byte(i)
	}
	sparse[0] = 1
	small := func(memory []byte) bool {
		regions, err := smallPages(pageMap)
		if err != nil {
			t.Fatal(err)
		}
		at := uint64(uintptr(unsafe.Pointer(&memory[0])))
		for _, r := range regions {
			if r.start <= at && at < r.end {
				return true
			}
		}
		return false
	}
	if !small(sparse) {
		t.Skip("this kernel gives out huge pages unasked")
	}

	// The kernel may refuse a huge page for a moment, and Gather then makes another pass.
	for pass := 0; pass == 0 || pass < 10 && small(full); pass++ {
		if err := gatherOnce(t.Context(), pageMap, scratch, map[uint64]time.Time{}); err != nil {
			t.Fatal(err)
		}
	}
	if !small(sparse) {
		t.Error("a page that was nearly empty became resident")
	}
	for i := range full {
		if full[i] != byte(i) {
			t.Fatalf("byte %d changed", i)
		}
	}
	if small(full) {
		if err := unix.Madvise(full, unix.MADV_COLLAPSE); err != nil {
			t.Skip("the kernel has no huge page to give:", err)
		}
		t.Error("a full page was left small")
	}
}
