package wal

import (
	"cmp"
	"time"

	"lanternfall.example/tallow/internal/sys/diskqueue"
)

// A commit that waits for the one in flight ends, on average, after one and a half lone writes. So it starts at once only
// while writes that overlap have been quicker than that. On a disk that is at its limit of operations or of bandwidth
// they are not, since they queue, and the log then makes one at a time.

const (
	breakEven = 1.5
	// leastSaving is about what a write costs the other requests, in threads woken and in flushes that take turns. With k writes
	// in flight the next one ends after a (k+1)th of a write's time, on average, and a commit waits for that unless it is longer.
	// A second write is exempt: one at a time was slower than two (journal/threads-in-the-way.md).
	leastSaving = 150 * time.Microsecond
	// A mean covers about meanOver writes. One counts as longestSample times the mean at most.
	meanOver, longestSample = 16, 4
	// Each write moves the means for deeper overlaps this share of the way back, so that they are tried again.
	retryShare = 1.0 / 1024
)

// pace decides how many commits may be in flight.
type pace struct {
	// took has the mean time of a write, by how many were in flight when it began. It is zero until there has been one.
	took [diskqueue.Depth]float64
}

func (p *pace) allows(inFlight int) bool {
	if saving := p.took[0] / float64(inFlight+1); inFlight > 1 && saving > 0 && saving < float64(leastSaving) {
		return false
	}
	return inFlight < len(p.took) && p.took[inFlight] <= breakEven*p.took[0]
}

func (p *pace) observe(overlapped int, took time.Duration) {
	mean := cmp.Or(p.took[overlapped], float64(took))
	mean += (min(float64(took), longestSample*mean) - mean) / meanOver
	p.took[overlapped] = mean
	p.took[0] = min(p.took[0], mean) // a busy log seldom makes a lone write, and none would be slower
	for deeper := overlapped + 1; deeper < len(p.took); deeper++ {
		p.took[deeper] -= retryShare * max(p.took[deeper]-p.took[0], 0)
	}
}
