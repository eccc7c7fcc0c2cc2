package serve

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A testCluster is three Hosts with one partition, whose frames move only when the test says. Node 1 leads.
type testCluster struct {
	t     *testing.T
	nodes [3]*testNode
}

// A testNode's log is synced as soon as it is written.
type testNode struct {
	*testPrimary
	cluster *testCluster
	host    *Host
	inbox   []func() error
}

// newTestCluster returns a cluster whose primary knows the time, as it must to accept a speculation, and that primary's partition.
func newTestCluster(t *testing.T) (*testCluster, *partition) {
	c := &testCluster{t: t}
	config := &clustermap.Partition{Changed: 1, Epoch: 1, Phase: clustermap.Active}
	m := &clustermap.Map{Version: 1, Level: clustermap.NewestLevel, Clock: clustermap.Clock{Epoch: 1}, Partitions: []*clustermap.Partition{config}}
	for id := clustermap.NodeID(1); id <= 3; id++ {
		node := &clustermap.Node{ID: id, Incarnation: 1, Machine: string(rune('a' + id))}
		m.Nodes, config.InSync = append(m.Nodes, node), append(config.InSync, node.Member())
		config.Replicas = append(config.Replicas, clustermap.Replica{Node: id, Since: 1})
	}
	config.Leader = config.InSync[0]
	for i, self := range config.InSync {
		n := &testNode{cluster: c, testPrimary: new(testPrimary)}
		n.host = New(Config{Self: self, Tuning: DefaultTuning(), Ports: Ports{Log: instantLog{}, Machine: n, Network: n, Controllers: n, Clients: n}})
		n.host.SetMap(m)
		n.host.NoteTime(control.ClusterTime{Epoch: 1, Now: 1000, Keeper: 1})
		c.nodes[i] = n
	}
	c.settle()
	return c, c.nodes[0].host.partition(0)
}

func (instantLog) NoteMap(clustermap.Version) {}
func (instantLog) Sync()                      {}
func (instantLog) Recovered(clustermap.PartitionID) (replica.History, bool) {
	return replica.History{}, false
}
func (*testNode) Applied(clustermap.PartitionID) clustermap.Position {
	return clustermap.Position{Epoch: 1}
}
func (*testNode) Warming(clustermap.PartitionID) bool           { return false }
func (*testNode) Condemn(clustermap.PartitionID)                {}
func (*testNode) Condemned(clustermap.PartitionID) bool         { return false }
func (*testNode) Flushed(clustermap.PartitionID) clustermap.Seq { return 0 }
func (*testNode) Due(clustermap.PartitionID, int64) bool        { return false }
func (*testNode) Report(*control.Report)                        {}

func (n *testNode) Send(to clustermap.Member, frame []byte) {
	receiver, frame := n.cluster.nodes[to.Node-1], bytes.Clone(frame)
	receiver.inbox = append(receiver.inbox, func() error { return receiver.host.Receive(n.host.Self(), frame) })
}

// turns has each of some nodes, named by their IDs, receive what it has been sent and act on that.
func (c *testCluster) turns(ids ...int) {
	for _, id := range ids {
		n := c.nodes[id-1]
		for _, receive := range n.inbox {
			if err := receive(); err != nil {
				c.t.Fatal(err)
			}
		}
		n.inbox = nil
		for more := true; more; more = n.host.Flush() || len(n.host.Due()) > 0 {
			n.host.Flush()
			n.host.Synced(0)
		}
	}
}

// settle runs until the backups have everything.
func (c *testCluster) settle() {
	for range 10 {
		for _, n := range c.nodes {
			n.host.pass(n.host.tuning.Linger)
		}
		c.turns(1, 2, 3)
	}
	c.nodes[0].ended = nil
}

// changeMap gives the primary a map in which its partition's record has changed.
func (c *testCluster) changeMap(change func(*clustermap.Partition)) {
	h := c.nodes[0].host
	next, config := *h.Map(), *h.Map().Partitions[0]
	next.Version++
	next.Partitions, config.Changed = []*clustermap.Partition{&config}, next.Version
	change(&config)
	h.SetMap(&next)
}

func (c *testCluster) expectServed(want int, when string) {
	c.t.Helper()
	if served, refused := c.nodes[0].tally(); served != want || refused != 0 {
		c.t.Fatalf("%s, %d requests were served and %d refused, want %d served", when, served, refused, want)
	}
}
