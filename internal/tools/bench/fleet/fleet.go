// Package fleet plays thousands of stock Redis clients from one goroutine, at little more than the cost of their system calls.
//
// A Fleet is an event loop. Each of its Clients has its own routes, and one pipelined connection to each
// address that it uses. What a client is given in one turn of the loop leaves in one write for each connection.
//
// A client behaves as the cluster libraries do. It starts from CLUSTER SLOTS, follows MOVED, and asks for
// CLUSTER SLOTS again once several slots have moved. When a connection fails it pauses, and then tries another
// node, which redirects it. It sends a write again after a doubtful attempt only if the write has a request ID.
// With gateways it keeps to one of them, and turns to another if that one fails.
package fleet

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/wait"
)

const (
	readBytes = 256 << 10
	// checkEvery is how often silent connections are looked for.
	checkEvery = 10 * time.Millisecond
)

// Options say how a fleet's clients reach a store, and how long they keep trying.
type Options struct {
	// Seeds are asked for CLUSTER SLOTS, unless there are Gateways.
	Seeds, Gateways []string
	User, Password  string
	TLS             *tls.Config
	// Dial, if set, makes every connection, whatever its client's source.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// AfterWrites, in wire form, follows each batch of writes. They are answered only when it has been.
	AfterWrites []byte
	// Timeout bounds a request's retries.
	Timeout time.Duration
	// GiveUpAfter, if set, is how long a connection may owe replies in silence. A request then gets
	// only a few attempts, and those with no pause between them.
	GiveUpAfter time.Duration
	// Patient retries refusals for overload like any others. Otherwise they get only a few attempts.
	Patient bool
}

// A Fleet drives its clients from a goroutine of its own. Other goroutines may call only Post,
// Spun, NewClient and Close, and the clients' Connect, Resends and Close.
type Fleet struct {
	options Options
	poller  *poller
	yielder wait.Yielder
	input   []byte
	began   time.Time
	// now is the time since then, as of the latest poll.
	now, nextCheck time.Duration
	spun           atomic.Int64
	made           atomic.Int64 // clients
	idle           bool         // the latest poll was a spin that found nothing
	closed         bool

	conns     []*conn // by descriptor
	unflushed []*conn
	owing     []*conn // a superset of those that owe replies
	paused    []*Client
	resumeAt  time.Duration // the earliest among those
	tables    map[uint64]*table
	spare     []*request

	hasTasks atomic.Bool
	mutex    sync.Mutex
	tasks    []func()
	ended    bool
}

// Start returns a running fleet with no clients.
func Start(options Options) (*Fleet, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	f := &Fleet{options: options, poller: poller, input: make([]byte, readBytes), began: time.Now(), tables: map[uint64]*table{}}
	go f.run()
	return f, nil
}

func (f *Fleet) run() {
	for !f.closed {
		f.Serve(time.Hour, false)
	}
	for _, c := range f.conns {
		if c != nil {
			c.closeSocket()
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.ended = true
	f.poller.close()
}

// Close ends the fleet and its connections. No request may be under way.
func (f *Fleet) Close() { f.Post(func() { f.closed = true }) }

// Post has the fleet's goroutine run a task soon. A task that lasts must call Serve often.
func (f *Fleet) Post(task func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.tasks = append(f.tasks, task)
	if !f.ended && !f.hasTasks.Swap(true) {
		f.poller.wake()
	}
}

// Spun is how long Serve has polled in vain, which shows as CPU time and is no work.
func (f *Fleet) Spun() time.Duration { return time.Duration(f.spun.Load()) }

// Serve writes what has been sent, and handles whatever happens first, waiting for it no longer than limit.
// If it spins it keeps its core meanwhile, which saves the time that a sleeping core takes to wake.
func (f *Fleet) Serve(limit time.Duration, spin bool) {
	wasIdle := f.idle && len(f.unflushed) == 0
	f.flush()
	before, last := time.Since(f.began), f.now
	if len(f.owing) > 0 {
		limit = min(limit, f.nextCheck-before)
	}
	if len(f.paused) > 0 {
		limit = min(limit, f.resumeAt-before)
	}
	if spin || f.hasTasks.Load() {
		limit = 0
	}
	ready := f.poller.wait(limit)
	f.now = time.Since(f.began)
	if f.idle = spin && len(ready) == 0; f.idle && wasIdle {
		f.spun.Add(int64(f.now - last))
	}
	for _, event := range ready {
		if c := f.conns[event.fd]; c != nil {
			c.handle(event)
		}
	}
	if f.now >= f.nextCheck {
		f.nextCheck = f.now + checkEvery
		f.hangUpOnSilence()
	}
	if len(f.paused) > 0 && f.now >= f.resumeAt {
		f.resumeClients()
	}
	f.yielder.Yield(f.began.Add(f.now))
	for f.hasTasks.Load() {
		f.takeTask()()
	}
	f.flush()
}

// takeTask takes one at a time, since a task may call Serve.
func (f *Fleet) takeTask() func() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	task := f.tasks[0]
	f.tasks = f.tasks[1:]
	f.hasTasks.Store(len(f.tasks) > 0)
	return task
}

func (f *Fleet) flush() {
	for i := 0; i < len(f.unflushed); i++ { // a failure may add to them
		f.unflushed[i].flush()
	}
	f.unflushed = f.unflushed[:0]
}

func (f *Fleet) hangUpOnSilence() {
	var silent []*conn
	f.owing = slices.DeleteFunc(f.owing, func(c *conn) bool {
		c.listedAsOwing = c.owed.Len() > 0
		if c.listedAsOwing && f.now-c.heard > f.patience() {
			silent = append(silent, c)
		}
		return !c.listedAsOwing
	})
	for _, c := range silent {
		c.fail(nil)
	}
}

func (f *Fleet) patience() time.Duration {
	if f.options.GiveUpAfter > 0 {
		return f.options.GiveUpAfter
	}
	return f.options.Timeout
}

func (f *Fleet) resumeClients() {
	paused := f.paused
	f.paused = nil
	for _, c := range paused {
		if c.resumeAt <= f.now {
			c.resume()
		} else {
			f.pause(c)
		}
	}
}

func (f *Fleet) pause(c *Client) {
	if len(f.paused) == 0 || c.resumeAt < f.resumeAt {
		f.resumeAt = c.resumeAt
	}
	f.paused = append(f.paused, c)
}
