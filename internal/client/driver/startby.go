package driver

import (
	"strconv"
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
}

// limitStart precedes each attempt at a request. One that needs no time shares that of others while enough of it is left.
func (c *conn) limitStart(r *request, now instant) {
	inForce, wanted := c.start.by, r.lateAt
	if wanted == 0 {
		if inForce != 0 && inForce-now < turns.LateWrite/2 {
			c.nameStart(0, false)
		}
		return
	}
	if now >= wanted { // it has not been cancelled, so its client is still there
		wanted = now + turns.LateWrite + r.slowestTrip
	}
	if isLarge := len(r.wire) >= bulkBytes; isLarge || inForce == 0 || inForce > wanted || inForce < wanted-startSlack {
		c.nameStart(max(wanted-startSlack/2, longPast), isLarge)
	}
}

// nameStart sends a time, or zero for none. A large write may take any time to cross, so it need only begin to arrive by then.
func (c *conn) nameStart(by instant, isLarge bool) {
	args, clock := []string{"TALLOW", "BY", "0"}, &c.client.clock
	if read := c.start.clock.readAt.Load(); read != 0 && by-instant(read) < readingInterval {
		clock = &c.start.clock
	}
	if c.start.by = by; by != 0 {
		args[2] = strconv.FormatInt(clock.estimate(by).Time, 10)
	}
	if isLarge {
		args, c.start.by = append(args, "NOW"), longPast
	}
	c.ask(resp.AppendCommand(nil, args...), func(reply Reply, _ error) { c.start.clock.hear(reply) })
}

// noteLate follows a refusal for that time. If even a renewed time was too short, the link is that slow, and the next allows for it.
func (c *conn) noteLate(r *request, now instant) {
	if c.start.by = longPast; r.attempt.sentAt >= r.lateAt {
		r.slowestTrip = max(r.slowestTrip, now-r.attempt.sentAt)
	}
}
