package vitals

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Evidence for a sign is time: periods in which it stood out, less those in which it did not.
const (
	// From ailingFrom on, peers avoid the node where that costs nothing. From limpingFrom on, it limps until the evidence is gone.
	ailingFrom   = 2 * Period
	limpingFrom  = 5 * Period
	mostEvidence = 10 * Period
	// One period adds this much at most, so that a single long pause is no limp.
	mostPerPeriod = 2 * Period
	// Evidence fades this many times slower through periods that show nothing.
	blindFading = 5
	// A handover has a cost too, so a limp must also have done leastHarm: its time, weighted by how many times its limit the excess was.
	// A grave one has that with its evidence. One that is a third over its limit takes 2 s, and most of those end sooner.
	leastHarm = 7 * Period
	// Where the peers are slow too, the limit is high, and an excess of graveMargins times the sign's margin weighs as much.
	graveMargins = 4
)

const (
	// Peers are told a level that rises at once and falls by this factor each period. They
	// compare themselves with a node's recent worst, since trouble that all share comes in turns.
	peakFading = 0.8
	// staleAfter is how long a level, or a peer's word, stands without being renewed.
	staleAfter = 2 * time.Second
	// leastPeers is how many others a node needs in order to tell that it is the odd one.
	leastPeers = 2
)

// A Monitor judges one node. Its zero value is ready.
type Monitor struct {
	// HasLevel7 says that the peers can read all of a Pulse.
	HasLevel7 bool

	evidence, harm [signs]time.Duration
	limps          [signs]bool

	peaks      Levels
	measuredAt [signs]time.Duration
	turn       time.Duration

	crowd  crowd
	trials trials
	// probeEvery is the spacing of probes on each idle link, or zero if none are wanted.
	probeEvery time.Duration
}

// Examine takes a period's sample, and the links to the node's peers on other machines.
func (m *Monitor) Examine(now time.Duration, sample Sample, links []*Link) {
	m.turn = sample.Turn
	var live []*Link
	for _, link := range links {
		link.endPeriod(sample.Turn)
		if link.isFresh(now) {
			live = append(live, link)
		}
	}
	m.crowd.observe(sample, live)
	levels := sample.levels(live, m.Crowding())
	levels[Withheld] = m.trials.observe(now, sample, live, m.limps[Withheld])
	for i, level := range levels {
		sign := Sign(i)
		usual, known := usualLevel(live, sign)
		limit, limped := limits[sign], m.limps[sign]
		most := limit.over(broken.If("a node that limps is not compared with its peers", 0, usual))
		standsOut, harms := level > most, sample.harms(sign) && (sign != Withheld || m.trials.isSaturated() || limped)
		switch {
		case level == unmeasured || !known || standsOut && !harms:
			m.weigh(sign, -sample.Length/blindFading)
		case standsOut:
			excess := (level - most) / min(most, graveMargins*limit.margin)
			m.harm[sign] = min(m.harm[sign]+time.Duration(excess*float64(min(sample.Length, mostPerPeriod))), leastHarm)
			m.weigh(sign, min(sample.Length, mostPerPeriod))
		default:
			m.weigh(sign, -sample.Length)
		}
		if sample.Flooded && limit.bar == clustermap.PoorNetwork && !limped {
			// Its clients have filled its network, and would fill the next primary's. Its peers must still be patient with it.
			m.evidence[sign], m.limps[sign] = min(m.evidence[sign], limpingFrom-Period), false
		}
		if level != unmeasured {
			m.peaks[sign], m.measuredAt[sign] = max(level, peakFading*m.peaks[sign]), now
		}
	}
	m.planProbes(now, sample, live)
}

func (m *Monitor) weigh(sign Sign, change time.Duration) {
	evidence := min(max(m.evidence[sign]+change, 0), mostEvidence)
	if m.evidence[sign] = evidence; evidence == 0 {
		m.harm[sign] = 0
	}
	m.limps[sign] = evidence >= limpingFrom && m.harm[sign] == leastHarm || m.limps[sign] && evidence > 0
}

// usualLevel returns the median of the peers' levels, or the higher of the two in the middle.
func usualLevel(links []*Link, sign Sign) (level float64, known bool) {
	var levels []float64
	for _, link := range links {
		if level := link.heard.Levels[sign]; level != unmeasured {
			levels = append(levels, level)
		}
	}
	if len(levels) < leastPeers {
		return 0, false
	}
	slices.Sort(levels)
	return levels[len(levels)/2], true
}

// Limp returns why the node should lead nothing, if it limps.
func (m *Monitor) Limp() clustermap.Bar {
	if sign := slices.Index(m.limps[:], true); sign >= 0 {
		return limits[sign].bar
	}
	return clustermap.NoBar
}

// IsClearlyBetter reports whether the peer of a link is well, and would be free of what this node limps for. An idle peer may be
// as slow and not limp, since it keeps nobody waiting.
func (m *Monitor) IsClearlyBetter(link *Link) bool {
	for sign, limps := range m.limps {
		switch theirs := link.heard.Levels[sign]; {
		case !limps, theirs == unmeasured && Sign(sign) != Withheld: // without a trial, it has no processor to spare
		case theirs == unmeasured, m.peaks[sign] <= limits[sign].over(theirs):
			return false
		}
	}
	return link.Condition() == Well
}

// Condition returns what the node tells its peers.
func (m *Monitor) Condition() Condition {
	condition := Well
	for sign, evidence := range m.evidence {
		if evidence < ailingFrom && !m.limps[sign] {
			continue
		}
		if limits[sign].bar == clustermap.PoorNetwork {
			return Congested
		}
		condition = Ailing
	}
	return condition
}

// Levels returns what peers are told: the recent worst of each sign, or a negative number if it has not been measured lately.
func (m *Monitor) Levels(now time.Duration) Levels {
	levels := m.peaks
	for sign, at := range m.measuredAt {
		if at == 0 || now-at > staleAfter {
			levels[sign] = unmeasured
		}
	}
	return levels
}
