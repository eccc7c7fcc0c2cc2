package resends

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/pubsub"
)

const (
	// sendPause bounds the rate of a gateway's messages, each of which has all its new notices.
	sendPause = 20 * time.Millisecond
	// mostUnconfirmedBytes bounds the messages that wait for silent hubs. Beyond it, a pipeline's later notices replace its earlier ones.
	mostUnconfirmedBytes = 1 << 20
	// longestHubSilence tells hubs that are out of reach from those that are busy.
	longestHubSilence = 4 * time.Second
)

// A Carrier takes messages to all gateways, as a [pubsub.Relay] does: without the log, and through the loss of a node.
type Carrier interface {
	PostBulletin(payload []byte, done func(error))
	ReadBulletins(ctx context.Context, take func(pubsub.Reading))
}

// A moment is a time that only advances, and that any goroutine may read. Its zero value is long ago.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) time() time.Time {
	if at := m.at.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// advance must not be called concurrently.
func (m *moment) advance(to time.Time) {
	if to.After(m.time()) {
		m.at.Store(&to)
	}
}

// A Receipt tells whether a pipeline's notices have been published. The zero value says that none has.
type Receipt struct{ sent moment }

// IsFresh reports whether the other gateways can know of the pipeline, and will for some seconds more.
func (r *Receipt) IsFresh() bool { return time.Since(r.sent.time()) < memory/2 }

// An Exchange shares a gateway's notices with the others, since a resend may go to any of them.
type Exchange struct {
	carrier Carrier
	name    uint64
	pending chan struct{} // has an element once there is something to send

	sent             uint64 // messages so far
	unconfirmedBytes atomic.Int64

	// unconfirmedSince is when the first message was sent since one was last published, or nil.
	unconfirmedSince atomic.Pointer[time.Time]

	complete, mostHeard moment
	caughtUp            chan struct{}
	noteCaughtUp        func()

	mu     sync.Mutex
	unsent map[uint64]unsentNotice // by ID
}

type unsentNotice struct {
	Notice
	at      time.Time
	receipt *Receipt
}

// NewExchange returns an exchange that does nothing until Run is called.
func NewExchange(carrier Carrier) *Exchange {
	x := &Exchange{carrier: carrier, name: rand.Uint64(), pending: make(chan struct{}, 1), caughtUp: make(chan struct{}), unsent: map[uint64]unsentNotice{}}
	x.noteCaughtUp = sync.OnceFunc(func() { close(x.caughtUp) })
	return x
}

// Run sends the registry's notices, and gives it those of the other gateways, until ctx ends.
func (x *Exchange) Run(ctx context.Context, registry *Registry) {
	go x.carrier.ReadBulletins(ctx, func(reading pubsub.Reading) { x.take(reading, registry) })
	for {
		select {
		case <-x.pending:
			x.send()
			time.Sleep(sendPause)
		case <-ctx.Done():
			return
		}
	}
}

// CaughtUp is closed once the notices from before the gateway's start are known.
func (x *Exchange) CaughtUp() <-chan struct{} { return x.caughtUp }

// Lag returns the age of the oldest notice that may have been published, and is not known here.
func (x *Exchange) Lag() time.Duration { return time.Since(x.complete.time()) }

// IsConnected reports whether the hubs are being heard. A notice without a receipt is then merely late, unless an outage has just begun.
func (x *Exchange) IsConnected() bool {
	since := x.unconfirmedSince.Load()
	return time.Since(x.mostHeard.time()) < longestHubSilence && (since == nil || time.Since(*since) < longestHubSilence)
}

func (x *Exchange) sendSoon() {
	select {
	case x.pending <- struct{}{}:
	default:
	}
}

func (x *Exchange) enqueue(n Notice, at time.Time, receipt *Receipt) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.unsent[n.ID] = unsentNotice{n, at, receipt}
	x.sendSoon()
}

// send does not repeat a message that has failed. A pipeline whose last word is lost counts as left.
func (x *Exchange) send() {
	if x.unconfirmedBytes.Load() > mostUnconfirmedBytes {
		x.sendSoon()
		return
	}
	x.mu.Lock()
	batch := x.unsent
	x.unsent = map[uint64]unsentNotice{}
	x.mu.Unlock()

	var notices []Notice
	sentAt := time.Now()
	for _, n := range batch {
		if n.State == Waiting && sentAt.Sub(n.at) >= hangUpLag/3 { // it is read as true of the message's time
			n.State = Unsure
		}
		notices = append(notices, n.Notice)
	}
	x.sent++
	wire := encode(heading{x.name, x.sent}, notices)
	x.unconfirmedBytes.Add(int64(len(wire)))
	x.unconfirmedSince.CompareAndSwap(nil, &sentAt)
	x.carrier.PostBulletin(wire, func(err error) {
		if x.unconfirmedBytes.Add(-int64(len(wire))); err != nil {
			return
		}
		x.unconfirmedSince.Store(nil)
		for _, n := range batch {
			if n.receipt != nil {
				n.receipt.sent.advance(sentAt)
			}
		}
	})
}

func (x *Exchange) take(reading pubsub.Reading, registry *Registry) {
	for _, bulletin := range reading.Bulletins {
		if from, notices := decodeHeading(bulletin.Payload); from.Sender != x.name {
			registry.take(decode(notices), from.Number, bulletin.At)
		}
	}
	x.mostHeard.advance(reading.MostHeardAt)
	if x.complete.advance(reading.CompleteUntil); !reading.CompleteUntil.IsZero() {
		x.noteCaughtUp()
	}
}
