package conn

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	pulsePeriod = 100 * time.Millisecond
	// shortestFreeze is the gap in the pulse that counts, and freezeAftermath how long the workers get to find what came during one.
	shortestFreeze, freezeAftermath = 300 * time.Millisecond, 500 * time.Millisecond
)

// A pulse tells whether the process has just been kept from running. Input that it finds then may be as old as that freeze.
type pulse struct {
	// calmUntil is a time.Duration, before which there is no need for the mutex.
	calmUntil atomic.Int64

	mu     sync.Mutex
	beatAt time.Duration // zero until the first
	latest freeze
}

// A freeze has its times by the server's clock. The zero value is none.
type freeze struct{ began, ended time.Duration }

func (p *pulse) run(ctx context.Context, started time.Time) {
	for ticks := time.Tick(pulsePeriod); ; {
		p.beat(time.Since(started))
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// beat returns the freeze that has just ended, if any.
func (p *pulse) beat(now time.Duration) freeze {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.beatAt != 0 && now-p.beatAt >= shortestFreeze {
		p.latest = freeze{p.beatAt, now}
	}
	if p.beatAt = max(p.beatAt, now); now-p.latest.ended >= freezeAftermath {
		p.latest = freeze{}
	}
	if p.latest.ended == 0 {
		p.calmUntil.Store(int64(p.beatAt + shortestFreeze))
	}
	return p.latest
}

func (s *Server) recentFreeze() freeze {
	now := time.Since(s.started) // a worker's clock may be from before it
	if now < time.Duration(s.pulse.calmUntil.Load()) {
		return freeze{}
	}
	return s.pulse.beat(now)
}
