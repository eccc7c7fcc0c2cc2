package sim

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// stallCalls leaves the commands that some nodes begin unfinished.
func (s script) stallCalls(instances ...*instance) (release func()) {
	var waiting []func()
	for _, inst := range instances {
		inst.stalls = &waiting
	}
	return func() {
		for _, inst := range instances {
			inst.stalls = nil
		}
		for _, resume := range waiting {
			resume()
		}
	}
}

func (s script) runs(inst *instance) bool { return inst.node.store.partitions[0].running != nil }

// begin has the primary start a request, which must be stalled.
func (s script) begin(write bool) *operation {
	op := s.a.node.submit(0, write, 0)
	s.until("the call begins", func() bool { return s.runs(s.a) || op.Outcome != 0 })
	if op.Outcome != 0 { // the store refuses a write now and then
		return s.begin(write)
	}
	return op
}

func TestLongCalls(t *testing.T) {
	playScenarios(t, fourMachines, []scenario{
		{"deadlines_spare_a_long_write_and_new_ones_stay_out_of_the_log", func(s script) {
			release := s.stallCalls(s.a, s.b, s.c)
			long := s.begin(true)
			later := s.a.node.submit(0, true, 1)
			s.pass(2 * s.plan.tuning.Hold)
			s.expect(s.runs(s.b) && s.runs(s.c), "the backups have begun it too")
			s.expect(long.Outcome == 0, "the long write is still running")
			s.expect(later.Outcome != 0 && later.Outcome != call.Unknown && !later.Logged, "the later write was refused, and never logged")
			release()
			s.until("the long write ends", func() bool { return long.Outcome != 0 })
			s.expect(long.succeeded, "it succeeded")
		}},
		{"promoted_backup_finishes_the_entry_before_it_serves", func(s script) {
			release := s.stallCalls(s.a, s.b, s.c)
			long := s.begin(true)
			s.until("the backups begin it", func() bool { return s.runs(s.b) && s.runs(s.c) })
			epoch := s.config().Epoch
			s.a.node.crash()
			s.until("a backup takes over", func() bool { return s.config().Epoch > epoch && s.config().Phase == clustermap.Active })
			s.expectRefusal()
			release()
			s.write(1)
			s.expect(long.effect.Seq != 0, "the long write took effect")
		}},
		{"long_read_that_nobody_waits_for_is_cancelled", func(s script) {
			release := s.stallCalls(s.a)
			read := s.begin(false)
			read.Abandoned.Store(true)
			s.until("the read ends", func() bool { return read.Outcome != 0 })
			s.expect(!s.runs(s.a), "the partition is free")
			release()
			s.write(1)
		}},
	})
}
