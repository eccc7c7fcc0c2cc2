package replica

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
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
	Machine
	log           testLog
	cluster       *testCluster
	host          *Host
	inbox         []testFrame
	frames, syncs int // received and made
	served, steps int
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
	n := &testNode{cluster: c}
	n.host = New(Config{Self: self, Tuning: DefaultTuning(), Ports: Ports{Log: &n.log, Machine: n, Network: n, Controllers: n, Application: n}})
	n.host.SetMap(m)
	return n
}

func (c *testCluster) nodes() []*testNode                                          { return []*testNode{c.primary, c.partner, c.standby} }
func (l *testLog) Append(clustermap.PartitionID, clustermap.Epoch, []replog.Entry) { l.mark++ }
func (l *testLog) NoteMap(clustermap.Version)                                      { l.mark++ }
func (l *testLog) Mark() control.Mark                                              { return l.mark }
func (l *testLog) Sync()                                                           { l.wanted = l.mark }
func (*testLog) Recovered(clustermap.PartitionID) (History, bool)                  { return History{}, false }
func (*testNode) Applied(clustermap.PartitionID) clustermap.Position               { return clustermap.Position{} }
func (*testNode) Warming(clustermap.PartitionID) bool                              { return false }
func (*testNode) Condemned(clustermap.PartitionID) bool                            { return false }
func (*testNode) Report(*control.Report)                                           {}

func (n *testNode) Send(to clustermap.Member, frame []byte) {
	receiver := n.cluster.nodes()[to.Node-1]
	receiver.inbox = append(receiver.inbox, testFrame{n.host.self, append([]byte(nil), frame...)})
	receiver.frames++
}

func (n *testNode) receive() {
	n.host.SetTime(n.cluster.now)
	for _, frame := range n.inbox {
		if err := n.host.Receive(frame.from, frame.data); err != nil {
			n.cluster.t.Fatal(err)
		}
	}
	n.inbox = nil
}

// turn receives what has been sent to the node, and acts on it.
func (n *testNode) turn() {
	n.receive()
	for more := true; more; more = len(n.host.Due()) > 0 {
		for range n.host.Due() {
			n.host.TakeDue().Service().(*testService).step()
		}
		n.host.Flush()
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
		n.frames, n.syncs, n.served, n.steps = 0, 0, 0, 0
	}
}

func (c *testCluster) service(partition clustermap.PartitionID) *testService {
	c.primary.host.SetTime(c.now)
	return c.primary.host.Replica(partition).Service().(*testService)
}

func (c *testCluster) write(partition clustermap.PartitionID) {
	c.writeBytes(partition, []byte("call"))
}

func (c *testCluster) writeBytes(partition clustermap.PartitionID, payload []byte) {
	s := c.service(partition)
	s.writes = append(s.writes, s.Propose(payload).Seq)
	c.primary.turn()
}

func (c *testCluster) read(partition clustermap.PartitionID) {
	c.service(partition).read()
	c.primary.turn()
}

func (s *testService) read() {
	s.reads = append(s.reads, s.host.NextRound())
	s.WantRound()
}

func (c *testCluster) expectServed(want int, when string) {
	c.t.Helper()
	if c.primary.served != want {
		c.t.Fatalf("%s, %d requests were served, want %d", when, c.primary.served, want)
	}
	c.primary.served = 0
}

// A testService is the least that makes a store of a Replica. It applies entries to nothing, and counts the requests that it answers.
type testService struct {
	*Replica
	node *testNode
	// writes has the entries that have yet to be applied, and reads the rounds that have yet to be echoed.
	writes []clustermap.Seq
	reads  []uint64
}

func (n *testNode) Open(r *Replica) Service                           { return &testService{Replica: r, node: n} }
func (*testNode) SettingsPayload(settings clustermap.Settings) []byte { return settings.Append(nil) }
func (*testNode) FollowsClosely(payload []byte) bool                  { return string(payload) == closeFollower }
func (*testNode) Prefetch([]*Replica)                                 {}

const closeFollower = "follows closely"

func (s *testService) step() {
	s.node.steps++
	s.AdvanceCommit()
	for s.CanApply() && len(s.Committed()) > 0 {
		s.MarkApplied(s.Committed()[0].Seq, 0)
	}
	for ; len(s.writes) > 0 && s.writes[0] <= s.Applied(); s.writes = s.writes[1:] {
		s.node.served++
	}
	s.Replicate()
}

func (s *testService) Confirmed(round uint64) {
	for ; len(s.reads) > 0 && s.reads[0] <= round; s.reads = s.reads[1:] {
		s.node.served++
	}
}

func (s *testService) Pending() Pending {
	return Pending{Requests: len(s.writes)+len(s.reads) > 0, Reads: len(s.reads) > 0}
}

func (*testService) Changed()               {}
func (*testService) Interrupt(Interruption) {}
func (*testService) Tick() bool             { return false }
func (*testService) Sweep()                 {}
func (*testService) Close()                 {}

// newLoneHost returns a Host without peers or a map.
func newLoneHost(log Log) *Host {
	return New(Config{Tuning: DefaultTuning(), ClaimLife: 4 * time.Second, Ports: Ports{Log: log, Application: new(testNode)}})
}
