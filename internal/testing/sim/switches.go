package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file is the operator of a pair, who gives the orders of `tallow standby`.

func (w *world) switchToAndFro() {
	p := w.startPair()
	p.source.keepLoad()
	p.standby.keepLoad()
	p.insist(p.standby, "a new cluster never follows", isFollowing, func(m *clustermap.Map) failover.Order {
		if !m.Restore.UnderWay() {
			return failover.Order{Restore: &failover.RestoreStep{To: clustermap.Restore{Attempt: 1, Step: 1}}}
		}
		return p.followOrder(failover.Follow{Closed: m.Restore.Attempt})
	})
	for range 2 {
		p.awaitInstant()
		p.strikeBoth()
		if w.chance(0.5) {
			p.loseSource()
		}
		if w.chance(0.3) {
			p.awaitInstant()
			p.standby.saw(standbyRefilled)
			p.standby.restartWithEmptyDisks()
		}
		p.awaitInstant()
		p.switchRegions()
	}
	// The first cluster serves again, and is the one that must recover at the end.
	if p.source != w {
		p.awaitInstant()
		p.switchRegions()
	}
	if w.chance(0.5) {
		p.loseSource()
		p.callFailbackOff()
	}
	p.other(w).heal()
}

// callFailbackOff has an old source serve on its own, with whatever it has pulled or discarded by then.
func (p *pair) callFailbackOff() {
	p.pass(p.upTo(400 * time.Millisecond))
	p.isCut = true
	if p.standby.maps.latest.Standby.Instant == nil {
		p.standby.saw(failbackCalledOff)
	}
	p.insist(p.standby, "it never serves on its own", func(m *clustermap.Map) bool { return m.Standby.Role == clustermap.Serves }, func(m *clustermap.Map) failover.Order {
		return failover.Order{Standby: &failover.StandbyOrder{Forget: &failover.Forget{Began: m.Standby.Began, AcceptsLoss: true}}}
	})
}

func isFollowing(m *clustermap.Map) bool { return m.Standby.Role == clustermap.Follows }

// insist gives an order again and again, until it has had its effect.
func (p *pair) insist(w *world, complaint string, isDone func(*clustermap.Map) bool, order func(*clustermap.Map) failover.Order) {
	w.await(func() string {
		if isDone(w.maps.latest) {
			return ""
		}
		w.order(order(w.maps.latest))
		return complaint + ": " + p.String()
	})
}

func (p *pair) followOrder(follow failover.Follow) failover.Order {
	follow.Source = failover.SourceMapOf(p.source.maps.latest)
	return failover.Order{Standby: &failover.StandbyOrder{Follow: &follow}}
}

// awaitInstant waits until the standby has a new one, and its status would call it promotable.
func (p *pair) awaitInstant() {
	p.source.await(p.source.unsettled)
	p.standby.awaitInstant()
	isPromotable := false
	p.standby.await(func() string {
		p.standby.ask(nil, func(view *controller.View) {
			isPromotable = !slices.ContainsFunc(p.standby.partitionIDs(), func(id clustermap.PartitionID) bool { return len(view.Doubts[id]) > 0 })
		})
		return unless(isPromotable, "the standby stays in doubt")
	})
}

// strikeBoth has faults in both clusters and between them, and mends all.
func (p *pair) strikeBoth() {
	both := []*world{p.source, p.standby}
	for _, w := range both {
		w.striking = true
		w.keepStriking()
	}
	p.pass(p.upTo(time.Second))
	p.isCut = p.chance(0.3)
	p.pass(p.upTo(time.Second))
	p.isCut = false
	for _, w := range both {
		w.heal()
		w.healed = false // so that the load goes on
	}
}

// promote must end with no help, since the standby has been found promotable.
func (p *pair) promote(yield clustermap.Version) {
	began := p.standby.maps.latest.Standby.Began
	p.insist(p.standby, "the promotion never ends", func(m *clustermap.Map) bool { return m.Standby.Role == clustermap.Serves }, func(*clustermap.Map) failover.Order {
		return failover.Order{Standby: &failover.StandbyOrder{Promote: &failover.Promote{Began: began, Yield: yield}}}
	})
	p.source, p.standby = p.standby, p.source
}

func (p *pair) switchRegions() {
	old, successor := p.source, p.standby
	old.saw(regionsSwitched)
	p.insist(old, "the source never hands over", isFollowing, func(m *clustermap.Map) failover.Order {
		theirs := successor.maps.latest
		if m.Standby.Role == clustermap.Yielding {
			return failover.Order{Standby: &failover.StandbyOrder{Follow: &failover.Follow{Source: failover.SourceMapOf(theirs), Last: theirs.Standby.Instant}}}
		}
		return failover.Order{Standby: &failover.StandbyOrder{Yield: &failover.Succession{Source: m.Cluster, Successor: theirs.Cluster, Basis: m.Standby.Changed}}}
	})
	handedOver := old.maps.latest.Standby
	p.promote(handedOver.Instant.Yield)
	for _, op := range old.operations {
		at := op.answer.at
		if op.node.world == old && op.succeeded && at.Epoch.Generation() == handedOver.Promotion.Generation && handedOver.Instant.Ends[op.Partition].Less(at) {
			old.fail(lostWrite, "%v was answered from %v, and the switch was at %v", op, at, handedOver.Instant.Ends)
		}
	}
}

// loseSource promotes the standby behind a cut link, and then has the old source follow it, perhaps after a forced recovery.
func (p *pair) loseSource() {
	old := p.source
	old.saw(regionReplaced)
	p.awaitInstant()
	p.isCut = true
	p.pass(p.upTo(500 * time.Millisecond))
	var restart func()
	if p.chance(0.6) {
		restart = old.loseAllButOneNode()
	}
	p.promote(0)
	if restart != nil {
		generation, deadline := old.maps.latest.Generation(), p.now+10*time.Second // the survivor may need no force
		for ; old.maps.latest.Generation() == generation && p.now < deadline; p.pass(pollInterval) {
			old.forceStuckPartitions()
		}
		if old.maps.latest.Generation() > generation {
			old.saw(oldSourceRecovered)
		}
		restart()
		for range p.random.IntN(4) { // so that the two clusters' epochs may meet
			p.source.orderFailover(nil)
			p.pass(200 * time.Millisecond)
		}
	}
	p.pass(p.upTo(time.Second))
	p.isCut = false
	p.insist(old, "the old source never follows", isFollowing, func(*clustermap.Map) failover.Order { return p.followOrder(failover.Follow{AcceptsLoss: true}) })
}

func (w *world) loseAllButOneNode() (restart func()) {
	survivor := w.instanceOf(w.partition(0).Backups()[0].Node)
	for _, inst := range w.instances {
		if inst != survivor {
			inst.node.crash()
		}
	}
	return func() {
		for _, inst := range w.instances {
			w.startNode(inst)
		}
	}
}

func (w *world) restartWithEmptyDisks() {
	for _, s := range w.seats {
		s.member.crash()
	}
	for _, replica := range w.partition(0).Replicas[:2] {
		inst := w.instanceOf(replica.Node)
		w.forgetful = append(w.forgetful, inst)
		w.swapDisk(inst, w.newDisk())
	}
	w.heal()
	w.healed = false
}
