package sim

import (
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
)

// FirstPairSeed begins the seeds in which two whole clusters go through switches, disasters and failbacks. Each promotion must go on
// from exactly the other's data at the instant, a switch must keep every acknowledged write, and a standby that is called promotable must come to serve.
const FirstPairSeed = 2 * FirstStandbySeed

const (
	regionsSwitched    Event = "regions switched"
	regionReplaced     Event = "source replaced"
	oldSourceRecovered Event = "old source recovered"
	standbyRefilled    Event = "standby restarted with two empty disks"
	failbackCalledOff  Event = "failback called off"
)

// A pair is two worlds with one scheduler, and the link between them. This file has the link, and switches.go the operator.
type pair struct {
	*scheduler
	source, standby *world
	isCut           bool
	// digests has what each cluster's own entries have made of its data.
	digests map[ownEntry]uint64
	// expected has the data from which each promotion must go on.
	expected map[promotionOf]commit
}

type ownEntry struct {
	of *world
	clustermap.LogPosition
}

type promotionOf struct {
	of         *world
	partition  clustermap.PartitionID
	generation uint32
}

// pairFaults lose no data. The operator's rounds add those that do.
var pairFaults = []Event{
	"fault: node crash", "fault: node pause", "fault: power cut", "fault: disk stall", "fault: isolation", "fault: laggard", "fault: late news",
	"fault: bad weather", "fault: controller crash", "fault: controller pause", "order: move", "order: failover",
}

func (p *plan) allowPair() {
	p.disaster, p.amnesia = false, false
	// The load never ends, so replicas that are behind must be able to outrun it.
	p.tuning.ChunkBytes, p.tuning.WindowBytes, p.burstGap = 1<<16, 1<<20, 150*time.Millisecond
	p.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(pairFaults, f.name) })
}

// startPair boots a second cluster beside one that runs.
func (w *world) startPair() *pair {
	other := newWorld(w.seed, w.coverage, w.trace)
	other.scheduler = w.scheduler
	p := &pair{scheduler: w.scheduler, source: w, standby: other, digests: map[ownEntry]uint64{}, expected: map[promotionOf]commit{}}
	other.boot()
	w.pair, other.pair = p, p
	liaison := &process{turn: func(event func()) { event() }}
	w.repeat(liaison, 100*time.Millisecond, func() {
		p.liaise(w)
		p.liaise(other)
	})
	return p
}

func (p *pair) other(w *world) *world {
	if w == p.source {
		return p.standby
	}
	return p.source
}

// liaise does for a cluster's leading controller what its liaison does.
func (p *pair) liaise(w *world) {
	if p.isCut {
		return
	}
	theirs := p.other(w).maps.latest
	for _, old := range failover.OwedNotices(w.maps.latest) {
		p.other(w).ask(failover.Notice(w.maps.latest, old), func(view *controller.View) {
			if standby := view.Map.Standby; standby != nil && !standby.Role.ServesClients() {
				w.tellLeader(func(c *member) { c.core.Director().HearNotice(old.Cluster, nil) })
			}
		})
	}
	if w.maps.latest.Standby.Role != clustermap.Follows {
		return
	}
	source, cut := failover.SourceMapOf(theirs), p.other(w).takeCut()
	w.tellLeader(func(c *member) {
		if c.core.Map().Standby.Role != clustermap.Follows {
			return
		}
		if c.core.Director().HearSource(source, nil); cut != nil {
			now := c.core.Time()
			c.core.Director().HearCut(cut, source, control.Period{From: now - time.Second.Milliseconds(), To: now}, nil)
		}
	})
}

func (w *world) tellLeader(news func(*member)) {
	for _, seat := range w.seats {
		if c := seat.member; c.role == controller.Leader && c.pauses == 0 {
			w.post(&c.process, 0, func() {
				if c.core.Director() != nil {
					news(c)
				}
			})
		}
	}
}

// primaryOf returns nil unless a partition has one that runs, and knows the cluster's role.
func (w *world) primaryOf(id clustermap.PartitionID) *node {
	m := w.maps.latest
	if p := m.Partitions[id]; p.Phase == clustermap.Active {
		if n := w.members[p.Leader]; n != nil && !n.dead && n.pauses == 0 && n.clusterMap.Version >= max(p.Changed, m.Standby.Began) {
			return n
		}
	}
	return nil
}

// takeCut needs no holds, since no time passes in it. It returns nil if a partition gives no end.
func (w *world) takeCut() *clustermap.Cut {
	m := w.maps.latest
	cut := &clustermap.Cut{Time: w.wallClock().UnixMilli(), Stepped: m.LoggedClock().Stepped}
	if m.Standby.Role == clustermap.Yielding {
		cut.Yield = m.Standby.Changed
	}
	for _, id := range w.partitionIDs() {
		n := w.primaryOf(id)
		if n == nil {
			return nil
		}
		ends := n.host.Ends().Positions()
		i := slices.IndexFunc(ends, func(end clustermap.LogPosition) bool { return end.Partition == id })
		if i < 0 {
			return nil
		}
		cut.Ends = append(cut.Ends, ends[i].Position)
	}
	return cut
}

// pull does for one node what its puller does, and for the other cluster's primaries what they do for it.
func (p *pair) pull(n *node) {
	began := n.clusterMap.Standby.Began
	deliver := func(take func()) {
		n.background(func() {
			if n.clusterMap.Standby.Began == began {
				take()
			}
		})
	}
	for _, id := range n.partitionIDs() {
		r, primary := n.host.Replica(id), p.other(n.world).primaryOf(id)
		if p.isCut || r == nil || primary == nil || r.Need() == replica.NeedsNothing {
			continue
		}
		need, after := r.Need(), clustermap.LogPosition{Partition: id, Position: r.End()}
		p.post(&primary.process, 0, func() {
			tap, data := primary.host.Tap(uint64(n.instance.index)), primary.store.partitions[id]
			if need == replica.NeedsBase {
				if !data.replacing && data.applied.Seq > 0 {
					tap.Keep(clustermap.LogPosition{Partition: id, Position: data.applied})
					deliver(func() {
						n.host.TakeBase(id, snapshot{&transfer{receiver: n, partition: id}, data.partitionData}, func() {})
					})
				}
				return
			}
			tap.Keep(after)
			if _, lost := tap.Unread(after); lost {
				deliver(func() { n.host.TakePulled(after, nil, func() {}) })
			}
			tap.Read(after, func(entries []call.Entry) {
				if entries = slices.Clone(entries); len(entries) > 0 {
					deliver(func() { n.host.TakePulled(after, entries, func() {}) })
				}
			})
		})
	}
}

// noteApplied is told of each entry that a replica has applied, with the data before and after it.
func (p *pair) noteApplied(n *node, id clustermap.PartitionID, before, after partitionData) {
	if n.clusterMap.Partitions[id].Phase != clustermap.Following {
		p.digests[ownEntry{n.world, clustermap.LogPosition{Partition: id, Position: after.applied}}] = after.digest
	}
	generation := after.applied.Epoch.Generation()
	want, isPromotion := p.expected[promotionOf{n.world, id, generation}]
	if got := (commit{before.applied, before.digest}); isPromotion && before.applied.Epoch.Generation() < generation && got != want {
		n.fail(lostWrite, "%v goes on from %v of partition %d, and the source had %v at the instant", n.self, got, id, want)
	}
}

// expect notes what a standby's next promotion must go on from.
func (p *pair) expect(m *clustermap.Map) {
	for id, end := range m.Standby.Instant.Ends {
		at := clustermap.LogPosition{Partition: clustermap.PartitionID(id), Position: end}
		if digest, isApplied := p.digests[ownEntry{p.source, at}]; isApplied {
			p.expected[promotionOf{p.standby, at.Partition, m.Standby.Promotion.Generation}] = commit{end, digest}
		}
	}
}

func (p *pair) String() string {
	return fmt.Sprintf("source %+v, standby %+v", p.source.maps.latest.Standby, p.standby.maps.latest.Standby)
}
