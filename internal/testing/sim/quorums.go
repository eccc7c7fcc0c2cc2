package sim

import (
	"math/rand/v2"
	"slices"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has the runs with five copies: changes of their number, and the loss of two machines.

// FirstFiveCopiesSeed is the first of the seeds whose clusters can keep five copies.
const FirstFiveCopiesSeed = 2 << 40

// Only those seeds reach these events.
const (
	quorumRose     Event = "quorum rose"
	quorumFell     Event = "quorum fell"
	twoDisksAtOnce Event = "two machines without their data at once"
	twoLostForGood Event = "served with two machines lost for good"
)

var (
	copiesOrder  = fault{"order: copies", (*world).orderCopies, always}
	doubleFaults = []fault{
		{"fault: two machines lose their disks", atTwoMachines((*world).emptyMachineDisks), always},
		{"fault: two machines lose power", atTwoMachines((*world).powerOffMachine), always},
		{"fault: two machines cut off together", (*world).unplugTwoMachines, always},
	}
)

// allowFiveCopies gives the plan enough machines, and the faults that five copies are for.
func (p *plan) allowFiveCopies(random *rand.Rand) {
	p.machines, p.copies = pick(random, 5, 5, 6, 7), pick(random, 3, 5, 5)
	p.nodes = p.machines + pick(random, 0, 0, 1, 2)
	if p.controllers > 1 {
		p.controllers = pick(random, 3, 5)
	}
	// They are drawn more often than the others, which are many.
	for range 1 + len(p.faults)/8 {
		p.faults = append(p.faults, pick(random, doubleFaults...))
		if p.copies == clustermap.LeastCopies || random.IntN(3) == 0 {
			p.faults = append(p.faults, copiesOrder)
		}
	}
}

func atTwoMachines(strike func(*world, *instance) func()) func(*world, *instance) func() {
	return func(w *world, victim *instance) func() {
		return w.strikeAll([]*instance{victim, w.someVictim()}, strike)
	}
}

func (w *world) unplugTwoMachines(inst *instance) func() {
	return w.unplug(slices.Concat(w.onMachine(inst), w.onMachine(w.someVictim())))
}

// orderCopies asks for the number that the cluster does not have, and may soon go back on that.
func (w *world) orderCopies(*instance) func() {
	present := w.copies()
	w.setCopies(clustermap.LeastCopies + clustermap.MostCopies - present)
	return w.sometimes(func() { w.setCopies(present) })
}

// setCopies does not ask for three while two machines lack their data.
func (w *world) setCopies(copies int) {
	if w.unrestored(w.weakened) > copies/2 && !w.plan.disaster {
		return
	}
	w.tracef("order %d copies", copies)
	w.copiesOrders++
	number := w.copiesOrders
	w.promised = min(w.promised, copies/2)
	w.ask(&failover.Order{Copies: copies}, func(view *controller.View) {
		// Controllers that forget may go back to any earlier number.
		if number == w.copiesOrders && view != nil && view.Map.ExtraCopies > 0 && !w.plan.amnesia {
			w.promised = copies / 2
		}
	})
}

func (w *world) copies() int { return w.maps.latest.Copies() }

// tolerance returns how many machines may be without their data now.
func (w *world) tolerance() int {
	machines := w.promised
	for _, p := range w.maps.latest.Partitions {
		machines = min(machines, p.Quorum())
	}
	return machines
}
