// Package match is the workload of whole matches. Each changes one to three boards and ten players' keys in one block.
// Trades move gold between wallets meanwhile, readers look for half a match, and single commands use the same keys.
package match

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// A Plan describes a run.
type Plan struct {
	// Rate is in matches a second, which arrive at random.
	Rate int
	// Unpaced has each server keep Depth operations under way, whatever the Rate.
	Unpaced bool
	Depth   int
	// Trades, Reads, Gets and Scores are how many there are to a hundred matches. The last board of several gets as many Scores as the first.
	Trades, Reads, Gets, Scores int
	// Busiest is the percentage of matches that have the busiest player. With zero, all are alike.
	Busiest float64
	Boards  int
	// Servers each have their own connections, which all their operations share.
	Servers          int
	Warmup, Duration time.Duration
	// Separate sends a block for each slot, all at once. That is not atomic.
	Separate bool
	// Gateway, if set, has the addresses, between commas, to which the servers connect in turn as plain Redis clients.
	Gateway string
}

// Validate reports the first figure that is out of range.
func (p Plan) Validate(data workload.Dataset) error {
	switch {
	case p.Rate < 1 || p.Servers < 1 || p.Depth < 1 || p.Duration <= 0:
		return errors.New("the rate, the servers, the depth and the duration must be above 0")
	case min(p.Trades, p.Reads, p.Gets, p.Scores) < 0 || p.Warmup < 0:
		return errors.New("the trades, the reads, the gets, the scores and the warm-up must not be negative")
	case p.Boards < 1 || p.Boards > mostBoards:
		return fmt.Errorf("a match has 1 to %d boards", mostBoards)
	case !(p.Busiest >= 0 && p.Busiest <= mostBusy):
		return fmt.Errorf("the busiest player may be in 0 to %d percent of the matches", mostBusy)
	case data.Players < playersInMatch || data.Players > data.Members:
		return fmt.Errorf("matches need at least %d players, and no more than the board has members", playersInMatch)
	}
	return nil
}

const matchesInMix, mostBusy = 100, 90

// An operation is one kind of a run's work.
type operation struct {
	perform func(server) error
	times   *measure.Histogram
}

// makeMix returns each operation as often as it occurs among a hundred matches.
func (r *run) makeMix() (mix []operation) {
	add := func(count int, perform func(server) error, times *measure.Histogram) {
		mix = append(mix, slices.Repeat([]operation{{perform, times}}, count)...)
	}
	add(matchesInMix, r.playMatch, &r.result.Matches)
	add(r.Trades, r.trade, &r.result.Trades)
	add(r.Reads, r.readMatch, &r.result.Reads)
	add(r.Gets, r.get, &r.result.Gets)
	add(r.Scores, r.scoreOn(boards[0]), &r.result.Scores)
	if r.Boards > 1 {
		add(r.Scores, r.scoreOn(boards[r.Boards-1]), &r.result.OtherScores)
	}
	return mix
}

// A run is a Plan under way.
type run struct {
	Plan
	data       workload.Dataset
	patience   time.Duration // for one block, over all its attempts
	ids        *requestid.Generator
	mix        []operation
	popularity popularity
	accounts   []account
	latest     atomic.Pointer[lineup] // of the match that began last
	origin     time.Time              // the end of the warm-up

	mutex  sync.Mutex
	result Result
}

// Run plays matches among the loaded players. It reads all their accounts through store before and afterwards,
// so nothing else may write to them meanwhile. Cancelling ctx ends it early and cleanly.
func Run(ctx context.Context, store *client.Client, options client.Options, data workload.Dataset, plan Plan) (*Result, error) {
	if err := plan.Validate(data); err != nil {
		return nil, err
	}
	r := &run{Plan: plan, data: data, patience: store.Timeout(), ids: requestid.NewGenerator(), accounts: make([]account, data.Players)}
	r.result = Result{Plan: plan, Dataset: data, Errors: map[string]int{}}
	r.mix, r.popularity = r.makeMix(), newPopularity(data.Players, plan.Busiest)
	if err := r.fillBoards(ctx, store); err != nil {
		return nil, err
	}
	if err := r.openAccounts(ctx, store); err != nil {
		return nil, err
	}
	servers, err := connect(ctx, options, plan)
	defer closeAll(servers)
	if err != nil {
		return nil, err
	}
	runtime.GC() // so that the garbage of loading is not collected on the clock
	r.origin = time.Now().Add(plan.Warmup)
	sending, stop := context.WithDeadline(ctx, r.origin.Add(plan.Duration))
	defer stop()
	if plan.Unpaced {
		r.sendUnpaced(sending, servers)
	} else {
		r.sendPaced(sending, servers)
	}
	r.result.Seconds = max(time.Since(r.origin), 0).Seconds()
	return &r.result, r.auditAccounts(context.WithoutCancel(ctx), store)
}

func (r *run) sendUnpaced(ctx context.Context, servers []server) {
	var running sync.WaitGroup
	for _, s := range slices.Repeat(servers, r.Depth) {
		running.Go(func() {
			for ctx.Err() == nil {
				r.operate(s, time.Now())
			}
		})
	}
	running.Wait()
}

// longestBacklog ends a run that the store can't keep up with.
const longestBacklog = 20 * time.Second

// sendPaced times each operation from when it was due, so that a stall counts for all that it delays.
func (r *run) sendPaced(ctx context.Context, servers []server) {
	perSecond := float64(r.Rate) * float64(len(r.mix)) / matchesInMix
	var running sync.WaitGroup
	defer running.Wait()
	var backlog atomic.Int64
	for due, i := time.Now(), 0; ctx.Err() == nil; i++ {
		due = due.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
		time.Sleep(time.Until(due))
		if float64(backlog.Add(1)) > perSecond*longestBacklog.Seconds() {
			r.note(func(result *Result) { result.Overloaded = true })
			return
		}
		began := due
		running.Go(func() {
			r.operate(servers[i%len(servers)], began)
			backlog.Add(-1)
		})
	}
}

// operate runs and times one operation of the mix.
func (r *run) operate(s server, began time.Time) {
	drawn := r.mix[rand.N(len(r.mix))]
	err := drawn.perform(s)
	took := time.Since(began)
	r.note(func(result *Result) {
		if err != nil {
			result.Errors[err.Error()]++
		} else if !began.Before(r.origin) {
			drawn.times.Record(took)
			result.noteWait(began.Sub(r.origin), took)
		}
	})
}

func (r *run) note(change func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.result)
}
