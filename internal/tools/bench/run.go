package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// Run sends this shard's part of a plan to the loaded data, waits for every
// outcome, and enters its ledger in the book. Cancelling ctx ends it early
// and cleanly. If only the last step fails, the result is returned too.
func (s *Session) Run(ctx context.Context, plan Plan) (*Result, error) {
	return s.run(ctx, plan, s.progress)
}

func (s *Session) run(ctx context.Context, plan Plan, progress io.Writer) (*Result, error) {
	data, err := s.Loaded(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(plan.Validate(data), plan.validate(s.target)); err != nil {
		return nil, err
	}
	plan.onLoops = s.target != Tallow || plan.callsForLoops() && s.options.TLS == nil
	if err := s.connectServers(ctx, plan); err != nil {
		return nil, err
	}
	plan.Schedule.NoAround = s.target.isValkey()
	open, err := plan.openLedger()
	if err != nil {
		return nil, err
	}
	plan.Schedule = open.Schedule
	checker := ledger.NewChecker(data, open)
	if err := s.writeBook(ctx, open.Name(), open); err != nil {
		return nil, err
	}

	result := &Result{Version: resultVersion, Target: s.target, Dataset: data, Servers: plan.Servers, Pipeline: plan.Pipeline, Echo: plan.Echo, Shape: plan.Shape}
	resentBefore := s.resends()
	var ended outcomes
	origin := plan.origin()
	stopWatching := func() []Breakdown { return nil }
	if plan.Stages && plan.Shard == 0 {
		stopWatching = s.watchServers(context.WithoutCancel(ctx), plan, origin)
	}
	result.Figures, result.Overloaded = s.drive(ctx, plan, origin, data, checker, &ended, progress)
	result.Breakdowns = stopWatching()
	result.Faults, result.Settled = ended.faults.Load(), len(ended.doubts.writes)
	s.settle(ended.doubts.writes, func(write ledger.Ticket) []any { return data.Command(write.Operation) }, checker)
	result.Resends = s.resends() - resentBefore
	result.judgeSurge()
	result.Ledgers = []ledger.Ledger{checker.Close()}
	return result, s.writeBook(context.WithoutCancel(ctx), open.Name(), result.Ledgers[0])
}

// openLedger is entered in the book before the first write, so that a run that
// is killed is known to have happened.
func (p Plan) openLedger() (ledger.Ledger, error) {
	open := ledger.Ledger{
		Version: ledger.Version, Start: p.StartAt, Shard: p.Shard, Shards: p.Shards,
		Schedule: p.Schedule, Lanes: make([]ledger.Lane, p.lanes()),
	}
	if p.StartAt.IsZero() {
		open.Start = time.Now()
	} else if late := time.Since(p.StartAt); late > 0 {
		return open, fmt.Errorf("the start time passed %v before this shard was ready", late.Round(time.Millisecond))
	}
	if open.Schedule.Seed == 0 {
		open.Schedule.Seed = uint64(open.Start.UnixMilli())
	}
	return open, nil
}

// origin returns when the warm-up ends, if the run is the next thing to do.
func (p Plan) origin() time.Time {
	runtime.GC() // so that the garbage of loading is not collected on the clock
	origin := time.Now().Add(p.Warmup)
	if !p.StartAt.IsZero() {
		origin = origin.Add(time.Until(p.StartAt)) // keeps the monotonic reading
	}
	return origin
}

// drive runs the lanes until each has all its replies.
func (s *Session) drive(ctx context.Context, plan Plan, origin time.Time, data workload.Dataset, checker *ledger.Checker, ended *outcomes, progress io.Writer) (_ *measure.Figures, overloaded bool) {
	recorder := measure.StartRecorder(origin, plan.lanes(), progress)
	stopMeter := s.meterProcessor(origin)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if plan.ReconnectAfter > 0 {
		defer s.reconnectAt(origin.Add(plan.ReconnectAfter))()
	}

	var sending, answered sync.WaitGroup
	var gaveUp atomic.Bool
	for number, probe := range recorder.Probes {
		count := len(recorder.Probes)
		l := &lane{
			number: number, data: data, checker: checker, probe: probe, origin: origin, echo: plan.Echo, maxP99: plan.MaxP99, outcomes: ended,
			stream:  workload.NewStream(data, plan.Schedule, plan.Shard, number),
			servers: s.serversOf(number, count), loop: s.loops[number], spin: plan.Spin, served: -plan.Warmup,
		}
		if plan.ownIDs(s.target) {
			l.ids = requestid.NewGenerator()
		}
		sending.Add(1)
		l.loop.start(func() {
			if !l.follow(ctx, plan, count) {
				gaveUp.Store(true)
				stop()
			}
			answered.Go(l.unanswered.Wait)
			sending.Done()
		})
	}
	sending.Wait()
	sentFor := min(max(time.Since(origin), 0), plan.Duration)
	cpu, busy := stopMeter()
	answered.Wait()

	figures := recorder.Finish()
	figures.Seconds, figures.Generator.CPUSeconds, figures.Generator.Busy = sentFor.Seconds(), cpu.Seconds(), busy
	return figures, gaveUp.Load()
}

// follow sends the share of the plan that falls to one of so many lanes.
func (l *lane) follow(ctx context.Context, plan Plan, lanes int) (keptUp bool) {
	if plan.Pipeline > 0 {
		l.closedLoop(ctx, -plan.Warmup, plan.Duration, plan.Pipeline)
		return true
	}
	if plan.Schedule.Slice > 0 {
		l.readers = atOneEdge(l.servers)
	}
	share := 1 / float64(plan.Shards*lanes)
	maxBacklog := int64(plan.MaxBacklog.Seconds() * float64(plan.Schedule.Rate) * share)
	timing := rand.New(rand.NewPCG(plan.Schedule.Seed, workload.Hash(uint64(plan.Shard), uint64(l.number))))
	arrivals := workload.NewArrivals(plan.Shape, plan.Schedule.BurstsPerSecond()*share, -plan.Warmup, plan.Schedule.Seed, timing)
	return l.openLoop(ctx, arrivals, plan.Duration, maxBacklog, plan.slowAllowed(), timing)
}

// meterProcessor measures this process's CPU time from a moment until stop is
// called, and the share of the cores at work that this comes to. Spinning does not count.
func (s *Session) meterProcessor(from time.Time) (stop func() (used time.Duration, busy float64)) {
	before := make(chan time.Duration, 1)
	timer := time.AfterFunc(time.Until(from), func() { before <- s.processorTime() })
	return func() (time.Duration, float64) {
		if timer.Stop() {
			return 0, 0
		}
		used := max(s.processorTime()-<-before, 0)
		cores := runtime.GOMAXPROCS(0)
		if s.setup.onLoops {
			cores = min(cores, s.setup.lanes)
		}
		return used, used.Seconds() / time.Since(from).Seconds() / float64(cores)
	}
}

func (s *Session) processorTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only on a bad argument
	used := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	for _, loop := range s.loops {
		used -= loop.Spun()
	}
	return used
}
