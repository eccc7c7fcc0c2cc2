package sim

import (
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// fault is one kind of trouble. strike starts it, at the victim if it needs one,
// and returns what ends it, or nil if there is nothing to end.
type fault struct {
	name   Event
	strike func(w *world, victim *instance) (end func())
	suits  func(*plan) bool
}

func always(*plan) bool           { return true }
func amnesia(p *plan) bool        { return p.amnesia }
func noAmnesia(p *plan) bool      { return !p.amnesia }
func disaster(p *plan) bool       { return p.disaster }
func noDisaster(p *plan) bool     { return !p.disaster }
func sharedMachines(p *plan) bool { return p.nodes > p.machines }
func zoned(p *plan) bool          { return p.zones > 1 }
func replicated(p *plan) bool     { return p.controllers > 1 }

var faults = []fault{
	{"fault: node crash", (*world).crashNode, always},
	{"fault: node crash", (*world).crashNode, always},
	{"fault: node pause", (*world).pauseNode, always},
	{"fault: busy node", (*world).busyNode, always},
	{"fault: surge", (*world).surgeAt, shedsSoon},
	{"fault: power cut", (*world).cutPower, always},
	{"fault: disk stall", (*world).stallDisk, always},
	{"fault: limp", (*world).limp, always},
	{"fault: one-way cut", (*world).cutOneWay, always},
	{"fault: isolation", (*world).isolate, always},
	{"fault: split", (*world).split, always},
	{"fault: clog", (*world).clogLinks, always},
	{"fault: laggard", (*world).starveBackup, always},
	{"fault: laggard", (*world).starveBackup, always},
	{"fault: late news", (*world).delayControllers, always},
	{"fault: bad weather", (*world).spoilWeather, always},
	{"fault: broken link", (*world).breakLinks, always},
	{"fault: clock jump", (*world).jumpClocks, always},
	{"fault: wrong clocks start first", (*world).startWrongClocksFirst, always},
	{"fault: all clocks step", (*world).stepAllClocks, always},
	{"fault: all clocks step during a restart", (*world).restartUnderOtherClocks, always},
	{"fault: empty disk", (*world).emptyDisk, always},
	{"fault: empty disk", (*world).emptyDisk, disaster},
	{"fault: old disk", (*world).rollDiskBack, noDisaster},
	{"fault: old folder beside its mark", (*world).rollFolderBack, disaster},
	{"fault: folder left behind", (*world).moveFolder, disaster},
	{"fault: disk out and back", (*world).swapDiskOutAndBack, always},
	{"fault: twin", (*world).startTwin, noDisaster},
	{"fault: two machines cloned", (*world).clonePair, disaster},
	{"fault: damage", (*world).damageCopy, noDisaster},
	{"fault: panics", (*world).poisonOperations, noAmnesia},
	{"fault: machine crash", (*world).crashMachine, always},
	{"fault: machine power cut", (*world).powerOffMachine, always},
	{"fault: machine pause", (*world).pauseMachine, always},
	{"fault: machine cut", (*world).unplugMachine, always},
	{"fault: machine disk stall", (*world).stallMachineDisks, always},
	{"fault: machine loses its disks", (*world).emptyMachineDisks, always},
	{"fault: node on another machine", (*world).relocate, always},
	{"fault: zone power cut", (*world).powerOffZone, zoned},
	{"fault: zone cut", (*world).unplugZone, zoned},
	{"fault: controller crash", (*world).crashController, always},
	{"fault: controller pause", (*world).pauseController, always},
	{"fault: controller cut", (*world).cutController, replicated},
	{"fault: controller disk", (*world).loseControllerDisk, replicated},
	{"fault: all controller disks", (*world).loseAllControllerDisks, amnesia},
	{"order: move", (*world).orderMove, always},
	{"order: move within a machine", (*world).orderMoveWithinMachine, sharedMachines},
	{"order: drain", (*world).orderDrain, always},
	{"order: rebalance", (*world).orderRebalance, always},
	{"order: stop", (*world).stopNode, always},
	{"order: failover", (*world).orderFailover, always},
	{"order: accept the clocks", (*world).orderAcceptance, always},
	{"order: force", (*world).orderForce, disaster},
}

// keepStriking starts faults until the cluster is healed.
func (w *world) keepStriking() {
	w.watchMoves()
	for range 1 + w.random.IntN(w.plan.faultsAtOnce) {
		w.strike(w.someVictim())
	}
	w.after(w.upTo(2*w.plan.faultGap), func() {
		if w.striking {
			w.keepStriking()
		}
	})
}

func (w *world) strike(victim *instance) {
	if !w.striking {
		return
	}
	f := pick(w.random, w.plan.faults...)
	w.tracef("%s (%s)", f.name, victim.name())
	w.saw(f.name)
	if end := f.strike(w, victim); end != nil {
		end = sync.OnceFunc(end)
		w.remedies = append(w.remedies, end)
		w.after(w.between(w.plan.longestFault/50, w.plan.longestFault), end)
	}
}

// provoke may strike just after a step of the protocol. Faults at random times
// would seldom fall between one step and the next.
func (w *world) provoke(inst *instance) {
	if w.striking && w.chance(w.plan.provocation) {
		w.after(w.upTo(2*(w.plan.latency+w.plan.syncTime)), func() { w.strike(inst) })
	}
}

func (w *world) partition(id clustermap.PartitionID) *clustermap.Partition {
	return w.maps.latest.Partitions[id]
}

func (w *world) somePartition() *clustermap.Partition {
	return pick(w.random, w.maps.latest.Partitions...)
}

// someVictim favours primaries.
func (w *world) someVictim() *instance {
	if w.chance(0.3) {
		return w.instanceOf(w.somePartition().Primary().Node)
	}
	return pick(w.random, w.instances...)
}

// someSeat favours the leader.
func (w *world) someSeat() *seat {
	if i := slices.IndexFunc(w.seats, func(s *seat) bool { return s.member.role == controller.Leader }); i >= 0 && w.chance(0.4) {
		return w.seats[i]
	}
	return pick(w.random, w.seats...)
}

func (w *world) crashNode(inst *instance) func() {
	inst.node.crash()
	return func() { w.startNode(inst) }
}

func (w *world) pauseNode(inst *instance) func() { return w.pause(&inst.node.process) }

func (w *world) stopNode(inst *instance) func() {
	if inst.node.host != nil {
		inst.node.retire()
	}
	return nil
}

// busyNode holds a node's core, as a huge command does, while signs of life go out on its behalf.
func (w *world) busyNode(inst *instance) func() {
	n := inst.node
	if n.host == nil {
		return nil
	}
	beating := &process{turn: func(event func()) { event() }}
	w.repeat(beating, w.plan.tuning.Heartbeat, func() {
		for _, peer := range n.host.Peers() {
			if !n.dead {
				n.Send(peer, replica.SignOfLife(peer.Incarnation, false))
			}
		}
	})
	return both(w.pause(&n.process), func() { beating.dead = true })
}

// cutPower crashes every node, or every controller, or both, at one instant.
func (w *world) cutPower(*instance) func() {
	var restarts []func()
	scope := w.random.IntN(3)
	for _, inst := range w.instances {
		if scope != 0 {
			restarts = append(restarts, w.crashNode(inst))
		}
	}
	for _, s := range w.seats {
		if scope != 1 {
			s.member.crash()
			restarts = append(restarts, func() { w.startController(s) })
		}
	}
	return func() {
		for _, restart := range restarts {
			w.after(w.between(time.Millisecond, 300*time.Millisecond), restart)
		}
	}
}

func (w *world) stallDisk(inst *instance) func() {
	inst.diskStalls++
	return func() { inst.diskStalls-- }
}

func at(inst *instance) []endpoint { return []endpoint{inst.endpoint()} }

func (w *world) nodeEndpoints() (all []endpoint) {
	for _, inst := range w.instances {
		all = append(all, at(inst)...)
	}
	return append(all, ghostEndpoint)
}

func (w *world) controllerEndpoints() (all []endpoint) {
	for _, s := range w.seats {
		all = append(all, s.endpoint())
	}
	return all
}

func (w *world) allEndpoints() []endpoint {
	return slices.Concat(w.nodeEndpoints(), w.controllerEndpoints())
}

// someOthers returns one node, all nodes, all controllers or everything.
func (w *world) someOthers() []endpoint {
	return pick(w.random, at(w.someVictim()), w.nodeEndpoints(), w.controllerEndpoints(), w.allEndpoints())
}

func (w *world) eitherWay(one, other []endpoint) (from, to []endpoint) {
	if w.chance(0.5) {
		return one, other
	}
	return other, one
}

func (w *world) cutOneWay(inst *instance) func() { return w.cut(w.eitherWay(at(inst), w.someOthers())) }

func (w *world) clogLinks(inst *instance) func() {
	return w.clog(w.eitherWay(at(inst), w.someOthers()))
}

// starveBackup leaves one backup behind, while the partition goes on.
func (w *world) starveBackup(*instance) func() {
	p := w.somePartition()
	if len(p.Backups()) == 0 { // at a standby
		return nil
	}
	backup := pick(w.random, p.Backups()...)
	return pick(w.random, w.cut, w.clog)(at(w.instanceOf(p.Primary().Node)), at(w.instanceOf(backup.Node)))
}

// delayControllers leaves a primary in doubt about its requests, or unaware that it has been deposed.
func (w *world) delayControllers(*instance) func() {
	return w.clog(w.eitherWay(at(w.instanceOf(w.somePartition().Primary().Node)), w.controllerEndpoints()))
}

func (w *world) isolate(inst *instance) func() { return w.sever(at(inst), w.someOthers()) }

func (w *world) split(*instance) func() {
	var sides [2][]endpoint
	for _, e := range w.allEndpoints() {
		side := w.random.IntN(2)
		sides[side] = append(sides[side], e)
	}
	return w.sever(sides[0], sides[1])
}

func (w *world) spoilWeather(*instance) func() {
	severity := func() float64 { return pick(w.random, 0, 0.05, 0.3) }
	w.weather = weather{drop: severity(), repeat: severity(), delay: severity()}
	return func() { w.weather = weather{} }
}

// breakLinks tells a node that its links have closed, while its peers are alive and well.
func (w *world) breakLinks(inst *instance) func() {
	if n := inst.node; n.host != nil {
		for _, peer := range n.host.Peers() {
			w.post(&n.process, 0, func() { n.host.LinkDown(peer) })
			w.post(&n.process, w.upTo(20*time.Millisecond), func() { n.host.LinkUp(peer) })
		}
	}
	return nil
}

func (w *world) crashController(*instance) func() {
	s := w.someSeat()
	if w.chance(0.3) {
		s.member.doomed = true
		return func() { s.member.doomed = false }
	}
	s.member.crash()
	return func() { w.startController(s) }
}

func (w *world) pauseController(*instance) func() { return w.pause(&w.someSeat().member.process) }

func (w *world) cutController(*instance) func() {
	one := []endpoint{w.someSeat().endpoint()}
	others := pick(w.random, []endpoint{w.someSeat().endpoint()}, w.controllerEndpoints(), w.nodeEndpoints())
	return pick(w.random, w.cut, w.clog, w.sever)(w.eitherWay(one, others))
}
