package server

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// openEdges gives the slots of some keys their edges, which are nodes from 3 to 9.
func (f *fixture) openEdges(edges map[string][]clustermap.NodeID) {
	layout := *f.backend.Map()
	layout.Nodes, layout.Hot, layout.Version = slices.Clone(layout.Nodes[:2]), nil, layout.Version+1
	for id := clustermap.NodeID(3); id <= 9; id++ {
		layout.Nodes = append(layout.Nodes, &clustermap.Node{ID: id, Changed: 1, ClientAddr: fmt.Sprint("127.0.0.1:", uint32(id))})
	}
	for key, nodes := range edges {
		hot := &clustermap.HotSlot{Slot: clustermap.SlotOf(key), Opened: layout.Version}
		for _, node := range nodes {
			hot.Edges = append(hot.Edges, clustermap.Edge{Node: node, Stage: clustermap.EdgeOpen})
		}
		layout.Hot = append(layout.Hot, hot)
	}
	f.backend.layout.Store(&layout)
	f.NoteMap(nil, &layout)
}

// shownFor returns the port that CLUSTER SLOTS gives for a key, which is the node's ID.
func (c *testClient) shownFor(key string) (port int64) {
	c.send("CLUSTER SLOTS")
	for _, r := range c.read().Elements {
		if r.Elements[0].Int <= int64(clustermap.SlotOf(key)) {
			port = r.Elements[2].Elements[1].Int
		}
	}
	return port
}

// neighbourOf returns a key of another slot of the same partition.
func neighbourOf(key string) string {
	for i := 0; ; i++ {
		if other := strconv.Itoa(i); partitionOf(other) == partitionOf(key) && clustermap.SlotOf(other) != clustermap.SlotOf(key) {
			return other
		}
	}
}

func movedTo(key string, port int64) string {
	return fmt.Sprintf("-MOVED %d 127.0.0.1:%d", clustermap.SlotOf(key), port)
}

func TestEveryConnectionOfAHostHasOneEdgeForAPartition(t *testing.T) {
	f, first := startPlain(t)
	neighbour := neighbourOf("b")
	f.openEdges(map[string][]clustermap.NodeID{"b": {3, 4, 5}, neighbour: {6, 7}})
	edge := first.shownFor("b")
	if edge < 3 {
		t.Fatalf("node %d is shown, which is no edge", edge)
	}
	for range 10 {
		c := f.dial()
		for _, key := range []string{"b", neighbour} {
			c.converse("GET "+key, movedTo(key, edge))
			if shown := c.shownFor(key); shown != edge {
				t.Fatalf("one connection is shown edge %d for b, and another %d for %s", edge, shown, key)
			}
		}
	}
}

func TestHostsAreSpreadEvenlyOverTheEdges(t *testing.T) {
	const hosts, edges = 24_000, 24
	var hot hotPartition
	for edge := range clustermap.NodeID(edges) {
		hot.open = append(hot.open, edge+1)
	}
	counts := map[clustermap.NodeID]int{}
	for i := range hosts {
		counts[hot.edgeOf(fmt.Sprintf("10.0.%d.%d", i/250, i%250))]++
	}
	for edge, count := range counts {
		if fair := hosts / edges; count > fair+fair/10 {
			t.Errorf("edge %d has %d hosts, and its share is %d", edge, count, fair)
		}
	}
}

// An edge that is cut off sends its clients here, and only the controllers could close it.
func TestPrimaryServesAllWhileTheControllersAreNotHeard(t *testing.T) {
	f, c := startPlain(t)
	f.openEdges(map[string][]clustermap.NodeID{"b": {3}})
	c.converse("GET b", movedTo("b", 3))
	f.NoteReach(Reach{IsMapStale: true})
	c.converse("SET b 1", "+OK")
	if shown := c.shownFor("b"); shown != 3 {
		t.Errorf("node %d is shown, though the other nodes show the edge", shown)
	}
	f.NoteReach(Reach{})
	c.converse("GET b", movedTo("b", 3))
}
