package failover

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	well = clustermap.NoBar
	slow = clustermap.PoorNetwork
)

// limpFor passes time in which the nodes report these limps.
func (s *script) limpFor(duration time.Duration, limps ...clustermap.Bar) {
	for until := s.now.Add(duration); s.now.Before(until); s.now = s.now.Add(control.HeartbeatInterval) {
		for i, limp := range limps {
			s.report(clustermap.NodeID(i+1), control.Report{Limp: limp})
		}
	}
}

func (s *script) handOverTo(set ...clustermap.NodeID) {
	s.Helper()
	if p := s.partition(); p.Successor != set[0] {
		s.Fatalf("the successor is %d, and not %d", p.Successor, set[0])
	}
	s.resign(s.partition().Leader.Node, set[0])
	for _, node := range set {
		s.answer(node, 1)
	}
	s.record(set...)
}

func TestProbationGrowsWithEachRelapse(t *testing.T) {
	s := newScript(t)
	for _, wait := range []time.Duration{probation, 4 * probation, 16 * probation} {
		s.limpFor(time.Second, well, slow, well, well)
		s.limpFor(wait-time.Second, well, well, well, well)
		s.expectBars(well, slow, well, well)
		s.limpFor(time.Second+releaseGrace, well, well, well, well)
		s.expectBars(well, well, well, well)
	}
}

func TestLimpThatFollowsTheLoadIsNotHandedOn(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, slow, well, well, well)
	s.handOverTo(b, a, c)
	s.limpFor(10*time.Second, slow, slow, well, well) // a has a backlog to send
	for range 300 {
		s.limpFor(time.Second, well, slow, well, well)
		if bar := s.state.Map.Node(b).Bar; bar != well {
			t.Fatalf("b is barred, since %v", bar)
		}
	}
}

func TestSaturatedPrimaryIsNotDeposedForGaps(t *testing.T) {
	for name, end := range map[string]func(*script){
		"until they last": func(s *script) { s.limpFor(saturatedPatience/2+time.Second, well, slow, well, well) },
		"unless it dies":  func(s *script) { s.kill(b); s.pass(idleReviewInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.limpFor(time.Second, slow, well, well, well)
			s.handOverTo(b, a, c)
			s.limpFor(time.Second, well, slow, well, well)
			s.accuse(b, a, c)
			s.limpFor(saturatedPatience/2, well, slow, well, well)
			s.expect(2, clustermap.Active, b)
			end(s)
			s.expect(3, sealing, 0)
		})
	}
}

func TestIdlePartitionFromANodeThatLimpedExcusesNothing(t *testing.T) {
	s := newScript(t)
	s.mustOrder(Order{Retargets: []Retarget{{Partition: 1, Goal: Goal{Target: placement.Target{b, a, c}}}}})
	busy := *s.state.Map.Partitions[1]
	busy.Leader, busy.InSync = s.member(b), s.members(b, a, c)
	s.state.Map.Partitions[1], s.director = &busy, NewDirector(s.state, s.now)
	s.report(b, control.Report{Usage: &control.Usage{Partitions: []control.PartitionUsage{{Partition: 1, OpsPerSecond: 30_000}}}})
	s.limpFor(time.Second, slow, well, well, well)
	s.handOverTo(b, a, c)
	s.limpFor(time.Second, well, slow, well, well)
	s.expectBars(slow, slow, well, well)
}

func TestBackupThatLimpsNowAndThenDoesNotExcuseThePrimary(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, well, well, slow, well)
	s.limpFor(time.Second, slow, well, well, well)
	s.handOverTo(b, a, c)
}

func TestSecondLimpIsBarredIfTheFirstOutlastsItsLoad(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, slow, well, well, well)
	s.handOverTo(b, a, c)
	s.limpFor(settleWithin+time.Second, slow, slow, well, well)
	s.handOverTo(c, a, b)
}

func TestProbationEndsEarlyWhenNobodyElseCanLead(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, well, slow, slow, well)
	s.limpFor(10*time.Second, well, well, slow, well)
	s.expectBars(well, slow, slow, well)
	s.limpFor(time.Second, slow, well, slow, well)
	s.expectBars(slow, well, slow, well)
	s.handOverTo(b, a, c)
}

func TestProbationDoesNotEndEarlyForALimpThatFollowsTheLoad(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, well, slow, slow, well)
	s.limpFor(episodeGap+time.Second, well, well, slow, well)
	s.limpFor(time.Second, slow, well, slow, well)
	s.handOverTo(b, a, c)
	s.limpFor(20*time.Second, well, slow, well, well)
	s.expectBars(slow, well, slow, well)
}

func TestOperatorsMoveEndsProbation(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, well, slow, well, well)
	s.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{b, a, c}, Prompt: true, Cause: placement.Operator}}}})
	s.limpFor(time.Second, well, slow, well, well)
	s.handOverTo(b, a, c)
	s.limpFor(releaseGrace, well, slow, well, well)
	s.expectBars(well, slow, well, well)
}

func TestLimpThatGoesRoundBarsOnlyWhenItLasts(t *testing.T) {
	const starved, slowDisk, poorNetwork = clustermap.StarvedOfCPU, clustermap.SlowDisk, clustermap.PoorNetwork
	for _, limp := range []clustermap.Bar{starved, slowDisk, poorNetwork} {
		s := newScript(t)
		s.limpFor(time.Second, well, starved, well, well)
		s.limpFor(time.Second, well, well, slowDisk, well)
		s.limpFor(time.Second, well, well, well, poorNetwork)
		s.expectBars(well, starved, slowDisk, poorNetwork)
		for range 2 {
			s.limpFor(time.Second, well, well, well, well)
			s.limpFor(lastingLimp-time.Second, limp, well, well, well)
			s.expectBars(well, starved, slowDisk, poorNetwork)
		}
		s.limpFor(2*time.Second, limp, well, well, well)
		if bar := s.state.Map.Node(a).Bar; bar != limp {
			t.Errorf("after a lasting limp, %v", bar)
		}
	}
}

func TestBarNamesTheReasonThatLasts(t *testing.T) {
	s := newScript(t)
	s.limpFor(time.Second, clustermap.SlowDisk, well, well)
	s.limpFor(lastingLimp+time.Second, slow, well, well)
	if bar := s.state.Map.Node(1).Bar; bar != slow {
		t.Errorf("the reason is still %q", bar)
	}
}
