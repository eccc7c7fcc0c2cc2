package replica

import (
	"bytes"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// roundTrip is how long a testCluster's rounds usually take.
const roundTrip = 400 * time.Microsecond

// A testCluster is three Hosts whose frames and syncs move only when the test says. Node 1 leads every partition.
type testCluster struct {
	t                         *testing.T
	now                       time.Duration
	primary, partner, standby *testNode
}

type testNode struct {
	*testPrimary
	log           testLog
	cluster       *testCluster
	host          *Host
	inbox         []testFrame
	frames, syncs int // received and made
}

// testLog syncs only when it has been asked to.
type testLog struct {
	Log
	mark, wanted control.Mark
}

type testFrame struct {
	from clustermap.Member
	data []byte
}

const testPartitions = 4

func newTestCluster(t *testing.T) *testCluster {
	c, m := &testCluster{t: t}, &clustermap.Map{Version: 1}
	var members []clustermap.Member
	var replicas []clustermap.Replica
	for id := clustermap.NodeID(1); id <= 3; id++ {
		node := &clustermap.Node{ID: id, Incarnation: 1, Machine: string(rune('a' + id))}
		m.Nodes, members, replicas = append(m.Nodes, node), append(members, node.Member()), append(replicas, clustermap.Replica{Node: id, Since: 1})
	}
	for id := range clustermap.PartitionID(testPartitions) {
		m.Partitions = append(m.Partitions, &clustermap.Partition{
			ID: id, Changed: 1, Epoch: 1, Phase: clustermap.Active, Leader: members[0], InSync: members, Replicas: replicas})
	}
	c.primary, c.partner, c.standby = c.newNode(members[0], m), c.newNode(members[1], m), c.newNode(members[2], m)
	c.settle()
	for range 3 {
		c.write(0)
		c.settle()
	}
	return c
}

func (c *testCluster) newNode(self clustermap.Member, m *clustermap.Map) *testNode {
	n := &testNode{cluster: c, testPrimary: &testPrimary{}}
	n.host = New(Config{Self: self, Tuning: DefaultTuning(), Ports: Ports{Log: &n.log, Machine: n, Network: n, Controllers: n, Clients: n}})
	n.host.clock.timeless = true
	n.host.SetMap(m)
	return n
}

func (c *testCluster) nodes() []*testNode { return []*testNode{c.primary, c.partner, c.standby} }

func (l *testLog) Append(clustermap.PartitionID, clustermap.Epoch, []call.Entry) { l.mark++ }
func (l *testLog) NoteMap(clustermap.Version)                                    { l.mark++ }
func (l *testLog) Mark() control.Mark                                            { return l.mark }
func (l *testLog) Sync()                                                         { l.wanted = l.mark }
func (*testLog) Recovered(clustermap.PartitionID) (History, bool)                { return History{}, false }
func (*testNode) Applied(clustermap.PartitionID) clustermap.Position             { return clustermap.Position{} }
func (*testNode) Warming(clustermap.PartitionID) bool                            { return false }
func (*testNode) Condemned(clustermap.PartitionID) bool                          { return false }
func (*testNode) Report(*control.Report)                                         {}

func (n *testNode) Send(to clustermap.Member, frame []byte) {
	receiver := n.cluster.nodes()[to.Node-1]
	receiver.inbox = append(receiver.inbox, testFrame{n.host.self, append([]byte(nil), frame...)})
	receiver.frames++
}

// turn receives what has been sent to the node, and acts on it.
func (n *testNode) turn() {
	n.host.SetTime(n.cluster.now)
	for _, frame := range n.inbox {
		if err := n.host.Receive(frame.from, frame.data); err != nil {
			n.cluster.t.Fatal(err)
		}
	}
	n.inbox = nil
	for n.host.Flush() {
	}
}

// finishSync ends the sync that the node has asked for, if any.
func (n *testNode) finishSync() {
	if n.log.wanted > n.host.synced {
		n.syncs++
		n.host.Synced(n.log.wanted)
		n.turn()
	}
}

// round lets some nodes receive, sync and answer, and the primary hear them.
func (c *testCluster) round(nodes ...*testNode) {
	c.now += roundTrip
	for _, n := range nodes {
		n.turn()
		n.finishSync()
	}
	c.primary.turn()
}

// settle runs until the standby has everything, and starts the counts afresh.
func (c *testCluster) settle() {
	for range 2 {
		for range 5 {
			c.round(c.nodes()...)
		}
		c.now += c.primary.host.tuning.Linger
		c.primary.turn()
	}
	for _, n := range c.nodes() {
		n.frames, n.syncs, n.ended = 0, 0, nil
	}
}

func (c *testCluster) submit(partition clustermap.PartitionID, write bool) {
	h := c.primary.host
	h.SetTime(c.now)
	h.Submit(&call.Request{Partition: partition, Write: write, Conn: h.tickets, Payload: []byte("call")})
	c.primary.turn()
}

func (c *testCluster) write(partition clustermap.PartitionID) { c.submit(partition, true) }
func (c *testCluster) read(partition clustermap.PartitionID)  { c.submit(partition, false) }

func (c *testCluster) expectServed(want int, when string) {
	c.t.Helper()
	if served, refused := c.primary.tally(); served != want || refused != 0 {
		c.t.Fatalf("%s, %d requests were served and %d refused, want %d served", when, served, refused, want)
	}
}

func TestRequestsDuringARoundShareTheNext(t *testing.T) {
	c := newTestCluster(t)
	c.write(0)
	for id := range clustermap.PartitionID(testPartitions) {
		c.read(id)
		c.write(id)
	}
	c.round(c.nodes()...)
	c.expectServed(1, "after one round")
	c.round(c.nodes()...)
	c.expectServed(2*testPartitions, "after two")
	for name, got := range map[string]int{
		"frames to the partner": c.partner.frames, "frames to the standby": c.standby.frames,
		"own syncs": c.primary.syncs, "partner's syncs": c.partner.syncs, "standby's syncs": c.standby.syncs,
	} {
		if got != 2 {
			t.Errorf("two rounds took %d %s", got, name)
		}
	}
	if c.primary.frames != 4 {
		t.Errorf("two rounds with two backups took %d frames back", c.primary.frames)
	}
}

func TestRoundEndsThoughAFullFrameTookItsEchoEarly(t *testing.T) {
	c := newTestCluster(t)
	c.read(0)
	frame, partner := c.partner.inbox[0], c.partner.host
	c.partner.inbox = nil
	if err := partner.Receive(frame.from, frame.data); err != nil {
		t.Fatal(err)
	}
	partner.startFrame(partner.peer(1), 0)
	partner.flushPeer(partner.peer(1))
	c.round(c.partner)
	c.read(1)
	c.round(c.partner)
	c.expectServed(2, "after two rounds")
}

func TestStandbyStepsInWhenThePartnerIsLate(t *testing.T) {
	c := newTestCluster(t)
	c.read(0)
	c.read(1)
	for range 2 * lateFactor {
		c.round(c.primary, c.standby)
	}
	c.expectServed(2, "with the partner frozen")
	c.read(2)
	c.round(c.primary, c.standby)
	c.expectServed(1, "with the partner known to be late")

	c.settle()
	c.read(0)
	if c.partner.frames != 1 || c.standby.frames != 0 {
		t.Errorf("after it recovered, the partner was sent %d frames and the standby %d", c.partner.frames, c.standby.frames)
	}
}

func TestReadsGoOnWhileNoBackupSyncs(t *testing.T) {
	c := newTestCluster(t)
	c.write(0)
	c.read(1)
	for range 3 {
		c.now += c.primary.host.tuning.Tick
		for _, n := range c.nodes() {
			n.turn()
			for _, p := range n.host.peers {
				n.host.tickRounds(p)
			}
			n.turn()
		}
		c.primary.finishSync()
	}
	c.expectServed(1, "with only the primary's disk working")
}

func TestHotPartitionWaitsForNoRound(t *testing.T) {
	c := newTestCluster(t)
	c.primary.host.replica(0).lead.heat.hot = true
	c.write(0)
	c.write(0)
	c.round(c.nodes()...)
	c.expectServed(2, "after one round")
}

func TestLongWriteWaitsForNoRound(t *testing.T) {
	c := newTestCluster(t)
	c.write(0)
	c.primary.host.Submit(&call.Request{Partition: 1, Write: true, Payload: bytes.Repeat([]byte("call"), fullBatchBytes/4)})
	c.primary.turn()
	c.round(c.nodes()...)
	c.expectServed(2, "after one round")
}

func TestHeatComesAtOnceAndGoesSlowly(t *testing.T) {
	tuning := DefaultTuning()
	var h heat
	second := func(entries clustermap.Seq) bool {
		h.measure(h.since+time.Second, h.end+entries, &tuning)
		return h.hot
	}
	if second(900) || !second(1100) {
		t.Fatal("a partition should be hot from 1,000 entries a second")
	}
	for i := range 3 * coolAfter {
		if !second(600) {
			t.Fatalf("it cooled after %d s at over half of that", i)
		}
	}
	for i := 1; i <= coolAfter; i++ {
		if hot := second(0); hot != (i < coolAfter) {
			t.Fatalf("after %d idle seconds, hot is %v", i, hot)
		}
	}
}

func (*testNode) Unread(clustermap.PartitionID, []byte, call.Cursor, int) int { return 0 }
func (*testNode) EmptyReply(clustermap.PartitionID, *call.Call, int64) []byte { return nil }
func (*testNode) Stock(clustermap.PartitionID, []byte) call.Stock             { return call.Stock{} }
func (*testNode) ReportChanges(clustermap.PartitionID, func([]byte))          {}
