package failover

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func (s *script) hasNewcomer() bool { return slices.Contains(s.state.Goals[0].Target, spare) }

func TestLastCopyGetsANewcomerWithinThreeSeconds(t *testing.T) {
	s := newScript(t)
	s.report(spare, roomyReport())
	s.pass(10 * time.Second)
	s.kill(b, a)
	s.pass(14 * time.Second)
	if s.hasNewcomer() {
		t.Fatal("a partition with two copies did not wait for the grace period")
	}
	s.kill(c, a)
	s.pass(2500 * time.Millisecond)
	if !s.hasNewcomer() {
		t.Fatalf("the target is still %v", s.state.Goals[0].Target)
	}
}

func TestCandidateWithTheLastCopyGetsANewcomer(t *testing.T) {
	s := newScript(t)
	s.report(spare, roomyReport())
	s.kill(c, a, b)
	s.record(a, b)
	s.pass(14 * time.Second)
	s.kill(a, b)
	for range 25 {
		s.answer(b, 5)
		s.pass(100 * time.Millisecond)
	}
	if !s.hasNewcomer() {
		t.Fatalf("the target is still %v", s.state.Goals[0].Target)
	}
}

func TestBackupsThatOnlyTheControllersMissKeepTheirGrace(t *testing.T) {
	s := newScript(t)
	s.report(spare, roomyReport())
	s.quiet[b], s.quiet[c] = true, true
	s.pass(20 * time.Second)
	if s.hasNewcomer() {
		t.Fatal("a partition that serves is being repaired")
	}
}

// Here no copy ever ends, so the repairs of the first node fill their lane for good.
func TestLastCopiesPassOtherRepairs(t *testing.T) {
	f := newFleet(t, 9, 900)
	f.director.Policy.MovesPerNode = 2
	target := f.state.Goals[0].Target
	// The same node leads partitions with two other backups.
	others := slices.DeleteFunc([]clustermap.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9}, func(node clustermap.NodeID) bool { return slices.Contains(target, node) })
	for _, p := range f.state.Map.Partitions {
		if p.Leader.Node == target[0] && p.ID%2 == 1 {
			f.mustOrder(Order{Retargets: []Retarget{{Partition: p.ID, Goal: Goal{Target: placement.Target{target[0], others[0], others[1]}}}}})
			change := control.SetChange{Partition: p.ID, Basis: f.state.Map.Partitions[p.ID].Changed, InSync: f.members(target[0], others[0], others[1])}
			f.report(target[0], control.Report{SetChanges: []control.SetChange{change}})
		}
	}
	f.quiet[others[0]] = true
	f.wait(f.director.Policy.RepairAfter + 2*time.Second)
	busy := f.director.traffic()[target[0]-1][repairLane].sent.moves
	if busy != 2 {
		t.Fatalf("the primary has %d repairs under way", busy)
	}

	before := f.moving(placement.Repair)
	f.quiet[target[1]], f.quiet[target[2]], f.suspects[target[0]] = true, true, f.members(target[1:]...)
	f.wait(3 * time.Second)
	started := slices.DeleteFunc(f.moving(placement.Repair), func(id clustermap.PartitionID) bool {
		return slices.Contains(before, id) || f.state.Map.Partitions[id].Leader.Node != target[0] || f.director.copies(id) != 1
	})
	if len(started) == 0 {
		t.Error("no partition with a last copy has begun its repair")
	}
}

func TestLastCopyGetsOneNewcomerAtFirst(t *testing.T) {
	f := newFleet(t, 9, 90)
	target := f.state.Goals[0].Target
	f.silenceAround(0, 2)
	f.suspects[target[0]] = f.members(target[1:]...)
	f.wait(10 * time.Second)
	if newcomers := f.state.Goals[0].Target.Newcomers(target); len(newcomers) != 1 {
		t.Errorf("the newcomers are %v", newcomers)
	}
}
