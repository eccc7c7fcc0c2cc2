package driver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// The reply of a pop may be the only copy of its element, and a caller who gets an error rarely asks again. So a pop that has been sent
// is not dropped when its context ends, or at Close. The client first finds out whether it has run, and if so returns its reply.
// A gateway does none of this, since it withdraws its pops instead, and a caller with an ID of its own can ask again under that.

// closePatience is how long Close waits for the pops that are under way.
const closePatience = time.Second

// openPops are a client's unfinished pops of that kind.
type openPops struct {
	count atomic.Int64
	// closing ends when Close is called.
	closing    context.Context
	beginClose context.CancelFunc
}

// needsOwnID reports whether a request gets an ID even under NoRequestIDs.
func (c *Client) needsOwnID(r *request) bool {
	return r.taking.MayRemove() && !c.options.RedisCluster
}

func (r *request) isOpenPop() bool {
	return r.idKind == ownID && r.mode != forwarded && !r.neverWaits && r.taking.MayRemove()
}

// endCancelled ends a request whose context has ended. A pop that may have run is resolved first, which may take one more Timeout.
func (q *partitionQueue) endCancelled(r *request, now instant) {
	if r.isOpenPop() && r.graceEnds == 0 && (r.state == inFlight || r.isInDoubt()) && !q.client.options.RedisCluster {
		if r.graceEnds = now + q.client.options.Timeout; r.state == inFlight && r.stream != noStream {
			q.abortFrom(r, errOutOfTurn, true)
		}
		if r.state == inFlight {
			q.abandon(r)
		}
	}
	q.giveUp(r, r.ctx.Err(), errOutOfTurn)
}

// whileOpen runs a blocking pop with a context that Close ends too, and has Close wait for it.
func (p *openPops) whileOpen(ctx context.Context, pop func(context.Context) (Reply, error)) (Reply, error) {
	p.count.Add(1)
	defer p.count.Add(-1)
	open, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.closing, cancel)()
	if p.closing.Err() != nil {
		return nil, ErrClosed
	}
	reply, err := pop(open)
	if ctx.Err() == nil && errors.Is(err, context.Canceled) && !errors.Is(err, ErrUnknown) {
		err = ErrClosed
	}
	return reply, err
}

// endPops refuses new pops, ends those that wait for an element, and gives the rest time for their replies.
func (c *Client) endPops() {
	clients := []*Client{c}
	for sibling := range c.spreadSiblings {
		clients = append(clients, sibling)
	}
	for _, each := range clients {
		each.pops.beginClose()
	}
	began := now()
	for _, each := range clients {
		for each.pops.count.Load() > 0 && now()-began < closePatience {
			time.Sleep(time.Millisecond)
		}
	}
}
