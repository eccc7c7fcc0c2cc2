package sim

import (
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
)

// machine runs one node or several. They share its clock, its power and its network cable.
type machine struct {
	index      int
	zone       string // empty if the run has no zones
	clockError time.Duration
}

func (m *machine) name() string { return "machine" + strconv.Itoa(m.index+1) }

// buildMachines deals the machines out to the zones in turn.
func (w *world) buildMachines() {
	for index := range w.plan.machines {
		m := &machine{index: index}
		if w.plan.zones > 0 {
			m.zone = "zone" + strconv.Itoa(index%w.plan.zones+1)
		}
		w.machines = append(w.machines, m)
	}
}

// homeOf deals the nodes out to the machines in turn.
func (w *world) homeOf(index int) *machine { return w.machines[index%len(w.machines)] }

// onMachine returns the instances that share inst's machine, itself included.
func (w *world) onMachine(inst *instance) []*instance {
	return slices.DeleteFunc(slices.Clone(w.instances), func(other *instance) bool { return other.machine != inst.machine })
}

// inZone returns the instances that share inst's zone, itself included.
func (w *world) inZone(inst *instance) []*instance {
	return slices.DeleteFunc(slices.Clone(w.instances), func(other *instance) bool { return other.machine.zone != inst.machine.zone })
}

// strikeAll starts the same fault at each of the instances, at one instant.
func (w *world) strikeAll(instances []*instance, strike func(*world, *instance) func()) (end func()) {
	var ends []func()
	for _, inst := range instances {
		if end := strike(w, inst); end != nil {
			ends = append(ends, end)
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// border returns the endpoints of the instances, and all the others.
func (w *world) border(instances []*instance) (inside, outside []endpoint) {
	for _, inst := range instances {
		inside = append(inside, inst.endpoint())
	}
	return inside, slices.DeleteFunc(w.allEndpoints(), func(e endpoint) bool { return slices.Contains(inside, e) })
}

// powerOff crashes the instances so that no peer sees a link close.
func (w *world) powerOff(instances []*instance) (restart func()) {
	mend := w.cut(w.border(instances))
	defer mend()
	return w.strikeAll(instances, (*world).crashNode)
}

// unplug cuts the instances off from the other nodes, and perhaps from the controllers. They still hear each other.
func (w *world) unplug(instances []*instance) (mend func()) {
	inside, outside := w.border(instances)
	if w.chance(0.5) {
		outside = slices.DeleteFunc(outside, func(e endpoint) bool { return e < ghostEndpoint })
	}
	return pick(w.random, w.sever, w.sever, w.cut, w.clog)(w.eitherWay(inside, outside))
}

func (w *world) crashMachine(inst *instance) func() {
	return w.strikeAll(w.onMachine(inst), (*world).crashNode)
}

func (w *world) pauseMachine(inst *instance) func() {
	return w.strikeAll(w.onMachine(inst), (*world).pauseNode)
}

func (w *world) stallMachineDisks(inst *instance) func() {
	return w.strikeAll(w.onMachine(inst), (*world).stallDisk)
}

func (w *world) emptyMachineDisks(inst *instance) func() {
	return w.strikeAll(w.onMachine(inst), (*world).emptyDisk)
}

func (w *world) powerOffMachine(inst *instance) func() { return w.powerOff(w.onMachine(inst)) }

func (w *world) unplugMachine(inst *instance) func() { return w.unplug(w.onMachine(inst)) }

func (w *world) powerOffZone(inst *instance) func() { return w.powerOff(w.inZone(inst)) }

func (w *world) unplugZone(inst *instance) func() { return w.unplug(w.inZone(inst)) }

// relocate starts a node again on another machine, with its folder, and in the end brings it home.
func (w *world) relocate(inst *instance) func() {
	w.restartOn(inst, pick(w.random, w.machines...))
	return func() { w.restartOn(inst, w.homeOf(inst.index)) }
}

func (w *world) restartOn(inst *instance, m *machine) {
	inst.machine, inst.relocated = m, true
	inst.node.exit()
}

// callOffHopelessDrains does what an operator must if a relocation has left too few machines for a drain to end.
func (w *world) callOffHopelessDrains() {
	if !slices.ContainsFunc(w.instances, func(inst *instance) bool { return inst.relocated }) {
		return
	}
	var cancellations []failover.Membership
	staying := map[string]bool{}
	for _, node := range w.maps.latest.Nodes {
		switch {
		case node.Removed:
		case node.Draining:
			cancellations = append(cancellations, failover.Membership{Node: node.ID})
		default:
			staying[node.Machine] = true
		}
	}
	if len(staying) < w.copies() && len(cancellations) > 0 {
		w.order(failover.Order{Memberships: cancellations})
	}
}
