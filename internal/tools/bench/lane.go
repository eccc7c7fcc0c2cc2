package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/sys/wait"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// longestSleep bounds how long a lane can miss a cancellation.
const longestSleep = 50 * time.Millisecond

// serveEvery is how long a lane may leave its event loop unserved, which adds to the latencies.
const serveEvery = 50 * time.Microsecond

// lane sends one stream of the schedule through its share of the game
// servers. A few lanes keep time for thousands of servers, which costs far
// less than a timer each. Times count from origin, the end of the warm-up.
type lane struct {
	number  int
	data    workload.Dataset
	stream  *workload.Stream
	servers []*gameServer
	echo    bool
	maxP99  time.Duration
	checker *ledger.Checker
	probe   *measure.Probe
	origin  time.Time
	// ids is set if the game servers make their own request IDs.
	ids *requestid.Generator
	*outcomes
	// loop is the event loop that the lane runs on, if any.
	loop   *wait.ClientLoop
	served time.Time

	unanswered sync.WaitGroup
	backlog    atomic.Int64
	// window, in a closed loop, holds a token for each unanswered operation.
	window chan struct{}
}

// outcomes are what a run's lanes share.
type outcomes struct {
	doubts doubts
	// faults counts the operations that ended in an error which no overload excuses.
	faults atomic.Int64
	// slow counts the timed operations that took longer than the plan's MaxP99.
	slow atomic.Int64
}

func (l *lane) now() time.Duration { return time.Since(l.origin) }

// openLoop sends bursts as they fall due, whatever the store is
// doing, until more than maxSlow operations have been slow. It reports false if it gave up because maxBacklog, if set, was passed.
func (l *lane) openLoop(ctx context.Context, arrivals *workload.Arrivals, to time.Duration, maxBacklog, maxSlow int64, random *rand.Rand) bool {
	for {
		due, bursts := arrivals.Next()
		if !l.sleepUntil(ctx, min(due, to)) || due >= to || l.slow.Load() > maxSlow {
			return true
		}
		if maxBacklog > 0 && l.backlog.Load() > maxBacklog {
			return false
		}
		server := l.servers[random.IntN(len(l.servers))]
		l.probe.Sent(due, l.now())
		for range bursts {
			for _, op := range l.stream.Next() {
				l.send(server, op, due)
			}
		}
	}
}

// closedLoop keeps depth operations in flight on the lane's one server.
func (l *lane) closedLoop(ctx context.Context, from, to time.Duration, depth int) {
	l.window = make(chan struct{}, depth)
	for l.sleepUntil(ctx, from) && l.now() < to {
		for _, op := range l.stream.Next() {
			l.window <- struct{}{}
			l.send(l.servers[0], op, l.now())
		}
	}
}

// sleepUntil sleeps in the kernel, because an idle Go runtime rounds its
// timers up to a millisecond. It reports false once ctx is done.
func (l *lane) sleepUntil(ctx context.Context, due time.Duration) bool {
	for ctx.Err() == nil {
		longest := longestSleep
		if l.loop != nil {
			l.serveLoop(due)
			longest = serveEvery
		}
		left := due - l.now()
		if left <= 0 {
			return true
		}
		timeout := unix.NsecToTimeval(int64(min(left, longest)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // if interrupted, the loop sleeps again
	}
	return false
}

// serveLoop writes what has been sent and reads the replies: before every sleep, and now and then while the lane is behind.
func (l *lane) serveLoop(due time.Duration) {
	if now := time.Now(); now.Sub(l.origin) < due || now.Sub(l.served) >= serveEvery {
		l.loop.Serve()
		l.served = time.Now()
	}
}
