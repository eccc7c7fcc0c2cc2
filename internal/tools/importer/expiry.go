package importer

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"
)

const (
	// clockTolerance is how far the source's clock may be from Tallow's, for its deadlines to be used as they are.
	clockTolerance = time.Second
	// expirySlack allows for a deadline that was worked out from the time that a key had left.
	expirySlack = 2 * time.Second
)

// A deadline is in Unix milliseconds, or is one of these.
const (
	never = 0
	// absentExpiry is also the answer of PTTL and PEXPIRETIME, and of their forms for fields, for what does not exist.
	absentExpiry = -2
)

const clocksDiffer = "the source's clock differs from Tallow's, so keys and fields keep the time that they had left, and not their moment of expiry"

// deadlineOf takes an answer of PEXPIRETIME or HPEXPIRETIME.
func deadlineOf(answer int64) int64 {
	if answer == absentExpiry {
		return absentExpiry
	}
	return max(answer, never)
}

// sooner takes the deadlines of two things that exist.
func sooner(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// later is the deadline of the last of two things to go.
func later(a, b int64) int64 {
	if a == never || b == never {
		return never
	}
	return max(a, b)
}

// putOff moves a moment, but not past the last that can be written.
func putOff(at int64, delay time.Duration) int64 {
	return at + min(delay.Milliseconds(), math.MaxInt64-max(at, 0))
}

// deadlines turns the source's expiries into Tallow's time.
type deadlines struct {
	now func() time.Time // Tallow's
	// exact says that the source has PEXPIRETIME, as Valkey and Redis 7 do.
	exact bool
	// following says that deadlines are taken as they are, as a replica does, and that Tallow's may be held.
	following bool
	// lead is the most by which a clock of a source that is followed is ahead of Tallow's.
	lead time.Duration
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

// A roundTrip is two of Tallow's times, between which the source gave an answer.
type roundTrip struct{ asked, answered time.Time }

func (d *deadlines) since(asked time.Time) roundTrip {
	return roundTrip{asked, latest(d.now(), time.Now())}
}

// lead returns how far a clock is ahead of Tallow's, or 0 if it is within clockTolerance.
func (r roundTrip) lead(sourceTime time.Time) time.Duration {
	if sourceTime.After(r.asked.Add(-clockTolerance)) && sourceTime.Before(r.answered.Add(clockTolerance)) {
		return 0
	}
	return sourceTime.Sub(r.answered)
}

// convert returns the deadline of a key or a field, from the time that it has left at the source and its moment of expiry there.
func (d *deadlines) convert(left, at int64, during roundTrip) int64 {
	switch {
	case left < 0 || at < 0:
		return deadlineOf(min(left, at))
	case d.following, d.exact && during.lead(time.UnixMilli(at-left)) == 0:
		return at
	case d.exact:
		d.skewed.Store(true)
	}
	return left + min(during.answered.UnixMilli(), math.MaxInt64-left)
}

func (d *deadlines) same(inTallow, atSource int64) bool {
	if inTallow <= never || atSource <= never {
		return inTallow == atSource
	}
	late := inTallow - atSource
	if late == 0 || d.following && inTallow == putOff(atSource, heldFor) {
		return true
	}
	return (!d.exact || d.skewed.Load()) && max(late, -late) <= expirySlack.Milliseconds()
}

// isDue reports whether something has gone, or is about to, by a deadline that has been put off by delay.
// It goes by the same time as a lead, which leaves out the lag that latest makes up for.
func (d *deadlines) isDue(at int64, delay time.Duration) bool {
	return at != never && at <= latest(d.now(), time.Now()).Add(delay+expirySlack).UnixMilli()
}

// isDueInTallow is isDue for a deadline that may be held.
func (d *deadlines) isDueInTallow(at int64) bool {
	if d.following {
		return d.isDue(at, heldFor+d.lead)
	}
	return d.isDue(at, 0)
}
