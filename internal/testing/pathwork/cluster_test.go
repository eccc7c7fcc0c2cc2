package pathwork

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/gateway"
	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/testing/storetest"
)

const partitions = 64

// A cluster is three nodes whose cores share one goroutine, and a gateway. The first node leads every partition.
type cluster struct {
	server.Backend // what no measured command needs
	t              *testing.T
	layout         *clustermap.Map
	nodes          []*node
	started        time.Time
	finished       []*call.Request
	events         chan func()

	atNode, atGateway pipeListener
}

type node struct {
	replica.Log // likewise
	cluster     *cluster
	host        *serve.Host
	engine      *engine.Engine
	inbox       []func()
	syncing     bool
	changes     control.Mark
}

// startCluster returns a cluster that serves until the test ends. It must be called in a synctest bubble.
func startCluster(t *testing.T) *cluster {
	c := &cluster{t: t, layout: newLayout(), started: time.Now(), events: make(chan func(), 1024), atNode: newPipeListener(), atGateway: newPipeListener()}
	go func() {
		for event := range c.events {
			event()
			c.settle()
		}
	}()
	t.Cleanup(func() { close(c.events) })
	for _, member := range c.layout.Partitions[0].InSync {
		c.addNode(member)
	}

	ctx, directory := t.Context(), users.NewDirectory("")
	_, err := directory.Adopt(users.EditionOf(c.layout), true)
	storetest.Must(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(serve.DefaultTuning().Tick) {
			directory.Renew(time.Now())
			c.Post(c.tick)
		}
	})
	tasks.Go(func() { _ = server.New(conn.Config{Portable: true, Users: directory}, c).Serve(ctx, c.atNode) })
	tasks.Go(func() {
		options := driver.Options{Seeds: []string{c.layout.Nodes[0].ClientAddr}, Dial: c.atNode.dial}
		_ = gateway.Serve(ctx, c.atGateway, gateway.Config{Cluster: options, Clients: conn.Config{Portable: true}})
	})
	time.Sleep(time.Second)
	return c
}

func newLayout() *clustermap.Map {
	m := &clustermap.Map{Cluster: 1, Version: 1, Level: clustermap.NewestLevel, Clock: clustermap.Clock{Epoch: 1}, IDRetention: time.Minute}
	var members []clustermap.Member
	var replicas []clustermap.Replica
	for i, name := range []string{"a", "b", "c"} {
		node := &clustermap.Node{ID: clustermap.NodeID(i + 1), Changed: 1, Incarnation: 1, Machine: name, ClientAddr: name + ":1"}
		m.Nodes, members, replicas = append(m.Nodes, node), append(members, node.Member()), append(replicas, clustermap.Replica{Node: node.ID, Since: 1})
	}
	for id := range clustermap.PartitionID(partitions) {
		m.Partitions = append(m.Partitions, &clustermap.Partition{
			ID: id, Changed: 1, Epoch: 1, Phase: clustermap.Active, Leader: members[0], InSync: members, Replicas: replicas,
		})
	}
	return m
}

func (c *cluster) addNode(self clustermap.Member) {
	opened, err := engine.Open(engine.Options{Store: records.Options{Dir: "store", FS: vfs.NewMem(), Post: c.Post, Preload: true}})
	storetest.Must(c.t, err)
	c.t.Cleanup(func() { storetest.Must(c.t, opened.Close()) })
	n := &node{cluster: c, engine: opened}
	n.host = serve.New(serve.Config{Self: self, Tuning: serve.DefaultTuning(), Ports: serve.Ports{Log: n, Machine: opened, Network: n, Controllers: n, Clients: n}})
	opened.Now = n.host.Now
	opened.SetIDRetention(c.layout.IDRetention)
	n.inbox = append(n.inbox, func() { n.host.SetMap(c.layout) })
	c.nodes = append(c.nodes, n)
}

func (c *cluster) tick() {
	for _, n := range c.nodes {
		n.inbox = append(n.inbox, func() {
			n.host.SetTime(time.Since(c.started))
			n.host.NoteTime(control.ClusterTime{Epoch: 1, Now: c.Time(), Keeper: 1})
			n.host.Tick(c.Time(), false)
			n.host.TellCapacity(n.engine.Capacity())
		})
	}
}

// settle gives turns to the nodes that have work, until none has.
func (c *cluster) settle() {
	for worked := true; worked; {
		worked = false
		for _, n := range c.nodes {
			if len(n.inbox) > 0 {
				n.takeTurn()
				worked = true
			}
		}
	}
	calls.Finish(c.finished)
	c.finished = c.finished[:0]
}

func (n *node) takeTurn() {
	events := n.inbox
	n.inbox = nil
	for _, event := range events {
		event()
	}
	for n.host.Flush() {
	}
	if n.host.NoteSent(); n.syncing {
		mark := n.changes
		n.syncing, n.inbox = false, append(n.inbox, func() { n.host.Synced(mark) })
	}
}

// These implement server.Backend.

func (c *cluster) Map() *clustermap.Map                 { return c.layout }
func (c *cluster) Self() clustermap.NodeID              { return 1 }
func (c *cluster) Time() int64                          { return time.Now().UnixMilli() }
func (c *cluster) IsFull(clustermap.PartitionID) bool   { return false }
func (c *cluster) IsShared(clustermap.PartitionID) bool { return false }
func (c *cluster) IsBehind() bool                       { return false }
func (c *cluster) NewSpeculator() func([]*call.Request) { return nil }

func (c *cluster) Post(event func()) {
	c.events <- func() { c.nodes[0].inbox = append(c.nodes[0].inbox, event) }
}

func (c *cluster) Submit(requests []*call.Request) {
	requests = append([]*call.Request(nil), requests...)
	c.Post(func() {
		host, previewed := c.nodes[0].host, 0
		for i, request := range requests {
			if i == previewed {
				previewed += host.PreviewRequests(requests[i:])
			}
			host.Submit(request)
		}
	})
}

func (c *cluster) Conclude(verdict twophase.Step, _ func(twophase.Outcome)) {
	c.Submit([]*call.Request{{Partition: verdict.Slot.Partition(partitions), Write: true, Payload: verdict.AppendPayload(nil, nil)}})
}

// These implement the Host's ports.

func (n *node) Recovered(clustermap.PartitionID) (replica.History, bool) {
	return replica.History{}, false
}
func (n *node) Append(clustermap.PartitionID, clustermap.Epoch, []replog.Entry) { n.changes++ }
func (n *node) Reset(clustermap.PartitionID)                                    { n.changes++ }
func (n *node) NoteMap(clustermap.Version)                                      { n.changes++ }
func (n *node) Mark() control.Mark                                              { return n.changes }
func (n *node) Sync()                                                           { n.syncing = true }
func (n *node) Release(clustermap.PartitionID, clustermap.Seq, clustermap.Seq)  {}
func (n *node) Oldest(clustermap.PartitionID) clustermap.Seq                    { return 1 }
func (n *node) Report(*control.Report)                                          {}
func (n *node) SetFull(clustermap.PartitionID, bool)                            {}

func (n *node) Finish(request *call.Request) {
	if request.Owner != nil { // a verdict has none
		n.cluster.finished = append(n.cluster.finished, request)
	}
}

func (n *node) Send(to clustermap.Member, frame []byte) {
	receiver, frame := n.cluster.nodes[to.Node-1], bytes.Clone(frame)
	receiver.inbox = append(receiver.inbox, func() {
		if err := receiver.host.Receive(n.host.Self(), frame); err != nil {
			n.cluster.t.Error(err)
		}
	})
}

// A pipeListener accepts connections that are in memory.
type pipeListener struct {
	accepted chan net.Conn
	closed   context.Context
	close    func()
}

func newPipeListener() pipeListener {
	closed, end := context.WithCancel(context.Background())
	return pipeListener{make(chan net.Conn), closed, end}
}

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{Port: 1} }
func (l pipeListener) Close() error   { l.close(); return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.accepted:
		return socket, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

// dial reaches the listener under any address.
func (l pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.accepted <- far:
		return near, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}
