package sim

import (
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// FirstStandbySeed begins the seeds in which the cluster follows a scripted source, and is promoted.
// Whatever the faults, each partition must then go on from the source's history up to one and the same cut.
const FirstStandbySeed = 2 * FirstHomeSeed

const (
	instantAdvanced   Event = "instant advanced"
	holderDiscarded   Event = "holder of the instant discarded"
	promotedInTrouble Event = "promoted during faults"
	tailCutOff        Event = "promoted with entries past the instant"
)

// standbyRun is the state of such a run.
type standbyRun struct {
	source *source
	// pair is set in place of that if the other cluster is a whole one too.
	pair *pair
	// promoted is the instant of the last promotion that a node has acted on, and promotion its generation.
	promoted  *clustermap.Cut
	promotion uint32
}

func (p *plan) allowStandby() {
	p.disaster = false
	p.faults = slices.DeleteFunc(p.faults, func(f fault) bool { return !f.suits(p) })
	p.faults = append(p.faults, slices.Repeat([]fault{{"fault: source cut off", (*world).cutSource, always}}, 1+len(p.faults)/3)...)
}

func (w *world) followAndPromote() {
	w.source, w.striking = w.startSource(), true
	for _, h := range w.histories {
		h.rewrite(1<<32 - 1) // nothing is asked of its own entries
	}
	w.copyDisks()
	operator, promotes := &process{turn: func(event func()) { event() }}, false
	w.repeat(operator, 50*time.Millisecond, func() { w.giveNextOrder(promotes) })
	w.repeat(operator, pollInterval, w.checkInstantIsKept)
	if w.chance(0.5) {
		w.awaitInstant()
	}
	w.after(w.upTo(w.plan.faultGap), w.keepStriking)
	w.pass(w.plan.length)
	if w.maps.latest.Standby.Instant == nil || w.chance(0.3) {
		w.heal()
		w.awaitInstant()
		w.await(w.unsettled)
	} else {
		w.saw(promotedInTrouble)
	}
	promotes = true
	w.keepLoad()
	w.pass(w.plan.length / 2)
	w.heal()
	w.await(func() string {
		if len(w.forgetful) > 0 && w.now-w.healedAt > patience/2 && w.chance(0.05) { // the instant's last holder may have lost its disk
			w.forceStuckPartitions()
		}
		return unless(w.promoted != nil && w.maps.latest.Standby.Role == clustermap.Serves && w.maps.latest.Standby.Term > 0, "the promotion never ends")
	})
}

// giveNextOrder does as `tallow standby` would, run again and again.
func (w *world) giveNextOrder(promotes bool) {
	switch m := w.maps.latest; {
	case m.Standby.Role == clustermap.Follows && promotes && m.Standby.Instant != nil:
		w.order(failover.Order{Standby: &failover.StandbyOrder{Promote: &failover.Promote{Began: m.Standby.Began}}})
	case m.Standby.Changed != 0:
	case m.Restore.UnderWay():
		w.order(failover.Order{Standby: &failover.StandbyOrder{Follow: &failover.Follow{Source: w.source.summary(), Closed: m.Restore.Attempt}}})
	default:
		w.order(failover.Order{Restore: &failover.RestoreStep{To: clustermap.Restore{Attempt: 1, Step: 1}}})
	}
}

func (w *world) awaitInstant() {
	since := w.wallClock().UnixMilli()
	w.await(func() string {
		instant := w.maps.latest.Standby.Instant
		return unless(instant != nil && instant.Time > since, "the standby gets no new instant")
	})
}

// hasOwnData reports whether a standby's folder has data from before it followed. A real node refuses that beside a later log,
// by the stamps of its flushes, which the simulated disks lack.
func (w *world) hasOwnData(d *disk) bool {
	return w.source != nil && slices.ContainsFunc(w.partitionIDs(), func(p clustermap.PartitionID) bool {
		return d.data[p].applied.Epoch.Generation() == 0 && !w.source.logs[p].hasLedTo(&d.data[p])
	})
}

// canReturnTo reports whether a restart would find exactly so much of a partition, or could cut its log back to that.
func (d *disk) canReturnTo(p clustermap.PartitionID, end clustermap.Position) bool {
	return d.data[p].applied.Seq <= end.Seq && d.holds(p, end)
}

// holdersOf counts the nodes of which some folder, even one that a fault has taken away, holds an end.
func (w *world) holdersOf(p clustermap.PartitionID, end clustermap.Position) (holders int) {
	for _, inst := range w.instances {
		if slices.ContainsFunc(w.processes, func(n *node) bool { return n.instance == inst && n.disk.canReturnTo(p, end) }) {
			holders++
		}
	}
	return holders
}

// standbyChanged checks S3, unless a fault may have taken a copy since its node last spoke.
func (w *world) standbyChanged(before, next *clustermap.Map) {
	old, instant := before.Standby.Instant, next.Standby.Instant
	if instant == nil || next.Standby.Role != clustermap.Follows {
		return
	}
	isNew := old == nil || old.Time != instant.Time
	for i, p := range next.Partitions {
		holders := w.holdersOf(p.ID, instant.Ends[i])
		if isNew && len(w.forgetful) == 0 && !w.historyLost && holders < min(p.Majority(), before.Partitions[i].Majority()) {
			w.fail(undurableCommit, "%v is the instant of partition %d, and only %d nodes hold it", instant.Ends[i], i, holders)
		}
		for _, replica := range p.Replicas {
			if was, _ := before.Partitions[i].Replica(replica.Node); replica.Discard && !was.Discard && w.instanceOf(replica.Node).folder.canReturnTo(p.ID, instant.Ends[i]) {
				w.saw(holderDiscarded)
			}
		}
	}
	if isNew {
		w.saw(instantAdvanced)
	}
}

// checkInstantIsKept checks S2 and S4.
func (w *world) checkInstantIsKept() {
	standby := &w.maps.latest.Standby
	if standby.Role != clustermap.Follows || standby.Instant == nil || len(w.forgetful) > 0 || w.historyLost {
		return
	}
	for _, p := range w.partitionIDs() {
		if end := standby.Instant.Ends[p]; w.holdersOf(p, end) == 0 {
			w.fail(lostWrite, "%v is the instant of partition %d, and no node holds it any more", end, p)
		}
	}
}

// notePromotion is told of each map that a node acts on.
func (n *node) notePromotion(next *clustermap.Map) {
	if next.Standby.Role == clustermap.Promoting && n.pair != nil && n.world == n.pair.standby {
		n.pair.expect(next)
	}
	if next.Standby.Role != clustermap.Promoting || n.source == nil || n.promoted != nil && n.promoted.Time == next.Standby.Instant.Time {
		return
	}
	if n.promoted != nil && !n.historyLost {
		n.fail(mapForked, "the standby is promoted to two instants")
	}
	n.promoted, n.promotion = next.Standby.Instant, next.Standby.Promotion.Generation
	if !slices.ContainsFunc(n.source.cuts, func(cut *clustermap.Cut) bool {
		return cut.Time == n.promoted.Time && slices.Equal(cut.Ends, n.promoted.Ends)
	}) {
		n.fail(lostWrite, "the standby is promoted to %v, which is no cut of its source", n.promoted.Ends)
	}
	for _, p := range n.partitionIDs() {
		if status, held := n.host.Status(p); held && n.promoted.Ends[p].Less(status.End) {
			n.saw(tailCutOff)
		}
	}
}

// checkLineage requires, before an entry is applied, that the data is the source's. A promotion's first entry must follow the instant (S5).
func (s *store) checkLineage(p clustermap.PartitionID, entry *call.Entry) {
	data := &s.partitions[p]
	if s.source == nil || s.clusterMap.Standby.Emptied == 0 || data.applied.Epoch.Generation() > 0 {
		return
	}
	var flaw string
	switch {
	case !s.source.logs[p].hasLedTo(&data.partitionData):
		flaw = "that is not the source's data"
	case entry.Epoch.Generation() > 0 && entry.Epoch.Generation() == s.promotion && data.applied != s.promoted.Ends[p]:
		flaw = fmt.Sprintf("the instant is %v", s.promoted.Ends[p])
	default:
		return
	}
	s.fail(lostWrite, "%v applies %v to partition %d after %v, and %s", s.self, entry.Position, p, data.applied, flaw)
}
