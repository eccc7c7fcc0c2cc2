package sim

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

var readinessScenarios = []scenario{
	{"loading_backup_acknowledges_writes_and_is_not_ready", func(s script) {
		release := s.keepWarming(s.b)
		s.restart(s.b)
		s.until("b is in the set", func() bool { return s.inSet(s.b) })
		s.lasting(s.cut(at(s.a), at(s.c)))
		s.expect(s.write(20).node == s.a.node, "a commits with b")
		s.expect(s.reportsUnready(s.b), "b says that it is not ready")
		release()
		s.until("b says that it is ready", func() bool { return !s.reportsUnready(s.b) })
	}},
	{"backup_that_stops_applying_is_not_ready", func(s script) {
		release := s.holdLoads(s.b)
		s.write(5)
		s.until("b says that it is not ready", func() bool { return s.reportsUnready(s.b) })
		release()
		s.until("b says that it is ready", func() bool { return !s.reportsUnready(s.b) })
	}},
	{"new_primary_with_a_few_slow_entries_resigns_for_a_backup_that_is_ready", func(s script) {
		s.fallBehindByAFew(s.b)
		s.lasting(s.cut(at(s.a), at(s.c)))
		s.write(1) // so that only b may succeed a
		s.a.node.crash()
		s.awaitLeader(s.b, clustermap.Levelling)
		s.expect(s.write(1).node == s.c.node, "c serves while b is still loading")
	}},
	{"backup_with_a_few_slow_entries_answers_that_it_is_backlogged", func(s script) {
		s.fallBehindByAFew(s.b)
		s.until("b says that it is not ready", func() bool { return s.reportsUnready(s.b) })
		s.a.node.crash()
		s.until("b answers", func() bool { return len(s.b.node.lastReport.Report.Answers) > 0 })
		s.expect(s.b.node.lastReport.Report.Answers[0].Backlogged, "b says that it would be slow to serve")
	}},
	{"idle_copy_is_replaced_though_its_first_word_of_damage_is_lost", func(s script) {
		s.fallIdle()
		mend := s.cut(at(s.c), at(s.a))
		s.c.node.store.distrust(0)
		s.pass(s.plan.tuning.Tick)
		mend()
		s.until("c has a sound copy", func() bool { return !s.c.node.store.anyDamage() })
	}},
	{"old_copy_stays_until_the_new_one_is_ready", func(s script) {
		release := s.keepWarming(s.d)
		s.move(0, placement.Target{1, 2, 4})
		s.until("d is in the set", func() bool { return s.inSet(s.d) })
		s.write(5)
		s.pass(5 * time.Second)
		s.expect(s.inSet(s.c), "c is still in the set")
		release()
		s.until("the move ends", func() bool { return len(s.config().Replicas) == clustermap.LeastCopies })
	}},
	{"idle_partition_is_not_handed_to_a_loading_node", func(s script) {
		release := s.keepWarming(s.b)
		s.restart(s.b)
		s.move(0, placement.Target{2, 1, 3})
		s.pass(5 * time.Second)
		s.expect(s.config().Leader == s.a.node.self, "a still leads")
		release()
		s.awaitLeader(s.b, clustermap.Active)
	}},
}

// fallBehindByAFew has a backup log some entries, and never apply them.
func (s script) fallBehindByAFew(inst *instance) {
	s.plan.coldData, s.plan.trimming = 0, 0 // a snapshot would spare it those
	s.lasting(s.holdLoads(inst))
	s.write(20)
	s.until("both backups are level", func() bool {
		return s.logged(s.b) == s.logged(s.a) && s.logged(s.c) == s.logged(s.a) && len(s.config().InSync) == 3
	})
}

// keepWarming has a node load its large values until release is called.
func (s script) keepWarming(inst *instance) (release func()) {
	inst.keptWarming = true
	return func() { inst.keptWarming = false }
}

func (s script) inSet(inst *instance) bool { return slices.Contains(s.config().InSync, inst.node.self) }

func (s script) reportsUnready(inst *instance) bool {
	return len(inst.node.lastReport.Report.Unready) > 0
}
