package conn

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// That no notice matches a pipeline means nothing while notices are missing: in a gateway that has just started or hears no node,
// and in any process that has been kept from running, whose other connections have yet to post theirs. So a pipeline's first
// plain write starts only once the process has every notice that was due longestLag before the write came.

const (
	// longestLag is what the 2 s of the hastiest stock client leave, after half a second until a notice is due and as much to publish it.
	longestLag = time.Second
	// thawTime is what the workers get after a freeze to find the hang-ups that came during it.
	thawTime = 100 * time.Millisecond

	errNoticesMissing command.Error = "CLUSTERDOWN this server has not heard from the cluster, so it cannot tell whether the write is a resend; it was not run"
)

// An agenda has the times at which a server's connections are next to review their traces. It is safe for concurrent use.
type agenda struct {
	// earliest is a time.Duration, and zero if there is none.
	earliest atomic.Int64

	mu      sync.Mutex
	reviews map[time.Duration]int
}

// move replaces one connection's time. Zero stands for none.
func (a *agenda) move(from, to time.Duration) {
	const grain = longestLag / 16 // it keeps the map small
	from, to = (from + grain - 1).Truncate(grain), (to + grain - 1).Truncate(grain)
	if from == to {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reviews == nil {
		a.reviews = map[time.Duration]int{}
	}
	a.reviews[from]--
	a.reviews[to]++
	maps.DeleteFunc(a.reviews, func(at time.Duration, count int) bool { return at == 0 || count == 0 })
	var earliest time.Duration
	for at := range a.reviews {
		earliest = min(at, cmp.Or(earliest, at))
	}
	a.earliest.Store(int64(earliest))
}

// noticesLag returns for how long the oldest notice that the process may lack has been due.
func (s *Server) noticesLag() (lag time.Duration) {
	if earliest := time.Duration(s.agenda.earliest.Load()); earliest != 0 {
		lag = time.Since(s.started) - earliest // a worker's clock may be from before a pause
	}
	if exchange := s.config.Resends.Exchange; exchange != nil {
		lag = max(lag, exchange.Lag())
	}
	return lag
}

// awaitNotices is for the command that ends a lead. It returns that command's refusal, if any, or holds it back.
func (c *Conn) awaitNotices(atHand int) (ready bool, refusal error) {
	t, server, now := &c.trace, c.worker.server, c.worker.now
	if t.leadCameAt == 0 {
		t.leadCameAt, t.thawedAt = now, server.recentFreeze().ended
	}
	waited := now - t.leadCameAt
	lags := !t.hasNotices && server.noticesLag()-waited > longestLag
	if t.hasNotices = !lags && !server.isThawing(t.thawedAt, now); t.hasNotices {
		return true, nil
	}
	server.config.Resends.Prolong()
	switch o := &c.order; {
	case o.barrier != 0 && o.since <= o.barrier:
		return true, command.ErrOutOfTurn
	case lags && waited >= server.config.PlainWriteTimeout:
		return true, errNoticesMissing
	}
	// A hang-up may be stuck behind the input.
	c.askAgainSoon(waited, atHand+c.ahead.input.bytes < server.config.MaxPipelineBytes && !c.account.Strained(c.heldBytes()))
	return false, nil
}

// isThawing reports whether the connections have yet to catch up with a freeze that ended at some time, which is zero for none.
func (s *Server) isThawing(since, now time.Duration) bool {
	earliest := time.Duration(s.agenda.earliest.Load())
	return since != 0 && (now-since < thawTime || earliest != 0 && earliest < since)
}

// awaitsNotices reports whether the connection is so held back.
func (c *Conn) awaitsNotices() bool {
	return c.heldBack && c.trace.leadCameAt != 0 && !c.trace.hasNotices
}

// reviewTraceBy keeps one timer running for the trace, if due is not zero. That is not stopped, so most requests set none.
func (c *Conn) reviewTraceBy(due time.Duration) {
	now, agenda := c.worker.now, &c.worker.server.agenda
	if c.traceDueAt > now && (due == 0 || due >= c.traceDueAt) {
		return
	}
	if c.state != closed {
		agenda.move(c.traceDueAt, due)
	}
	if c.traceDueAt = due; due != 0 {
		c.worker.after(due-now, c.touch)
	}
}
