package driver

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"
)

// Behind one mutex and one connection to each node, many pipelines move in step: the client waits while the nodes
// work, and then they for it. So a very busy client spreads them over some siblings. It goes by the commands
// answered, not by those that wait, or else every outage would multiply the connections.

const (
	maxSiblings = 3
	// A client counts as very busy for busyFor once its pipelines have had busyCommands answered within busyWithin.
	busyCommands = 4096
	busyWithin   = 40 * time.Millisecond
	busyFor      = time.Second
)

// A pipelineLoad follows a client's pipelines.
type pipelineLoad struct {
	underWay  atomic.Int32
	answered  atomic.Int64 // commands, since countedAt
	countedAt atomic.Int64 // an instant
	busyUntil atomic.Int64 // likewise
}

// begin counts a pipeline, and reports whether it is one of several on a very busy client.
func (l *pipelineLoad) begin() (crowded bool) {
	return l.underWay.Add(1) > 1 && now() < instant(l.busyUntil.Load())
}

func (l *pipelineLoad) end(commands int, succeeded bool) {
	l.underWay.Add(-1)
	if !succeeded {
		return
	}
	count := l.answered.Add(int64(commands))
	if count < busyCommands {
		return
	}
	l.answered.Store(0)
	now := now()
	since := instant(l.countedAt.Swap(int64(now)))
	if now-since < busyWithin {
		l.busyUntil.Store(int64(now + busyFor))
	}
}

// anyOfSpread returns the client itself or one of its siblings, which it makes when first needed.
func (c *Client) anyOfSpread() *Client {
	place := rand.N(min(runtime.GOMAXPROCS(0), maxSiblings+1)) - 1
	if place < 0 {
		return c
	}
	if sibling := c.spread[place].Load(); sibling != nil {
		return sibling
	}
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		return c
	}
	c.spread[place].CompareAndSwap(nil, c.SiblingOn(c.loop, c.options.RESP3))
	return c.spread[place].Load()
}

// spreadSiblings visits the siblings that anyOfSpread has made.
func (c *Client) spreadSiblings(yield func(*Client) bool) {
	for i := range c.spread {
		if sibling := c.spread[i].Load(); sibling != nil && !yield(sibling) {
			return
		}
	}
}
