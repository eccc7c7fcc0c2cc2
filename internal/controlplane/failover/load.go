package failover

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file turns the nodes' reports into figures that are steady enough to plan by.

const (
	// loadInertia makes a report count for this fraction of a load.
	loadInertia = 4
	// A busy partition that falls quiet keeps its load for a while: firstCooling, and twice as long after
	// each relapse within relapseMemory. So load that comes and goes soon stops moving primaries.
	firstCooling   = 5 * time.Second
	longestCooling = 10 * time.Minute
	relapseMemory  = 30 * time.Minute
	// A hot partition looks for roomier machines once it has been busy for steadyAfter, and is copied for that once in roomPause.
	steadyAfter = 6 * time.Second
	roomPause   = time.Minute
	// newsDelay lets the news of many partitions share one plan.
	newsDelay = 500 * time.Millisecond
)

// size is what is known of a partition's data and load.
type size struct {
	bytes, ops, needsMemory int64
	// average smooths the reports of ops. As an integer it would never fall below loadInertia.
	average float64
	heard   bool

	// It has been busy from busySince, and was last seen so at busyAt. Both are zero if it is not.
	busySince, busyAt time.Time
	cooledAt          time.Time
	cooling           time.Duration
	copiedAt          time.Time // when the balancer last gave it a new replica
	// fledAt is when it last moved to roomier machines, and nextPatience how long the next such move must be wanted.
	fledAt       time.Time
	nextPatience time.Duration
}

func (d *Director) hearSizes(from clustermap.Member, usage []control.PartitionUsage) {
	for _, u := range usage {
		p := d.state.partition(u.Partition)
		if p == nil || p.Primary() != from {
			continue
		}
		s := &d.sizes[p.ID]
		wasSteady, wasCramped := s.steady(), d.cramped(p)
		cooled := s.hearLoad(d.now, int64(u.OpsPerSecond))
		s.bytes, s.needsMemory = u.Bytes, u.NeedsMemory
		if cooled || !wasSteady && s.steady() || !wasCramped && d.cramped(p) {
			d.surveyWithin(newsDelay)
		}
	}
}

func (d *Director) surveyWithin(delay time.Duration) {
	if soon := d.now.Add(delay); soon.Before(d.nextSurvey) {
		d.nextSurvey = soon
	}
}

func (d *Director) meanOps() (mean int64) {
	for _, s := range d.sizes {
		mean += s.ops
	}
	return mean / int64(len(d.sizes))
}

func (s *size) steady() bool { return s.busyAt.Sub(s.busySince) >= steadyAfter }

func (d *Director) cramped(p *clustermap.Partition) bool {
	for _, replica := range p.Replicas {
		if placement.Cramps(d.sizes[p.ID].needsMemory, d.state.Map.Node(replica.Node)) {
			return true
		}
	}
	return false
}

// hearLoad reports whether a busy partition has just been found to have cooled.
func (s *size) hearLoad(now time.Time, ops int64) (cooled bool) {
	lull := !s.busyAt.IsZero() && ops < s.ops/4
	switch {
	case !s.heard:
		s.heard, s.average = true, float64(ops)
	case !lull:
		s.average += (float64(ops) - s.average) / loadInertia
	case now.Sub(s.busyAt) < s.cooling:
		return false
	default:
		s.average, s.cooledAt = float64(ops), now
	}
	s.ops = int64(math.Round(s.average))
	if !placement.Hot(s.ops, 0) {
		// Load that has ended counts for nothing at once, or a bulk load would still move primaries half a minute later.
		s.ops = min(s.ops, 2*ops)
		s.busySince, s.busyAt = time.Time{}, time.Time{}
		return lull
	}
	if s.busySince.IsZero() {
		s.busySince, s.cooling = now, min(2*s.cooling, longestCooling)
		if now.Sub(s.cooledAt) > relapseMemory {
			s.cooling = firstCooling
		}
	}
	s.busyAt = now
	return lull
}

func (w *nodeWatch) hearCPU(cpu control.CPU) {
	if w.cpu == (control.CPU{}) {
		w.cpu = cpu
	}
	w.cpu.Used += (cpu.Used - w.cpu.Used) / loadInertia
	w.cpu.Spun += (cpu.Spun - w.cpu.Spun) / loadInertia
	w.cpu.Idle += (cpu.Idle - w.cpu.Idle) / loadInertia
}
