package driver

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A gateway cancels the plain write of a client that has left. But the cancel follows the write on its link, and a node that has
// stalled would start the write before it has read that far. So the link carries a time, by TALLOW BY, after which its node refuses
// the writes that follow. The gateway sends again those that are still wanted. One such time serves many writes.

// startSlack is how much sooner than it must a write may be refused. A busy link names a new time after half of that.
const startSlack = 100 * time.Millisecond

// longPast is a time that no write can share, so the next one names its own.
const longPast instant = 1

// LateIn returns a Caller for a plain write, which its gateway will cancel after some time if its client has left.
func (c Caller) LateIn(wait time.Duration) Caller {
	c.lateAt = max(now()+wait, longPast)
	return c
}

// A startLimit is what a connection has told its node.
type startLimit struct {
	// by is the time in force, or zero.
	by instant
	// clock is that of this node, once it has answered. A late reading sets it back, which only has a write refused and the clock read again.
	clock clusterClock
	lease linkLease
}

// limitStart precedes each attempt at a request. One that needs no time shares that of others while enough of it is left.
func (c *conn) limitStart(r *request, now instant) {
	inForce, wanted := c.start.by, r.lateAt
	if wanted == 0 {
		if inForce != 0 && inForce-now < turns.LateWrite/2 {
			c.nameStart(0, false)
		} else if inForce != 0 {
			c.client.startPulse(now) // it may need the lease too
		}
		return
	}
	if now >= wanted { // it has not been cancelled, so its client is still there
		wanted = c.client.pulse.seenAt + startSlack + turns.LeaseTime
		if r.slowestTrip > 0 {
			wanted = now + turns.LeaseTime + r.slowestTrip
		}
	}
	if c.start.lease.renewedAt == 0 { // the first tells the node that more will follow
		c.renewLease(now)
	}
	if isLarge := len(r.wire) >= bulkBytes; isLarge || inForce == 0 || inForce > wanted || inForce < wanted-startSlack {
		c.nameStart(max(wanted-startSlack/2, longPast), isLarge)
	}
}

// nameStart sends a time, or zero for none. A large write may take any time to cross, so it need only begin to arrive by then.
func (c *conn) nameStart(by instant, isLarge bool) {
	args := c.start.name(c.client, by)
	if isLarge {
		args, c.start.by = append(args, "NOW"), longPast
	}
	c.ask(resp.AppendCommand(nil, args...), func(reply Reply, _ error) { c.start.clock.hear(reply) })
}

// name puts a time in force, and returns the command that tells the node.
func (s *startLimit) name(c *Client, by instant) []string {
	args := []string{"TALLOW", "BY", "0"}
	if s.by = by; by != 0 {
		args[2] = s.format(c, by)
	}
	return args
}

// format returns an instant in the node's time.
func (s *startLimit) format(c *Client, at instant) string {
	clock := &c.clock
	if read := s.clock.readAt.Load(); read != 0 && at-instant(read) < readingInterval {
		clock = &s.clock
	}
	return strconv.FormatInt(clock.estimate(at).Time, 10)
}

// noteLate follows a refusal for that time. If even a renewed time was too short, the link is that slow, and the next allows for it.
func (c *conn) noteLate(r *request, now instant) {
	if c.start.by = longPast; r.attempt.sentAt >= r.lateAt {
		r.slowestTrip = max(r.slowestTrip, now-r.attempt.sentAt, 1)
	}
}

// A blocking move may be fed at any time, and its cancel be stuck on the link just then. So while a link has such rounds, it keeps
// renewing its time, which holds for those that are parked too. Each renewal follows the cancels of all the clients that have left.

const leaseRenewal = 150 * time.Millisecond

type startLease struct {
	mu sync.Mutex
	startLimit
	holders int
	// trip is how long the latest renewal took to be answered. A slow link needs that much more.
	trip atomic.Int64
}

// holdLease must precede the round that needs it.
func (l *parkLink) holdLease(c *Client) (release func()) {
	l.lease.mu.Lock()
	defer l.lease.mu.Unlock()
	if l.lease.holders++; l.lease.by == 0 {
		l.renewLease(c)
	}
	return func() {
		l.lease.mu.Lock()
		defer l.lease.mu.Unlock()
		l.lease.holders--
	}
}

// renewLease lifts the limit if no round needs it. The lease's mutex must be held.
func (l *parkLink) renewLease(c *Client) {
	lease, sentAt, by := &l.lease, now(), instant(0)
	if lease.holders > 0 {
		by = sentAt + turns.LateWrite + time.Duration(lease.trip.Load())
		time.AfterFunc(leaseRenewal, func() {
			lease.mu.Lock()
			defer lease.mu.Unlock()
			l.renewLease(c)
		})
	}
	l.Send(resp.AppendCommand(nil, lease.name(c, by)...), func(reply []byte, _ error) {
		lease.clock.hear(reply)
		lease.trip.Store(int64(now() - sentAt))
	})
}
