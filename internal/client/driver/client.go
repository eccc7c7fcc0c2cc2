package driver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/pubsub"
)

// A Client is safe for concurrent use. Its commands are those of the embedded Caller.
type Client struct {
	Caller
	options  Options
	identity *identity
	loop     Loop           // may be nil
	account  *UnsentAccount // likewise
	ids      *requestid.Generator
	clock    clusterClock
	streams  atomic.Uint64 // the last streamID handed out

	finishing atomic.Int64 // steps under way that unlock keys
	// life ends at Close.
	life          context.Context
	end           context.CancelCauseFunc
	pops          openPops
	throttle      throttle
	lines         coordinator.Lines
	pipelines     pipelineLoad
	searched      searchedScripts
	overloadHeard *atomic.Bool                        // may be nil
	spread        [maxSiblings]atomic.Pointer[Client] // set under mu

	mu            sync.Mutex
	closed        bool
	router        router
	watcher       watcher
	queues        map[queueKey]*partitionQueue // only those with requests
	unread        map[queueKey]int             // counts the reads of streams whose callers have yet to fetch some pieces
	unfinished    map[streamID]int             // the bytes of each stream's requests, but for tiny ones
	conns         map[string]*conn             // by address
	bulkConns     map[string]*conn             // likewise
	edgeConns     map[string]*conn             // likewise
	edges         edgeRoutes
	gaps          map[string]time.Duration     // see SpaceBatches
	forgettable   map[clustermap.Slot][][]byte // the finished attempts of blocks across slots, by pivot
	parkLinks     map[string]*parkLink         // by address
	waitSites     map[int]*waitSite            // by partition
	observers     map[string]bool              // by address
	relay         *pubsub.Relay                // nil until it is needed
	lost          lostConns
	failed        failedDials
	denied        denials
	probes        pacer
	reads         readSplit
	retries       retryBudget
	patientUntil  instant     // retries are rationed from then on
	troubledUntil instant     // an outage counts as recent until then
	reviewer      *time.Timer // runs while there are queues
	reviewDue     instant
	pulse         pulse
	starvedUntil  instant     // the last review that came late
	finished      requestList // requests whose callbacks unlock must run
	gathered      int         // bytes of long replies that no caller has yet
	stats         Stats
}

// Stats counts what a Client has done since it was made.
type Stats struct {
	Resends, Redirects, Overloads, Probes, RouteFetches, Dials uint64
}

// New returns a client that connects when it is first used.
func New(options Options) (*Client, error) {
	options, err := options.resolve()
	if err != nil {
		return nil, err
	}
	return newClient(options, new(identity)), nil
}

// SiblingOn returns a client of the same cluster, with the same options except for RESP3, and with connections of its own.
// The loop drives those, unless it is nil or they use TLS. Nothing on the loop may wait for a reply.
func (c *Client) SiblingOn(loop Loop, resp3 bool) *Client {
	options := c.options
	options.RESP3 = resp3
	sibling := newClient(options, c.identity)
	sibling.loop = loop
	return sibling
}

func newClient(options Options, cluster *identity) *Client {
	c := &Client{
		options:     options,
		identity:    cluster,
		denied:      make(denials),
		ids:         requestid.NewGenerator(),
		queues:      make(map[queueKey]*partitionQueue),
		unread:      make(map[queueKey]int),
		unfinished:  make(map[streamID]int),
		conns:       make(map[string]*conn),
		bulkConns:   make(map[string]*conn),
		edgeConns:   make(map[string]*conn),
		failed:      make(failedDials),
		forgettable: make(map[clustermap.Slot][][]byte),
	}
	c.life, c.end = context.WithCancelCause(context.Background())
	c.pops.closing, c.pops.beginClose = context.WithCancel(context.Background())
	c.parkLinks = make(map[string]*parkLink)
	c.waitSites, c.observers = make(map[int]*waitSite), make(map[string]bool)
	c.throttle.limit, c.throttle.slotLines = firstPermits, &c.identity.slotLines
	c.clock.set(time.Now().UnixMilli(), now()) // until a node says better
	c.Caller = Caller{client: c, home: rand.N[clustermap.Slot](clustermap.SlotCount)}
	c.router = router{client: c, turn: rand.N(clustermap.RouteLength - 1), nextSource: rand.N(clustermap.SlotCount)}
	return c
}

// Dial is New, but returns once the client has the cluster's routes.
func Dial(ctx context.Context, options Options) (*Client, error) {
	c, err := New(options)
	if err != nil {
		return nil, err
	}
	if _, err := c.topology(ctx); err != nil {
		c.mu.Lock()
		if last := c.router.lastError; last != nil && errors.Is(err, ctx.Err()) {
			err = fmt.Errorf("%w (last error: %w)", err, last)
		}
		c.unlock()
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Connect opens a connection to every primary, so that no request has to wait for one.
func (c *Client) Connect(ctx context.Context) error {
	routes, err := c.topology(ctx)
	if err != nil {
		return err
	}
	var pings group
	seen := make(map[string]bool)
	for slot := range clustermap.Slot(clustermap.SlotCount) {
		if primary := routes.replicas(routes.partition(slot))[0]; !seen[primary] {
			seen[primary] = true
			c.submit(ctx, newRawRequest(slot, "PING"), pings.add(nil))
		}
	}
	return pings.wait()
}

// Primary returns the address to which the key's requests go at present, or "" before the client has routes.
func (c *Client) Primary(key string) string {
	c.mu.Lock()
	defer c.unlock()
	if c.router.routes == nil {
		return ""
	}
	return c.router.primary(c.router.routes.partition(clustermap.SlotOf(key)))
}

// Replicas returns the addresses of a key's primary and then of its backups, as far as the client knows them.
func (c *Client) Replicas(key string) []string {
	c.mu.Lock()
	defer c.unlock()
	if c.router.routes == nil {
		return nil
	}
	partition := c.router.routes.partition(clustermap.SlotOf(key))
	primary, replicas := c.router.primary(partition), c.router.routes.replicas(partition)
	others := slices.DeleteFunc(replicas[:], func(address string) bool { return address == "" || address == primary })
	if primary == "" {
		return others
	}
	return append([]string{primary}, others...)
}

// Nodes returns how many nodes the client knows of, which is none before it has routes.
func (c *Client) Nodes() int {
	c.mu.Lock()
	defer c.unlock()
	if c.router.routes == nil {
		return 0
	}
	return len(c.router.routes.addresses())
}

// Timeout returns Options.Timeout, or its default.
func (c *Client) Timeout() time.Duration { return c.options.Timeout }

// PartitionCount returns how many partitions the cluster has, which is none before the client or a sibling has routes.
func (c *Client) PartitionCount() int {
	if routes := c.identity.routes.Load(); routes != nil {
		return len(routes.Partitions)
	}
	return 0
}

// Stream returns a Caller whose requests to one partition take effect strictly in order. A stream costs nothing to drop.
func (c *Client) Stream() Caller {
	return Caller{client: c, home: c.home, origin: origin{stream: streamID(c.streams.Add(1))}}
}

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	c.mu.Lock()
	stats := c.stats
	c.unlock()
	for sibling := range c.spreadSiblings {
		stats.add(sibling.Stats())
	}
	return stats
}

func (s *Stats) add(other Stats) {
	s.Resends += other.Resends
	s.Redirects += other.Redirects
	s.Overloads += other.Overloads
	s.Probes += other.Probes
	s.RouteFetches += other.RouteFetches
	s.Dials += other.Dials
}

// Close fails the requests in flight and closes the connections. It first lets pops get their replies.
func (c *Client) Close() error {
	c.endPops()
	c.awaitFinishes()
	c.close()
	for sibling := range c.spreadSiblings {
		sibling.close()
	}
	return nil
}

func (c *Client) close() {
	c.mu.Lock()
	defer c.unlock()
	c.closed = true
	c.end(ErrClosed)
	if stop := c.watcher.stop; stop != nil {
		stop()
	}
	for _, queue := range c.queues {
		queue.failAll(ErrClosed)
	}
	for _, conns := range []map[string]*conn{c.conns, c.bulkConns, c.edgeConns} {
		for _, conn := range conns {
			conn.fail(ErrClosed)
		}
	}
}

// submit queues an encoded request. From here on, done is called exactly once.
func (c *Client) submit(ctx context.Context, r *request, done Receiver) {
	r.done = done
	c.submitAll(ctx, r)
}

// submitAll queues requests together, so that those to one node leave in one write.
func (c *Client) submitAll(ctx context.Context, requests ...*request) {
	refusal := ctx.Err()
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		refusal = ErrClosed
	}
	for _, r := range requests {
		if r.ctx = ctx; r.isOpenPop() {
			if c.pops.count.Add(1); c.pops.closing.Err() != nil {
				refusal = ErrClosed // for those behind it too
			}
		}
		if refusal != nil {
			c.finishUnanswered(r, refusal)
			continue
		}
		c.weigh(r)
		c.router.borrow()
		now := r.submitted
		c.reconnect(now)
		c.router.refresh(now)
		c.enqueue(r, now)
	}
}

// finishUnanswered ends a request without a node's answer. It is the only way to do so, which
// keeps a write that may take effect from getting an error that says it has not.
func (c *Client) finishUnanswered(r *request, cause error) { c.finish(r, nil, r.failure(cause)) }

// finish records a request's answer for unlock to deliver.
func (c *Client) finish(r *request, reply Reply, err error) {
	r.reply, r.err = reply, err
	if r.isOpenPop() {
		c.pops.count.Add(-1)
	}
	c.unweigh(r)
	c.finished.push(r)
}

// unlock releases the mutex, and then runs the callbacks of the requests that finished under
// it. So a connection's reader delivers its own replies before it reuses their buffer.
func (c *Client) unlock() {
	r := c.finished.head
	c.finished = requestList{}
	c.mu.Unlock()
	for r != nil {
		next := r.next
		r.deliver()
		r = next
	}
}

// after runs f under the mutex once the delay has passed, unless the client is closed by then.
func (c *Client) after(delay time.Duration, f func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		c.mu.Lock()
		defer c.unlock()
		if !c.closed {
			f()
		}
	})
}

// jitter returns between half of d and all of it, so that clients drift apart.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/2+1) }

// A group waits for several requests and keeps their first error.
type group struct {
	pending sync.WaitGroup
	mu      sync.Mutex
	err     error
}

// add returns the callback for one more request. The group's use functions never run at once.
func (g *group) add(use func(Reply) error) Callback {
	g.pending.Add(1)
	return func(reply Reply, err error) {
		defer g.pending.Done()
		g.mu.Lock()
		defer g.mu.Unlock()
		if err == nil && use != nil {
			err = use(reply)
		}
		if g.err == nil {
			g.err = err
		}
	}
}

func (g *group) wait() error {
	g.pending.Wait()
	return g.err
}
