package driver

import (
	"context"
	"sync"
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
}

// A linePlace is guarded by waitLines.mu. Its methods do nothing for nil.
type linePlace struct {
	line          *waitLine
	ahead, behind *linePlace
	// site and link are those of its unanswered round, if it has one.
	site *waitSite
	link *duplex.Link
	// recall cancels that round. sawFailures is the line's count as of its turn.
	recall      func()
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
	p := &linePlace{line: l, ahead: l.last, moved: make(chan struct{}, 1)}
	if l.last != nil {
		l.last.behind = p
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

// noteRound is told where a round has been sent, and how to cancel it.
func (p *linePlace) noteRound(site *waitSite, link *duplex.Link, recall func()) {
	p.change(func() {
		if p.ahead != nil && p.sawFailures != p.line.failures { // that may have been one ahead, since it got its turn
			recall()
			return
		}
		p.site, p.link, p.recall = site, link, recall
	})
}

// endRound is told when that round has ended.
func (p *linePlace) endRound(hasFailed bool) {
	p.change(func() {
		if hasFailed && p.link != nil {
			p.line.failures++
			for later := p.behind; later != nil && later.link != nil; later = later.behind {
				later.recall()
				later.site, later.link = nil, nil
			}
		}
		p.site, p.link = nil, nil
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

// hasTurn does not wait for the one ahead to notice that its round is lost.
func (p *linePlace) hasTurn() bool {
	if p == nil {
		return true
	}
	p.line.all.mu.Lock()
	defer p.line.all.mu.Unlock()
	ahead := p.ahead
	p.sawFailures = p.line.failures
	return ahead == nil || ahead.link != nil && ahead.link.Life().Err() == nil && !ahead.site.isDeserted()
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
