package records

import (
	"cmp"
	"math"
)

// A partition keeps expiry on a time line of its own, which never falls, so that no expired key can
// come back. That line is ahead of Unix time by State.SetBack: the sum of what the cluster's clocks have
// been set back by, less, from Level5, what they have stepped forward by. Records and snapshots hold the partition's own times. All else is in Unix time.

// stampSlack is how far, in milliseconds, the stamps of two primaries with sound clocks may differ.
const stampSlack = 2000

// Time is the partition time in Unix milliseconds. It falls only by Tx.ResetClock.
func (s *State) Time() int64 { return s.OwnTime - s.SetBack }

// ToOwnTime converts a Unix time. It keeps 0, which means never.
func (s *State) ToOwnTime(unixMilli int64) int64 {
	if unixMilli == 0 {
		return 0
	}
	if s.SetBack < 0 { // a time long past must not become never
		return max(unixMilli, 1-s.SetBack) + s.SetBack
	}
	return min(unixMilli, math.MaxInt64-s.SetBack) + s.SetBack
}

// ToUnixTime is the inverse of ToOwnTime.
func (s *State) ToUnixTime(own int64) int64 { return UnixTime(own, s.SetBack) }

// UnixTime is ToUnixTime for a partition with this SetBack.
func UnixTime(own, setBack int64) int64 {
	if own == 0 {
		return 0
	}
	return min(own, math.MaxInt64+min(setBack, 0)) - setBack
}

// ResetClock says that the cluster's clock was set anew before this entry, whose stamp is unixMilli.
// step is how far that moved it forward, or zero if nobody could measure that.
//
// If the clock was set back, the partition time goes back with it, and every key keeps the time that it had left.
// If it returns, it was wrong to go back, and the keys do not age by as much of the step as it had been set back by.
// A step that nobody measured may be time that passed while all nodes were stopped. It is
// taken for a return if it makes up for a whole step back.
// From Level5 no measured step ages a key, since the clocks may as well be wrong in going forward.
func (tx *Tx) ResetClock(unixMilli, step int64) {
	tx.mustBeWritable()
	reached := tx.partition.state.OwnTime
	if step != 0 { // the old clock ran on while the partition was idle
		reached = max(reached, unixMilli-step+tx.SetBack)
	}
	moved, least := unixMilli+tx.SetBack-reached, cmp.Or(tx.Settings.LeastSetBack, max(tx.SetBack, 0))
	undoesParts := tx.Settings.Level >= sincePartialReturns
	switch {
	case moved < -stampSlack:
		tx.OwnTime, tx.SetBack, least = reached, reached-unixMilli, min(cmp.Or(least, -moved), -moved)
	case tx.Settings.Level >= sinceStepsAgeNoKey && step != 0 && unixMilli > reached+stampSlack:
		tx.OwnTime, tx.SetBack = reached, reached-unixMilli
	case step == 0 && tx.SetBack < 0: // the time has truly passed, on the line as it is
	case unixMilli >= reached-stampSlack:
		tx.OwnTime, tx.SetBack = max(reached, unixMilli), 0
	case undoesParts && moved > 0 && (step > 0 || moved >= least-stampSlack):
		tx.OwnTime, tx.SetBack = reached, reached-unixMilli
	}
	if undoesParts {
		tx.Settings.LeastSetBack = max(min(least, tx.SetBack), 0)
	}
}
