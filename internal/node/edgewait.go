package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
)

// An edge finds out how long its clients wait by being one of them: it reads the hot key at its own client port. That meets whatever
// they meet, be it a paused process, a long queue, a copy that lags or a slow link. And it still works while the edge has no clients.

const (
	// Reads are about readSpacing apart. A fixed time could fall in step with a CPU quota's period.
	readSpacing = 40 * time.Millisecond
	// waitWindow is a little longer than the time between two reports.
	waitWindow = 300 * time.Millisecond
)

// A waitGauge times such reads.
type waitGauge struct {
	mutex sync.Mutex
	// recent is empty until a read has been answered, as it never is where a node can't call its own address.
	recent []timedRead
	// next has not been answered.
	next timedRead
}

// A timedRead waits from when it is due, however late it leaves. It stands for all that might have come since the last one's answer.
type timedRead struct{ since, due, answered time.Time }

// run reads until ctx ends. A read that is refused is tried again, and its wait goes on.
func (g *waitGauge) run(ctx context.Context, read func() (isAnswered bool)) {
	for isAnswered := true; ctx.Err() == nil; {
		pause := readSpacing/2 + rand.N(readSpacing)
		if isAnswered {
			g.plan(time.Now(), pause)
		}
		if isAnswered = sleep.For(ctx, pause) && read(); isAnswered {
			g.answer(time.Now())
		}
	}
}

func (g *waitGauge) plan(now time.Time, pause time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.next = timedRead{since: now, due: now.Add(pause)}
}

func (g *waitGauge) answer(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.next.answered = now; len(g.recent) == 0 { // the first has waited for a connection
		g.next.due = now.Add(-time.Millisecond)
	}
	g.recent = append(slices.DeleteFunc(g.recent, func(r timedRead) bool { return now.Sub(r.answered) > waitWindow }), g.next)
	g.next = timedRead{}
}

// wait returns the mean over the recent time, or zero if it is not known.
func (g *waitGauge) wait(now time.Time) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.recent) == 0 {
		return 0
	}
	var waits, weights float64
	add := func(r timedRead, until time.Time) {
		weight := until.Sub(r.since).Seconds()
		waits, weights = waits+weight*float64(until.Sub(r.due)), weights+weight
	}
	for _, r := range g.recent {
		add(r, r.answered)
	}
	if !g.next.due.IsZero() && now.After(g.next.due) {
		add(g.next, now)
	}
	return max(time.Duration(waits/weights), 1)
}
