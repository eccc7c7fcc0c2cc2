// Package spinlock has a lock for sections of some microseconds, which is less than it takes to wake a parked goroutine.
package spinlock

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

// RW is held by one fixed writer or by any number of readers, and favours the writer. The zero value is unlocked.
type RW struct {
	// sequence is odd while the writer has the lock, or waits for it.
	sequence atomic.Uint64
	// outwaited is the latest sequence at which a reader has given up.
	outwaited atomic.Uint64
	_         cpu.CacheLinePad
	readers   atomic.Int32
	_         cpu.CacheLinePad
}

// usualWait is longer than the lock is held, unless its holder has been preempted.
const usualWait = 100 * time.Microsecond

// Lock keeps new readers out, and waits for those that are in.
func (l *RW) Lock() {
	l.BeginLock()
	l.EndLock()
}

// BeginLock is the first half of Lock, for a writer that has other work to do while the readers leave.
func (l *RW) BeginLock() { l.sequence.Add(1) }

// EndLock is the second half.
func (l *RW) EndLock() {
	for !Until(usualWait, func() bool { return l.readers.Load() == 0 }) {
		runtime.Gosched() // a reader has been preempted, and may need this processor
	}
}

// Unlock undoes Lock.
func (l *RW) Unlock() { l.sequence.Add(1) }

// TryRLock gives up if one section of the writer lasts for patience. Other readers then give up at once, until that section ends.
func (l *RW) TryRLock(patience time.Duration) bool {
	for {
		seen := l.sequence.Load()
		if seen%2 == 0 {
			l.readers.Add(1)
			if l.sequence.Load()%2 == 0 {
				return true
			}
			l.RUnlock()
		} else if l.outwaited.Load() == seen || !Until(patience, func() bool { return l.sequence.Load() != seen }) {
			l.outwaited.Store(seen)
			return false
		}
	}
}

// RLock waits for as long as it takes.
func (l *RW) RLock() {
	for !l.TryRLock(usualWait) {
		runtime.Gosched()
	}
}

// IsWanted tells a reader that is in whether the writer waits for it.
func (l *RW) IsWanted() bool { return l.sequence.Load()%2 == 1 }

// RUnlock undoes RLock, or a TryRLock that has succeeded.
func (l *RW) RUnlock() { l.readers.Add(-1) }

// Until spins until done returns true, or the limit has passed. It reports which.
func Until(limit time.Duration, done func() bool) bool {
	if done() {
		return true
	}
	for began := time.Now(); time.Since(began) < limit; {
		if done() {
			return true
		}
	}
	return done()
}
