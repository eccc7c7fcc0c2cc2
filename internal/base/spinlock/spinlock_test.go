package spinlock

import (
	"sync"
	"testing"
	"time"
)

func TestReadersNeverSeeHalfAWrite(t *testing.T) {
	const rounds = 20_000
	var lock RW
	var first, second int
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for range rounds {
				if !lock.TryRLock(time.Millisecond) {
					continue
				}
				if first != second {
					t.Errorf("a reader saw %d and %d", first, second)
				}
				lock.RUnlock()
			}
		})
	}
	for range rounds {
		lock.Lock()
		first++
		second++
		lock.Unlock()
	}
	readers.Wait()
}

func TestOnlyOneReaderWaitsForALongWrite(t *testing.T) {
	var lock RW
	lock.Lock()
	if lock.TryRLock(time.Microsecond) || lock.TryRLock(time.Hour) {
		t.Fatal("a reader got in during a write")
	}
	lock.Unlock()
	if !lock.TryRLock(0) {
		t.Fatal("a reader was kept out after the write")
	}
}
