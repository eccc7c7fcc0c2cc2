package failover

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func TestLowestFloorWinsOverACutOffPrimary(t *testing.T) {
	s := newScript(t)
	s.accuse(b, a)
	s.accuse(c, a)
	s.accuse(a, b, c)
	s.answer(a, 20) // it alone holds the last ten, which never committed
	s.answer(b, 10)
	s.expect(2, sealing, 0)
	s.answer(c, 10)
	s.expect(2, levelling, b)
}

func TestRecordedAnswerOutlastsItsProcessAndEpoch(t *testing.T) {
	s := newScript(t)
	s.kill(a, b, c)
	s.answer(b, 10)
	s.restart(b)
	s.answer(c, 10)
	s.expect(2, levelling, c)
	s.restart(c)
	s.answer(b, 10)
	s.expect(3, levelling, b)
}

func TestSlowCandidateIsReplacedUnlessItsCopyAdvances(t *testing.T) {
	s := newScript(t)
	s.kill(a, b, c)
	s.answer(b, 10)
	s.answer(c, 10)
	s.pass(levellingTimeout)
	s.answer(b, 10)
	s.answer(c, 10)
	s.expect(3, levelling, c)
	s.pass(levellingTimeout + time.Second)
	for sent := range int64(10) {
		s.report(c, control.Report{Usage: &control.Usage{Copies: []control.CopyProgress{{To: b, Sent: sent + 1}}}})
		s.pass(5 * time.Second)
	}
	s.expect(3, levelling, c)
	s.pass(copyPatience)
	s.expect(4, sealing, 0)
}

func TestSuccessorIsAwaitedOnlyBriefly(t *testing.T) {
	s := newScript(t)
	s.resign(a, c)
	s.answer(a, 10)
	s.answer(b, 10)
	s.pass(longWait / 2)
	s.expect(2, sealing, 0)
	s.pass(longWait)
	s.expect(2, levelling, b)
}

func TestMove(t *testing.T) {
	s := newScript(t)
	s.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{spare, b, c}, Prompt: true}}}})
	if old, _ := s.partition().Replica(a); !old.Leaving || len(s.partition().Replicas) != 4 || s.partition().Successor != 0 {
		t.Fatalf("before the copy: %+v", s.partition())
	}
	s.record(a, b, c, spare)
	if s.partition().Successor != spare {
		t.Fatal("no handover once the target is in sync")
	}
	s.record(a, b, c)
	if s.partition().Successor != 0 {
		t.Fatal("the handover outlived its target's place in the set")
	}
	s.director = NewDirector(s.state, s.now) // the controllers' leader changes
	s.record(a, b, c, spare)
	s.resign(a, s.partition().Successor)
	s.answer(a, 10)
	s.answer(spare, 10)
	s.record(spare, b)
	s.expect(2, active, spare)
	if _, kept := s.partition().Replica(a); !kept {
		t.Fatal("the old copy went before all that stay were in sync")
	}
	s.record(spare, b, c)
	if _, kept := s.partition().Replica(a); kept || s.state.Goals[0].Prompt {
		t.Fatalf("after the move: %+v", s.partition())
	}
}

func TestPrimaryDriftsBackToItsHealthyNode(t *testing.T) {
	s := newScript(t)
	s.restart(a)
	s.answer(b, 10)
	s.answer(c, 10)
	s.record(b, c)
	s.record(b, c, a)
	for _, step := range []struct {
		wait time.Duration
		want clustermap.NodeID
	}{{driftAfter - time.Second, 0}, {2 * time.Second, a}} {
		if s.pass(step.wait); s.partition().Successor != step.want {
			t.Fatalf("the successor is %d, want %d", s.partition().Successor, step.want)
		}
	}
}

func TestOnlyANodesOwnSilencePutsOffItsPrimariesReturn(t *testing.T) {
	const stretch, gap = driftAfter * 2 / 3, 2 * silentAfter
	for name, test := range map[string]struct {
		interrupt func(*script)
		want      clustermap.NodeID
	}{
		"the controller stalls": {func(s *script) { s.now = s.now.Add(gap) }, a},
		"the node stalls":       {func(s *script) { s.quiet[a] = true; s.pass(gap) }, 0},
		"one and then the other": {func(s *script) {
			s.quiet[a] = true
			s.pass(silentAfter + silentAfter/4)
			s.now = s.now.Add(silentAfter)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.restart(a)
			s.answer(b, 10)
			s.answer(c, 10)
			s.record(b, c)
			s.record(b, c, a)
			s.pass(stretch)
			test.interrupt(s)
			s.quiet[a] = false
			if s.pass(stretch); s.partition().Successor != test.want {
				t.Fatalf("the successor is %d, want %d", s.partition().Successor, test.want)
			}
		})
	}
}

func TestBadOrdersChangeNothing(t *testing.T) {
	s := newScript(t)
	good, before := Retarget{Goal: Goal{Target: placement.Target{spare, b, c}}}, s.state.Map
	for name, order := range map[string]Order{
		"second init":       {Init: &Init{Targets: []placement.Target{{a, b, c}}, IDRetention: time.Minute}},
		"unknown partition": {Retargets: []Retarget{good, {Partition: 9, Goal: good.Goal}}},
		"unknown node":      {Retargets: []Retarget{good, {Goal: Goal{Target: placement.Target{a, b, 9}}}}},
		"shared machine":    {Retargets: []Retarget{good, {Goal: Goal{Target: placement.Target{a, b, b}}}}},
	} {
		if s.apply(&Command{Order: &order}).OrderErr == nil || s.state.Map != before {
			t.Errorf("%s was not refused whole", name)
		}
	}
}
