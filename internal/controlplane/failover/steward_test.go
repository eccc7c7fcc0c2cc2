package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// fleet is a script with many nodes and partitions. Its nodes never finish a copy,
// so every move that has been started stays in view.
type fleet struct{ *script }

func newFleet(t *testing.T, nodes, partitions int) fleet {
	f := fleet{&script{T: t, state: NewState(), now: time.Unix(1e9, 0),
		quiet: make(map[clustermap.NodeID]bool), suspects: make(map[clustermap.NodeID][]clustermap.Member)}}
	f.director = NewDirector(f.state, f.now)
	f.apply(&Command{Found: 7})
	for node := range clustermap.NodeID(nodes) {
		f.restart(node + 1)
	}
	targets, err := placement.Initial(f.state.Map.Nodes, partitions, clustermap.LeastCopies)
	if err != nil {
		t.Fatal(err)
	}
	f.mustOrder(Order{Init: &Init{Targets: targets, IDRetention: time.Minute}})
	f.wait(10 * time.Second)
	return f
}

func roomy() *control.Usage { return &control.Usage{Disk: control.Disk{Room: 1 << 50}} }

func roomyReport() control.Report { return control.Report{Usage: roomy()} }

func (f fleet) wait(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(2 * control.HeartbeatInterval) {
		for _, node := range f.state.Map.Nodes {
			report := &control.Report{From: node.Member(), Have: f.state.Map.Version, Suspects: f.suspects[node.ID]}
			if f.director.nodes[node.ID-1].usage == nil {
				report.Usage = roomy()
			}
			if !f.quiet[node.ID] {
				f.director.Hear(f.now, report)
			}
		}
		f.settle()
	}
}

// silenceAround leaves a partition only its primary, and silences other nodes until count are quiet.
func (f fleet) silenceAround(id clustermap.PartitionID, count int) {
	target := f.state.Goals[id].Target
	nodes := slices.Clone(target[1:])
	for _, node := range f.state.Map.Nodes {
		if !slices.Contains(target, node.ID) {
			nodes = append(nodes, node.ID)
		}
	}
	for _, node := range nodes[:count] {
		f.quiet[node] = true
	}
}

func (f fleet) moving(cause placement.Cause) (ids []clustermap.PartitionID) {
	for id, goal := range f.state.Goals {
		if goal.Cause == cause {
			ids = append(ids, clustermap.PartitionID(id))
		}
	}
	return ids
}

func (f fleet) expectMoving(cause placement.Cause, some bool) {
	f.Helper()
	if moving := len(f.moving(cause)); moving > 0 != some {
		f.Fatalf("%d partitions move for %s", moving, cause)
	}
}

func TestRestartWithinTheGraceMovesNothing(t *testing.T) {
	f := newFleet(t, 6, 60)
	f.quiet[1] = true
	f.wait(f.director.Policy.RepairAfter - 2*time.Second)
	f.restart(1)
	f.wait(2 * f.director.Policy.RepairAfter)
	if f.expectMoving(placement.Repair, false); f.state.Balancing.Asked != 0 {
		t.Error("a restart asked for a round of balancing")
	}
}

func TestManyNodesThatComeBackInTurnMoveNothing(t *testing.T) {
	f := newFleet(t, 6, 60)
	for node := range clustermap.NodeID(4) {
		f.quiet[node+1] = true
	}
	f.wait(2 * downAfter)
	for node := range clustermap.NodeID(4) {
		f.restart(node + 1)
	}
	if f.state.Balancing.Asked != 0 {
		t.Error("the restarts asked for a round of balancing")
	}
}

func TestRepairTakesTheFewestCopiesFirstAndBoundsEachNode(t *testing.T) {
	f := newFleet(t, 9, 4096)
	f.silenceAround(0, 2)
	f.wait(f.director.Policy.RepairAfter + 2*time.Second)
	busy := f.director.traffic()
	var most int64
	for _, node := range busy {
		most = max(most, node[repairLane].sent.moves, node[repairLane].received.moves)
	}
	queue := f.director.queue
	byCopies := func(a, b placement.Move) int { return f.director.copies(a.Partition) - f.director.copies(b.Partition) }
	single := slices.ContainsFunc(f.moving(placement.Repair), func(id clustermap.PartitionID) bool { return f.director.copies(id) == 1 })
	if most != movesPerNode || !single || len(queue) == 0 || !slices.IsSortedFunc(queue, byCopies) {
		t.Errorf("a node has %d moves, %d are queued, and single copies started: %v", most, len(queue), single)
	}
}

func TestLargeRepairsKeepANodeSendingAndReceiving(t *testing.T) {
	f := newFleet(t, 5, 100)
	for i := range f.director.sizes {
		f.director.sizes[i].bytes = 2 * bytesPerNode
	}
	f.quiet[1] = true
	f.wait(f.director.Policy.RepairAfter + 2*time.Second)
	if started := len(f.moving(placement.Repair)); started < 2*4 || started > leastRepairs*4 {
		t.Errorf("four nodes have %d repairs under way", started)
	}
}

func TestMassFailureRepairsOnlySingleCopiesAtFirst(t *testing.T) {
	f := newFleet(t, 12, 120)
	f.silenceAround(0, 5)
	copiesRepaired := func() (copies []int) {
		for _, id := range f.moving(placement.Repair) {
			copies = append(copies, f.director.copies(id))
		}
		slices.Sort(copies)
		return slices.Compact(copies)
	}
	for _, step := range []struct {
		graces int
		want   []int
	}{{massPatience - 1, []int{1}}, {2, []int{1, 2}}} {
		if f.wait(time.Duration(step.graces) * f.director.Policy.RepairAfter); !slices.Equal(copiesRepaired(), step.want) {
			t.Fatalf("repairing partitions with %v copies; want %v", copiesRepaired(), step.want)
		}
	}
}

func TestRemovingADeadNodeSkipsTheGrace(t *testing.T) {
	f := newFleet(t, 6, 60)
	f.quiet[1] = true
	f.mustOrder(Order{Memberships: []Membership{{Node: 1, Draining: true, Remove: true}}})
	f.wait(2 * downAfter)
	if len(f.moving(placement.Repair))+len(f.moving(placement.Drain)) == 0 || f.state.Map.Node(1).Removed {
		t.Error("nothing is being rebuilt, or the node was forgotten while it was needed")
	}
}

func TestCancellingPutsEverythingBack(t *testing.T) {
	for cause, steps := range map[placement.Cause][2]Order{
		placement.Drain:   {{Memberships: []Membership{{Node: 1, Draining: true}}}, {Memberships: []Membership{{Node: 1}}}},
		placement.Balance: {{Rebalance: &Rebalance{}}, {Rebalance: &Rebalance{Cancel: true}}},
	} {
		f := newFleet(t, 6, 600)
		f.mustOrder(Order{Rebalance: &Rebalance{Cancel: true}})
		f.restart(7)
		f.wait(time.Minute)
		f.expectMoving(placement.Balance, false)
		before := fmt.Sprint(f.state.Goals)

		f.mustOrder(steps[0])
		f.director = NewDirector(f.state, f.now) // the controllers' leader changes
		f.wait(10 * time.Second)
		f.expectMoving(cause, true)
		f.mustOrder(steps[1])
		if f.wait(time.Minute); fmt.Sprint(f.state.Goals) != before {
			t.Errorf("a cancelled %s left other goals", cause)
		}
	}
}

func TestHotPartitionStaysWhereAFailoverLeftIt(t *testing.T) {
	f := newFleet(t, 3, 60)
	old, heir := f.partition().Leader.Node, f.partition().Backups()[0].Node
	f.report(old, control.Report{Usage: &control.Usage{Partitions: []control.PartitionUsage{{OpsPerSecond: 20_000}}}})
	f.resign(old, heir)
	f.answer(old, 10)
	f.answer(heir, 10)
	f.record(heir, old)
	if f.wait(2 * driftAfter); f.partition().Successor != 0 || f.state.Goals[0].Target.Preferred() != heir {
		t.Errorf("it is being sent back: %+v", f.partition())
	}
}

func TestStoppingPrimaryYieldsToOneThatStays(t *testing.T) {
	s := newScript(t)
	s.report(b, control.Report{Stopping: true})
	s.report(a, control.Report{Stopping: true})
	if successor := s.partition().Successor; successor != c {
		t.Fatalf("the successor is %d", successor)
	}
	if s.report(c, control.Report{Stopping: true}); s.partition().Successor != 0 {
		t.Error("a handover goes on although every replica is stopping")
	}
}

func TestFailoverDoesNotWaitForAPlanAndAnOvertakenPlanIsMadeAgain(t *testing.T) {
	f := newFleet(t, 6, 60)
	var plans []func()
	f.director.Background = func(work func()) { plans = append(plans, work) }
	f.mustOrder(Order{Memberships: []Membership{{Node: 6, Draining: true}}})
	f.wait(time.Second)

	old := f.partition().Leader.Node
	f.kill(old, f.partition().Backups()[0].Node, f.partition().Backups()[1].Node)
	f.expect(2, sealing, 0)

	f.mustOrder(Order{Memberships: []Membership{{Node: 6}, {Node: 5, Draining: true}}})
	if f.wait(time.Second); len(plans) != 1 {
		t.Fatalf("%d plans are being made", len(plans))
	}
	plans[0]()
	f.wait(time.Second)
	f.expectMoving(placement.Drain, false)

	f.director.Background = nil
	plans[1]()
	f.wait(time.Second)
	f.expectMoving(placement.Drain, true)
	for _, id := range f.moving(placement.Drain) {
		if target := f.state.Goals[id].Target; slices.Contains(target, 5) {
			t.Fatalf("partition %d is sent to %v", id, target)
		}
	}
}

func TestPrimariesReturnInWaves(t *testing.T) {
	const partitions, displaced = 4096, 2000
	f := newFleet(t, 200, partitions)
	f.mustOrder(Order{Rebalance: &Rebalance{Cancel: true}}) // or it would hand over other partitions, to make up for these
	var order Order
	for id, goal := range f.state.Goals[:displaced] {
		target := placement.Target{goal.Target[1], goal.Target[0], goal.Target[2]}
		order.Retargets = append(order.Retargets, Retarget{Partition: clustermap.PartitionID(id), Goal: Goal{Target: target, Pinned: true}})
	}
	f.mustOrder(order)
	returning := 0
	for end := f.now.Add(driftAfter + driftWaves*driftInterval); f.now.Before(end); {
		f.wait(driftInterval)
		before := returning
		returning = 0
		for _, p := range f.state.Map.Partitions {
			returning += demerit(p.Successor != 0)
		}
		if returning-before > partitions/driftWaves {
			t.Fatalf("%d primaries were sent back at once", returning-before)
		}
	}
	if returning != displaced {
		t.Errorf("%d primaries of %d were sent back", returning, displaced)
	}
}
