package failover

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

var (
	eventKey  = []byte("event")
	eventSlot = clustermap.SlotOf(eventKey)
)

// An event is a fleet with one busy slot, whose nodes report on their work as edges. Each has one core, and its own machine.
type event struct {
	fleet
	// load, packets and needsMemory are reported by the primary. The machines of flooded nodes have as many packets.
	load                 control.SlotUsage
	packets, needsMemory int64
	flooded              []clustermap.NodeID
	// have is each node's map. A stale node gets no new one.
	have                   map[clustermap.NodeID]*clustermap.Map
	stale, filling, cutOff map[clustermap.NodeID]bool
	// wait, if set, gives what each edge reports.
	wait func(clustermap.Edge) time.Duration
}

const fedEdges = 3

func newEvent(t *testing.T, nodes int) *event {
	e := &event{fleet: newFleet(t, nodes, 4), have: map[clustermap.NodeID]*clustermap.Map{}}
	e.stale, e.filling, e.cutOff = map[clustermap.NodeID]bool{}, map[clustermap.NodeID]bool{}, map[clustermap.NodeID]bool{}
	e.director.Policy.FedEdges = fedEdges
	e.apply(&Command{Level: clustermap.Level6})
	e.run(time.Second)
	return e
}

func (e *event) primary() clustermap.NodeID { return e.state.Map.PartitionOf(eventSlot).Primary().Node }

func (e *event) run(duration time.Duration) {
	for end := e.now.Add(duration); e.now.Before(end); e.now = e.now.Add(control.HeartbeatInterval) {
		for _, node := range e.state.Map.Nodes {
			if !e.quiet[node.ID] {
				e.director.Hear(e.now, e.reportFrom(node))
			}
		}
		e.settle()
		e.checkRules()
	}
}

func (e *event) reportFrom(node *clustermap.Node) *control.Report {
	if !e.stale[node.ID] {
		e.have[node.ID] = e.state.Map
	}
	m := e.have[node.ID]
	report := &control.Report{From: node.Member(), Have: m.Version, Usage: roomy()}
	report.Usage.CPU.Idle = 1
	if load := e.load; node.ID == e.primary() {
		load.Slot, load.Key = eventSlot, eventKey
		report.Usage.Slots, report.Usage.Packets = []control.SlotUsage{load}, e.packets
		report.Usage.Partitions = []control.PartitionUsage{{Partition: m.PartitionOf(eventSlot).ID, NeedsMemory: e.needsMemory}}
	} else if slices.Contains(e.flooded, node.ID) {
		report.Usage.Packets = e.packets
	}
	if isEdgeIn(m, node.ID) {
		report.Edges = []control.EdgeReport{{Slot: eventSlot, AsOf: m.Version, CutOff: e.cutOff[node.ID], Filling: e.filling[node.ID]}}
		if edge, _ := m.HotSlot(eventSlot).Edge(node.ID); e.wait != nil {
			report.Edges[0].Wait = e.wait(edge)
		}
	}
	return report
}

func edgesIn(m *clustermap.Map) []clustermap.Edge {
	if hot := m.HotSlot(eventSlot); hot != nil {
		return hot.Edges
	}
	return nil
}

func isEdgeIn(m *clustermap.Map, node clustermap.NodeID) bool {
	return slices.ContainsFunc(edgesIn(m), func(edge clustermap.Edge) bool { return edge.Node == node })
}

// checkRules is about what must hold at every moment.
func (e *event) checkRules() {
	e.Helper()
	for _, edge := range edgesIn(e.have[e.primary()]) {
		if isOpen(edge) && !isEdgeIn(e.have[edge.Node], edge.Node) {
			e.Fatalf("the primary sends clients to node %d, which sends them back", edge.Node)
		}
	}
	edges, fed := edgesIn(e.state.Map), 0
	for i, edge := range edges {
		fed += demerit(edge.Source == 0 && isOpen(edge) && !e.isSlow(edge))
		if edge.Source != 0 && !slices.ContainsFunc(edges[:i], func(source clustermap.Edge) bool { return source.Node == edge.Source && source.Source == 0 }) {
			e.Fatalf("node %d has no proper source in %v", edge.Node, edges)
		}
	}
	if fed > fedEdges {
		e.Fatalf("the primary feeds %d edges of %v", fed, edges)
	}
}

func (e *event) open() (nodes []clustermap.NodeID) {
	for _, edge := range edgesIn(e.state.Map) {
		if isOpen(edge) {
			nodes = append(nodes, edge.Node)
		}
	}
	return nodes
}

func (e *event) expectEdges(open, all int) {
	e.Helper()
	if edges := edgesIn(e.state.Map); len(e.open()) != open || len(edges) != all {
		e.Fatalf("the edges are %v, want %d of which %d are open", edges, all, open)
	}
}

func (e *event) orderEdges(count int) {
	e.mustOrder(Order{Hot: &HotOrder{Key: eventKey, Edges: count}})
	e.run(2 * time.Second)
}

func TestEdgesAvoidTheReplicasAndOpenTogetherOnceFilled(t *testing.T) {
	e := newEvent(t, 9)
	e.orderEdges(2)
	first := e.open()
	for _, node := range e.state.Map.Nodes {
		e.filling[node.ID] = !slices.Contains(first, node.ID)
	}
	e.orderEdges(6)
	e.expectEdges(2, 6)
	edges := edgesIn(e.state.Map)
	e.filling[edges[2].Node] = false
	e.run(time.Second)
	e.expectEdges(2, 6)
	clear(e.filling)
	e.run(time.Second)
	e.expectEdges(6, 6)
	for _, node := range e.open() {
		if _, isReplica := e.state.Map.PartitionOf(eventSlot).Replica(node); isReplica {
			t.Errorf("node %d is a replica, and others were free", node)
		}
	}
	e.orderEdges(2)
	if e.expectEdges(2, 2); !slices.Equal(e.open(), first) {
		t.Errorf("the edges %v have stayed, and not the oldest", e.open())
	}
}

func TestAnEdgeThatFailsIsClosedAtOnceAndReplacedLater(t *testing.T) {
	for name, fail := range map[string]func(*event, clustermap.NodeID){
		"dead": func(e *event, node clustermap.NodeID) {
			e.quiet[node] = true
			e.director.HungUp(e.member(node))
			e.settle()
		},
		"cut off": func(e *event, node clustermap.NodeID) { e.cutOff[node] = true; e.run(control.HeartbeatInterval) },
		"drained": func(e *event, node clustermap.NodeID) {
			e.mustOrder(Order{Memberships: []Membership{{Node: node, Draining: true}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := newEvent(t, 9)
			e.orderEdges(4)
			failed := e.open()[0]
			if fail(e, failed); slices.Contains(e.open(), failed) {
				t.Fatal("it is still open")
			}
			e.run(replaceLameAfter + 5*time.Second)
			if e.expectEdges(4, 4); slices.Contains(e.open(), failed) {
				t.Error("it is open again")
			}
		})
	}
}

func TestSlowFillsAddNoEdgeBeyondThoseWanted(t *testing.T) {
	e := newEvent(t, 12)
	e.orderEdges(4)
	first := e.open()
	for _, node := range e.state.Map.Nodes {
		e.filling[node.ID] = !slices.Contains(first, node.ID)
	}
	e.apply(&Command{Barrings: []Barring{{Member: e.member(first[0]), Bar: clustermap.StarvedOfCPU}}})
	e.run(time.Second)
	e.expectEdges(3, 4)

	e.run(replaceLameAfter)
	e.quiet[edgesIn(e.state.Map)[3].Node] = true
	e.run(silentAfter + 2*control.HeartbeatInterval)
	e.expectEdges(3, 4)
}

// A backup that serves as an edge has less time for the slot's commits.
func TestABackupIsAnEdgeOnlyForWantOfAnyOtherNode(t *testing.T) {
	e := newEvent(t, 7)
	var others []clustermap.NodeID
	for _, node := range e.state.Map.Nodes {
		if _, isReplica := e.state.Map.PartitionOf(eventSlot).Replica(node.ID); !isReplica {
			others = append(others, node.ID)
		}
	}
	expectOthers := func() {
		t.Helper()
		if e.expectEdges(4, 4); !slices.Equal(slices.Sorted(slices.Values(e.open())), others) {
			t.Fatalf("the edges are %v, want %v", e.open(), others)
		}
	}
	e.apply(&Command{Barrings: []Barring{{Member: e.member(others[0]), Bar: clustermap.StarvedOfCPU}}})
	e.orderEdges(4)
	expectOthers()
	e.orderEdges(6)
	e.expectEdges(6, 6)
	e.orderEdges(4)
	expectOthers()

	e.orderEdges(0)
	e.quiet[others[1]] = true
	e.run(silentAfter + control.HeartbeatInterval)
	e.mustOrder(Order{Hot: &HotOrder{Key: eventKey, Edges: 4}})
	clear(e.quiet)
	e.run(2 * time.Second)
	expectOthers()
}

func TestLoadBringsEdgesAndTheyOutlastIt(t *testing.T) {
	e := newEvent(t, 12)
	lone := func(ops int64) control.SlotUsage { return control.SlotUsage{OpsPerSecond: ops, Exchanges: ops} }
	for _, step := range []struct {
		load    control.SlotUsage
		packets int64
		lasts   time.Duration
		edges   int
	}{
		{load: lone(60_000), lasts: steadyAfter / 2},
		{load: control.SlotUsage{OpsPerSecond: 500_000, Exchanges: 500}, packets: 90_000, lasts: time.Minute},
		{load: lone(12_000), lasts: time.Minute},
		{load: lone(12_000), packets: 80_000, lasts: 2 * steadyAfter, edges: 3},
		{load: lone(60_000), lasts: 2 * steadyAfter, edges: 5},
		{load: lone(900_000), lasts: 2 * steadyAfter, edges: 9},
		{load: lone(3_000), lasts: 9 * time.Minute, edges: 9},
		{load: lone(3_000), lasts: 2 * time.Minute, edges: 3},
		{lasts: 11 * time.Minute},
	} {
		e.load, e.packets = step.load, step.packets
		e.run(step.lasts)
		e.expectEdges(step.edges, step.edges)
	}
	if e.state.Map.Hot != nil {
		t.Errorf("the map keeps %v", e.state.Map.Hot[0])
	}
	e.orderEdges(0)
	e.load = lone(60_000)
	e.run(time.Minute)
	e.expectEdges(0, 0)
	e.mustOrder(Order{Hot: &HotOrder{Key: eventKey, Auto: true}})
	e.run(time.Minute)
	e.expectEdges(5, 5)
}

// The finale's updates come ten to a packet, and its board takes most of a node's memory.
func TestAFinaleThatFillsItsMachinesNetworkGetsEdgesWherePacketsAreSpare(t *testing.T) {
	e := newEvent(t, 12)
	m := e.state.Map
	for _, node := range m.Nodes {
		if _, isReplica := m.PartitionOf(eventSlot).Replica(node.ID); !isReplica && len(e.flooded) < 6 {
			e.flooded = append(e.flooded, node.ID)
		}
	}
	e.load, e.packets = control.SlotUsage{OpsPerSecond: 30_000, Reads: 10_000, Exchanges: 9_400}, 82_000
	e.needsMemory = max(m.Node(e.primary()).Memory*4/5, 1)
	e.run(2 * steadyAfter)
	e.expectEdges(3, 3)
	if slices.ContainsFunc(e.open(), func(node clustermap.NodeID) bool { return slices.Contains(e.flooded, node) }) {
		t.Errorf("the edges are %v, although the machines of %v are full", e.open(), e.flooded)
	}
}

func TestASmallClusterGetsNoEdgesByItself(t *testing.T) {
	e := newEvent(t, 5)
	e.load, e.packets = control.SlotUsage{OpsPerSecond: 400_000, Reads: 300_000, Exchanges: 400_000}, 900_000
	e.run(time.Minute)
	e.expectEdges(0, 0)
}

func TestEdgesWaitForLevelSix(t *testing.T) {
	f := newFleet(t, 9, 4)
	if err := f.apply(&Command{Order: &Order{Hot: &HotOrder{Key: eventKey, Edges: 1}}}).OrderErr; !errors.Is(err, ErrEdgesNeedLevel) || f.state.Map.Hot != nil {
		t.Errorf("an order at level %d gave %v", f.state.Map.Level, err)
	}
}

// Nodes fail, fall behind the map and come back, the controllers change their leader, and operators their minds.
func TestEdgesKeepTheirRulesThroughRandomFaults(t *testing.T) {
	for seed := range uint64(100) {
		e, random, wanted := newEvent(t, 10), rand.New(rand.NewPCG(seed, 0)), 4
		e.orderEdges(wanted)
		for range 40 {
			node := clustermap.NodeID(1 + random.IntN(10))
			switch states := []map[clustermap.NodeID]bool{e.quiet, e.stale, e.filling, e.cutOff}; random.IntN(6) {
			case 0:
				wanted = random.IntN(9)
				e.mustOrder(Order{Hot: &HotOrder{Key: eventKey, Edges: wanted}})
			case 1:
				e.director = NewDirector(e.state, e.now)
				e.director.Policy.FedEdges = fedEdges
			default:
				state := states[random.IntN(len(states))]
				state[node] = !state[node]
			}
			e.run(time.Duration(random.ExpFloat64() * float64(2*time.Second)))
		}
		for _, state := range []map[clustermap.NodeID]bool{e.quiet, e.stale, e.filling, e.cutOff} {
			clear(state)
		}
		e.run(5 * time.Second)
		e.expectEdges(wanted, wanted)
		settled := e.state.Map.Hot[0]
		if e.run(5 * time.Second); e.state.Map.Hot[0] != settled {
			t.Fatalf("seed %d: the edges go on changing", seed)
		}
	}
}
