package vitals

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const ms = time.Millisecond

// A testNode sends 100 packets to each peer in each period.
type testNode struct {
	Monitor
	sample Sample
	delay  time.Duration // of what it sends
	lost   uint64        // of each 100 packets that it sends
	links  map[*testNode]*Link
	limped clustermap.Bar // at any time so far
}

type testCluster struct {
	now   time.Duration
	nodes []*testNode
	// star, if set, is a primary and its backups. Only the links between those two kinds are busy.
	star []*testNode
	// cut, if set, is a node and the peers that it cannot reach.
	cut []*testNode
}

// joins reports whether one of two nodes is the first of a group, and the other is in it too.
func joins(group []*testNode, a, b *testNode) bool {
	return slices.Contains(group, a) && slices.Contains(group, b) && (a == group[0] || b == group[0])
}

// traffic returns what from sends to another node in the period that ends now.
func (c *testCluster) traffic(from, to *testNode) Packets {
	if joins(c.cut, from, to) {
		return Packets{Sent: 3, Lost: 1}
	}
	busy := c.star == nil || joins(c.star, from, to)
	if busy || from.Probe(c.now, from.links[to]) {
		return Packets{Sent: 100, Lost: from.lost}
	}
	return Packets{Sent: 2}
}

// crowd has all nodes wait for a processor so many times as long as they run.
func (c *testCluster) crowd(times int) {
	for _, n := range c.nodes {
		n.sample.Ran, n.sample.Queued, n.sample.Used = 8*ms, time.Duration(8*times)*ms, 10*ms
	}
	c.pass(3 * time.Second)
}

func newCluster(size int) *testCluster {
	c := &testCluster{now: time.Second}
	for range size {
		c.nodes = append(c.nodes, &testNode{sample: sound, links: map[*testNode]*Link{}})
	}
	for _, n := range c.nodes {
		for i, peer := range c.nodes {
			if peer != n {
				n.links[peer] = &Link{Machine: fmt.Sprint(i)}
			}
		}
	}
	c.pass(time.Second)
	return c
}

var sound = Sample{Length: Period, Ran: 20 * ms, Queued: ms, Used: 30 * ms, Unused: 170 * ms, SyncWait: ms / 2, Logged: 1000, Turn: ms / 10}

func (c *testCluster) pass(span time.Duration) {
	for until := c.now + span; c.now < until; c.now += Period {
		for _, n := range c.nodes {
			var links []*Link
			for peer, link := range n.links {
				link.Count(c.traffic(n, peer))
				links = append(links, link)
			}
			n.Examine(c.now, n.sample, links)
			n.limped = max(n.limped, n.Limp())
		}
		for _, n := range c.nodes {
			for peer, link := range n.links {
				if joins(c.cut, n, peer) {
					continue
				}
				sent, _ := n.Pulse(c.now, link)
				var pulse Pulse
				in := wire.NewReader(sent.AppendTo(nil))
				pulse.Read(&in)
				peer.links[n].Hear(c.now+n.delay+n.sample.Turn, &pulse)
			}
		}
	}
}

func (c *testCluster) expectLimped(t *testing.T, first clustermap.Bar) {
	t.Helper()
	for i, n := range c.nodes {
		if n.limped != first {
			t.Errorf("node %d: %v; want: %v", i, n.limped, first)
		}
		first = clustermap.NoBar
	}
}

var faults = []struct {
	name   string
	strike func(*testNode)
	bar    clustermap.Bar
}{
	{"frozen", func(n *testNode) { n.sample.Frozen = 20 * ms }, clustermap.StarvedOfCPU},
	{"queued", func(n *testNode) { n.sample.Queued = 60 * ms }, clustermap.StarvedOfCPU},
	{"slow syncs", func(n *testNode) { n.sample.SyncWait = 10 * ms }, clustermap.SlowDisk},
	{"delay", func(n *testNode) { n.delay = 8 * ms }, clustermap.PoorNetwork},
	{"loss", func(n *testNode) { n.lost = 1 }, clustermap.PoorNetwork},
}

func TestOnlyTheOddOneLimps(t *testing.T) {
	for _, f := range faults {
		for _, size := range []int{3, 5, 13} {
			t.Run(fmt.Sprint(f.name, size), func(t *testing.T) {
				c := newCluster(size)
				odd := c.nodes[0]
				f.strike(odd)
				c.pass(time.Second)
				c.expectLimped(t, f.bar)
				if c.nodes[1].links[odd].Condition() == Well {
					t.Error("its peer does not know")
				}
				c.pass(10 * time.Second)
				odd.sample, odd.delay, odd.lost = sound, 0, 0
				c.pass(6 * time.Second)
				c.expectLimped(t, f.bar)
				if odd.Condition() != Well {
					t.Error("it has not recovered")
				}
			})
		}
	}
}

func TestAFloodedNetworkIsCongestedAndNoLimp(t *testing.T) {
	for _, f := range faults {
		c := newCluster(3)
		odd := c.nodes[0]
		f.strike(odd)
		odd.sample.Flooded = true
		c.pass(5 * time.Second)
		if f.bar == clustermap.PoorNetwork {
			if c.expectLimped(t, clustermap.NoBar); odd.Condition() != Congested {
				t.Errorf("its peers are not told of its %s", f.name)
			}
			odd.sample.Flooded = false
			c.pass(time.Second)
		}
		c.expectLimped(t, f.bar)
	}
}

func TestLinksThatAreDownAreNoPoorNetwork(t *testing.T) {
	for _, peers := range []int{2, 4} {
		c := newCluster(5)
		c.cut = c.nodes[:1+peers]
		c.pass(2 * time.Second)
		c.cut, c.nodes[0].lost = nil, 20 // what was on its way is sent again
		c.pass(2 * Period)
		c.nodes[0].lost = 0
		for range 10 {
			if c.pass(Period); c.nodes[0].Condition() != Well {
				t.Fatalf("it seems unwell after a cut from %d peers", peers)
			}
		}
		c.expectLimped(t, clustermap.NoBar)
	}
}

func TestLossesInShortSilencesCount(t *testing.T) {
	c := newCluster(5)
	for range 10 {
		c.cut = c.nodes
		c.pass(2 * Period)
		c.cut = nil
		c.pass(2 * Period)
	}
	c.expectLimped(t, clustermap.PoorNetwork)
}

// The core moves between threads, so some periods describe one that had little to do.
func TestQueueingThatShowsOnlyInSomePeriodsIsALimp(t *testing.T) {
	c := newCluster(3)
	for range 8 {
		c.nodes[0].sample.Ran, c.nodes[0].sample.Queued = 18*ms, 72*ms
		c.pass(Period)
		c.nodes[0].sample.Ran, c.nodes[0].sample.Queued = ms, 8*ms
		c.pass(Period)
	}
	c.expectLimped(t, clustermap.StarvedOfCPU)
}

func TestNobodyLimpsWhenAllAreSlow(t *testing.T) {
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			c := newCluster(3)
			for _, n := range c.nodes {
				f.strike(n)
				c.pass(Period)
			}
			c.pass(time.Minute)
			c.expectLimped(t, clustermap.NoBar)
		})
	}
}

func TestBackupsFindOutWhetherTheyLosePacketsToo(t *testing.T) {
	for _, size := range []int{3, 5} {
		for lossy, want := range map[int]clustermap.Bar{1: clustermap.PoorNetwork, 3: clustermap.NoBar} {
			t.Run(fmt.Sprint(lossy, " of ", size), func(t *testing.T) {
				c := newCluster(size)
				c.star = c.nodes[:3]
				c.pass(5 * time.Second)
				for _, n := range c.nodes[:lossy] {
					n.lost = 1
				}
				c.pass(time.Minute)
				c.expectLimped(t, want)
				if probing := c.nodes[1].probeEvery > 0; probing != (lossy == 3) {
					t.Errorf("a backup probes: %v", probing)
				}
			})
		}
	}
}

func TestBackupWithOneBusyLinkFindsItsOwnLoss(t *testing.T) {
	c := newCluster(5)
	c.star = []*testNode{c.nodes[1], c.nodes[0], c.nodes[2]}
	c.pass(5 * time.Second)
	c.nodes[0].lost = 1
	c.pass(2 * time.Second)
	c.expectLimped(t, clustermap.PoorNetwork)
}

func TestOnlyCrowdingThatMostShareCounts(t *testing.T) {
	c := newCluster(5)
	c.nodes[0].sample.Queued = 200 * ms
	c.pass(3 * time.Second)
	if crowding := c.nodes[0].Crowding() + c.nodes[1].Crowding(); crowding > 0 {
		t.Errorf("one crowded machine counts as %v", crowding)
	}
	c.crowd(10)
	if crowding := c.nodes[1].Crowding(); crowding < 6 {
		t.Errorf("five crowded machines count as %v", crowding)
	}
}

func TestWaitingForAProcessorIsNoDelayOfTheNetwork(t *testing.T) {
	c := newCluster(3)
	c.crowd(10)
	c.nodes[0].delay = 13 * ms
	c.pass(3 * time.Second)
	c.expectLimped(t, clustermap.NoBar)
	c.nodes[0].delay = 25 * ms
	c.pass(time.Second)
	c.expectLimped(t, clustermap.PoorNetwork)
}

func TestLoadAndSingleMishapsAreNoLimp(t *testing.T) {
	for name, story := range map[string]func(c *testCluster, n *testNode){
		"long turns":   func(_ *testCluster, n *testNode) { n.sample.Ran, n.sample.Turn = Period, 30*ms },
		"large writes": func(_ *testCluster, n *testNode) { n.sample.SyncWait, n.sample.Logged = 60*ms, 32<<20 },
		"its own threads fill its processors": func(_ *testCluster, n *testNode) {
			n.sample.Ran, n.sample.Queued, n.sample.Used, n.sample.Unused = 50*ms, 50*ms, 195*ms, 5*ms
		},
		"work where all are crowded": func(c *testCluster, n *testNode) {
			c.crowd(10)
			n.sample.Frozen = 60 * ms
		},
		"short runs in a line": func(_ *testCluster, n *testNode) { n.sample.Ran, n.sample.Queued = ms, 10*ms },
		"one pause": func(c *testCluster, n *testNode) {
			n.sample.Length, n.sample.Frozen = 5*time.Second, 5*time.Second
			c.pass(Period)
			n.sample = sound
		},
		"one burst of loss": func(c *testCluster, n *testNode) {
			n.lost = 100
			c.pass(Period)
			n.lost = 0
		},
		"a zone that is far away": func(c *testCluster, n *testNode) {
			n.delay = 20 * ms
			for peer := range n.links {
				n.links[peer] = &Link{Machine: n.links[peer].Machine, Distant: true}
				peer.links[n] = &Link{Machine: "far", Distant: true}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(5)
			story(c, c.nodes[0])
			c.pass(time.Minute)
			c.expectLimped(t, clustermap.NoBar)
		})
	}
}

func TestALinkWithAQueueIsNotProbedUntilItHasBeenCalm(t *testing.T) {
	m, link, now := &Monitor{probeEvery: probeSpacing}, new(Link), time.Duration(0)
	isProbedAfter := func(periods int, trip time.Duration) bool {
		for range periods {
			link.quickest, now = trip, now+Period
			link.endPeriod(0)
		}
		return m.Probe(now, link)
	}
	if !isProbedAfter(1, time.Millisecond) || isProbedAfter(1, 200*time.Millisecond) {
		t.Error("a queue does not decide whether it is probed")
	}
	if isProbedAfter(2*calmPeriods, 0) || isProbedAfter(1, time.Millisecond) || !isProbedAfter(calmPeriods, time.Millisecond) {
		t.Error("it is not probed again just when it has been calm")
	}
}

func TestALinkThatMayBeFullIsNotProbed(t *testing.T) {
	m := &Monitor{probeEvery: probeSpacing}
	for lost, want := range map[float64]bool{10: true, 100: false} {
		if probed := m.Probe(time.Second, &Link{idle: true, recent: traffic{sent: 1000, lost: lost}}); probed != want {
			t.Errorf("with %v of 1,000 packets lost, it is probed: %v", lost, probed)
		}
	}
}
