package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// longestSleep bounds how long a lane can miss a cancellation.
const longestSleep = 50 * time.Millisecond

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
	loop   loop
	spin   bool
	served time.Duration // when the loop last was
	// readers, in a slice, are the only servers that send reads.
	readers []*gameServer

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
		drawn := random.Int()
		l.probe.Sent(due, l.now())
		for range bursts {
			burst, servers := l.stream.Next(), l.servers
			if l.readers != nil && !burst[0].Kind.IsWrite() {
				servers = l.readers
			}
			for _, op := range burst {
				l.send(servers[drawn%len(servers)], op, due)
			}
		}
	}
}

// closedLoop keeps depth operations in flight on the lane's one server.
func (l *lane) closedLoop(ctx context.Context, from, to time.Duration, depth int) {
	l.window = make(chan struct{}, depth)
	for l.sleepUntil(ctx, from) && l.now() < to {
		for _, op := range l.stream.Next() {
			l.enterWindow()
			l.send(l.servers[0], op, l.now())
		}
	}
}

// enterWindow waits for room. A fleet's replies come only while the lane serves it.
func (l *lane) enterWindow() {
	for _, isFleet := l.loop.(fleetLoop); isFleet && len(l.window) == cap(l.window); {
		l.loop.Serve(longestSleep, false)
	}
	l.window <- struct{}{}
}

// sleepUntil serves the lane's loop meanwhile, and now and then even if the lane is behind. It reports false once ctx is done.
func (l *lane) sleepUntil(ctx context.Context, due time.Duration) bool {
	for now := l.now(); ctx.Err() == nil; {
		if now >= due && now-l.served < serveEvery {
			return true
		}
		l.loop.Serve(min(due-now, longestSleep), l.spin)
		now = l.now()
		l.served = now
	}
	return false
}

// atOneEdge returns the servers that reach the board at the lowest address, which all lanes and shards agree on.
func atOneEdge(servers []*gameServer) []*gameServer {
	edgeOf := func(server *gameServer) string { return server.Primary(workload.BoardKey) }
	edge := edgeOf(slices.MinFunc(servers, func(a, b *gameServer) int { return cmp.Compare(edgeOf(a), edgeOf(b)) }))
	return slices.DeleteFunc(slices.Clone(servers), func(server *gameServer) bool { return edgeOf(server) != edge })
}
