package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"runtime/debug"
	"time"

	"lanternfall.example/tallow/internal/tools/bench"
	"lanternfall.example/tallow/internal/tools/bench/match"
)

// The sizes of a run of matches, without and with --full.
var (
	quickMatches = match.Plan{Servers: 20, Duration: 10 * time.Second, Rate: 200}
	fullMatches  = match.Plan{Servers: 200, Duration: time.Minute, Rate: 10_000}
)

type benchMatchCommand struct {
	benchTargetFlags
	benchSizeFlags
	Rate     int           `group:"Load" placeholder:"N" help:"Matches a second (200 or 10,000)."`
	Unpaced  bool          `group:"Load" help:"Have each server send as fast as it is answered, whatever the rate."`
	Depth    int           `group:"Load" default:"1" help:"With --unpaced, the operations that each server keeps under way."`
	Servers  int           `group:"Load" placeholder:"N" help:"Game servers, each with connections that its operations share (20 or 200)."`
	Duration time.Duration `group:"Load" help:"Length of the run (10s or 1m)."`
	Warmup   time.Duration `group:"Load" default:"2s" help:"Untimed load before that."`
	Trades   int           `group:"Load" default:"10" help:"Trades to a hundred matches."`
	Reads    int           `group:"Load" default:"10" help:"Reads of a match under way, to a hundred matches."`
	Gets     int           `group:"Load" placeholder:"N" help:"Single reads of a player's profile, to a hundred matches."`
	Scores   int           `group:"Load" placeholder:"N" help:"Single updates of the first board, and of the last, to a hundred matches."`
	Busiest  float64       `group:"Load" default:"10" help:"Percent of the matches that have the busiest player. With 0, all players are alike."`
	Boards   int           `group:"Load" default:"1" help:"Boards on which a match scores, up to 3."`
	Separate bool          `group:"Load" help:"Send a block for each slot, which is not atomic, to compare."`
	Gateway  string        `group:"Store" placeholder:"ADDRS" help:"Where the game servers of the target tallow-gateway connect, in turn."`
}

func (c *benchMatchCommand) Run(ctx context.Context) error {
	debug.SetGCPercent(generatorGCPercent)
	plan, wanted := c.plan(), c.dataset(true)
	if c.Full && c.Members == nil {
		wanted.Members = eventMembers
	}
	if err := plan.Validate(wanted); err != nil {
		return err
	}
	session, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	loaded, err := session.Playable(ctx)
	if errors.Is(err, bench.ErrNotLoaded) || err == nil && !c.satisfiedBy(loaded, wanted) {
		err = session.Load(ctx, wanted)
	}
	if err != nil {
		return err
	}
	result, err := session.Play(ctx, plan)
	if err != nil {
		return err
	}
	result.Print(os.Stdout)
	return result.Err()
}

func (c *benchMatchCommand) plan() match.Plan {
	preset := quickMatches
	if c.Full {
		preset = fullMatches
	}
	return match.Plan{
		Rate: cmp.Or(c.Rate, preset.Rate), Servers: cmp.Or(c.Servers, preset.Servers), Duration: cmp.Or(c.Duration, preset.Duration),
		Unpaced: c.Unpaced, Warmup: c.Warmup, Trades: c.Trades, Reads: c.Reads, Separate: c.Separate, Gateway: c.Gateway,
		Depth: c.Depth, Gets: c.Gets, Scores: c.Scores, Busiest: c.Busiest, Boards: c.Boards,
	}
}
