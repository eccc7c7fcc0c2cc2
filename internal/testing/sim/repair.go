package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file checks the rule of repair: while enough sound machines and zones are left, every
// partition regains its full spread with no operator, and otherwise the controllers say that it cannot.

const (
	// spareMachines is the most that join a cluster as it ages.
	spareMachines = 2
	// With up to mostNodes, a zone of one node is large enough for a replica of every partition.
	mostNodes = 9
	// lastRestart is the longest that an earlier fault's restart may be yet to come, which would undo a death.
	lastRestart = 300 * time.Millisecond
)

// aging is the last part of a run, whose troubles last.
type aging struct {
	*world
	// failed instances are dead, hung or out of their peers' reach for good.
	failed []*instance
	// estranged are two instances that will never reach each other again, if there are any.
	estranged []*instance
	// hung says that a disk has. Its node may join a set before that shows, so no other failure may follow.
	hung    bool
	outlook *failover.Outlook // the latest that a leader gave
}

var (
	machineFailed    = newEvent("aging: machine failed for good")
	disksHung        = newEvent("aging: disks hung for good")
	machineCutOff    = newEvent("aging: machine out of its peers' reach")
	secondFailure    = newEvent("aging: failure during a repair")
	linkBroken       = newEvent("aging: link broken for good")
	zoneReturned     = newEvent("aging: zone returned after its repair")
	zonesRenamed     = newEvent("aging: zones named anew")
	nodeRehoused     = newEvent("aging: node back on another machine")
	spreadRegained   = newEvent("aging: full spread regained")
	repairImpossible = newEvent("aging: repair said to be impossible")
)

// age lets a few lasting troubles follow each other, without waiting for their repair.
func (w *world) age() {
	a := &aging{world: w}
	writers := &process{turn: func(event func()) { event() }}
	w.repeat(writers, 400*time.Millisecond, a.writeToAll)
	defer func() { writers.dead = true }()
	w.pass(lastRestart)
	for range min(w.random.IntN(spareMachines+1), mostNodes-len(w.instances)) {
		a.addMachine()
	}
	for range 1 + w.random.IntN(4) {
		pick(w.random, a.failMachine, a.failMachine, a.failMachine, a.breakLink, a.loseZoneForAWhile, a.renameZones, a.rehouseNode, a.drainNode)()
		w.await(a.fragile)
		grace := w.plan.policy.RepairAfter
		w.pass(w.upTo(pick(w.random, grace, grace, 4*grace)))
		w.await(a.fragile)
	}
	w.await(a.unrepaired)
	if a.soundMachines() < a.copies() {
		w.saw(repairImpossible)
	} else {
		w.saw(spreadRegained)
	}
	w.requireService()
}

func (a *aging) addMachine() {
	m := &machine{index: len(a.machines), zone: pick(a.random, a.machines...).zone}
	inst := &instance{index: len(a.instances), machine: m, folder: a.newDisk()}
	a.machines, a.instances = append(a.machines, m), append(a.instances, inst)
	a.start(inst)
}

func (a *aging) start(inst *instance) {
	a.startNode(inst)
	a.await(func() string { return unless(inst.node.host != nil, "a node that starts is never welcomed") })
}

// writeToAll keeps the disks in use, since nothing shows that an idle one has hung.
func (a *aging) writeToAll() {
	for _, p := range a.maps.latest.Partitions {
		if n := a.reach(p.Primary()); n.host != nil && !n.dead {
			n.submit(p.ID, true, 0)
		}
	}
}

func (a *aging) sound(inst *instance) bool {
	node := a.maps.latest.NodeNamed(inst.name())
	return !slices.Contains(a.failed, inst) && (node == nil || !node.Draining)
}

// countSound counts the different values, other than "", among the sound instances.
func (a *aging) countSound(value func(*instance) string) int {
	values := map[string]bool{}
	for _, inst := range a.instances {
		if a.sound(inst) && value(inst) != "" {
			values[value(inst)] = true
		}
	}
	return len(values)
}

func (a *aging) soundMachines() int {
	return a.countSound(func(inst *instance) string { return inst.machine.name() })
}

func (a *aging) someSound() *instance {
	return pick(a.random, slices.DeleteFunc(slices.Clone(a.instances), func(inst *instance) bool { return !a.sound(inst) })...)
}

// fragile says why another failure could stop a partition for good, which no repair could help.
func (a *aging) fragile() string {
	m := a.maps.latest
	for _, p := range m.Partitions {
		unfit := func(member clustermap.Member) bool {
			inst := a.instanceOf(member.Node)
			return !m.Current(member) || inst.node.self != member || inst.node.dead || slices.Contains(a.failed, inst)
		}
		if p.Phase != clustermap.Active || slices.ContainsFunc(p.InSync, unfit) {
			return fmt.Sprintf("partition %d never gets a set of sound replicas", p.ID)
		}
	}
	return ""
}

func (a *aging) failMachine() {
	if a.estranged != nil || a.hung || a.soundMachines() <= a.maps.latest.Quorum()+1 {
		return
	}
	victims := a.onMachine(a.someSound())
	a.tracef("%s fails for good", victims[0].machine.name())
	if len(a.failed) > 0 && a.narrowPartition() != "" {
		a.saw(secondFailure)
	}
	a.failed = append(a.failed, victims...)
	switch a.random.IntN(6) {
	case 0, 1, 2:
		a.saw(machineFailed)
		a.strikeAll(victims, pick(a.random, (*world).crashNode, (*world).crashNode, (*world).pauseNode))
	case 3:
		a.saw(disksHung)
		a.hung = true
		a.strikeAll(victims, (*world).stallDisk)
	default:
		a.saw(machineCutOff)
		inside, outside := a.border(victims)
		peers := slices.DeleteFunc(outside, func(e endpoint) bool { return e < ghostEndpoint })
		pick(a.random, a.sever, a.cut)(a.eitherWay(inside, peers))
	}
}

// breakLink needs a machine to spare, and no later trouble takes that away.
func (a *aging) breakLink() {
	one, other := a.someSound(), a.someSound()
	if a.estranged != nil || one == other || a.soundMachines() <= a.copies() {
		return
	}
	a.saw(linkBroken)
	a.estranged = []*instance{one, other}
	pick(a.random, a.sever, a.cut)(at(one), at(other))
}

func (a *aging) loseZoneForAWhile() {
	if a.plan.zones == 0 || len(a.failed) > 0 || a.estranged != nil {
		return
	}
	a.saw(zoneReturned)
	restart := a.powerOffZone(a.someSound())
	a.pass(a.between(a.plan.policy.RepairAfter, 4*a.plan.policy.RepairAfter))
	restart()
}

// renameZones puts each machine in one of three zones, and restarts its nodes.
func (a *aging) renameZones() {
	a.saw(zonesRenamed)
	for _, m := range a.machines {
		m.zone = "zone" + strconv.Itoa(a.random.IntN(3)+1)
	}
	for _, inst := range a.instances {
		if !slices.Contains(a.failed, inst) {
			a.restart(inst)
		}
	}
}

func (a *aging) rehouseNode() {
	inst, neighbour := a.someSound(), a.someSound()
	if a.estranged != nil || inst.machine == neighbour.machine {
		return
	}
	home := inst.machine
	inst.machine = neighbour.machine
	if a.soundMachines() <= a.maps.latest.Quorum() {
		inst.machine = home
		return
	}
	a.saw(nodeRehoused)
	a.restart(inst)
}

func (a *aging) restart(inst *instance) {
	if a.hung { // a failover after several restarts needs the answer of every member, so the hang must have shown
		a.pass(a.plan.tuning.DropAfter + time.Second)
		a.await(a.fragile)
	}
	a.await(a.failedMember)
	inst.node.crash()
	a.start(inst)
}

// failedMember matters since a node that has only just failed can still be taken into a set, and a restart would then be a second failure.
func (a *aging) failedMember() string {
	failed := func(member clustermap.Member) bool { return slices.Contains(a.failed, a.instanceOf(member.Node)) }
	named := slices.ContainsFunc(a.maps.latest.Partitions, func(p *clustermap.Partition) bool { return slices.ContainsFunc(p.InSync, failed) })
	return unless(!named, "a node that has failed stays in a set")
}

// drainNode waits for the controllers' answer, so that the map shows which nodes are sound.
func (a *aging) drainNode() {
	node := a.maps.latest.NodeNamed(a.someSound().name())
	if node == nil || a.estranged != nil {
		return
	}
	answered := false
	machinesLeft := a.countSound(func(inst *instance) string {
		if inst.name() == node.Name {
			return ""
		}
		return inst.machine.name()
	})
	// The controllers cannot know better while they still hear a node that has failed.
	heard := func(inst *instance) bool {
		known := a.maps.latest.NodeNamed(inst.name())
		return !inst.node.dead || known != nil && !known.Down
	}
	if machinesLeft < a.copies() && slices.ContainsFunc(a.failed, heard) {
		return
	}
	a.ask(&failover.Order{Memberships: []failover.Membership{{Node: node.ID, Draining: true}}}, func(*controller.View) { answered = true })
	a.await(func() string { return unless(answered, "an order is never answered") })
	holds := func(p *clustermap.Partition) bool {
		_, assigned := p.Replica(node.ID)
		return assigned
	}
	if m := a.maps.latest; machinesLeft < a.copies() && m.Node(node.ID).Draining && slices.ContainsFunc(m.Partitions, holds) {
		a.fail(noProgress, "the drain of %s is accepted, and leaves %d machines", node.Name, machinesLeft)
	}
}

func (a *aging) unrepaired() string {
	if a.soundMachines() >= a.copies() {
		return a.narrowPartition()
	}
	a.ask(nil, func(view *controller.View) { a.outlook = view.Outlook })
	return unless(a.outlook != nil && len(a.outlook.Stranded) == a.plan.partitions, "too few machines are left, and the controllers don't say so")
}

// narrowPartition names one that lacks its full spread.
func (a *aging) narrowPartition() string {
	m := a.maps.latest
	// One end of a broken link is done without, and its zone may go with it.
	left := map[*machine]bool{}
	for _, inst := range a.instances {
		if a.sound(inst) && !slices.Contains(a.estranged, inst) {
			left[inst.machine] = true
		}
	}
	fullSpread := min(a.spreadOf(left), m.Copies())
	for _, p := range m.Partitions {
		machines := map[*machine]bool{}
		estranged := 0
		for _, replica := range p.Replicas {
			inst := a.instanceOf(replica.Node)
			if a.sound(inst) && failover.InSync(m, p, replica.Node) {
				machines[inst.machine] = true
			}
			if slices.Contains(a.estranged, inst) {
				estranged++
			}
		}
		switch {
		case p.Phase != clustermap.Active || len(machines) < a.copies():
			return fmt.Sprintf("partition %d is in sync on %d sound machines of %d", p.ID, len(machines), a.soundMachines())
		case len(p.Replicas) > a.copies():
			return fmt.Sprintf("the move of partition %d never ends", p.ID)
		case a.spreadOf(machines) < fullSpread:
			return fmt.Sprintf("partition %d has a spread of %d over zones, and could have %d", p.ID, a.spreadOf(machines), fullSpread)
		case estranged > 1:
			return fmt.Sprintf("partition %d stays on two nodes that can't reach each other", p.ID)
		}
	}
	return ""
}

// spreadOf counts the machines that have a zone, and no more than a quorum in each.
func (a *aging) spreadOf(machines map[*machine]bool) (spread int) {
	inZone := map[string]int{}
	for m := range machines {
		if inZone[m.zone]++; m.zone != "" && inZone[m.zone] <= a.maps.latest.Quorum() {
			spread++
		}
	}
	return spread
}

// repairsSoon reports whether the run's grace period leaves time for repairs, and for the wait after a mass failure.
func (p *plan) repairsSoon() bool { return p.policy.RepairAfter <= time.Second }
