package calls

import (
	"sync"

	"lanternfall.example/tallow/internal/base/prefetch"
)

// A callPool reuses a worker's calls. It keeps a few at hand, which is faster than the shared pool.
type callPool struct {
	keep   int
	atHand []*Call
}

var sharedCalls = sync.Pool{New: func() any { return new(Call) }}

func (p *callPool) get() *Call {
	last := len(p.atHand) - 1
	if last < 0 {
		return sharedCalls.Get().(*Call)
	}
	op := p.atHand[last]
	p.atHand[last], p.atHand = nil, p.atHand[:last]
	if last > 0 {
		prefetch.Value(p.atHand[last-1])
	}
	return op
}

func (p *callPool) put(op *Call) {
	if len(p.atHand) < p.keep {
		p.atHand = append(p.atHand, op)
		return
	}
	sharedCalls.Put(op)
}
