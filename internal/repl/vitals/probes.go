package vitals

import "time"

// A backup of one busy partition has one busy link, so it cannot tell whether it loses packets, or its primary, or both.
// When that link loses some or a peer reports loss, it sends empty frames over its idle links, and counts their losses too.

const (
	// A node sends a probe in each probeSpacing at most, over all its links.
	probeSpacing = 250 * time.Microsecond
	// It goes on for probeFor after the first sign of loss, and after that for as long as it finds loss of its own.
	probeFor = 2 * time.Second
	// A link is idle if the peer sends no more than idlePackets in a period.
	idlePackets = 10
	// Beyond heavyLoss a link is not probed. Such loss shows without, and may well be a full link, which probes would keep full.
	heavyLoss = 0.03
	// A full link with a deep queue loses little. So nor is one probed until its delay has been below fullDelay for calmPeriods.
	fullDelay, calmPeriods = 20 * time.Millisecond, 20
)

func (l *Link) noteQueue() {
	if l.queueing = max(l.queueing-1, 0); l.delay >= fullDelay {
		l.queueing = calmPeriods
	}
}

func (l *Link) mayBeFull() bool { return l.queueing > 0 || l.recent.loss() > heavyLoss }

func (m *Monitor) planProbes(now time.Duration, sample Sample, links []*Link) {
	wanted, idle := false, 0
	for _, link := range links {
		if link.idle {
			idle++
		}
	}
	for _, link := range links {
		onlyBusy := !link.idle && idle == len(links)-1
		if !isLossy(link.heard.Levels[Loss]) && (!onlyBusy || !isLossy(link.recent.loss())) {
			link.soundAt = now
		} else if now-link.soundAt <= probeFor || isLossy(m.peaks[Loss]) {
			wanted = true
		}
	}
	m.probeEvery = 0
	if wanted && sample.Logged > 0 {
		m.probeEvery = time.Duration(idle) * probeSpacing
	}
}

func isLossy(level float64) bool { return level > limits[Loss].margin }

// Probe reports whether a frame should leave over link now, if only an empty one.
func (m *Monitor) Probe(now time.Duration, link *Link) bool {
	if m.probeEvery == 0 || !link.idle || link.mayBeFull() || now-link.probedAt < m.probeEvery {
		return false
	}
	link.probedAt, link.probed = now, true
	return true
}
