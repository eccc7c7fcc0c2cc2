package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has the faults in which all the controllers forget at once.

// doubtForced is too rare for every search to meet, so a scenario has it.
const doubtForced Event = "forced for want of a witness"

// FirstRuinSeed begins the seeds in which all the controllers and any number of nodes lose their disks.
const FirstRuinSeed = 2 * FirstBackupReadSeed

func (p *plan) allowRuin() {
	p.amnesia, p.disaster = true, true
	p.faults = slices.DeleteFunc(p.faults, func(f fault) bool { return !f.suits(p) })
	mild := *p
	mild.amnesia, mild.disaster = false, false
	for _, f := range faults {
		if f.suits(p) && !f.suits(&mild) {
			p.faults = append(p.faults, f)
		}
	}
}

// swapControllerDisks crashes every controller, and gives it the disk that next picks. It returns the disks that they had.
func (w *world) swapControllerDisks(next func(*seat) controller.Stored) (own []controller.Stored) {
	w.historyLost = true
	for _, s := range w.seats {
		s.member.crash()
		own = append(own, s.stored)
		s.stored = next(s)
		w.oldLevelReturned = w.oldLevelReturned || s.oldLevel < clustermap.Level5
	}
	return own
}

func (w *world) startControllers() {
	for _, s := range w.seats {
		w.startController(s)
	}
}

// emptyStore is that of a new machine, which has no mark either.
func emptyStore(s *seat) controller.Stored {
	s.mark, s.recoveries = 0, clustermap.Recoveries{}
	return controller.Stored{}
}

// oldStore puts the whole machine back, so that nothing shows the folder to be old.
func oldStore(s *seat) controller.Stored {
	s.mark, s.recoveries = 0, clustermap.Recoveries{}
	return s.oldStored
}

// markedStore is an old folder that only its mark shows to be old.
func markedStore(s *seat) controller.Stored { return s.oldStored }

// restoredStore is an old folder that was put back file by file, so that it has another lock file.
func restoredStore(s *seat) controller.Stored {
	stored := oldStore(s)
	stored.Seating.Site.Lock.Born++
	return stored
}

// oldStoreAt leaves one seat an old disk, which nothing shows to be old, and gives the others what they say.
func oldStoreAt(one *seat, others func(*seat) controller.Stored) func(*seat) controller.Stored {
	return func(s *seat) controller.Stored {
		if s == one {
			return oldStore(s)
		}
		return others(s)
	}
}

// loseAllControllerDisks may take the nodes down too, as a power cut does. The controllers' own disks may return later.
func (w *world) loseAllControllerDisks(*instance) func() {
	next := emptyStore
	reach := func(level clustermap.Level) bool {
		return !slices.ContainsFunc(w.seats, func(s *seat) bool { return s.oldLevel < level })
	}
	switch canDoubt := reach(clustermap.Level4); {
	case w.chance(0.3) && (reach(clustermap.Level5) || w.makeWitnesses()):
		next = oldStore
	case w.chance(0.4) && canDoubt && len(w.seats) > 1:
		next = oldStoreAt(w.someSeat(), pick(w.random, emptyStore, restoredStore))
	case w.chance(0.5) && canDoubt:
		next = pick(w.random, restoredStore, markedStore)
	}
	own := w.swapControllerDisks(next)
	restartNodes := func() {}
	if w.chance(0.4) {
		restartNodes = w.strikeAll(w.instances, (*world).crashNode)
	}
	return func() {
		w.startControllers()
		restartNodes()
		if w.chance(0.5) {
			w.giveDisksBack(own)
		}
	}
}

// makeWitnesses has every node save the latest map, if all have it. Below Level5, controllers whose disks
// don't show their age hold nothing, so nodes that have seen no more could be led astray together.
func (w *world) makeWitnesses() bool {
	for _, inst := range w.instances {
		if n := inst.node; n.dead || n.host == nil || n.clusterMap.Stamp() != w.maps.latest.Stamp() {
			return false
		}
	}
	for _, inst := range w.instances {
		inst.folder.saved, inst.folder.savedBy = inst.node.clusterMap, inst.node.record
	}
	return true
}

func (w *world) giveDisksBack(own []controller.Stored) {
	at, gap := w.upTo(time.Second), pick(w.random, 0, w.upTo(time.Second))
	for _, s := range w.seats {
		w.after(at+time.Duration(s.index)*gap, func() {
			if w.striking {
				s.member.crash()
				s.stored = own[s.index]
				w.startController(s)
			}
		})
	}
}

// mayLackWitnesses reports whether a held partition may rightly wait for an operator. From Level5 on, that takes two losses.
func (w *world) mayLackWitnesses() bool {
	return w.oldLevelReturned || w.plan.disaster && w.plan.amnesia || slices.ContainsFunc(w.forgetful, func(inst *instance) bool { return !w.lostWith(w.forgetful[0])(inst) })
}

// forceDoubtedPartitions does what an operator must when witnesses have lost their disks. Every node has had long enough to be heard.
func (w *world) forceDoubtedPartitions() {
	w.ask(nil, func(view *controller.View) {
		m, _ := new(clustermap.Map).Apply(view.Map)
		for _, p := range m.Partitions {
			if len(view.Doubts[p.ID]) == 0 {
				continue
			}
			w.saw(doubtForced)
			w.depose(p)
			w.order(failover.Order{Recoveries: []failover.Recovery{{Partition: p.ID, Epoch: p.Epoch}}})
		}
	})
}
