package serve

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The map cannot show that a primary is alive and yet answers nobody, as while it replays its log or runs one
// long call. So each primary times that itself, for its node to report.

// A stall is a stretch of time in which a primary has had work, and has finished none.
type stall struct {
	since   time.Duration
	ongoing bool
	// applied and served are as they were when it began.
	applied clustermap.Seq
	served  uint64
}

// watchForStall runs in each sweep. A primary that does not serve yet counts as stalled even while it applies entries.
func (r *partition) watchForStall() {
	s := &r.stall
	due := r.Config().Phase == clustermap.Active && r.Config().Leader == r.host.Self() && !r.host.Closed()
	switch {
	case !due || r.Serving() && r.running == nil && r.Applied() >= r.End().Seq:
		*s = stall{}
	case !s.ongoing || r.Serving() && (s.applied != r.Applied() || s.served != r.shedder.pressure.Served):
		*s = stall{since: r.host.now, ongoing: true, applied: r.Applied(), served: r.shedder.pressure.Served}
	}
}

// stalledFor returns how long the present stall has lasted, or zero if it is not worth reporting. A promotion is allowed
// one sweep, and a single call nearly as long as other requests can be held.
func (r *partition) stalledFor() time.Duration {
	lasted, tuning := r.host.now-r.stall.since, &r.host.tuning
	moved := r.stall.applied != r.Applied() || r.stall.served != r.shedder.pressure.Served
	if !r.stall.ongoing || lasted < tuning.Sweep || r.Serving() && (moved || lasted < tuning.Hold-tuning.Sweep) {
		return 0
	}
	return lasted
}
