package node

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// A time daemon that slews the wall clock changes the rate of the monotonic clock too, by up to a tenth. That
// is one machine's opinion of the time, so the cluster's time must not follow it.

const (
	// A rate within one part in trimShare of the hardware's only makes up for an inexact crystal, and is followed.
	trimShare = 5000
	// A reading of both clocks counts if it took no longer than readingSpread.
	readingSpread = 50 * time.Microsecond
	readingTries  = 10
)

// slewMeter adds up what slewing has put on the monotonic clock.
type slewMeter struct {
	raw, monotonic time.Duration // at the last reading; zero before the first
	gained         time.Duration
}

func (m *slewMeter) observe(raw, monotonic time.Duration) {
	if m.raw != 0 {
		passed := raw - m.raw
		gain, trim := monotonic-m.monotonic-passed, passed/trimShare
		m.gained += gain - min(max(gain, -trim), trim)
	}
	m.raw, m.monotonic = raw, monotonic
}

// timeGained returns the meter's total up to now. It runs on the core.
func (n *Node) timeGained() time.Duration {
	for range readingTries {
		var before, after unix.Timespec
		err := unix.ClockGettime(clockWithoutSlew, &before)
		monotonic := time.Since(n.started)
		if err := errors.Join(err, unix.ClockGettime(clockWithoutSlew, &after)); err != nil {
			n.fail(err)
			break
		}
		if time.Duration(after.Nano()-before.Nano()) <= readingSpread {
			n.slew.observe(time.Duration(after.Nano()), monotonic)
			break
		}
	}
	return n.slew.gained
}
