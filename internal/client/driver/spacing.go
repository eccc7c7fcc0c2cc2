package driver

import (
	"cmp"
	"sync/atomic"
	"time"
)

// A small machine runs out of packets before CPU, and an edge by itself would send each write in a packet of its own.
// So an edge spaces its batches to a hot slot's primary. Below that rate nothing waits.
// And a client spaces those to an edge that is behind, since its packets cost that edge more than its requests do (journal/chains.md).

const (
	// spacingBurst is how many batches may follow each other at once after a lull.
	spacingBurst = 4
	// An edge is behind once every reply for behindTime has taken behindBy longer than the quickest ever. No peak of its primary lasts so long.
	behindTime, behindBy = 250 * time.Millisecond, 50 * time.Millisecond
	// The gap is then half of that excess, up to longestGap. Each prompt reply takes a gapFading-th off it.
	longestGap, gapFading = 50 * time.Millisecond, 64
	// fullBatch takes several packets whenever it leaves.
	fullBatch = 8 << 10
)

// SpaceBatches sets the least mean time between the client's batches to some nodes, by address.
func (c *Client) SpaceBatches(gaps map[string]time.Duration) {
	c.mu.Lock()
	defer c.unlock()
	c.gaps = gaps
}

// A spacer is a token bucket for one connection's batches.
type spacer struct {
	nextAt instant
	// holds says that a batch waits for nextAt. The timer sends it then, unless a request that comes later is quicker.
	holds bool
	timer *time.Timer
	// leaving are the flags to set when the batch leaves.
	leaving []*atomic.Bool

	// These are for a connection to an edge. No reply has been prompt since slowSince, unless that is zero.
	gap, quickest time.Duration
	slowSince     instant
}

// noteTrip is told how long an edge has taken over each request.
func (s *spacer) noteTrip(trip time.Duration, now instant) {
	s.quickest = min(cmp.Or(s.quickest, trip), trip)
	switch excess := trip - s.quickest; {
	case excess < behindBy:
		if s.slowSince, s.gap = 0, s.gap-s.gap/gapFading; s.gap < time.Millisecond {
			s.gap = 0
		}
	case s.slowSince == 0:
		s.slowSince = now
	case now-s.slowSince >= behindTime:
		s.gap = min(max(s.gap, excess/2), longestGap)
	}
}

// NoteLeaving returns a Caller that sets a flag before its request first leaves this process.
func (c Caller) NoteLeaving(hasLeft *atomic.Bool) Caller {
	c.hasLeft = hasLeft
	return c
}

func (s *spacer) noteLeaving() {
	for _, hasLeft := range s.leaving {
		hasLeft.Store(true)
	}
	s.leaving = s.leaving[:0]
}

// mayWrite reports whether the writer is worth starting.
func (c *conn) mayWrite(now instant) bool {
	return !c.spacer.holds || now >= c.spacer.nextAt || len(c.out.bytes) >= fullBatch
}

// holdsBatch reports whether what is queued must wait, and otherwise counts it as sent.
func (c *conn) holdsBatch() bool {
	s, gap := &c.spacer, max(c.client.gaps[c.address], c.spacer.gap)
	if gap == 0 {
		s.holds = false
		return false
	}
	now := now()
	switch s.holds = now < s.nextAt && len(c.out.bytes) < fullBatch; {
	case !s.holds:
		s.nextAt = min(max(s.nextAt, now-spacingBurst*gap), now) + gap
	case s.timer == nil:
		s.timer = c.client.after(s.nextAt-now, c.endHold)
	default:
		s.timer.Reset(s.nextAt - now)
	}
	return s.holds
}

func (c *conn) endHold() {
	if c.spacer.holds && !c.writing && !c.failed {
		c.writing = true
		c.startWriting()
	}
}
