package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/duplex"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A primary can put in order only the waiters that have reached it. So the pops that a client and its siblings have waiting
// in one slot form a line. They share one client's routes and link, and each sends its round behind that of the one before it.
// If a round fails, those behind it are recalled, since their node may have kept them.

// longestLine leaves room on the line's link. Further waiters go by themselves.
const longestLine = 8192

// waitLines are those of a client and its siblings. The zero value is ready.
type waitLines struct {
	mu    sync.Mutex
	lines map[lineKey]*waitLine
}

type lineKey struct {
	slot     clustermap.Slot
	protocol resp.Protocol
}

type waitLine struct {
	all    *waitLines
	key    lineKey
	client *Client
	last   *linePlace
	length int
	// failures counts the rounds that have failed.
	failures int
	// asksOn is the link, if any, on which a read is finding out whether rounds have been parked.
	asksOn *duplex.Link
}

// A linePlace is guarded by waitLines.mu. Its methods do nothing for nil.
type linePlace struct {
	line          *waitLine
	ahead, behind *linePlace
	// round is nil unless it has one that has neither ended nor been recalled.
	round    *sentRound
	joinedAt instant
	// returns says that it has lost its place at a node, or has had to wait for one that has.
	returns bool
	// isServed needs no lock.
	isServed atomic.Bool
	// sawFailures is the line's count as of its turn.
	sawFailures int
	// moved tells it that the one ahead has sent a round, or left.
	moved chan struct{}
}

// join returns the last place in a slot's line, and the client to use there.
func (all *waitLines) join(c *Client, slot clustermap.Slot) (*linePlace, *Client) {
	all.mu.Lock()
	defer all.mu.Unlock()
	key := lineKey{slot, c.options.protocol()}
	l := all.lines[key]
	switch {
	case l == nil:
		if all.lines == nil {
			all.lines = map[lineKey]*waitLine{}
		}
		l = &waitLine{all: all, key: key, client: c}
		all.lines[key] = l
	case l.length == longestLine:
		return nil, c
	}
	p := &linePlace{line: l, ahead: l.last, joinedAt: now(), moved: make(chan struct{}, 1)}
	if l.last != nil {
		l.last.behind, p.returns = p, l.last.returns && l.last.round == nil && !l.last.isServed.Load()
	}
	l.last = p
	l.length++
	return p, l.client
}

func (p *linePlace) leave() {
	p.change(func() {
		l := p.line
		if p.ahead != nil {
			p.ahead.behind = p.behind
		}
		if p.behind != nil {
			p.behind.ahead = p.ahead
		} else {
			l.last = p.ahead
		}
		if l.length--; l.length == 0 {
			delete(l.all.lines, l.key)
		}
	})
}

// A sentRound is one that is on its way to a node, or waits there.
type sentRound struct {
	site *waitSite
	link *duplex.Link
	// isAnswered is set as the link reads the reply, and so before that of any later round.
	isAnswered *atomic.Bool
	recall     func()
	// isParked says that its node is known to have taken it.
	isParked bool
}

// isLive does not wait for the round's own goroutine to notice its end.
func (r *sentRound) isLive() bool {
	return r != nil && !r.isAnswered.Load() && r.link.Life().Err() == nil && !r.site.isDeserted()
}

// noteRound is told of a round that has been sent.
func (p *linePlace) noteRound(round *sentRound) {
	p.change(func() {
		if p.ahead != nil && p.sawFailures != p.line.failures { // that may have been one ahead, since it got its turn
			round.recall()
			return
		}
		p.round = round
	})
}

// endRound is told when that round has ended.
func (p *linePlace) endRound(hasFailed bool) {
	p.change(func() {
		if hasFailed && p.round != nil {
			p.line.failures++
			for later := p.behind; later != nil && later.round != nil; later = later.behind {
				later.round.recall()
				later.round, later.returns = nil, true
			}
		}
		p.round, p.returns = nil, true
	})
}

func (p *linePlace) change(change func()) {
	if p == nil {
		return
	}
	p.line.all.mu.Lock()
	defer p.line.all.mu.Unlock()
	if change(); p.behind != nil {
		select {
		case p.behind.moved <- struct{}{}:
		default:
		}
	}
}

// isFirst reports whether it is for this one to search for the primary.
func (p *linePlace) isFirst() bool {
	if p == nil {
		return true
	}
	p.line.all.mu.Lock()
	defer p.line.all.mu.Unlock()
	return p.ahead == nil
}

// hasTurn reports whether a round that is sent now would follow that of the one ahead.
func (p *linePlace) hasTurn() bool {
	if p == nil {
		return true
	}
	p.line.all.mu.Lock()
	defer p.line.all.mu.Unlock()
	p.sawFailures = p.line.failures
	return p.ahead == nil || p.ahead.round.isLive()
}

// awaitTurn returns early if the pop can wait no longer. One whose wait has been cut short still has a while to return to its place.
func (b *blockingPop) awaitTurn(ctx context.Context) {
	for cutShort := b.waiting.Done(); !b.place.hasTurn() && ctx.Err() == nil && now() < b.deadline; {
		select {
		case <-b.place.moved:
		case <-ctx.Done():
		case <-cutShort:
			cutShort, b.deadline = nil, min(b.deadline, now()+b.client.options.Timeout)
		case <-time.After(b.deadline - now()):
		}
	}
}
