package node

import (
	"context"
	"fmt"
	"net"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/pubsub"
	"lanternfall.example/tallow/internal/repl/peer"
)

const purposeRelay peer.Purpose = "relay"

// mostUnsentCalls bounds the blocks and scripts whose messages the core has left to be sent. Those of any more are dropped.
const mostUnsentCalls = 16 << 10

// A messenger is a node's part in pub/sub. It implements pubsub.Cluster, over the peer ports.
type messenger struct {
	node  *Node
	hub   *pubsub.Hub
	relay *pubsub.Relay
	// The core leaves its work in these, since it must not wait for a mutex.
	committed chan publication
	newMap    chan struct{}

	// Only run uses these.
	standby pubsub.Standby
	layout  *clustermap.Map
	heard   hearing
}

// A hearing changes whenever the controllers or a peer send anything.
type hearing struct {
	updatedAt *time.Time
	peerBytes uint64
}

// A publication has the messages of one call.
type publication struct {
	messages []command.Message
	// isOthers says that another primary logged the call, in some partition and at some time.
	isOthers  bool
	partition clustermap.PartitionID
	at        time.Time
}

func newMessenger(n *Node) *messenger {
	m := &messenger{node: n, committed: make(chan publication, mostUnsentCalls), newMap: make(chan struct{}, 1)}
	m.hub, m.relay = pubsub.NewHub(n.self.Node, n.Map, n.budget.clients/2), pubsub.NewRelay(n.life, m)
	m.hub.NoteContact()
	n.OnCore(func() { n.engine.OnUnsent = m.standBy })
	n.tasks.Go(m.run)
	return m
}

func (m *messenger) run() {
	contacts := time.NewTicker(pubsub.ContactInterval)
	defer contacts.Stop()
	for {
		select {
		case <-m.node.life.Done():
			return
		case <-contacts.C:
			m.checkContact()
		case <-m.newMap:
			m.hub.NoteMap()
			m.takeOver()
		case p := <-m.committed:
			m.takeOver() // so that the last primary's messages go first
			m.send(p)
		}
	}
}

func (m *messenger) checkContact() {
	heard := hearing{updatedAt: m.node.updatedAt.Load()}
	if links := m.node.allLinks.Load(); links != nil {
		for _, l := range *links {
			heard.peerBytes += l.conn.BytesRead()
		}
	}
	// The bytes fall when a link ends, which is no contact.
	if heard.updatedAt != m.heard.updatedAt || heard.peerBytes > m.heard.peerBytes {
		m.hub.NoteContact()
	}
	m.heard = heard
}

func (m *messenger) takeOver() {
	if layout := m.node.Map(); layout != m.layout {
		m.layout = layout
		m.standby.Release(m.relay, m.leads)
	}
}

func (m *messenger) leads(id clustermap.PartitionID) bool {
	return m.layout != nil && int(id) < len(m.layout.Partitions) && m.layout.Partitions[id].Leader == m.node.self
}

func (m *messenger) send(p publication) {
	for _, message := range p.messages {
		switch {
		case !p.isOthers:
			m.relay.Publish(message, func(int64, error) {})
		case m.leads(p.partition):
			m.relay.Repeat(message, p.at)
		default:
			m.standby.Keep(p.partition, message, p.at)
		}
	}
}

func (m *messenger) noteMap() {
	select {
	case m.newMap <- struct{}{}:
	default:
	}
}

func (m *messenger) publish(messages []command.Message) { m.enqueue(publication{messages: messages}) }

func (m *messenger) standBy(id clustermap.PartitionID, entryTime int64, messages []command.Message) {
	// A repeat that seemed older than it is would skip the newest subscribers.
	const clockError = 50 * time.Millisecond
	age := time.Duration(m.node.Time()-entryTime)*time.Millisecond - clockError
	m.enqueue(publication{messages, true, id, time.Now().Add(-age)})
}

func (m *messenger) enqueue(p publication) {
	select {
	case m.committed <- p:
	default:
	}
}

func (m *messenger) Owner(slot clustermap.Slot) string { return pubsub.OwnerIn(m.node.Map(), slot) }

func (m *messenger) Replicas(slot clustermap.Slot) []string {
	return pubsub.ReplicasIn(m.node.Map(), slot)
}

// Locate has nothing to do, since the controllers send each map.
func (m *messenger) Locate(context.Context, string) {}

func (m *messenger) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := m.hub.Check(); err != nil {
		return nil, err
	}
	n := m.node
	for _, other := range n.Map().Nodes {
		switch {
		case other.ClientAddr != address || other.Removed:
		case other.ID == n.self.Node:
			ours, theirs := net.Pipe()
			go m.hub.Serve(n.life, theirs)
			return ours, nil
		case !other.Down:
			return n.dial(ctx, clustermap.Member{Node: other.ID, Incarnation: other.Incarnation}, purposeRelay)
		}
	}
	return nil, fmt.Errorf("no node is at %s", address)
}
