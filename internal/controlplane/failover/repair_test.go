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

const testGrace = 10 * time.Second

// crew is a fleet whose nodes do as the map says. Their logs are empty, so a copy takes one heartbeat.
type crew struct {
	fleet
	// cut says whether two nodes can't reach each other, and refusesCopies which take no snapshots.
	cut           func(a, b clustermap.NodeID) bool
	refusesCopies map[clustermap.NodeID]bool
	beats         int
	// monitors holds what each node has been told to monitor. Nil stands for builds that ignore that.
	monitors map[clustermap.Member][]clustermap.Member
}

func newCrew(t *testing.T, nodes, partitions int) *crew {
	c := &crew{fleet: newFleet(t, nodes, partitions), cut: noCut, refusesCopies: make(map[clustermap.NodeID]bool)}
	c.director.Policy.RepairAfter = testGrace
	return c
}

func noCut(_, _ clustermap.NodeID) bool { return false }

func cutOff(node clustermap.NodeID) func(a, b clustermap.NodeID) bool {
	return func(a, b clustermap.NodeID) bool { return a == node || b == node }
}

func (c *crew) work(duration time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); c.now = c.now.Add(2 * control.HeartbeatInterval) {
		c.beats++
		for _, node := range c.state.Map.Nodes {
			if !c.quiet[node.ID] {
				c.director.Hear(c.now, c.reportOf(node.Member()))
			}
		}
		c.settle()
	}
}

func (c *crew) reportOf(self clustermap.Member) *control.Report {
	m := c.state.Map
	report := &control.Report{From: self, Have: m.Version, Usage: roomy()}
	c.monitor(report)
	for _, p := range m.Partitions {
		if _, assigned := p.Replica(self.Node); !assigned {
			continue
		}
		set := c.workingSet(p, report)
		switch {
		case p.Phase == clustermap.Sealing:
			report.Answers = append(report.Answers, control.Answer{Partition: p.ID, Epoch: p.Epoch})
		case p.Leader != self:
		case p.Successor != 0:
			report.Resignations = append(report.Resignations, control.Resignation{Partition: p.ID, Epoch: p.Epoch, Successor: p.Successor})
		case len(set) > 1 && (p.Phase == clustermap.Levelling || !slices.Equal(set, p.InSync)):
			report.SetChanges = append(report.SetChanges, control.SetChange{Partition: p.ID, Basis: p.Changed, InSync: set})
		}
	}
	return report
}

// workingSet returns the set that the report's sender would want for p, and adds its complaints to the report.
func (c *crew) workingSet(p *clustermap.Partition, report *control.Report) []clustermap.Member {
	m, self := c.state.Map, report.From
	replaced := !slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool { return !r.Leaving && !InSync(m, p, r.Node) })
	set := []clustermap.Member{self}
	for _, replica := range p.Replicas {
		member := c.member(replica.Node)
		sharesMachine := func(other clustermap.Member) bool { return m.Node(other.Node).Machine == m.Node(member.Node).Machine }
		switch {
		case member == self:
		case c.quiet[member.Node] || c.cut(self.Node, member.Node):
			if !slices.Contains(report.Suspects, member) {
				report.Suspects = append(report.Suspects, member)
			}
		case c.refusesCopies[member.Node] && p.Leader == self:
			report.Usage.FailedCopies = []control.CopyFailure{{To: member, Attempts: c.beats}}
		case (!replica.Leaving || !replaced) && !slices.ContainsFunc(set, sharesMachine):
			set = append(set, member)
		}
	}
	return set
}

// restartAt starts a node again on its disk, under another machine or zone.
func (c *crew) restartAt(node clustermap.NodeID, machine, zone string) {
	r := c.registration(node)
	r.Machine, r.Zone = machine, zone
	c.register(r)
	c.quiet[node] = false
}

func (c *crew) restartInZone(node clustermap.NodeID) {
	c.restartAt(node, fmt.Sprint("m", node), fmt.Sprint("z", node%3))
}

// expectWhole checks that every partition is in sync on three machines, in three zones if they are named.
func (c *crew) expectWhole(without ...clustermap.NodeID) {
	c.Helper()
	for _, p := range c.state.Map.Partitions {
		var holders placement.Target
		for _, member := range p.InSync {
			if !slices.Contains(without, member.Node) {
				holders = append(holders, member.Node)
			}
		}
		if len(p.Replicas) != clustermap.LeastCopies || holders.Check(c.state.Map) != nil || holders.Spread(c.state.Map) != clustermap.LeastCopies {
			c.Fatalf("partition %d is %+v, with the goal %+v", p.ID, *p, c.state.Goals[p.ID])
		}
	}
}

func TestRepairGoesOnAfterASecondDeath(t *testing.T) {
	c := newCrew(t, 6, 120)
	c.director.Policy.MovesPerNode = 4
	first, second := c.partition().Backups()[0].Node, c.partition().Backups()[1].Node
	c.quiet[first] = true
	c.work(testGrace / 2)
	c.quiet[second] = true
	c.work(6 * testGrace)
	c.expectWhole(first, second)
}

func TestRepairGivesUpOnANodeThatItsPeersCannotUse(t *testing.T) {
	for name, spoil := range map[string]func(*crew){
		"no link":     func(c *crew) { c.cut = cutOff(5) },
		"no snapshot": func(c *crew) { c.refusesCopies[5] = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrew(t, 4, 16)
			spoil(c)
			c.restart(5)
			c.work(testGrace / 2)
			c.quiet[1] = true
			c.work(testGrace + 4*time.Second)
			c.expectWhole(1, 5)
			if outlook := c.director.Outlook(); !slices.Equal(outlook.Unreachable, []clustermap.NodeID{5}) || len(outlook.BrokenLinks) == 0 {
				t.Errorf("the outlook blames %v for the links %v", outlook.Unreachable, outlook.BrokenLinks)
			}

			c.cut, c.refusesCopies = noCut, nil
			c.work(3 * testGrace)
			c.expectWhole(1)
			if held := replicasOn(c.state.Map, 5); held < 10 || len(c.director.outages) > 0 {
				t.Errorf("once mended it holds %d replicas, and %d outages are remembered", held, len(c.director.outages))
			}
		})
	}
}

func TestANodeThatStaysUnreachableIsTriedEverMoreSeldom(t *testing.T) {
	c := newCrew(t, 4, 16)
	c.cut = cutOff(5)
	c.restart(5)
	c.work(64 * testGrace)
	c.expectWhole(5)
	if rounds := c.state.Balancing.Asked; rounds < 3 || rounds > 7 {
		t.Errorf("it was offered a share %d times", rounds)
	}
}

func TestOneBrokenLinkEmptiesOneNodeAndAShortOneNone(t *testing.T) {
	c := newCrew(t, 5, 30)
	cut := func(a, b clustermap.NodeID) bool { return min(a, b) == 1 && max(a, b) == 2 }
	for range 3 {
		c.cut = cut
		c.work(testGrace - 2*time.Second)
		c.expectMoving(placement.Repair, false)
		c.cut = noCut
		c.work(2 * time.Second)
	}
	c.cut = cut
	c.work(testGrace + 5*time.Second)
	c.expectWhole()
	if unreachable := c.director.Outlook().Unreachable; len(unreachable) != 1 || unreachable[0] > 2 {
		t.Errorf("blamed %v", unreachable)
	}
}

func TestZonesThatAreNamedLaterOrReturnAreUsed(t *testing.T) {
	c := newCrew(t, 6, 120)
	c.mustOrder(Order{Rebalance: &Rebalance{Cancel: true}}) // this is not balancing
	for node := range clustermap.NodeID(6) {
		c.restartInZone(node + 1)
		c.work(2 * time.Second)
	}
	c.work(testGrace)
	c.expectWhole()

	c.quiet[1], c.quiet[4] = true, true
	c.work(2 * testGrace)
	if held := replicasOn(c.state.Map, 1) + replicasOn(c.state.Map, 4); held > 0 {
		t.Fatalf("the lost zone has %d replicas left", held)
	}
	c.restartInZone(1)
	c.work(testGrace)
	c.expectWhole(4)
}

func TestReplicasThatComeToShareAMachineTakeWhatRoomThereIs(t *testing.T) {
	c := newCrew(t, 3, 1)
	c.mustOrder(Order{Rebalance: &Rebalance{Cancel: true}})
	c.restart(4)
	c.restartAt(2, "m1", "")
	c.work(time.Second)
	c.restartAt(3, "m1", "")
	c.work(testGrace)
	if !InSync(c.state.Map, c.partition(), 4) || len(c.director.Outlook().Stranded) != 1 {
		t.Fatalf("with one other machine the partition is %+v, and %v are stranded", *c.partition(), c.director.Outlook().Stranded)
	}
	c.restart(5)
	c.work(testGrace)
	c.expectWhole()
}

func TestALevelZeroMoveOntoASharedMachineIsSkippedAsBefore(t *testing.T) {
	for level, want := range map[clustermap.Level]bool{0: false, clustermap.Level2: true} {
		s := newScript(t)
		s.state.Map.Level, s.state.Map.Node(b).Machine = level, "m1"
		s.apply(&Command{Moves: []Retarget{{Goal: Goal{Target: placement.Target{a, b, spare}, Cause: placement.Repair}}}})
		if _, assigned := s.partition().Replica(spare); assigned != want {
			t.Errorf("at level %d the move started: %v", level, assigned)
		}
	}
}

func TestRemovalCountsOnlyRunningMachinesFromLevel2(t *testing.T) {
	for level, want := range map[clustermap.Level]bool{0: false, clustermap.Level2: true} {
		s := newScript(t)
		s.state.Map.Level = level
		s.apply(&Command{Liveness: []Liveness{{Member: s.member(spare), Down: true}}})
		err := s.apply(&Command{Order: &Order{Memberships: []Membership{{Node: c, Draining: true, Remove: true}}}}).OrderErr
		if (err != nil) != want {
			t.Errorf("at level %d: %v", level, err)
		}
	}
}

func TestRemovalDoesNotCountAnUnreachableMachine(t *testing.T) {
	m, changes := newScript(t).state.Map, []Membership{{Node: c, Draining: true}}
	if CheckMembership(m, changes, nil) != nil || CheckMembership(m, changes, []clustermap.NodeID{spare}) == nil {
		t.Error("the spare counts whether or not its peers can reach it")
	}
}

func TestAPinVoidsAQueuedMove(t *testing.T) {
	c := newCrew(t, 3, 60)
	c.director.Policy.MovesPerNode = 1
	c.restart(4)
	c.wait(2 * c.director.Policy.Settle)
	var order Order
	for _, move := range c.director.queue {
		goal := Goal{Target: move.From, Prompt: true, Pinned: true, Cause: placement.Operator}
		order.Retargets = append(order.Retargets, Retarget{Partition: move.Partition, Goal: goal})
	}
	if len(order.Retargets) == 0 {
		t.Fatal("no move is queued")
	}
	c.mustOrder(order)
	c.work(6 * testGrace)
	for _, pin := range order.Retargets {
		if goal := c.state.Goals[pin.Partition]; !goal.Pinned || !slices.Equal(goal.Target, pin.Goal.Target) {
			t.Fatalf("partition %d was pinned to %v, and has the goal %+v", pin.Partition, pin.Goal.Target, goal)
		}
	}
}

func TestAPlanThatIsStuckIsMadeAgain(t *testing.T) {
	c := newCrew(t, 6, 60)
	c.mustOrder(Order{Deposals: []Deposal{{Epoch: c.partition().Epoch}}}) // and nobody answers
	c.mustOrder(Order{Memberships: []Membership{{Node: c.partition().Primary().Node, Draining: true}}})
	c.wait(time.Second)
	plans := 0
	c.director.Background = func(work func()) {
		plans++
		work()
	}
	c.wait(2*surveyInterval + time.Second)
	if len(c.director.queue) == 0 || plans != 2 {
		t.Errorf("%d plans were made, and %d moves are queued", plans, len(c.director.queue))
	}
}

func TestANodeThatCrashesAtEachStartIsReplaced(t *testing.T) {
	for _, lifetime := range []time.Duration{0, time.Second} {
		c := newCrew(t, 4, 16)
		for range 2 * testGrace / (lifetime + time.Second) {
			c.restart(3)
			c.work(lifetime)
			c.quiet[3] = true
			c.work(time.Second)
		}
		c.expectWhole(3)

		c.restart(3)
		c.work(2 * testGrace)
		if c.expectWhole(); replicasOn(c.state.Map, 3) < 10 {
			t.Errorf("once it is cured it holds %d replicas", replicasOn(c.state.Map, 3))
		}
	}
}

func TestANodeThatIsFrozenButForMomentsIsReplaced(t *testing.T) {
	c := newCrew(t, 4, 16)
	for range 5 {
		c.quiet[3] = false
		c.work(time.Second / 2)
		c.quiet[3] = true
		c.work(testGrace * 3 / 4)
	}
	c.expectWhole(3)
}

func TestShortSilencesCountOnlyAgainstANodeThatItsPeersMiss(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		c := newCrew(t, 4, 16)
		for range 10 {
			for _, unheard := range []bool{true, true, true, true, false} {
				c.quiet[3] = unheard && frozen
				for _, node := range c.state.Map.Nodes {
					if node.ID != 3 || !unheard {
						c.director.Hear(c.now, c.reportOf(node.Member()))
					}
				}
				c.settle()
				c.now = c.now.Add(2 * control.HeartbeatInterval)
			}
		}
		if held := replicasOn(c.state.Map, 3); held != 12*demerit(!frozen) {
			t.Errorf("frozen: %v; it holds %d replicas", frozen, held)
		}
	}
}

func TestANodeThatWorksBetweenItsRestartsKeepsItsReplicas(t *testing.T) {
	c := newCrew(t, 4, 16)
	for range 10 {
		c.restart(3)
		c.work(testGrace / 2)
		if held := replicasOn(c.state.Map, 3); held != 12 {
			t.Fatalf("it holds %d replicas", held)
		}
	}
}

// Two backups need no link to be in one set, and a node is patient with a peer that it has never heard.
func TestBackupsThatCannotMeetAreTriedEverMoreSeldom(t *testing.T) {
	c := newCrew(t, 4, 1)
	c.mustOrder(Order{Rebalance: &Rebalance{Cancel: true}})
	broken := linkOf(c.member(2), c.member(3))
	cut := func(a, b clustermap.NodeID) bool { return min(a, b) == 2 && max(a, b) == 3 }
	c.cut = cut
	c.work(2 * testGrace)
	began := c.director.outages[broken].since

	c.cut = noCut // as yet
	c.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{1, 2, 3}, Cause: placement.Operator}}}})
	c.work(5 * time.Second)
	c.cut = cut
	c.work(time.Second)
	if o := c.director.outages[broken]; !o.since.Equal(began) {
		t.Errorf("the outage counts from %v later, so its pauses start afresh", o.since.Sub(began))
	}
}

func TestHeatVoidsAQueuedMoveForBalance(t *testing.T) {
	c := newCrew(t, 3, 60)
	c.director.Policy.MovesPerNode = 1
	c.restart(4)
	c.wait(2 * c.director.Policy.Settle)
	last := slices.IndexFunc(c.director.queue[10:], func(move placement.Move) bool { return slices.Contains(move.To, 4) })
	id := c.director.queue[10+last].Partition
	c.director.sizes[id].ops = 3000
	c.work(6 * testGrace)
	if goal := c.state.Goals[id]; slices.Contains(goal.Target, 4) || replicasOn(c.state.Map, 4) < 40 {
		t.Errorf("the hot partition has the goal %+v, and the new node %d replicas", goal, replicasOn(c.state.Map, 4))
	}
}

func TestANodeIsGivenNothingBeforeItReportsItsDisk(t *testing.T) {
	c := newCrew(t, 3, 60)
	c.restart(4)
	c.quiet[4] = true
	for range 20 {
		c.report(4, control.Report{})
		c.work(time.Second / 2)
	}
	if held := replicasOn(c.state.Map, 4); held > 0 {
		t.Fatalf("it holds %d replicas", held)
	}
	c.quiet[4] = false
	if c.work(testGrace); replicasOn(c.state.Map, 4) < 40 {
		t.Errorf("after its report it holds %d replicas", replicasOn(c.state.Map, 4))
	}
}

func TestAReplicaThatIsKeptOutOfItsPrimarysZoneTakesNoRoomAmongMoves(t *testing.T) {
	s := newScript(t)
	s.state.Map.Node(a).Zone, s.state.Map.Node(spare).Zone = "one", "one"
	s.apply(&Command{Moves: []Retarget{{Goal: Goal{Target: placement.Target{b, spare, c}, Cause: placement.Repair}}}})
	s.director.HungUp(s.member(b)) // so the move waits for a repair that needs the same room
	if busy := s.director.traffic()[a-1][repairLane].sent; busy.moves != 0 {
		t.Errorf("the primary takes part in %d repairs", busy.moves)
	}
}

// Under writes, every command that takes so long to commit has new marks.
func TestRepairStartsThoughEachCommitOutlastsTheMarks(t *testing.T) {
	c := newCrew(t, 4, 8)
	c.work(time.Second)
	c.quiet[1] = true
	c.work(testGrace / 2)
	for range 100 {
		c.now, c.beats = c.now.Add(markInterval), c.beats+1
		for _, node := range c.state.Map.Nodes[1:] {
			report := c.reportOf(node.Member())
			report.Durable = control.Mark(c.beats)
			c.director.Hear(c.now, report)
		}
		c.apply(c.director.Next(c.now))
	}
	c.expectWhole(1)
}
