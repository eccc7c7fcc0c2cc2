package driver

import (
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A node that has read a plain write in time may still hold it when that time ends (startby.go). It then starts it only under a
// [turns.Lease], which the gateway renews by TALLOW LEASE for as long as the link has such writes. Each renewal follows the
// cancels of the clients that have left. A link whose writes are answered within a pulse or two carries none.

const pulseInterval = 50 * time.Millisecond

// A pulse runs while a client has requests, from the first that has or shares a time to start by. It is guarded by Client.mu.
type pulse struct {
	isRunning bool
	// seenAt is the time of the beat before the last. The gateway has run since, and so has cancelled what was late by then.
	// It may not have by the last, which may be its first step after a pause.
	seenAt, beatAt instant
}

func (c *Client) startPulse(now instant) {
	if !c.pulse.isRunning {
		c.pulse = pulse{true, now, now}
		c.after(pulseInterval, c.beat)
	}
}

func (c *Client) beat() {
	now := now()
	if c.pulse = (pulse{len(c.queues) > 0, c.pulse.beatAt, now}); !c.pulse.isRunning {
		return
	}
	c.after(pulseInterval, c.beat)
	for _, q := range c.queues {
		if q.inFlight == 0 || q.conn.start.lease.renewedAt == 0 || now-q.conn.start.lease.renewedAt < pulseInterval*3/2 {
			continue
		}
		if now-q.requests.head.attempt.sentAt >= 2*pulseInterval {
			q.conn.renewLease(now)
		}
	}
}

// A linkLease is what a connection knows of its lease.
type linkLease struct {
	renewedAt instant
	// lags are how long after its seenAt each of the last two timed renewals was answered. A slow link or a busy gateway needs
	// that much more. One alone may only show that the node had stalled, which is just what the lease must not outlast.
	lags     [2]time.Duration
	isTiming bool
}

func (c *conn) renewLease(now instant) {
	lease, seenAt := &c.start.lease, c.client.pulse.seenAt
	if now-lease.renewedAt > turns.LateWrite {
		lease.lags = [2]time.Duration{}
	}
	asOf, until := seenAt-startSlack/2, seenAt+max(min(lease.lags[0], lease.lags[1]), pulseInterval)+turns.LeaseTime-pulseInterval
	isTimed := !lease.isTiming
	lease.renewedAt, lease.isTiming = now, true
	c.ask(resp.AppendCommand(nil, "TALLOW", "LEASE", c.start.format(c.client, asOf), c.start.format(c.client, until)), func(reply Reply, _ error) {
		if c.start.clock.hear(reply); isTimed {
			lease.lags, lease.isTiming = [2]time.Duration{lease.lags[1], c.heard - seenAt}, false
		}
	})
}
