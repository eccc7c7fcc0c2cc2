package resends

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/pubsub"
)

const (
	// sendPause bounds the rate of a gateway's messages, each of which has all its new notices.
	sendPause = 20 * time.Millisecond
	// listenPause is the wait before a subscription is made again.
	listenPause = 250 * time.Millisecond
)

// topic is named for the format of its messages, which is the sender's name and then its notices.
var topic = pubsub.Topic{Kind: pubsub.Gateways, Name: "resends-1"}

// A Carrier takes messages to all gateways, as a [pubsub.Relay] does: without the log, and through the loss of a node.
type Carrier interface {
	TellGateways(name string, payload []byte, done func(error))
	Subscribe(ctx context.Context, inbox *pubsub.Inbox, topics []pubsub.Topic) error
	Unsubscribe(inbox *pubsub.Inbox, topic pubsub.Topic)
}

// A Receipt tells whether a pipeline's notices have been published. The zero value says that none has.
type Receipt struct{ sentAt atomic.Pointer[time.Time] }

// IsFresh reports whether the other gateways know of the pipeline, and will for some seconds more.
func (r *Receipt) IsFresh() bool {
	at := r.sentAt.Load()
	return at != nil && time.Since(*at) < memory/2
}

// An Exchange shares a gateway's notices with the others, since a resend may go to any of them.
type Exchange struct {
	carrier Carrier
	name    [8]byte
	pending chan struct{} // has an element once there is something to send
	listens atomic.Bool

	mu     sync.Mutex
	unsent map[uint64]unsentNotice // by ID
}

type unsentNotice struct {
	Notice
	receipt *Receipt
}

// NewExchange returns an exchange that does nothing until Run is called.
func NewExchange(carrier Carrier) *Exchange {
	x := &Exchange{carrier: carrier, pending: make(chan struct{}, 1), unsent: map[uint64]unsentNotice{}}
	_, _ = rand.Read(x.name[:]) // it never fails
	return x
}

// Run sends the registry's notices, and gives it those of the other gateways, until ctx ends.
func (x *Exchange) Run(ctx context.Context, registry *Registry) {
	go repeat(ctx, sendPause, func() { x.send(ctx) })
	repeat(ctx, listenPause, func() { x.listen(ctx, registry) })
}

// IsConnected reports whether the hubs are being heard. A notice without a receipt is then merely late, unless an outage has just begun.
func (x *Exchange) IsConnected() bool { return x.listens.Load() }

func repeat(ctx context.Context, pause time.Duration, work func()) {
	for ctx.Err() == nil {
		work()
		time.Sleep(pause)
	}
}

func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

func (x *Exchange) enqueue(n Notice, receipt *Receipt) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unsent[n.ID] = unsentNotice{n, receipt}
	signal(x.pending)
}

// send does not repeat a message that has failed. A pipeline whose last word is lost counts as left.
func (x *Exchange) send(ctx context.Context) {
	select {
	case <-x.pending:
	case <-ctx.Done():
		return
	}
	x.mu.Lock()
	batch := x.unsent
	x.unsent = map[uint64]unsentNotice{}
	x.mu.Unlock()

	var notices []Notice
	for _, n := range batch {
		notices = append(notices, n.Notice)
	}
	sentAt, outcome := time.Now(), make(chan error, 1)
	x.carrier.TellGateways(topic.Name, append(x.name[:], encode(notices)...), func(err error) { outcome <- err })
	if <-outcome != nil {
		return
	}
	for _, n := range batch {
		if n.receipt != nil {
			n.receipt.sentAt.Store(&sentAt)
		}
	}
}

// listen returns when its subscription has failed or ended.
func (x *Exchange) listen(ctx context.Context, registry *Registry) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	arrived := make(chan struct{}, 1)
	inbox := pubsub.NewInbox(func() { signal(arrived) }, end)
	if x.carrier.Subscribe(ctx, inbox, []pubsub.Topic{topic}) != nil {
		return
	}
	defer x.carrier.Unsubscribe(inbox, topic)
	signal(x.pending) // an empty message finds the hubs, so that the first notice of an outage need not
	x.listens.Store(true)
	defer x.listens.Store(false)
	for {
		select {
		case <-arrived:
		case <-ctx.Done():
			return
		}
		for _, frame := range inbox.TakeAll() {
			_, _, message, _ := pubsub.ParseMessage(bytes.Join([][]byte{frame.Head, frame.Body}, nil))
			if len(message) >= len(x.name) && !bytes.HasPrefix(message, x.name[:]) {
				registry.take(decode(message[len(x.name):]))
			}
		}
	}
}
