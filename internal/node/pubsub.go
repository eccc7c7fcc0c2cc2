package node

import (
	"context"
	"fmt"
	"net"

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
	committed chan []command.Message
	newMap    chan struct{}
}

func newMessenger(n *Node) *messenger {
	m := &messenger{node: n, committed: make(chan []command.Message, mostUnsentCalls), newMap: make(chan struct{}, 1)}
	m.hub, m.relay = pubsub.NewHub(n.self.Node, n.Map, n.budget.clients/2), pubsub.NewRelay(n.life, m)
	n.tasks.Go(m.run)
	return m
}

func (m *messenger) run() {
	for {
		select {
		case <-m.node.life.Done():
			return
		case <-m.newMap:
			m.hub.NoteMap()
		case messages := <-m.committed:
			for _, message := range messages {
				m.relay.Publish(message, func(int64, error) {})
			}
		}
	}
}

func (m *messenger) noteMap() {
	select {
	case m.newMap <- struct{}{}:
	default:
	}
}

func (m *messenger) publish(messages []command.Message) {
	select {
	case m.committed <- messages:
	default:
	}
}

func (m *messenger) Owner(slot clustermap.Slot) string { return pubsub.OwnerIn(m.node.Map(), slot) }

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
