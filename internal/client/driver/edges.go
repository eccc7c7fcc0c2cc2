package driver

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A hot slot may have edges: nodes that serve it as a gateway would, so that its primary has few clients. With
// Options.UsesEdges, the client asks now and then which edge is its own and which its spare, and sends the slot's
// ordinary requests there, on a connection of their own. If both fail it goes to the primary.
// An edge sits out a failover for its clients. So they leave it only if it stops answering, gives up itself, or is no longer named.

const (
	// A client asks every edgesInterval, in a packet that it sends anyway, or every edgesRefusedInterval if the cluster has no such thing.
	edgesInterval, edgesRefusedInterval = 2 * time.Second, 30 * time.Second
	// While it has edges it asks every ownEdgeInterval, since its own may be put to rest.
	ownEdgeInterval = 500 * time.Millisecond
	// edgePause is how long an edge that has failed is left alone. The controllers have closed it by then.
	edgePause = 3 * time.Second
	// An edge may leave a PING unanswered for so many times Options.QuietAfter.
	edgePatience = 3
)

var errEdgeRests = errors.New("the edge was slow, and the client has been given another")

// edgeStream names the queues of the requests of no stream that go to an edge.
const edgeStream = backupStream - 1

// edgeRoutes are a client's edges. They are guarded by Client.mu.
type edgeRoutes struct {
	bySlot map[clustermap.Slot][]string // the client's own, and its spare
	paused map[string]instant           // until when
	// edition counts the changes to those two.
	edition int
	due     instant
	// asked and answered are the numbers of the latest question, and of the latest that has had its answer.
	asked, answered int
}

// suitsEdge leaves to the primary what needs a word with it, or is too large to pass through another node.
func (r *request) suitsEdge() bool {
	return r.kind == ordinary && (r.keys > 0 || r.edgeWatch() != nil) && !r.bulk && !r.taking.Takes
}

// An EdgeWatch is for a benchmark. It notes where a client sends a hot slot's requests, and has those without a key follow them.
type EdgeWatch struct{ address atomic.Pointer[string] }

type edgeWatchKey struct{}

// Context returns the one that the requests must have.
func (w *EdgeWatch) Context() context.Context {
	return context.WithValue(context.Background(), edgeWatchKey{}, w)
}

// Edge returns the address of the last one that was used, or "".
func (w *EdgeWatch) Edge() string { return *cmp.Or(w.address.Load(), new(string)) }

func (r *request) edgeWatch() *EdgeWatch {
	w, _ := r.ctx.Value(edgeWatchKey{}).(*EdgeWatch)
	return w
}

// connToEdge is for a run that begins with r.
func (c *Client) connToEdge(address string, r *request) *conn {
	edge := c.connFor(address, connKind{edge: true})
	if w := r.edgeWatch(); w != nil {
		w.address.Store(&edge.address)
	}
	return edge
}

// edgeFor returns the address of the edge to which a request should go, or "".
func (e *edgeRoutes) edgeFor(r *request) string {
	if len(e.bySlot) == 0 || !r.suitsEdge() {
		return ""
	}
	for _, address := range e.bySlot[r.slot] {
		if _, isPaused := e.paused[address]; !isPaused {
			return address
		}
	}
	return ""
}

// avoid turns the client away from an edge, and has it ask soon for the next.
func (e *edgeRoutes) avoid(address string, now instant) {
	if e.paused == nil {
		e.paused = map[string]instant{}
	}
	e.paused[address], e.due = now+edgePause, min(e.due, now+suspicionSpacing)
	e.edition++
}

// mayFollowInRun reports whether a request may go where the queue's requests in flight are. A run at an edge
// takes the partition's other slots along, and a change of edges ends the runs that it concerns.
func (q *partitionQueue) mayFollowInRun(r *request) bool {
	edges := &q.client.edges
	if q.conn.edge {
		return r.suitsEdge() && q.edgesIn == edges.edition
	}
	return q.edgesIn == edges.edition || edges.edgeFor(r) == ""
}

// askForEdges adds the question to what the connection is about to send, if it is due.
func (c *conn) askForEdges(now instant) {
	client, e := c.client, &c.client.edges
	if !client.options.UsesEdges || client.options.RedisCluster || now < e.due || client.router.routes == nil {
		return
	}
	if e.due = now + edgesInterval; len(e.bySlot) > 0 {
		e.due = now + ownEdgeInterval
	}
	client.identity.lot.CompareAndSwap(0, 1+rand.Int64N(1<<62))
	if c.edge && e.answered < e.asked { // an edge that is far behind would be the last to say that it rests
		c = cmp.Or(c.spare(), c)
	}
	e.asked++
	number := e.asked
	c.ask(resp.AppendCommand(nil, "TALLOW", "EDGES", strconv.FormatInt(client.identity.lot.Load(), 10)), func(reply Reply, err error) {
		if number > e.answered {
			e.answered = number
			client.takeEdges(reply, err)
		}
	})
}

// spare returns the connection to another of the client's edges, or nil.
func (c *conn) spare() *conn {
	for _, addresses := range c.client.edges.bySlot {
		if len(addresses) > 1 && addresses[0] == c.address {
			return c.client.connFor(addresses[1], connKind{edge: true})
		}
	}
	return nil
}

// isWorthLeaving reports whether the connection has kept a request waiting for long, and all that it has can be sent again.
func (c *conn) isWorthLeaving(now instant) (isSlow bool) {
	for _, q := range c.client.queues {
		if q.conn != c {
			continue
		}
		for r := range q.requests.all {
			if r.state != inFlight {
				continue
			}
			if r.abortCause != nil || r.isWrite() && r.idKind == noID {
				return false
			}
			isSlow = isSlow || now-r.attempt.sentAt >= c.client.options.QuietAfter
		}
	}
	return isSlow
}

func (c *Client) takeEdges(reply Reply, err error) {
	e, now := &c.edges, now()
	if _, isRefusal := err.(Error); isRefusal { //nolint:errorlint // Replies are never wrapped.
		e.due = now + edgesRefusedInterval
	}
	list, malformed := resp.ParseValue(reply)
	if err != nil || malformed != nil {
		return
	}
	bySlot, listed, paused := map[clustermap.Slot][]string{}, map[string]bool{}, len(e.paused)
	for _, hot := range list.Elements {
		for i := 1; i < len(hot.Elements); i++ {
			slot, address := clustermap.Slot(hot.Elements[0].Int), hot.Elements[i].Text()
			bySlot[slot], listed[address] = append(bySlot[slot], address), true
		}
	}
	maps.DeleteFunc(e.paused, func(_ string, until instant) bool { return now >= until })
	if len(e.paused) != paused || !maps.EqualFunc(bySlot, e.bySlot, slices.Equal) {
		e.bySlot = bySlot
		e.edition++
	}
	for address, conn := range c.edgeConns {
		switch {
		case listed[address]:
		case conn.owed.count == 0:
			conn.fail(ErrClosed)
		case len(listed) > 0 && conn.isWorthLeaving(now): // new requests would wait until its backlog is gone
			conn.fail(errEdgeRests)
		}
	}
}

// investigateEdge finds out whether a quiet edge is only waiting for its primary.
func (q *partitionQueue) investigateEdge(now instant) {
	c, quiet := q.conn, q.client.options.QuietAfter
	q.probeAt = now + quiet
	switch {
	case c.answeredAt >= c.promptedAt:
		c.promptedAt = now
		c.ping()
	case now-max(c.promptedAt, q.client.starvedUntil) >= edgePatience*quiet:
		c.fail(errSilent)
	}
}

// Ping is for an edge, which must know whether it reaches a node. It returns nil once that has answered.
func (c *Client) Ping(ctx context.Context, address string) error {
	return c.askOnce(ctx, address, connKind{}, "PING")
}

// ReadAtEdge is for an edge that times itself. It sends one read of a sorted set as a client would, and returns its error.
func (c *Client) ReadAtEdge(ctx context.Context, address, key string) error {
	return c.askOnce(ctx, address, connKind{edge: true}, "ZCARD", key)
}

func (c *Client) askOnce(ctx context.Context, address string, kind connKind, args ...string) error {
	answered := make(chan error, 1)
	c.mu.Lock()
	if c.closed {
		c.unlock()
		return ErrClosed
	}
	conn := c.connFor(address, kind)
	conn.ask(resp.AppendCommand(nil, args...), func(_ Reply, err error) { answered <- err })
	c.unlock()
	defer context.AfterFunc(ctx, func() { conn.lockAndFail(errSilent) })()
	return <-answered
}
