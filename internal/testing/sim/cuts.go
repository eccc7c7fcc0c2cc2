package sim

import (
	"slices"
	"time"
)

// This file checks that no one cut link blocks a failover, though it never heals.

// failoverLimit is far longer than any failover needs, and far shorter than the default grace period.
const failoverLimit = 30 * time.Second

var (
	nodeCutFromController = newEvent("cut for good: a node and a controller")
	controllersCutApart   = newEvent("cut for good: two controllers")
	nodesCutApart         = newEvent("cut for good: two nodes")
)

// failOverAcrossCut cuts one link for good, takes a machine away before or after that shows, and requires service.
func (w *world) failOverAcrossCut() {
	p := w.somePartition()
	replica := func() *instance { return w.instanceOf(pick(w.random, p.Replicas...).Node) }
	cut := func(one, other []endpoint) { pick(w.random, w.sever, w.cut, w.clog)(w.eitherWay(one, other)) }
	someSeat := func() []endpoint { return []endpoint{w.someSeat().endpoint()} }
	switch kind := w.random.IntN(3); {
	case kind == 0 && w.plan.controllers > 1:
		w.saw(nodeCutFromController)
		cut(at(replica()), someSeat())
	case kind == 1 && w.plan.controllers > 1:
		w.saw(controllersCutApart)
		cut(someSeat(), someSeat())
	case w.usableMachines() > w.copies(): // two survivors that cannot meet need a third
		w.saw(nodesCutApart)
		cut(at(replica()), at(replica()))
	}
	w.pass(w.upTo(pick(w.random, 100*time.Millisecond, 5*time.Second)))
	victim := pick(w.random, w.instanceOf(w.partition(p.ID).Primary().Node), replica())
	w.tracef("lose %s across the cut", victim.machine.name())
	lostAt := w.now
	restart := pick(w.random, w.crashMachine, w.pauseMachine, w.powerOffMachine)(victim)
	if w.chance(0.3) {
		w.after(w.upTo(time.Second), restart)
	}
	if s := w.someSeat(); w.plan.controllers > 1 && w.chance(0.5) { // the machine ran a controller too
		s.member.crash()
		w.after(w.upTo(time.Second), func() { w.startController(s) })
	}
	w.requireService()
	if took := w.now - lostAt; took > failoverLimit {
		w.fail(noProgress, "the failover across a cut link took %v", took)
	}
}

func (w *world) usableMachines() int {
	var machines []string
	for _, node := range w.maps.latest.Nodes {
		if !node.Removed && !node.Draining && !slices.Contains(machines, node.Machine) {
			machines = append(machines, node.Machine)
		}
	}
	return len(machines)
}
