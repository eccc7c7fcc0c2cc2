package engine

import (
	"cmp"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file is a partition's part in having a block across slots act at one instant (T14).

// mostLead is how far, in milliseconds, a block's time may be ahead of a partition's. More means that the clocks
// have stepped, and that only some of its partitions have followed. An expiry counted from that time would be off by the step.
const mostLead = 2 * control.ClockTolerance

// span is that of the commands that have just run, on keys that they took at some time.
func (x *execution) span(from int64) twophase.Span {
	span := twophase.Span{From: from, Until: x.tx.Deadlines().FirstUsed, ShowsClock: x.scope.ShowsClock}
	if x.scope.ReadsClock {
		span.Clock = x.scope.Now
	}
	if span.Clock > from+mostLead {
		return span.Meet(twophase.Span{Until: from + mostLead})
	}
	return span
}

// spanOfVote follows the vote for a lock, which may replace an earlier round's, or be the same if the Prepare is a repeat.
func (x *execution) spanOfVote(lock, earlier *twophase.Lock) twophase.Span {
	x.useGuardedKeys()
	switch {
	case x.partition.Settings().Level < sinceVotesHaveSpans || x.entry.Time == 0:
		return twophase.Span{}
	case lock != earlier && x.keepsKeysOf(earlier):
		return x.span(lock.Time())
	}
	if broken.Rule("T3 a later round brings an expired key back") {
		return x.span(lock.Time())
	}
	return x.span(x.tx.Time())
}

// useGuardedKeys heeds all their fields, since a hash loses its version with the last.
func (x *execution) useGuardedKeys() {
	for _, watch := range x.call.Watches {
		x.tx.UseWhole(watch.Key)
	}
	for i := range x.call.Commands {
		if cmd := &x.call.Commands[i]; cmd.HasVersion {
			x.tx.UseWhole(cmd.Key)
		}
	}
}

// keepsKeysOf reports whether the Prepare has its block's time, and takes no key beyond those of an earlier round's lock.
func (x *execution) keepsKeysOf(earlier *twophase.Lock) bool {
	if earlier == nil || x.call.Step.Time == 0 {
		return false
	}
	for name := range x.call.Keys() {
		if !earlier.Covers(name) {
			return false
		}
	}
	return true
}

// followBlock returns a lock's own time, moved on to its block's but no further than the partition's.
// That bound is on the partition's own line, which a step of the clocks does not move.
func (x *execution) followBlock(lock *twophase.Lock) int64 {
	return lock.OwnTime + max(min(x.call.Step.Time-lock.Time(), x.tx.Terms().OwnTime-lock.OwnTime), 0)
}

// executePivot runs the pivot's share: at the block's time if the attempt holds its keys, and otherwise at the entry's.
func (x *execution) executePivot() (settled bool) {
	run := func() {
		x.timePivot()
		settled = x.executeInGrant(x.call)
	}
	if hold := x.holdOfPivot(); hold != nil {
		ownTime := x.followBlock(hold)
		if x.call.Step.IsTrial {
			ownTime = x.tx.Terms().OwnTime
		}
		x.tx.UnderHold(hold, ownTime, run)
	} else {
		run()
	}
	return settled
}

// holdOfPivot returns nil unless the attempt holds the pivot's keys.
func (x *execution) holdOfPivot() *twophase.Lock {
	if s := x.call.Step; s.MayLag {
		if hold := x.partition.Blocks().LockOf(s); hold != nil && !hold.Writes {
			return hold
		}
	}
	return nil
}

// timePivot precedes the run of the pivot's share.
func (x *execution) timePivot() {
	s := x.call.Step
	x.scope.Now = cmp.Or(s.Time, max(x.scope.Now, s.Span.From))
	x.startTrace()
	x.tx.CountFrom(x.scope.Now)
	x.tx.AgreeOnDeadlines(s.Span.From)
}

// pivotIsInTime follows it, and reports whether it has an instant in common with the votes.
func (x *execution) pivotIsInTime() bool {
	s := x.call.Step
	if s.Span.From == 0 {
		return true
	}
	own := x.span(x.tx.Time())
	if s.MayLag && x.pivotActsAsAtItsTime() {
		own.From = 0
	}
	whole := own.Meet(s.Span)
	return !whole.IsEmpty() && (s.MayLag || !whole.ShowsClock || whole.From <= x.scope.Now)
}
