package subscriber

import (
	"bytes"
	"sync/atomic"

	"lanternfall.example/tallow/internal/pubsub"
)

// A Charge holds some of a connection's memory budget, so that it is read more slowly while its requests wait.
type Charge interface {
	Add(bytes int)
	// Release may be called from any goroutine, and causes another Deliver.
	Release()
}

// A hubLink passes a relay's requests to the node's hub, in batches and on another goroutine.
// Matching many patterns takes long, and the connection's worker may be the core.
type hubLink struct {
	*pubsub.Link
	newCharge func() Charge
	isBusy    atomic.Bool // with a batch
	// next are the requests of the next batch, and charge is theirs.
	next   [][][]byte
	charge Charge
}

// ServeRelay makes the connection a link from another process's relay to this node's hub.
func (s *Subscriber) ServeRelay(hub *pubsub.Hub, guard pubsub.Guard, newCharge func() Charge) {
	s.hub = &hubLink{Link: hub.Open(s.inbox), newCharge: newCharge}
	s.hub.Guard = guard
}

// IsRelay reports whether ServeRelay has been called. The Subscriber may be nil.
func (s *Subscriber) IsRelay() bool { return s != nil && s.hub != nil }

// QueueForHub copies one of a relay's requests. The next Deliver passes it on.
func (s *Subscriber) QueueForHub(args [][]byte) {
	const argumentBytes = 48
	l := s.hub
	if l.charge == nil {
		l.charge = l.newCharge()
	}
	kept := make([][]byte, len(args))
	for i, arg := range args {
		kept[i] = bytes.Clone(arg)
		l.charge.Add(argumentBytes + len(arg))
	}
	l.next = append(l.next, kept)
}

// ReviewRelay has the hub check a relay's subscriptions against a new guard. It does not wait, since the hub may be busy.
func (s *Subscriber) ReviewRelay(guard pubsub.Guard) { go s.hub.Review(guard) }

// feed starts the next batch, unless the relay has much left to read. So its own messages can't make it fall behind.
func (l *hubLink) feed(unread int) {
	const mostUnread = 1 << 20
	if l.isBusy.Load() || l.charge == nil || unread > mostUnread {
		return
	}
	l.isBusy.Store(true)
	batch, charge := l.next, l.charge
	l.next, l.charge = nil, nil
	go func() {
		for _, args := range batch {
			l.Handle(args)
		}
		l.isBusy.Store(false)
		charge.Release()
	}()
}

// CloseHubLink drops a relay's requests that have not begun. It may be called again, and for any client.
func (s *Subscriber) CloseHubLink() {
	l := s.hub
	if l == nil {
		return
	}
	if l.charge != nil {
		l.charge.Release()
	}
	l.next, l.charge = nil, nil
	go l.Close()
}
