package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// In these scenarios some nodes are far away, or slow to sync.
var slowLinkScenarios = []scenario{
	{"distant_backup_rejoins_while_writes_go_on", func(s script) {
		s.writeSteadily()
		s.lasting(s.slowDown(s.c, slowness{frame: 400 * time.Millisecond}))
		s.restart(s.c)
		s.until("c is back in the set", func() bool { return slices.Contains(s.config().InSync, s.c.node.self) })
	}},
	{"distant_backup_sets_no_wait", func(s script) {
		s.suitLongLinks(placement.Target{1, 2, 3})
		s.expectNoWaitFor(s.c)
	}},
	{"backup_with_a_slow_disk_is_sent_all_that_is_answered", func(s script) {
		s.suitLongLinks(placement.Target{1, 2, 3})
		s.expectAnsweredWritesAt(s.c)
	}},
	{"distant_successor_takes_over_while_writes_go_on", func(s script) {
		s.writeSteadily()
		for _, inst := range s.instances {
			s.lasting(s.slowDown(inst, slowness{frame: 150 * time.Millisecond}))
		}
		s.pass(2 * time.Second)
		s.move(0, placement.Target{2, 1, 3})
		s.awaitLeader(s.b, clustermap.Active)
	}},
}

var fiveCopiesSlowLinkScenarios = []scenario{
	{"two_distant_backups_of_four_set_no_wait", func(s script) {
		s.suitLongLinks(placement.Target{1, 2, 3, 4, 5})
		s.expectNoWaitFor(s.c, s.d)
	}},
	{"two_backups_of_four_with_slow_disks_are_sent_all_that_is_answered", func(s script) {
		s.suitLongLinks(placement.Target{1, 2, 3, 4, 5})
		s.expectAnsweredWritesAt(s.c, s.d)
	}},
}

// expectNoWaitFor puts some backups far away, and requires that writes are answered before any word from those could come.
func (s script) expectNoWaitFor(distant ...*instance) {
	const distance = 40 * time.Millisecond
	s.plan.latency, s.plan.syncTime, s.plan.coldData = time.Millisecond, time.Millisecond, 0
	for _, inst := range distant {
		s.lasting(s.slowDown(inst, slowness{frame: distance}))
	}
	s.pass(time.Second)
	for range 20 {
		began := s.now
		s.awaitWriteAtA()
		s.expect(s.now-began < distance, "a write is answered without the distant backups")
	}
}

// expectAnsweredWritesAt stalls some backups' disks, and kills all other nodes the moment that a write is answered.
func (s script) expectAnsweredWritesAt(slow ...*instance) {
	for _, inst := range slow {
		s.lasting(s.stallDisk(inst))
	}
	var last *operation
	for range 2 + s.random.IntN(3) {
		last = s.awaitWriteAtA()
	}
	for _, inst := range s.instances {
		if !slices.Contains(slow, inst) {
			inst.node.crash()
		}
	}
	s.pass(50 * time.Millisecond)
	for _, inst := range slow {
		s.expect(s.logged(inst) >= last.effect.Seq, inst.name()+" has the last write")
	}
}

func (s script) awaitWriteAtA() *operation {
	write := s.a.node.submit(0, true, 0)
	s.until("a write ends", func() bool { return write.Outcome != 0 })
	return write
}

// suitLongLinks gives the nodes bounds that suit a long link, and puts the partition back in its place.
func (s script) suitLongLinks(place placement.Target) {
	tuning := &s.plan.tuning
	tuning.Silence, tuning.FirstContact, tuning.WindowBytes, tuning.ChunkBytes, tuning.TailBytes = time.Second, 5*time.Second, 1<<20, 1<<16, 1<<20
	s.restart(s.instances...)
	s.awaitWhole()
	s.move(0, place)
	s.awaitLeader(s.a, clustermap.Active)
	s.awaitWhole()
}

// writeSteadily writes until the cluster is healed.
func (s script) writeSteadily() {
	s.suitLongLinks(placement.Target{1, 2, 3})
	writer := &process{turn: func(event func()) { event() }}
	s.repeat(writer, 20*time.Millisecond, func() {
		if n := s.reach(s.config().Primary()); n.host != nil && !n.dead {
			n.submit(0, true, s.random.IntN(connectionsPerNode))
		}
	})
	s.lasting(func() { writer.dead = true })
}
