package vitals

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A round trip includes about this many turns of the node at each end, which are load and not delay.
	turnsPerTrip = 3
	// Counts of packets fade by this factor each period, so they cover about a second.
	packetFading = 0.9
	// Loss is worked out as if one packet fewer had been lost and extraPackets more sent, so that a few prove nothing.
	extraPackets = 50
	// A silence of outageAfter outlasts two of TCP's retransmissions, so the link was down rather than poor.
	// What that lost is resent, counted and told within outagePeriods of its end.
	outageAfter   = 500 * time.Millisecond
	outagePeriods = 3
)

// A Link is what a node knows of one peer, and of the path to it.
type Link struct {
	// Machine is the peer's. Distant says that it is in another zone, so that the path may be long by design.
	Machine string
	Distant bool

	heard             Pulse
	heardAt, pulsedAt time.Duration

	// The quickest round trips of this period and of all time are zero until there is one.
	quickest, quickestEver time.Duration
	delay                  time.Duration

	// outward counts all that was sent. The peer is told only of the periods without probes, or it would seem to have losses of its own.
	outward, told Packets
	// inward is the peer's count, and counted that of both directions, up to the last period.
	inward, counted Packets
	recent          traffic
	// pulsed says that the peer was heard in this period. excused is how many more periods belong to an outage.
	pulsed  bool
	excused int

	idle, probed bool
	// queueing is how many more periods must show no queue on the path, before it is probed.
	queueing int
	// soundAt is when the peer last reported no loss.
	probedAt, soundAt time.Duration
}

// traffic is what has lately crossed a path, in both directions.
type traffic struct {
	sent, lost float64
	losing     bool // a packet was lost in the last period
}

// Hear takes the peer's pulse.
func (l *Link) Hear(now time.Duration, pulse *Pulse) {
	if pulse.Sent <= l.heard.Sent {
		return // it was overtaken, or repeated
	}
	if l.heard.Sent != 0 && now-l.heardAt >= outageAfter {
		l.excused = outagePeriods
	}
	l.heard, l.heardAt, l.pulsed = *pulse, now, true
	if trip := max(now-pulse.Echo, 1); pulse.Echo != 0 {
		l.quickest = min(cmp.Or(l.quickest, trip), trip)
		l.quickestEver = min(cmp.Or(l.quickestEver, trip), trip)
	}
}

// Count adds packets that this node has sent to the peer.
func (l *Link) Count(packets Packets) {
	l.outward = l.outward.plus(packets)
	if !l.probed {
		l.told = l.told.plus(packets)
	}
}

// Condition returns what the peer last said of itself.
func (l *Link) Condition() Condition { return l.heard.Condition }

func (l *Link) isFresh(now time.Duration) bool {
	return l.heard.Sent != 0 && now-l.heardAt <= staleAfter
}

// endPeriod goes by the quickest round trip, which a busy moment at either end does not lengthen.
func (l *Link) endPeriod(ownTurn time.Duration) {
	excused := turnsPerTrip * (ownTurn + l.heard.Turn)
	if l.Distant {
		excused += l.quickestEver
	}
	// A period without a round trip shows nothing, so one late pulse counts only once.
	l.delay = unmeasured
	if l.quickest != 0 {
		l.delay = max(l.quickest-excused, 0)
		l.noteQueue()
	}
	l.quickest = 0

	l.idle = l.heard.Packets.Sent-l.inward.Sent <= idlePackets
	l.inward, l.probed = l.heard.Packets, false
	l.countTraffic()
}

// countTraffic leaves out what an outage loses. A node would otherwise seem to have a poor network during a cut and
// after it, and its peers would then be slow to notice its death.
func (l *Link) countTraffic() {
	total := l.outward.plus(l.inward)
	switch {
	case l.excused > 0:
		l.counted = total
		l.excused--
	case !l.pulsed:
		total = l.counted // until it is known how long the silence lasts
	}
	l.pulsed = false
	l.recent.sent = packetFading*l.recent.sent + float64(total.Sent-l.counted.Sent)
	l.recent.lost = packetFading*l.recent.lost + float64(total.Lost-l.counted.Lost)
	l.recent.losing, l.counted = total.Lost > l.counted.Lost, total
}

// A path is all the links to one machine.
type path struct {
	machine string
	delay   time.Duration
	traffic
}

// networkLevels describes the node's own connection. One bad path looks the same from both
// its ends, so only what the paths to several machines have in common is laid to this node.
func networkLevels(links []*Link) (delay, loss float64) {
	paths := pathsOf(links)
	if len(paths) < leastPeers {
		return unmeasured, unmeasured
	}
	return commonDelay(paths), commonLoss(paths)
}

func pathsOf(links []*Link) (paths []path) {
	for _, link := range links {
		i := slices.IndexFunc(paths, func(p path) bool { return p.machine == link.Machine })
		if i < 0 {
			i, paths = len(paths), append(paths, path{machine: link.Machine, delay: unmeasured})
		}
		p := &paths[i]
		if p.delay == unmeasured || link.delay != unmeasured && link.delay < p.delay {
			p.delay = link.delay
		}
		p.add(link.recent)
	}
	return paths
}

func (t *traffic) add(other traffic) {
	t.sent += other.sent
	t.lost += other.lost
	t.losing = t.losing || other.losing
}

func (t *traffic) loss() float64 { return max(t.lost-1, 0) / (t.sent + extraPackets) }

// commonDelay returns the delay that over half of the paths have reached.
func commonDelay(paths []path) float64 {
	var delays []time.Duration
	for _, p := range paths {
		if p.delay != unmeasured {
			delays = append(delays, p.delay)
		}
	}
	if len(delays) < max(leastPeers, len(paths)/2+1) {
		return unmeasured
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2].Seconds()
}

// commonLoss pools the paths, since most carry too few packets to judge, but leaves out the
// worst quarter. Losses that have ended are not measured again while they fade.
func commonLoss(paths []path) float64 {
	slices.SortFunc(paths, func(a, b path) int { return cmp.Compare(b.lost, a.lost) })
	var pooled traffic
	for _, p := range paths[(len(paths)+3)/4:] {
		pooled.add(p.traffic)
	}
	level := pooled.loss()
	if isLossy(level) && !slices.ContainsFunc(paths, func(p path) bool { return p.losing }) {
		return unmeasured
	}
	return level
}
