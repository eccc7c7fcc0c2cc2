package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file tells hot partitions from others. A hot one's entries are sent and synced at once, instead of waiting for
// the link's next round.

// coolAfter is how many sweeps' time a hot partition must have few writes before it is an ordinary one again.
const coolAfter = 10

// heat says whether a partition has so many writes that their wait is worth more frames and syncs.
type heat struct {
	hot bool
	// The present measurement began at since, when the log ended at end.
	since time.Duration
	end   clustermap.Seq
	// warmAt is when the rate was last at least half of Tuning.HotRate.
	warmAt time.Duration
}

// measure takes the end of the log about once a sweep.
func (t *heat) measure(now time.Duration, end clustermap.Seq, tuning *Tuning) {
	elapsed := now - t.since
	if elapsed < tuning.Sweep/2 {
		return
	}
	rate := float64(end-t.end) / elapsed.Seconds()
	t.since, t.end = now, end
	if rate >= tuning.HotRate/2 {
		t.warmAt = now
	}
	t.hot = rate >= tuning.HotRate || t.hot && now-t.warmAt < coolAfter*tuning.Sweep
}
