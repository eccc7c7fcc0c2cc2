package failover

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// restartBeside starts node again on other's machine.
func (s *script) restartBeside(node, other clustermap.NodeID) {
	r := s.registration(node)
	r.Machine = s.state.Map.Node(other).Machine
	s.register(r)
}

// moveWithinMachine starts to move the partition from a to the spare, on a's machine.
func (s *script) moveWithinMachine() {
	s.restartBeside(spare, a)
	s.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{spare, b, c}, Prompt: true, Cause: placement.Operator}}}})
}

func (s *script) expectSet(nodes ...clustermap.NodeID) {
	s.Helper()
	if set := s.partition().InSync; !slices.Equal(set, s.members(nodes...)) {
		s.Fatalf("the set is %v, want %v", set, s.members(nodes...))
	}
}

func TestR13SetNeverHasTwoOfOneMachine(t *testing.T) {
	s := newScript(t)
	s.moveWithinMachine()
	basis := s.partition().Changed
	s.record(a, b, c, spare)
	s.expectSet(a, b, c)
	if s.partition().Changed == basis {
		t.Error("the refused request was not settled")
	}

	s.resign(a, spare)
	s.answer(a, 5)
	s.answer(spare, 5)
	s.record(spare, a)
	s.expect(2, clustermap.Levelling, spare)
	s.record(spare, b)
	s.expect(2, clustermap.Active, spare)
}

func TestR13NodeThatChangedMachineStaysOut(t *testing.T) {
	s := newScript(t)
	s.restartBeside(b, a)
	s.record(a, c)
	s.record(a, b, c)
	s.expectSet(a, c)
}

func TestPrimaryHandsOverWithinItsMachineUnlessItIsStopping(t *testing.T) {
	s := newScript(t)
	s.moveWithinMachine()
	s.pass(2 * time.Second)
	if successor := s.partition().Successor; successor != spare {
		t.Fatalf("the successor is %d, want the spare, though it is not in the set", successor)
	}
	s.report(a, control.Report{Stopping: true})
	s.pass(2 * time.Second)
	if successor := s.partition().Successor; successor != b {
		t.Fatalf("the successor of a stopping primary is %d, want b, which is in sync", successor)
	}
}

func TestCandidateIsNotShieldedByItsOwnMachine(t *testing.T) {
	s := newScript(t)
	s.moveWithinMachine()
	s.resign(a, spare)
	s.answer(a, 5)
	s.answer(spare, 5)
	s.expect(2, clustermap.Levelling, spare)
	s.accuse(spare, b, c)
	s.pass(levellingTimeout / 4)
	s.expect(3, clustermap.Sealing, 0)
}

// Release 0.1 recorded sets with two nodes of one machine, and may have committed on those two alone.
func TestSetOfRelease01ReplaysAndIsAskedInFull(t *testing.T) {
	s := newScript(t)
	s.moveWithinMachine()
	old := *s.state.Map
	old.Level = 0
	s.state.Map = &old
	s.apply(&Command{SetChanges: []SetChange{{
		From: s.member(a), SetChange: control.SetChange{Basis: s.partition().Changed, InSync: s.members(a, b, c, spare)},
	}}})
	s.expectSet(a, b, c, spare)

	s.restart(a, b, c)
	s.restartBeside(spare, a)
	s.answer(b, 5)
	s.answer(c, 5)
	s.answer(a, 9)
	s.expectStuck(2)
	s.answer(spare, 9)
	s.expect(2, clustermap.Levelling, spare)
	s.record(spare, a)
	s.expect(2, clustermap.Levelling, spare)
	s.record(spare, b, c)
	s.expect(2, clustermap.Active, spare)
}

func TestReplicaThatIsKeptOutOfTheSetTakesNoRoomAmongMoves(t *testing.T) {
	for name, block := range map[string]func(*script){
		"by a node that stays": func(s *script) {
			s.record(a, b, c, spare)
			s.restartBeside(spare, a)
			s.record(a, b, c)
		},
		"by the only working backup": func(s *script) {
			s.restartBeside(spare, b)
			s.kill(c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{a, spare, c}, Cause: placement.Operator}}}})
			if moves := s.director.traffic()[a-1][ordinaryLane].sent.moves; moves != 1 {
				t.Fatalf("the leader has %d moves under way, want 1", moves)
			}
			block(s)
			if moves := s.director.traffic()[a-1][ordinaryLane].sent.moves; moves != 0 {
				t.Errorf("%d moves that cannot go on take room at the leader", moves)
			}
		})
	}
}
