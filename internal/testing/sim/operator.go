package sim

import (
	"encoding/json"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// ask does what an admin command does. The answer may never come.
func (w *world) ask(order *failover.Order, answered func(*controller.View)) {
	w.request(&controller.AdminRequest{Detail: true, Order: order}, answered)
}

func (w *world) request(request *controller.AdminRequest, answered func(*controller.View)) {
	link := controller.LinkID(len(w.adminCalls))
	w.adminCalls = append(w.adminCalls, answered)
	for _, s := range w.seats {
		if c := s.member; c.role == controller.Leader {
			w.post(&c.process, 0, func() {
				c.core.FromAdmin(c.wallClock(), link, request)
			})
		}
	}
}

func (w *world) order(order failover.Order) {
	if w.trace != nil {
		text, _ := json.Marshal(order)
		w.tracef("order %s", text)
	}
	w.ask(&order, func(*controller.View) {})
}

// initialise places partition p on machines in a row, led from machine p+1.
func (w *world) initialise() {
	init := &failover.Init{IDRetention: 2 * time.Second}
	for p := range w.plan.partitions {
		var target placement.Target
		for place := range w.plan.copies {
			choices := w.onMachine(w.instances[(p+place)%w.plan.machines])
			chosen := choices[p/w.plan.machines%len(choices)]
			target = append(target, clustermap.NodeID(chosen.index+1))
		}
		init.Targets = append(init.Targets, target)
	}
	w.promised = w.plan.copies / 2
	w.ask(&failover.Order{Init: init, Copies: w.plan.copies}, func(*controller.View) {})
}

func (w *world) move(p clustermap.PartitionID, target placement.Target) {
	goal := failover.Goal{Target: target, Prompt: true, Pinned: true, Cause: placement.Operator}
	w.order(failover.Order{Retargets: []failover.Retarget{{Partition: p, Goal: goal}}})
}

// sometimes returns end, or nil so that an order stands.
func (w *world) sometimes(end func()) func() {
	if w.chance(0.5) {
		return end
	}
	return nil
}

func (w *world) orderMove(*instance) (cancel func()) {
	p := w.somePartition().ID
	var target placement.Target
	for _, index := range w.random.Perm(w.plan.machines)[:w.copies()] {
		target = w.appendNodeBeside(target, w.instances[index])
	}
	return w.moveForNow(p, target)
}

// orderMoveWithinMachine keeps a partition on its machines, and draws again which of their nodes hold it.
func (w *world) orderMoveWithinMachine(*instance) (cancel func()) {
	p := w.somePartition()
	var target placement.Target
	for _, replica := range p.Replicas[:min(w.copies(), len(p.Replicas))] {
		target = w.appendNodeBeside(target, w.instanceOf(replica.Node))
	}
	return w.moveForNow(p.ID, target)
}

// appendNodeBeside draws a node of inst's machine, and appends it if it may be given replicas.
func (w *world) appendNodeBeside(target placement.Target, inst *instance) placement.Target {
	node := w.maps.latest.NodeNamed(pick(w.random, w.onMachine(inst)...).name())
	if node == nil || node.Draining {
		return target
	}
	return append(target, node.ID)
}

// moveForNow orders a move, which may later be cancelled.
func (w *world) moveForNow(p clustermap.PartitionID, target placement.Target) (cancel func()) {
	w.move(p, target)
	return w.sometimes(func() {
		if slices.ContainsFunc(w.partition(p).Replicas, func(r clustermap.Replica) bool { return r.Leaving }) {
			w.saw(moveCancelled)
		}
		w.order(failover.Order{Cancellations: []clustermap.PartitionID{p}})
	})
}

func (w *world) orderDrain(inst *instance) (cancel func()) {
	node := w.maps.latest.NodeNamed(inst.name())
	if node == nil {
		return nil
	}
	w.order(failover.Order{Memberships: []failover.Membership{{Node: node.ID, Draining: true, Remove: !w.plan.amnesia && w.chance(0.3)}}})
	return w.sometimes(func() { w.order(failover.Order{Memberships: []failover.Membership{{Node: node.ID}}}) })
}

func (w *world) orderRebalance(*instance) (cancel func()) {
	w.order(failover.Order{Rebalance: &failover.Rebalance{Unpin: w.chance(0.5)}})
	return w.sometimes(func() { w.order(failover.Order{Rebalance: &failover.Rebalance{Cancel: true}}) })
}

func (w *world) orderFailover(*instance) func() {
	w.depose(w.somePartition())
	return nil
}

func (w *world) orderForce(*instance) func() {
	w.forceStuckPartitions()
	return nil
}

// watchMoves notes why partitions are moving, which only the controllers' leader knows.
func (w *world) watchMoves() {
	w.ask(nil, func(view *controller.View) {
		for _, goal := range view.Goals {
			if goal.Cause != 0 {
				w.saw(causeEvents[goal.Cause])
			}
		}
	})
}

func (w *world) depose(p *clustermap.Partition) {
	w.order(failover.Order{Deposals: []failover.Deposal{{Partition: p.ID, Epoch: p.Epoch}}})
}

// forceStuckPartitions gives up on missing answers, as `tallow recover` does.
func (w *world) forceStuckPartitions() {
	w.ask(nil, func(view *controller.View) {
		m, err := new(clustermap.Map).Apply(view.Map)
		if err != nil { // controllers on empty disks have none yet
			return
		}
		for _, p := range m.Partitions {
			if p.Phase == clustermap.Active && m.Node(p.Leader.Node).Down {
				w.depose(p)
			} else if failover.NeedsForce(m, p, view.Failovers[p.ID]) {
				w.order(failover.Order{Recoveries: []failover.Recovery{{Partition: p.ID, Epoch: p.Epoch}}, Introductions: view.Newcomers, Lowering: view.Lowering})
			}
		}
	})
}
