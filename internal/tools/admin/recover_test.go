package admin

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestSurvivorsOnOneMachineAreGivenASecond(t *testing.T) {
	for name, test := range map[string]struct {
		machines []string // of n1 to n6; n1 to n4 hold the partition, and the unnamed are lost
		target   placement.Target
	}{
		"in a move within a machine": {[]string{"m1", "", "", "m1", "m5", "m6"}, placement.Target{4, 2, 3}},
		"after one changed machine":  {[]string{"m1", "m1", "", "", "m5", "m6"}, placement.Target{1, 2, 3}},
		"after two changed machine":  {[]string{"m1", "m1", "m1", "", "m5", "m6"}, placement.Target{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			c := soundCluster()
			c.Nodes = append(c.Nodes, &clustermap.Node{ID: 5}, &clustermap.Node{ID: 6})
			c.View.Health = make([]failover.NodeHealth, len(c.Nodes))
			for i, machine := range test.machines {
				if machine == "" {
					c.Nodes[i].Down = true
				} else {
					c.Nodes[i].Machine, c.View.Health[i].Heard = machine, true
				}
			}
			p := c.Partitions[0]
			p.Replicas = append(p.Replicas, clustermap.Replica{Node: 4})
			c.View.Attendance = make([]failover.Attendance, len(c.Nodes))
			c.View.Goals = []failover.Goal{{Target: test.target}}

			order := must(c.preparation([]*loss{c.assess(p)}))(t)
			if len(order.Retargets) != 1 {
				t.Fatalf("recovery orders %+v; want the partition sent to a second machine", order)
			}
			target := order.Retargets[0].Goal.Target
			if err := target.CheckAfter(c.Map, test.target); err != nil || !slices.Contains(target, 5) {
				t.Errorf("the new target is %v (%v); want one with n5", target, err)
			}
		})
	}
}

// loseTwo stops the nodes of partition 0 but one, which it returns.
func (f *fixture) loseTwo() (survivor string) {
	cluster := must(f.client.Fetch(f.ctx))(f)
	at := cluster.Locate(cluster.Partitions[0])
	f.blind.Store(true)
	f.stops[at.Primary]()
	f.stops[at.Backups[0]]()
	f.blind.Store(false)
	f.await("the loss", func(s *Status) bool { return len(s.Unavailable) == 1 && len(s.Unavailable[0].WaitsFor) == 2 })
	return at.Backups[1]
}

func (f *fixture) generation() uint32 { return must(f.client.Fetch(f.ctx))(f).Generation() }

func TestRecoveryNeverGoesOnFromTheCopyThatItBegan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.init(4, 1)
	f.awaitHealthy()
	f.slow.Store(true)
	survivor := f.loseTwo()
	err := f.client.Recover(f.ctx, f.options(true), func(line string) {
		if strings.Contains(line, "forced into") {
			f.stops[survivor]()
		}
	})
	if err == nil || !strings.Contains(err.Error(), "a replica failed") || f.generation() != 1 {
		t.Fatalf("the first run got %v, and left generation %d", err, f.generation())
	}
	if err := f.client.Recover(f.ctx, f.options(true), f.log); err == nil || !strings.Contains(err.Error(), survivor) || f.generation() != 1 {
		t.Errorf("the second run got %v, and left generation %d", err, f.generation())
	}
}

func TestRecoveryDoesNotGiveUpOnAPausedNode(t *testing.T) {
	t.Parallel()
	// A port that nobody accepts on is what a paused process leaves.
	paused := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer paused.Close()
	c := outage(1, 2)
	c.Nodes[1].PeerAddr = paused.Addr().String()
	client := &Client{}
	if plan := client.planRecovery(t.Context(), c); len(plan.losses) > 0 || !strings.Contains(plan.doubt, "n2 is still running") {
		t.Errorf("the plan has %d losses, and the doubt %q", len(plan.losses), plan.doubt)
	}
	c.Nodes[1].PeerAddr = ""
	if plan := client.planRecovery(t.Context(), c); len(plan.losses) != 1 {
		t.Errorf("with n2 stopped, the plan has the doubt %q", plan.doubt)
	}
}

// outage is a partition on n1, n2 and n3, with some of them long gone.
func outage(gone ...clustermap.NodeID) *Cluster {
	c := soundCluster()
	c.View.Goals, c.View.Attendance = []failover.Goal{{Target: placement.Target{1, 2, 3}}}, make([]failover.Attendance, len(c.Nodes))
	for _, node := range gone {
		c.Node(node).Down, c.View.Health[node-1].Heard, c.View.Attendance[node-1].Silence = true, false, goneAfter
	}
	return c
}

func TestWhatARecoverySays(t *testing.T) {
	restart := func(c *Cluster, node clustermap.NodeID, intact bool) {
		if c.Node(node).Incarnation = 2; intact {
			c.View.Attendance[node-1].Disk.Holds = []clustermap.Incarnation{1}
		}
	}
	const refusal = "no replica that is running has a sound, whole copy"
	for name, test := range map[string]struct {
		gone   []clustermap.NodeID
		change func(*Cluster)
		want   string
	}{
		"one missing": {[]clustermap.NodeID{1}, func(c *Cluster) { restart(c, 2, true) }, "from n2 or n3, and lose no acknowledged write"},
		"one missing, one emptied": {[]clustermap.NodeID{1}, func(c *Cluster) { restart(c, 2, false) },
			"only n1 and n2 held; n2 came back with an empty or old disk"},
		"marked down before this leader listened": {[]clustermap.NodeID{1, 2}, func(c *Cluster) { c.View.Attendance[1].Silence = 0 },
			"waiting to hear whether n2 is down"},
		"only a laggard": {[]clustermap.NodeID{1, 2}, func(c *Cluster) {
			c.Partitions[0].InSync, c.View.Laggards = c.Partitions[0].InSync[:2], map[clustermap.PartitionID][]clustermap.NodeID{0: {3}}
		}, "only n1 and n2 held; no copy that is left was in sync"},
		"only a copy being refilled":         {[]clustermap.NodeID{1, 2}, func(c *Cluster) { c.Partitions[0].InSync = c.Partitions[0].InSync[:2] }, refusal},
		"only a holder that a rebuild named": {[]clustermap.NodeID{1, 2}, func(c *Cluster) { c.Partitions[0].Former = c.Partitions[0].InSync[:2] }, refusal},
		"only an emptied copy":               {[]clustermap.NodeID{1, 2}, func(c *Cluster) { restart(c, 3, false) }, refusal},
		"only a new copy": {[]clustermap.NodeID{1, 2, 3}, func(c *Cluster) {
			c.Partitions[0].Replicas = append(c.Partitions[0].Replicas, clustermap.Replica{Node: 4})
			c.View.Goals[0] = failover.Goal{Target: placement.Target{1, 2, 4}, Before: &failover.Goal{Target: placement.Target{1, 2, 3}}}
		}, refusal},
	} {
		t.Run(name, func(t *testing.T) {
			c := outage(test.gone...)
			test.change(c)
			plan, said := new(Client).planRecovery(t.Context(), c), ""
			if plan.show(func(line string) { said += line }); plan.unfinished() != nil {
				said += plan.unfinished().Error()
			}
			if !strings.Contains(said, test.want) {
				t.Errorf("it says %q, without %q", said, test.want)
			}
		})
	}
}

func TestLossThatNoDryRunCouldShowTakesASecondRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.init(4, 1)
	f.awaitHealthy()
	f.loseTwo()
	for _, address := range f.addresses {
		f.stops[address]()
	}
	f.startController(f.addresses[0])
	f.startController(f.addresses[1])
	if err := f.client.Recover(f.ctx, f.options(true), f.log); err == nil || !strings.Contains(err.Error(), "run this again") {
		t.Fatalf("the run that gave the controllers a leader got %v", err)
	}
	if err := f.client.Recover(f.ctx, f.options(true), f.log); err != nil {
		t.Error(err)
	}
}

func TestRecoveryUsesASpareOnADeadReplicasMachine(t *testing.T) {
	c := outage(2, 3)
	c.Node(4).Machine = c.Node(3).Machine
	order := must(c.preparation([]*loss{c.assess(c.Partitions[0])}))(t)
	if len(order.Retargets) != 1 || !slices.Equal(order.Retargets[0].Goal.Target, placement.Target{1, 2, 4}) {
		t.Errorf("recovery orders %+v; want n4 in the place of n3", order)
	}
}

func TestTwoMachinesOfFiveGoOnWithThreeCopiesOnlyByARecovery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 5)
	cluster := must(f.client.Init(f.ctx, InitOptions{Nodes: 5, Partitions: 1, Copies: 5, IDRetention: time.Minute}, f.log))(t)
	for _, name := range cluster.Locate(cluster.Partitions[0]).Backups[1:] {
		f.stops[name]()
	}
	f.await("the loss", func(s *Status) bool { return len(s.Unavailable) == 1 && len(s.Unavailable[0].WaitsFor) == 3 })
	must(f.client.Submit(f.ctx, &failover.Order{Copies: 3}))(t)
	f.await("the reason", func(s *Status) bool { return len(s.Unavailable) == 1 && s.Unavailable[0].Reason == reasonLowering })
	if err := f.client.Recover(f.ctx, f.options(false), f.log); err == nil {
		t.Error("a dry run let the quorum fall")
	}
	if err := f.client.Recover(f.ctx, f.options(true), f.log); err != nil {
		t.Fatal(err)
	}
	if p := must(f.client.Fetch(f.ctx))(t).Partitions[0]; p.Quorum() != 1 {
		t.Errorf("the quorum is %d", p.Quorum())
	}
}

func TestLossThatGrewSinceTheDryRunTakesASecondRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.init(4, 1)
	f.awaitHealthy()
	cluster := must(f.client.Fetch(f.ctx))(t)
	at := cluster.Locate(cluster.Partitions[0])
	f.blind.Store(true) // so no failover starts
	f.stops[at.Primary]()
	f.await("the loss", func(s *Status) bool { return len(s.Unavailable) == 1 })
	if err := f.client.Recover(f.ctx, f.options(false), f.log); !errors.Is(err, ErrUnconfirmed) {
		t.Fatalf("the dry run got %v", err)
	}
	f.stops[at.Backups[0]]()
	f.await("the second loss", func(s *Status) bool { return len(s.Unavailable) == 1 && len(s.Unavailable[0].WaitsFor) == 2 })
	f.blind.Store(false)
	if err := f.client.Recover(f.ctx, f.options(true), f.log); err == nil || !strings.Contains(err.Error(), "showed a smaller loss") {
		t.Fatalf("the run after the second loss got %v", err)
	}
	if err := f.client.Recover(f.ctx, f.options(true), f.log); err != nil {
		t.Error(err)
	}
}

func TestRunThatShowsNoLossAcceptsNoneForTheNext(t *testing.T) {
	client, c := &Client{}, outage(1, 2)
	l := c.assess(c.Partitions[0])
	note := func(c *Cluster) controller.Showing { return *client.planRecovery(t.Context(), c).showing() }
	doubtful := outage(1, 2)
	doubtful.View.Attendance[1].Silence = 0
	for name, test := range map[string]struct {
		last    controller.Showing
		exceeds bool
	}{"no run": {controller.Showing{}, false}, "the same loss": {note(c), false}, "no loss": {note(outage(1)), true}, "put off": {note(doubtful), true}} {
		if c.exceeds(l, test.last) != test.exceeds {
			t.Errorf("after %s, holding back is %v", name, !test.exceeds)
		}
	}
}

func TestLossHasGrownIfItsSourceHasLeftTheSet(t *testing.T) {
	shown := *new(Client).planRecovery(t.Context(), outage(1, 2)).showing()
	c := outage(1, 2)
	c.Partitions[0].InSync = c.Partitions[0].InSync[:2]
	if l := c.assess(c.Partitions[0]); !c.exceeds(l, shown) {
		t.Errorf("the loss passes for the one that was shown: it %s", c.describe(l))
	}
}

func TestRecoveryDoesNotGiveUpOnANodeThatRefusesItsHandshake(t *testing.T) {
	t.Parallel()
	for setting, answer := range map[string]string{
		"release": "TALLOW\x00\x01",
		"TLS":     "this port requires TLS\n",
	} {
		node := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		defer node.Close()
		go func() {
			if socket, err := node.Accept(); err == nil {
				defer socket.Close()
				_, _ = io.WriteString(socket, answer)
				_, _ = io.Copy(io.Discard, socket)
			}
		}()
		c := outage(1, 2)
		c.Nodes[1].PeerAddr = node.Addr().String()
		if plan := new(Client).planRecovery(t.Context(), c); len(plan.losses) > 0 || !strings.Contains(plan.doubt, "n2 is still running") {
			t.Errorf("with another %s, the plan has %d losses, and the doubt %q", setting, len(plan.losses), plan.doubt)
		}
	}
}

func TestRecoveryFailsIfAPartitionGetsStuckMeanwhile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.init(4, 1)
	f.awaitHealthy()
	survivor := f.loseTwo()
	err := f.client.Recover(f.ctx, f.options(true), func(line string) {
		if strings.HasSuffix(line, " recovered") {
			f.stops[survivor]()
			f.await("the next loss", func(s *Status) bool { return len(s.Unavailable) == 1 })
		}
	})
	if err == nil || !strings.Contains(err.Error(), "got stuck during") {
		t.Errorf("the recovery got %v", err)
	}
}

func TestRunThatFoundNoLeaderAcceptsNoLossForTheNext(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.init(4, 1)
	f.awaitHealthy()
	f.loseTwo()
	restart := func(addresses ...string) {
		for _, address := range f.addresses {
			f.stops[address]()
		}
		for _, address := range addresses {
			f.startController(address)
		}
	}
	restart(f.addresses[:2]...)
	if err := f.client.Recover(f.ctx, f.options(false), f.log); !errors.Is(err, ErrUnconfirmed) {
		t.Fatalf("the dry run got %v", err)
	}
	for _, want := range []string{"showed a smaller loss", "<nil>"} {
		restart(f.addresses...)
		f.await("a leader", func(s *Status) bool { return s.Trouble == "" })
		if err := f.client.Recover(f.ctx, f.options(true), f.log); !strings.Contains(fmt.Sprint(err), want) {
			t.Fatalf("got %v, want %s", err, want)
		}
	}
}

func TestRebuiltMapVouchesForNoLossOnlyIfOneMachineIsMissing(t *testing.T) {
	for name, test := range map[string]struct{ rebuilt, oneMachine, harmless bool }{
		"the controllers' own map": {false, false, true},
		"two machines":             {true, false, false},
		"two nodes of one machine": {true, true, true},
	} {
		c := outage(1, 4) // n4 is no replica
		p := c.Partitions[0]
		if test.rebuilt {
			p.Former = p.InSync
		}
		if test.oneMachine {
			c.Node(4).Machine = c.Node(1).Machine
		}
		if l := c.assess(p); strings.Contains(c.describe(l), "lose no") != test.harmless || l.harmless() != test.harmless {
			t.Errorf("%s: %s", name, c.describe(l))
		}
	}
}

func TestRecoveryWaitsForARunningNodeThatARebuiltMapMayNotShowAsAReplica(t *testing.T) {
	t.Parallel()
	paused := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer paused.Close()
	c := outage(1, 4)
	c.Partitions[0].Former, c.Node(4).PeerAddr = c.Partitions[0].InSync, paused.Addr().String()
	if plan := new(Client).planRecovery(t.Context(), c); len(plan.losses) > 0 || !strings.Contains(plan.doubt, "n4 is still running") {
		t.Errorf("it would force %d partitions, and doubts %q", len(plan.losses), plan.doubt)
	}
}
