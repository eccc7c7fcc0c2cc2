package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// losses keeps the faults that destroy data within what Tallow tolerates: the disks of a
// quorum of machines until their nodes are back in all their in-sync sets, and one controller's until it votes again.
type losses struct {
	weakened     []*instance
	weakenedSeat *seat
	// forgetful has every instance that has lost data during the run, or has been removed.
	forgetful []*instance
	// promised is the lowest quorum that the operator may have asked for, and copiesOrders counts those orders.
	promised, copiesOrders int
	// ghosts are the processes that ran on when their twins started.
	ghosts []*node
	// historyLost says that all the controllers have forgotten at once, so that versions of the map may fall and fork.
	historyLost bool
	// oldLevelReturned says that they may then have been given a map from below Level5.
	oldLevelReturned bool
}

// weaken reports whether inst may lose data now, and if so notes that it has.
func (w *world) weaken(inst *instance) bool {
	if w.plan.disaster && w.plan.amnesia && w.striking && inst.index == 0 { // or no copy of the map might be left
		return false
	}
	elsewhere := slices.DeleteFunc(slices.Clone(w.weakened), w.lostWith(inst))
	if w.unrestored(elsewhere) >= w.tolerance() && !w.plan.disaster {
		return false
	}
	isOver := func(other *instance) bool {
		return slices.Contains(elsewhere, other) && (w.plan.disaster || w.restored(other))
	}
	w.weakened = append(slices.DeleteFunc(w.weakened, isOver), inst)
	w.forgetful = append(w.forgetful, inst)
	if !w.plan.disaster && w.unrestored(elsewhere) > 0 {
		w.saw(twoDisksAtOnce)
	}
	return true
}

// lostWith returns a test of whether an instance's data and inst's count as one loss.
func (w *world) lostWith(inst *instance) func(*instance) bool {
	return func(other *instance) bool {
		// A rebuilt set may have two nodes of one machine, which count as two empty copies.
		return other == inst || other.machine == inst.machine && !other.relocated && !inst.relocated && !w.plan.amnesia
	}
}

// unrestored counts the separate losses from which some of the instances have yet to recover.
func (w *world) unrestored(instances []*instance) int {
	var separate []*instance
	for _, inst := range instances {
		if !w.restored(inst) && !slices.ContainsFunc(separate, w.lostWith(inst)) {
			separate = append(separate, inst)
		}
	}
	return len(separate)
}

func (w *world) restored(inst *instance) bool {
	n := inst.node
	if n.dead || n.host == nil || n.store.anyDamage() || !n.clusterMap.Created() || n.clusterMap.Stamp().Era != w.maps.latest.Stamp().Era {
		return false
	}
	return w.maps.latest.Current(n.self) && !slices.ContainsFunc(w.maps.latest.Partitions, func(p *clustermap.Partition) bool {
		_, assigned := p.Replica(n.self.Node)
		return assigned && !slices.Contains(p.InSync, n.self)
	})
}

// copyDisks takes the copies to which disks may later be rolled back.
func (w *world) copyDisks() {
	if !w.striking {
		return
	}
	for _, inst := range w.instances {
		if inst.oldFolder == nil || w.chance(0.3) {
			inst.oldFolder = inst.folder.clone()
		}
	}
	for _, s := range w.seats {
		if s.oldStored.Term == 0 || w.chance(0.3) {
			s.copyDisk()
		}
	}
	w.after(w.upTo(time.Second), w.copyDisks)
}

func (w *world) swapDisk(inst *instance, folder *disk) (restart func()) {
	restart = w.crashNode(inst)
	w.tracef("%s gets a disk at mark %d", inst.name(), folder.log.mark)
	inst.folder = folder
	return restart
}

func (w *world) emptyDisk(inst *instance) func() {
	if !w.weaken(inst) {
		return nil
	}
	w.saw(diskEmptied)
	return w.swapDisk(inst, w.newDisk())
}

// rollDiskBack may mix two moments, like a copy of a folder that was in use.
func (w *world) rollDiskBack(inst *instance) func() {
	if !w.weaken(inst) {
		return nil
	}
	w.saw(diskRolledBack)
	old, present := inst.oldFolder.clone(), inst.folder.clone()
	inst.marks = nil // the whole machine is put back
	switch mix := w.random.IntN(4); {
	case mix == 0 && !w.hasOwnData(old):
		old.log, old.saved, old.savedBy = present.log, present.saved, present.savedBy
	case mix == 1:
		old.data = present.data
	}
	return w.swapDisk(inst, old)
}

// swapDiskOutAndBack runs inst for a while on an empty disk or on a copy of its own, which then returns.
func (w *world) swapDiskOutAndBack(inst *instance) func() {
	if !w.weaken(inst) {
		return nil
	}
	inst.node.crash()
	own := inst.folder
	marksLost := !w.plan.disaster && w.chance(0.7)
	restart := w.swapDisk(inst, pick(w.random, w.newDisk(), own.clone()))
	w.after(w.upTo(50*time.Millisecond), restart)
	return func() {
		if w.weaken(inst) {
			w.saw(diskReturned)
			if marksLost {
				inst.marks = nil
			}
			w.swapDisk(inst, own)()
		}
	}
}

// startTwin starts a second process under inst's name, with an empty disk or a copy
// of the first one's. The first is kept from hearing of it for a while.
func (w *world) startTwin(inst *instance) func() {
	first := inst.node
	if first.dead || first.host == nil || w.anyGhostRuns() || !w.weaken(inst) {
		return nil
	}
	w.saw(twinStarted)
	w.ghosts = nil
	empty := func(*instance) *disk { return w.newDisk() }
	unnoticed := func(*instance) *disk { return inst.folder.clone() } // as if the machine's identity were cloned too
	w.startBeside(inst, pick(w.random, empty, unnoticed, w.cloneMachine)(inst))
	if w.chance(0.3) {
		return nil
	}
	return w.sever([]endpoint{ghostEndpoint}, w.controllerEndpoints())
}

// damageCopy has a copy found damaged: by a check in the background, or by its next entry.
func (w *world) damageCopy(inst *instance) func() {
	n, p := inst.node, w.somePartition().ID
	w.post(&n.process, 0, func() {
		if n.host == nil || !w.striking || n != inst.node {
			return
		}
		data := &n.store.partitions[p]
		if _, held := n.host.Status(p); !held || data.replacing || data.damaged || !w.weaken(inst) {
			return
		}
		if data.failing = w.chance(0.5); !data.failing {
			n.store.distrust(p)
		}
	})
	return nil
}

func (w *world) loseControllerDisk(*instance) func() {
	s := w.someSeat()
	if last := w.weakenedSeat; last != nil && last != s && !last.member.votes() {
		return nil
	}
	w.saw(controllerDiskLost)
	s.member.crash()
	w.weakenedSeat, s.stored = s, pick(w.random, controller.Stored{}, s.oldStored)
	if w.historyLost && s.oldLevel < clustermap.Level5 { // it could then be the best of all, and would hold no partition
		s.stored = controller.Stored{}
	}
	return func() { w.startController(s) }
}

func (c *member) votes() bool {
	return !c.dead && c.clusterMap != nil && (c.role == controller.Voter || c.role == controller.Leader)
}
