package importer

import (
	"sync/atomic"
	"time"
)

const (
	// clockTolerance is how far the source's clock may be from Tallow's, for its deadlines to be used as they are.
	clockTolerance = time.Second
	// expirySlack allows for a deadline that was worked out from the time that a key had left.
	expirySlack = 2 * time.Second
)

// deadlines turns the source's expiries into Tallow's time.
type deadlines struct {
	now func() time.Time // Tallow's
	// exact says that the source has PEXPIRETIME, as Valkey and Redis 7 do.
	exact bool
	// following says that deadlines are taken as they are, as a replica does, and that Tallow's may be held.
	following bool
	// skewed says that a clock of the source has been seen to differ from Tallow's.
	skewed atomic.Bool
}

// latest makes up for the lag of an estimate of Tallow's time, by which keys would expire early,
// unless the importer's own clock is too far ahead to be right.
func latest(estimate, own time.Time) time.Time {
	const longestLag = 10 * time.Second
	if lag := own.Sub(estimate); 0 < lag && lag < longestLag {
		return own
	}
	return estimate
}

// convert takes a key's PTTL and PEXPIRETIME, which were read between two of Tallow's times. It returns 0 for never.
func (d *deadlines) convert(left, at int64, asked, answered time.Time) int64 {
	if left < 0 || d.exact && at < 0 {
		return 0
	}
	if d.following {
		return at
	}
	if d.exact {
		sourceTime := time.UnixMilli(at - left)
		if sourceTime.After(asked.Add(-clockTolerance)) && sourceTime.Before(answered.Add(clockTolerance)) {
			return at
		}
		d.skewed.Store(true)
	}
	return answered.UnixMilli() + left
}

func (d *deadlines) same(inTallow, atSource int64) bool {
	late := inTallow - atSource
	if late == 0 || d.following && late == heldFor.Milliseconds() {
		return true
	}
	return (!d.exact || d.skewed.Load()) && max(late, -late) <= expirySlack.Milliseconds()
}

// isDue takes an answer of HPEXPIRETIME, which has been put off by delay.
func (d *deadlines) isDue(at int64, delay time.Duration) bool {
	return at == absentExpiry || at > 0 && at <= d.now().Add(delay+expirySlack).UnixMilli()
}
