package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"lanternfall.example/tallow/internal/tools/bench"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// generatorGCPercent trades the generator's memory for fewer collections,
// each of which would show in the latencies that it measures.
const generatorGCPercent = 400

type benchCommand struct {
	Run    benchRunCommand    `cmd:"" default:"withargs" help:"Run a workload, loading its data if need be, and verify the outcome. This is the default."`
	Search benchSearchCommand `cmd:"" help:"Find the highest rate with a p99 within a limit."`
	Match  benchMatchCommand  `cmd:"" help:"Record whole matches atomically, beside trades and readers, and check every player."`
	Load   benchLoadCommand   `cmd:"" help:"Replace the benchmark's data."`
	Clear  benchClearCommand  `cmd:"" help:"Delete the benchmark's data."`
	Verify benchVerifyCommand `cmd:"" help:"Compare the store with the ledgers of all runs since the load."`
	Disk   benchDiskCommand   `cmd:"" help:"Time small synced writes, which bound how soon any write can be acknowledged."`
	Merge  benchMergeCommand  `cmd:"" help:"Report on the result files of a run's shards."`
}

func (benchCommand) Help() string {
	return `It writes only keys that start with "bench:", and fails on one wrong answer.

Examples:

	tallow bench                     # a small finale against tallow dev
	tallow bench finale --full       # 5M members, 3,000 servers, 30,000 ops/s
	tallow bench event --full        # 40M members, 3,000 servers, 400,000 ops/s
	tallow bench match --full        # 40M members, 10,000 matches of 50 commands a second
	tallow bench game --rate 50000 --duration 1m --json game.json
	tallow bench search finale --full --target valkey --seeds 127.0.0.1:7000`
}

type benchRunCommand struct {
	benchWorkloadFlags
	benchShardFlags
	StartAt        int64         `group:"Several machines" placeholder:"UNIX-SECONDS" help:"When the warm-up begins, the same for all shards."`
	Pipeline       int           `group:"Load" default:"64" help:"For the scores workload: updates in flight on each server."`
	Echo           bool          `group:"Load" help:"Have the nodes send each command back unread, to time everything but the store."`
	ReconnectAfter time.Duration `group:"Load" help:"When in the run all game servers drop their connections and routes at once."`
	Surge          float64       `group:"Load" placeholder:"TIMES" help:"Multiply the rate by this for a while."`
	SurgeAt        time.Duration `group:"Load" default:"5s" help:"When the surge begins."`
	SurgeFor       time.Duration `group:"Load" default:"30s" help:"How long it lasts."`
}

func (c *benchRunCommand) Run(ctx context.Context) error {
	plan := c.plan()
	plan.Share, plan.Echo, plan.ReconnectAfter = c.share(), c.Echo, c.ReconnectAfter
	plan.Shape.Surge, plan.Shape.SurgeAt, plan.Shape.SurgeFor = c.Surge, c.SurgeAt, c.SurgeFor
	if c.StartAt != 0 {
		plan.StartAt = time.Unix(c.StartAt, 0)
	}
	if c.Workload == workload.Scores {
		plan.Pipeline = c.Pipeline
	}
	return c.measure(ctx, plan, func(session *bench.Session) (*bench.Result, error) { return session.Run(ctx, plan) })
}

type benchSearchCommand struct {
	benchWorkloadFlags
	P99   time.Duration `name:"p99" default:"10ms" help:"Limit on the p99 of all operations, and of score updates."`
	Tries int           `default:"2" help:"Trials that a rate gets, of which one must pass."`
	Hold  time.Duration `default:"30s" help:"How long the rate found must then hold, or it is lowered. 0 skips this."`
}

func (c *benchSearchCommand) Run(ctx context.Context) error {
	c.Duration = cmp.Or(c.Duration, searchTrial)
	c.Rate = cmp.Or(c.Rate, searchStartRate)
	plan := c.plan()
	return c.measure(ctx, plan, func(session *bench.Session) (*bench.Result, error) {
		return session.Search(ctx, plan, bench.Goal{P99: c.P99, Tries: c.Tries, Hold: c.Hold})
	})
}

// measure puts loading before a run or a search, and verifying after it.
func (f *benchWorkloadFlags) measure(ctx context.Context, plan bench.Plan, run func(*bench.Session) (*bench.Result, error)) error {
	debug.SetGCPercent(generatorGCPercent)
	session, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := f.ensureLoaded(ctx, session, plan); err != nil {
		return err
	}
	if f.Uncache != "" {
		err := measure.KeepUncached(ctx, string(f.Uncache))
		if err != nil {
			return fmt.Errorf("--uncache: %w", err)
		}
	}
	result, err := run(session)
	if result == nil {
		return err
	}
	if err == nil && plan.Shards == 1 && !plan.Echo && !f.NoVerify {
		result.Verdict, err = session.Verify(context.WithoutCancel(ctx), result.Ledgers, ledger.Written)
	}
	return errors.Join(err, f.report(result))
}

func (f *benchWorkloadFlags) ensureLoaded(ctx context.Context, session *bench.Session, plan bench.Plan) error {
	loaded, err := session.Loaded(ctx)
	if err != nil && !errors.Is(err, bench.ErrNotLoaded) {
		return err
	}
	wanted := f.neededData()
	if err == nil && f.satisfiedBy(loaded, wanted) {
		measure.Printf(os.Stderr, "using the %d members and %d players that are loaded\n", loaded.Members, loaded.Players)
		return nil
	}
	if err := plan.Validate(wanted); err != nil {
		return err
	}
	if plan.Shards > 1 {
		return fmt.Errorf("the shards need %d members and %d players; run `tallow bench load` first", wanted.Members, wanted.Players)
	}
	return session.Load(ctx, wanted)
}

type benchLoadCommand struct {
	benchTargetFlags
	benchSizeFlags
	benchShardFlags
}

func (c *benchLoadCommand) Run(ctx context.Context) error {
	session, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	if c.share() == parallel.Whole {
		return session.Load(ctx, c.dataset(true))
	}
	return session.LoadShare(ctx, c.dataset(true), c.share())
}

type benchClearCommand struct{ benchTargetFlags }

func (c *benchClearCommand) Run(ctx context.Context) error {
	session, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Clear(ctx)
}

type benchVerifyCommand struct {
	benchTargetFlags
	benchReportFlags
	benchShardFlags
	Everything bool        `help:"Also read the players that no run wrote to, and look up every member's rank."`
	Files      []localPath `arg:"" optional:"" help:"The result files of one run, to merge, report and trust above the store's own copy."`
}

func (c *benchVerifyCommand) Run(ctx context.Context) (err error) {
	result := &bench.Result{}
	if len(c.Files) > 0 {
		if result, err = bench.Merge(string(c.Files[0]), texts(c.Files[1:])...); err != nil {
			return err
		}
	}
	session, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	if result.Verdict, err = session.Verify(ctx, result.Ledgers, ledger.Scope{Everything: c.Everything, Share: c.share()}); err != nil {
		return err
	}
	return c.report(result)
}

type benchDiskCommand struct {
	Folder   localPath     `arg:"" help:"A folder on the disk, in which a small file is written and deleted."`
	Duration time.Duration `default:"2s" help:"How long to write."`
}

func (c *benchDiskCommand) Run() error {
	times, err := measure.ProbeDisk(string(c.Folder), c.Duration)
	if err != nil {
		return err
	}
	at := func(percentile float64) float64 { return measure.Milliseconds(times.Percentile(percentile)) }
	measure.Printf(os.Stdout, "disk sync: p50 %.2f p99 %.2f p99.9 %.2f ms\n", at(50), at(99), at(99.9))
	return nil
}

type benchMergeCommand struct {
	benchReportFlags
	Files []localPath `arg:"" help:"The result file of each shard."`
}

func (c *benchMergeCommand) Run() error {
	result, err := bench.Merge(string(c.Files[0]), texts(c.Files[1:])...)
	if err != nil {
		return err
	}
	return c.report(result)
}
