package wait

import (
	"runtime"
	"time"
	_ "unsafe" // for go:linkname
)

// yieldEvery is well within the 10 ms after which the runtime preempts a goroutine.
const yieldEvery = 3 * time.Millisecond

// A Yielder keeps the runtime from preempting a goroutine that never parks. Each preemption
// wakes another thread, which may carry the goroutine off. If the goroutine is in a system call,
// the runtime's monitor thread then also wakes fifty times in a row.
type Yielder struct{ last time.Time }

// Yield lets the scheduler run now and then. Call it between pieces of work.
func (y *Yielder) Yield(now time.Time) {
	if now.Sub(y.last) < yieldEvery {
		return
	}
	y.last = now
	if writeBarrier.enabled {
		runtime.Gosched() // a mark worker may take this processor for the whole collection, so another must be woken
	} else {
		goyield()
	}
}

// writeBarrier is enabled while the collector marks. It changes only while the world is stopped, and the runtime promises to keep it.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct{ enabled bool }

// goyield is runtime.Gosched without the wake-up of another thread. The runtime promises to keep it for outside callers.
//
//go:linkname goyield runtime.goyield
func goyield()
