package node

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/pubsub"
	"lanternfall.example/tallow/internal/repl/peer"
)

const purposeRelay peer.Purpose = "relay"

// longestReplyHold bounds how long a call's reply waits for its messages. It outlasts one late hub, and is well within a plain write's deadline.
const longestReplyHold = 750 * time.Millisecond

// A messenger is a node's part in pub/sub. It implements pubsub.Cluster, over the peer ports.
type messenger struct {
	node  *Node
	hub   *pubsub.Hub
	relay *pubsub.Relay

	// The core leaves its work in these, since it must not wait for the hub or the relay.
	mu              sync.Mutex
	committed       []publication
	hasWork, hasMap chan struct{}

	// Only sendMessages uses these. The standby has nothing of the partitions that the node leads in released.
	standby  pubsub.Standby
	released *clustermap.Map

	// Only announceFailover uses this. It has the nodes that owned slots in the last map.
	owners map[clustermap.NodeID]bool
	// isReviewDue is set by a timer, which runs while awaitsReview.
	awaitsReview bool
	isReviewDue  atomic.Bool
}

// A publication has the messages of one call.
type publication struct {
	messages []command.Message
	pubsub.Origin
	// partition is set if the call has no reply to carry its messages.
	partition clustermap.PartitionID
	// These are set if this node logged the call.
	admittedAt time.Time
	sent       func()
}

func newMessenger(n *Node, first *clustermap.Map) *messenger {
	m := &messenger{node: n, hasWork: make(chan struct{}, 1), hasMap: make(chan struct{}, 1)}
	m.relay = pubsub.NewRelay(n.life, m)
	m.hub = pubsub.NewHub(n.self.Node, n.shownMap, m.relay, n.budget.clients/2)
	for _, p := range first.Partitions {
		if _, isReplica := p.Replica(n.self.Node); isReplica {
			m.relay.NoteSkip(p.ID)
		}
	}
	n.OnCore(func() { n.engine.OnUnsent = m.standBy })
	n.tasks.Go(func() { m.upon(m.hasWork, m.sendMessages) })
	n.tasks.Go(func() { m.upon(m.hasMap, func() { m.announceFailover(); m.hub.NoteMap() }) })
	return m
}

func (m *messenger) upon(signal <-chan struct{}, work func()) {
	for {
		select {
		case <-m.node.life.Done():
			return
		case <-signal:
			work()
		}
	}
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (m *messenger) noteMap() {
	raise(m.hasMap)
	raise(m.hasWork)
}

// publish sends the messages of a request that has ended, and then calls release, on any goroutine.
// Its client's next message therefore can't pass them.
func (m *messenger) publish(request *call.Request, release func()) {
	release = sync.OnceFunc(release)
	overdue, unsent := time.AfterFunc(longestReplyHold, release), new(atomic.Int64)
	unsent.Store(int64(len(request.Reply.Messages)))
	sent := func() {
		if unsent.Add(-1) == 0 {
			overdue.Stop()
			release()
		}
	}
	m.enqueue(publication{request.Reply.Messages, pubsub.Origin{AppliedAt: time.Now()}, 0, m.node.started.Add(request.AdmittedAt), sent})
}

// CountSubscribers implements serve.Subscribers.
func (m *messenger) CountSubscribers(messages []command.Message, done func([]int64)) {
	go func() {
		counts := m.relay.Reach(messages)
		m.node.Post(func() { done(counts) })
	}()
}

// Answer implements serve.Subscribers.
func (m *messenger) Answer(questions []command.Question, done func(command.Answers, error)) {
	go func() {
		answers, err := m.relay.Brief(questions)
		m.node.Post(func() { done(answers, err) })
	}()
}

func (m *messenger) standBy(id clustermap.PartitionID, entryTime int64, messages []command.Message) {
	if m.node.Map().Partitions[id].Phase == clustermap.Following { // the source has sent them
		return
	}
	m.enqueue(publication{messages: messages, partition: id, Origin: pubsub.Origin{Time: entryTime, AppliedAt: time.Now()}})
}

func (m *messenger) enqueue(p publication) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.committed = append(m.committed, p)
	raise(m.hasWork)
}

func (m *messenger) sendMessages() {
	m.mu.Lock()
	committed := m.committed
	m.committed = nil
	m.mu.Unlock()
	for _, p := range committed {
		if p.sent != nil {
			m.takeOver() // so that the last primary's messages go first
		} else if m.leads(p.partition) {
			m.released = nil
		}
		for _, message := range p.messages {
			if p.sent != nil {
				m.relay.PublishLogged(message, p.admittedAt, p.AppliedAt, p.sent)
			} else {
				m.standby.Keep(message, p.Origin)
			}
		}
	}
	m.takeOver()
	m.reviewStandby()
}

// reviewStandby runs a review some time after any work, and again for as long as the standby has more to do.
func (m *messenger) reviewStandby() {
	if m.isReviewDue.Swap(false) {
		m.awaitsReview = false
		if !m.standby.Review(m.relay, m.node.Map(), m.node.self.Node) {
			return
		}
	}
	if !m.awaitsReview {
		m.awaitsReview = true
		time.AfterFunc(pubsub.ReviewInterval, func() {
			m.isReviewDue.Store(true)
			raise(m.hasWork)
		})
	}
}

// noteSkip follows the installation of a snapshot.
func (m *messenger) noteSkip(id clustermap.PartitionID) {
	m.relay.NoteSkip(id)
	raise(m.hasWork)
}

// takeOver waits until the node knows the time, without which it can't tell a message's age.
func (m *messenger) takeOver() {
	switch n, layout := m.node, m.node.Map(); {
	case layout == m.released:
	case n.Time() == 0:
		time.AfterFunc(n.config.Tuning.Tick, func() { raise(m.hasWork) })
	default:
		m.released = layout
		m.standby.Release(m.relay, time.UnixMilli(n.timeAtStart.Load()).Add(time.Since(n.started)), m.leads)
	}
}

func (m *messenger) leads(id clustermap.PartitionID) bool {
	return m.released != nil && int(id) < len(m.released.Partitions) && m.released.Partitions[id].Leader == m.node.self
}

func (m *messenger) Hubs(slot clustermap.Slot) []string { return pubsub.HubsIn(m.node.Map(), slot) }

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
