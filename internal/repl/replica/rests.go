package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A backup applies a cheap entry much faster than its primary serves it, and so catches up under any load of those.
// A costly entry takes both equally long. So while a replica is unready, a node runs costly entries for only a part
// of the time. Only the kinds of write that have been costly wait, and for a bounded time, however slow the replica is.

const (
	// costlyEntry is about ten times what serving a request adds to applying it.
	costlyEntry = 100 * time.Microsecond
	// Costly entries get one part in costlyDivisor of the time.
	costlyDivisor = 4
	// A kind of write waits once it has taken leastCostlyWork, and one part in minorDivisor of what the costliest has.
	leastCostlyWork, minorDivisor = 50 * time.Millisecond, 8
)

// rests is the account of all a node's primaries, since a backup's node has one core for all that it must catch up with.
type rests struct {
	// until is when the costly entries so far will have had only their part of the time.
	until time.Duration
	// chargedTo is when the last entry that paused ended. The time in which several ran counts once.
	chargedTo time.Duration
	// byKind has the work since until last passed, and most the highest repeated work there.
	byKind map[writeKind]costlyWork
	most   time.Duration
}

// A writeKind is a command in a partition. All its blocks are one kind, without a spec.
type writeKind struct {
	partition clustermap.PartitionID
	spec      *command.Spec
}

type costlyWork struct{ total, longest time.Duration }

// repeated leaves out the longest entry, since a single one keeps no replica behind.
func (w costlyWork) repeated() time.Duration { return w.total - w.longest }

func (r *replica) kindOf(c *call.Call) writeKind {
	if c.Step != nil || len(c.Commands) != 1 {
		return writeKind{partition: r.id}
	}
	return writeKind{r.id, c.Commands[0].Spec}
}

// awaitsReadiness reports whether a leader has a replica that a lull could make ready.
func (r *replica) awaitsReadiness() bool {
	return !r.readiness.ready || r.lead.hasFollowers(1, func(f *follower) bool {
		return f.unready && f.state == streaming && !f.peer.silent && f.panickedAt == 0
	})
}

// noteEntryTime follows the applying of an entry.
func (r *replica) noteEntryTime(c *runningCall) {
	h, s := r.host, &r.host.rests
	took := c.took()
	r.replayTime += took
	if took <= costlyEntry || r.lead == nil || !isCommand(c.call) || !r.awaitsReadiness() {
		return
	}
	began, charged := h.now-took, took
	if began >= s.until {
		s.byKind, s.most = nil, 0
	}
	if c.pausedFor > 0 {
		charged, s.chargedTo = min(took, h.now-s.chargedTo), h.now
	}
	s.until = max(s.until, began) + costlyDivisor*charged
	s.addWork(r.kindOf(c.call), took)
}

func (s *rests) addWork(kind writeKind, took time.Duration) {
	if s.byKind == nil {
		s.byKind = map[writeKind]costlyWork{}
	}
	work := s.byKind[kind]
	work = costlyWork{work.total + took, max(work.longest, took)}
	s.byKind[kind], s.most = work, max(s.most, work.repeated())
}

// restsFrom reports whether a prepared write must wait for a replica to catch up.
func (r *replica) restsFrom(p *pending) bool {
	s := &r.host.rests
	return r.host.now < s.until && s.most >= leastCostlyWork && isCommand(p.Call) && !settles(p.Request) &&
		s.byKind[r.kindOf(p.Call)].repeated() >= max(leastCostlyWork, s.most/minorDivisor) && r.awaitsReadiness()
}
