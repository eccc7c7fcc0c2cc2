package sim

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const limpBy = 60 * time.Millisecond

var limpScenarios = []scenario{
	{"limping_primary_hands_over_and_leads_again_when_it_has_been_well", func(s script) {
		mend := s.slowDown(s.a, s.someSlowness())
		s.writeFor(3 * time.Second)
		s.expect(s.config().Leader != s.a.node.self && s.isBarred(s.a), "a has handed over")
		mend()
		s.writeFor(20 * time.Second)
		s.expect(s.isBarred(s.a), "a is still on probation")
		s.awaitLeader(s.a, clustermap.Active)
	}},
	{"limp_that_comes_and_goes_causes_one_handover", func(s script) {
		slow := s.someSlowness()
		for range 12 {
			mend := s.slowDown(s.a, slow)
			s.writeFor(3 * time.Second)
			mend()
			s.writeFor(4 * time.Second)
		}
		s.expect(s.config().Epoch == 2, "there is one handover")
	}},
	{"replicas_that_are_equally_slow_stay_as_they_are", func(s script) {
		slow := s.someSlowness()
		for _, inst := range []*instance{s.a, s.b, s.c} {
			s.lasting(s.slowDown(inst, slow))
		}
		s.writeFor(10 * time.Second)
		s.expect(s.config().Epoch == 1 && !s.isBarred(s.a), "a still leads")
	}},
	{"congested_primary_is_not_deposed_for_gaps", func(s script) {
		s.crashControllers() // so that it does not hand over first
		s.lasting(s.slowDown(s.a, slowness{frame: limpBy}))
		s.writeFor(2 * time.Second)
		release := s.clog(at(s.a), s.nodeEndpoints())
		s.pass(4 * s.plan.tuning.Silence)
		s.expect(s.b.node.host.Stats().SuspectedPeers == 0, "b waits for a")
		s.pass(10 * s.plan.tuning.Silence)
		s.expect(s.b.node.host.Stats().SuspectedPeers == 1, "b gives up in the end")
		release()
	}},
	{"limping_backup_is_kept_off_the_path", func(s script) {
		s.plan.coldData, s.plan.latency = 0, time.Millisecond/5
		s.lasting(s.slowDown(s.b, slowness{frame: 2 * limpBy}))
		s.writeFor(3 * time.Second)
		s.expect(s.config().Epoch == 1 && s.isBarred(s.b), "b is barred, and a still leads")
		for range 50 {
			s.pass(s.upTo(limpBy))
			s.until("a has applied all", s.a.node.hasAppliedAll) // or the read would wait for that round's sync at c
			read := s.a.node.submit(0, false, 0)
			s.pass(s.plan.tuning.Tick / 4) // one that went to b waits for half a tick at least
			s.expect(read.succeeded || read.Logged, "c confirms each read")
			s.until("the read ends", func() bool { return read.Outcome != 0 }) // or logged ones could hold up the next
		}
	}},
}

// With five copies, two may be slow and still stand out. The second is too little so to be barred.
var heirScenarios = []scenario{
	{"limping_primary_passes_over_a_successor_that_is_hardly_better", func(s script) {
		s.plan.syncTime = time.Millisecond / 10
		s.writeFor(3 * time.Second)
		s.lasting(s.slowDown(s.a, slowness{sync: 8 * time.Millisecond}))
		s.lasting(s.slowDown(s.b, slowness{sync: 2200 * time.Microsecond}))
		s.writeFor(4 * time.Second)
		s.expect(s.config().Epoch == 2 && s.config().Leader != s.b.node.self && !s.isBarred(s.b), "a has handed over once, and not to b")
	}},
}

func (s script) someSlowness() slowness {
	return pick(s.random, slowness{sync: limpBy}, slowness{frame: limpBy})
}

func (n *node) hasAppliedAll() bool {
	for status := range n.host.Replicas() {
		if status.Leading && status.Applied < status.End.Seq {
			return false
		}
	}
	return true
}

func (s script) isBarred(inst *instance) bool {
	return s.maps.latest.Node(inst.node.self.Node).Bar.IsLimp()
}

// writeFor offers the primary a steady load, and does not wait for the answers.
func (s script) writeFor(span time.Duration) {
	for until := s.now + span; s.now < until; s.pass(40 * time.Millisecond) {
		s.reach(s.config().Primary()).submit(0, true, 0)
	}
}
