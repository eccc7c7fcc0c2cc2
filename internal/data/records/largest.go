package records

import (
	"sync"
	"time"
)

// Pebble holds a record whole several times as it flushes, compacts or reads it, partly outside the Go heap,
// and waits for no collection. For a very large record that needs room of its own.

const (
	// leastNotedBytes is the size below which those copies fit in what any node has to spare.
	leastNotedBytes = 2 * mebibyte
	// largestLifetime is about how long flushes and compactions go on meeting a record that nobody uses.
	largestLifetime = 5 * time.Minute
)

// largestRecord remembers the size of the largest record of late. Any goroutine may use it.
type largestRecord struct {
	mutex sync.Mutex
	// A record counts in the period in which it was noted, and in the next.
	current, previous int
	periodEnd         time.Time
}

func (l *largestRecord) note(bytes int) {
	if bytes >= leastNotedBytes {
		l.include(bytes, time.Now())
	}
}

// include notes a record, and returns the size of the largest.
func (l *largestRecord) include(bytes int, now time.Time) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.periodEnd) {
		l.current, l.previous, l.periodEnd = 0, l.current, now.Add(largestLifetime)
	}
	l.current = max(l.current, bytes)
	return max(l.current, l.previous)
}

// LargestRecord returns the size of the largest record that Pebble has handled of late, or 0 if none was very large.
// Any goroutine may call it.
func (d *disk) LargestRecord() int64 { return int64(d.largest.include(0, time.Now())) }
