package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// FewAttempts is how often go-redis sends a request by default.
	FewAttempts = 4
	// A pause before a retry starts at go-redis's. It stays short, so that it hides little of a store's recovery.
	firstPause, longestPause = 8 * time.Millisecond, 32 * time.Millisecond
)

// Effect says what a request does to the store, and so whether it may be sent twice.
type Effect uint8

// The effects.
const (
	Read Effect = iota
	WriteWithID
	PlainWrite
)

// A Request is one command.
type Request struct {
	Slot clustermap.Slot
	// Wire must stay as it is until Done is called.
	Wire   []byte
	Effect Effect
	// Done is called once, on the fleet's goroutine. The reply is valid only meanwhile.
	Done client.Callback
}

// request is a Request under way.
type request struct {
	Request
	attempts int
	began    time.Duration
	doubtful bool // an earlier attempt may have run
	// lostAt and movedTo say how the last attempt ended, if in one of those ways. A retry pauses if it would only go in a circle.
	lostAt, movedTo string
	// direct marks the client's own questions, which are for one connection and are never sent again.
	direct bool
	held   client.Reply // while Options.AfterWrites is unanswered
}

// A Client is one game server's.
type Client struct {
	// Source may be set before the first use, and is the address from which it connects.
	Source netip.Addr

	fleet *Fleet
	routes
	conns    []*conn
	waiting  []*request // for the end of a pause, or for routes
	resumeAt time.Duration
	resends  atomic.Uint64
	closed   bool
}

// NewClient returns a client that connects when it is first used. Clients take the gateways in turn.
func (f *Fleet) NewClient() *Client {
	c := &Client{fleet: f}
	if gateways := f.options.Gateways; len(gateways) > 0 {
		c.gateway = gateways[int(f.made.Add(1)-1)%len(gateways)]
	}
	return c
}

// Connect learns the routes, and opens a connection to each address in them.
func (c *Client) Connect(ctx context.Context) error {
	outcome := make(chan error, 1)
	c.fleet.Post(func() {
		c.loadRoutes(func(err error) {
			if err != nil {
				outcome <- err
				return
			}
			c.pingAll(outcome)
		})
	})
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Client) pingAll(outcome chan<- error) {
	addresses := c.inUse()
	left := len(addresses)
	var failures error
	for _, address := range addresses {
		c.connTo(address).ask(resp.AppendCommand(nil, "PING"), func(_ client.Reply, err error) {
			failures = errors.Join(failures, err)
			if left--; left == 0 {
				outcome <- failures
			}
		})
	}
}

// Close ends the client's connections. No request may be under way.
func (c *Client) Close() error {
	c.fleet.Post(func() {
		c.closed = true
		for len(c.conns) > 0 {
			c.conns[0].fail(nil)
		}
	})
	return nil
}

// Resends counts the attempts after each request's first.
func (c *Client) Resends() uint64 { return c.resends.Load() }

// Send starts a request, which leaves in the fleet's next turn.
func (c *Client) Send(what Request) {
	f := c.fleet
	if len(f.spare) == 0 {
		f.spare = append(f.spare, new(request))
	}
	r := f.spare[len(f.spare)-1]
	f.spare = f.spare[:len(f.spare)-1]
	*r = request{Request: what, began: f.now, held: r.held[:0]}
	c.attempt(r)
}

func (c *Client) attempt(r *request) {
	address := c.Address(r.Slot)
	if address == "" {
		c.awaitRoutes(r)
		return
	}
	if r.attempts++; r.attempts > 1 {
		c.resends.Add(1)
	}
	c.connTo(address).send(r)
}

func (c *Client) awaitRoutes(r *request) {
	if c.waiting = append(c.waiting, r); len(c.waiting) > 1 {
		return
	}
	c.loadRoutes(func(err error) {
		waiting := c.waiting
		c.waiting = nil
		for _, r := range waiting {
			if err == nil {
				c.attempt(r)
			} else {
				r.attempts++
				c.retry(r, unavailable(err), true)
			}
		}
	})
}

func (c *Client) connTo(address string) *conn {
	for _, open := range c.conns {
		if open.address == address {
			return open
		}
	}
	c.conns = append(c.conns, dial(c, address))
	return c.conns[len(c.conns)-1]
}

// refused takes a request's error reply.
func (c *Client) refused(r *request, refusal client.Error) {
	switch code := refusal.Code(); {
	case r.direct:
		c.finish(r, nil, refusal)
	case code == "MOVED":
		address := string(refusal[strings.LastIndexByte(string(refusal), ' ')+1:])
		inCircle := address == r.lostAt || r.movedTo != ""
		r.lostAt, r.movedTo = "", address
		c.redirect(r.Slot, address)
		c.retry(r, refusal, inCircle)
	case code == string(client.ErrUnknown):
		r.doubtful = r.Effect != Read
		c.retry(r, refusal, true)
	case code == string(client.ErrOverloaded), code == string(client.ErrUnavailable), code == "LOADING":
		c.retry(r, refusal, true)
	default:
		c.finish(r, nil, refusal)
	}
}

// lost takes a request whose connection has failed. It may have run if that had ever been open.
func (c *Client) lost(r *request, address string, wasOpen bool, cause error) {
	if r.direct {
		c.finish(r, nil, cause)
		return
	}
	r.doubtful = r.doubtful || wasOpen && r.Effect != Read
	c.avoid(r.Slot, address)
	inCircle := r.lostAt != ""
	r.lostAt, r.movedTo = address, ""
	c.retry(r, unavailable(cause), inCircle)
}

func unavailable(cause error) error { return fmt.Errorf("%w %w", client.ErrUnavailable, cause) }

func (c *Client) retry(r *request, cause error, afterPause bool) {
	f := c.fleet
	impatient := f.options.GiveUpAfter > 0
	rationed := impatient || !f.options.Patient && cause == error(client.Error(command.ErrOverloaded)) //nolint:errorlint // Is would compare only the codes.
	switch {
	case c.closed, r.doubtful && r.Effect == PlainWrite, rationed && r.attempts >= FewAttempts, f.now-r.began > f.options.Timeout:
		c.finish(r, nil, cause)
	case len(c.waiting) > 0:
		c.waiting = append(c.waiting, r)
	case impatient || !afterPause:
		c.attempt(r)
	default:
		pause := min(firstPause<<min(r.attempts-1, 8), longestPause)
		c.waiting, c.resumeAt = append(c.waiting, r), f.now+pause/2+rand.N(pause/2)
		f.pause(c)
	}
}

func (c *Client) resume() {
	waiting := c.waiting
	c.waiting = nil
	for _, r := range waiting {
		c.attempt(r)
	}
}

// finish reports a doubt in place of any later error, since a refusal says nothing of earlier attempts.
func (c *Client) finish(r *request, reply client.Reply, err error) {
	if err != nil && r.doubtful {
		err = client.ErrUnknown
	}
	r.Done(reply, err)
	if !r.direct {
		c.fleet.spare = append(c.fleet.spare, r)
	}
}
