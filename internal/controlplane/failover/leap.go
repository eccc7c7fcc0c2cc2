package failover

import "lanternfall.example/tallow/internal/proto/clustermap"

// Only the time outlasts the loss or rollback of every folder. So numbers that must pass those of a forgotten history
// rise with it: of two leaps from one map, the later goes further.

// date counts seconds from 2020 to 2088, which leaves half of a generation's epochs for failovers and gaps.
func date(unixSeconds int64) uint32 {
	const firstSecond, seconds = 1_600_000_000, 1 << 31
	return uint32(max(unixSeconds-firstSecond, 0) % seconds)
}

// leap returns a version or an epoch beyond any that has followed from, which includes the time up to dated. It also returns
// the date that the result includes, so that all the leaps of one history together add each second once.
func leap[Number ~uint64](m *clustermap.Map, from Number, dated uint32, unixSeconds int64) (Number, uint32) {
	if leapsWithoutTime(m.Level) {
		return from + rebuildGap, 0
	}
	now := max(date(unixSeconds), dated)
	return from + rebuildGap + Number(now-dated), now
}
