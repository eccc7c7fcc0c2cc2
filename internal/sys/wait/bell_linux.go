package wait

import (
	"sync/atomic"

	"lanternfall.example/tallow/internal/sys/raw"
)

// A Bell wakes one goroutine, which keeps a thread to itself while it waits. Ringing it twice is the same as once.
type Bell struct{ state atomic.Uint32 }

// NewBell returns a bell that has not rung.
func NewBell() *Bell { return new(Bell) }

// Ring ends the current Wait, or else the next. It never blocks.
func (b *Bell) Ring() {
	if b.state.Swap(woken) == asleep {
		raw.FutexWake(&b.state)
	}
}

// Wait returns once the bell has rung.
func (b *Bell) Wait() {
	for b.state.CompareAndSwap(awake, asleep); b.state.Load() == asleep; {
		raw.FutexWait(&b.state, asleep)
	}
	b.state.Store(awake)
}
