// Package reuse keeps values for their next use.
package reuse

import (
	"sync"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// A Pool belongs to one goroutine. It keeps up to Keep values at hand, which is faster than the pool that it shares with others.
type Pool[T any] struct {
	Keep int
	// Shared must make a *T when it is empty.
	Shared *sync.Pool

	atHand []*T
}

// Get returns a value as it was put, or a new one.
func (p *Pool[T]) Get() *T {
	last := len(p.atHand) - 1
	if last < 0 {
		return p.Shared.Get().(*T)
	}
	value := p.atHand[last]
	p.atHand[last], p.atHand = nil, p.atHand[:last]
	if last > 0 {
		prefetch.Value(p.atHand[last-1])
	}
	return value
}

// Put takes a value that is no longer used.
func (p *Pool[T]) Put(value *T) {
	if len(p.atHand) < p.Keep {
		p.atHand = append(p.atHand, value)
		return
	}
	p.Shared.Put(value)
}
