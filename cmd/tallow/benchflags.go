package main

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"strings"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// The sizes of a benchmark, without and with --full, and with --veterans.
var (
	quickData   = workload.Dataset{Members: 200_000, Players: 20_000, Matches: 5, MatchBytes: 100}
	fullData    = workload.Dataset{Members: 5_000_000, Players: 1_000_000, Matches: 5, MatchBytes: 100}
	veteranData = workload.Dataset{Members: 1_000_000, Players: 1_000_000, Matches: 18, MatchBytes: 150, Veterans: true}
	quickRun    = bench.Plan{Servers: 100, Duration: 10 * time.Second, Schedule: workload.Schedule{Rate: 3000}}
	fullRun     = bench.Plan{Servers: 3000, Duration: time.Minute, Schedule: workload.Schedule{Rate: 30_000}}
)

const (
	// A world event with --full has these sizes in place of fullData's and fullRun's.
	eventMembers, eventRate = 40_000_000, 400_000

	pipelinedServers = 32
	searchStartRate  = 10_000
	searchTrial      = 4 * time.Second
)

type benchTargetFlags struct {
	Seeds      addressList   `group:"Store" default:"127.0.0.1:6383" placeholder:"ADDRS" help:"Client ports of some nodes (default: the first of tallow dev)."`
	Target     bench.Target  `group:"Store" default:"tallow" enum:"tallow,tallow-plain,tallow-gateway,valkey,valkey-durable" help:"One of ${enum}."`
	Timeout    time.Duration `group:"Store" default:"2m" help:"How long a request is retried."`
	QuietAfter time.Duration `group:"Store" help:"How long a node may be silent before a Go client turns to a backup (default: the client's)."`
	loginFlags
	dialTLSFlags
}

func (f *benchTargetFlags) open(ctx context.Context) (*bench.Session, error) {
	config, err := f.clientConfig()
	if err != nil {
		return nil, err
	}
	options := client.Options{Seeds: f.Seeds, User: string(f.User), Password: string(f.Password), TLS: config, Timeout: f.Timeout, QuietAfter: f.QuietAfter}
	return bench.Open(ctx, f.Target, options, os.Stderr)
}

type benchSizeFlags struct {
	Full       bool `help:"Use the full sizes, given second below."`
	Veterans   bool `group:"Data" help:"Load 1M members, and 1M players of 4.4 KB on average, in many small fields and elements."`
	Members    *int `group:"Data" placeholder:"N" help:"Members of the board (200,000 or 5M; 40M for a full event)."`
	Players    *int `group:"Data" placeholder:"N" help:"Players with a profile, wallet, friends and history (20,000 or 1M)."`
	Matches    *int `group:"Data" placeholder:"N" help:"Matches in each history (5)."`
	MatchBytes *int `group:"Data" placeholder:"N" help:"Incompressible bytes in each match (100)."`
}

func (f *benchSizeFlags) dataset(withPlayers bool) workload.Dataset {
	preset := quickData
	if f.Veterans {
		preset = veteranData
	} else if f.Full {
		preset = fullData
	}
	if !withPlayers {
		preset.Players = 0
	}
	return f.override(preset)
}

func (f *benchSizeFlags) override(data workload.Dataset) workload.Dataset {
	return workload.Dataset{
		Members:    *cmp.Or(f.Members, &data.Members),
		Players:    *cmp.Or(f.Players, &data.Players),
		Matches:    *cmp.Or(f.Matches, &data.Matches),
		MatchBytes: *cmp.Or(f.MatchBytes, &data.MatchBytes),
		Veterans:   f.Veterans || data.Veterans,
	}
}

// satisfiedBy lets a run use whatever is loaded, unless a flag names another
// size or --full needs more. A run without flags never replaces a long load,
// except to add the players that it cannot do without.
func (f *benchSizeFlags) satisfiedBy(loaded, wanted workload.Dataset) bool {
	large := loaded.Members >= wanted.Members && loaded.Players >= wanted.Players
	return f.override(loaded) == loaded && (large || !f.Full) && (loaded.Players > 0 || wanted.Players == 0)
}

type benchShardFlags struct {
	Shard  int `group:"Several machines" help:"This process's number, from 0."`
	Shards int `group:"Several machines" default:"1" help:"Processes that share the work."`
}

func (f benchShardFlags) share() parallel.Share { return parallel.Share(f) }

type benchReportFlags struct {
	JSON localPath `name:"json" placeholder:"FILE" help:"Also write the result, with its timeline and ledger, to this file."`
}

// report returns an error if the benchmark failed.
func (f *benchReportFlags) report(result *bench.Result) (err error) {
	if f.JSON != "" {
		err = result.Save(string(f.JSON))
	}
	result.Print(os.Stdout)
	return errors.Join(err, result.Err())
}

type benchWorkloadFlags struct {
	Workload workload.Mix `arg:"" default:"finale" enum:"finale,event,screens,game,scores" help:"finale, event, screens (the event with its reads in threes), game, or scores for pipelined ZINCRBY."`
	benchTargetFlags
	benchSizeFlags
	benchReportFlags
	Rate          int           `group:"Load" placeholder:"N" help:"Operations a second (3,000 or 30,000; 400,000 for a full event), or where a search starts (10,000)."`
	Servers       int           `group:"Load" placeholder:"N" help:"Game servers, each with its own connections (100 or 3,000; 32 for scores)."`
	Duration      time.Duration `group:"Load" help:"Length of the run (10s or 1m), or of a search's trials (4s)."`
	Warmup        time.Duration `group:"Load" default:"2s" help:"Untimed load before that."`
	ActivePlayers int           `group:"Load" placeholder:"N" help:"Players that the game workload touches (all)."`
	ColdLogins    int           `group:"Load" placeholder:"N" help:"Logins a second by the other players, on top of the rate."`
	Uncache       localPath     `group:"Load" placeholder:"FOLDER" help:"Keep dropping the tables of the nodes under this folder from the page cache."`
	Slice         int           `group:"Load" placeholder:"EDGES" help:"Send all the updates, but only the reads of one in so many edges, from the game servers at one edge or gateway."`
	Gateway       addressList   `group:"Store" placeholder:"ADDRS" help:"Where the game servers of the target tallow-gateway connect, each to one."`
	Sources       netip.Prefix  `group:"Store" placeholder:"CIDR" help:"This machine's addresses, from which stock game servers connect, each from the next. An address uses one edge. On Linux the default for seeds on loopback is 127.1.0.0/16."`
	NoIDs         bool          `group:"Load" name:"no-ids" help:"Send writes without request IDs, for tallow-plain and tallow-gateway."`
	Spin          bool          `group:"Load" help:"Poll instead of sleeping, on all the generator's cores but one. It needs cores of its own, and a target other than tallow."`
	GiveUpAfter   time.Duration `group:"Load" help:"How long game servers wait in silence before they resend under the same request IDs, up to three times (default: they wait)."`
	Patient       bool          `group:"Load" help:"Have game servers wait out refusals for overload, which otherwise become errors."`
	Even          bool          `group:"Load" help:"Send at a constant rate, without the peaks and clumps."`
	Seed          uint64        `group:"Load" placeholder:"N" help:"Fixes the operations (default: from the start time)."`
	Stages        bool          `help:"Ask the board's primary, the seeds and the first gateway where the time went."`
	NoVerify      bool          `help:"Leave the final comparison to a later tallow bench verify."`
}

func (f *benchWorkloadFlags) isFullEvent() bool {
	return f.Full && (f.Workload == workload.Event || f.Workload == workload.Screens)
}

// neededData is what the workload loads if the store has nothing that suits it.
func (f *benchWorkloadFlags) neededData() workload.Dataset {
	data := f.dataset(f.Workload == workload.Game || f.ColdLogins > 0)
	if f.isFullEvent() && f.Members == nil {
		data.Members = eventMembers
	}
	return data
}

func (f *benchWorkloadFlags) plan() bench.Plan {
	preset := quickRun
	if f.Full {
		preset = fullRun
	}
	if f.isFullEvent() {
		preset.Schedule.Rate = eventRate
	}
	if f.Workload == workload.Scores {
		preset.Servers = pipelinedServers
	}
	return bench.Plan{
		Schedule: workload.Schedule{
			Mix: f.Workload, Seed: f.Seed, Rate: cmp.Or(f.Rate, preset.Schedule.Rate),
			ActivePlayers: f.ActivePlayers, ColdLogins: f.ColdLogins, Slice: f.Slice,
		},
		Shape:    workload.Shape{Even: f.Even},
		Habits:   bench.Habits{Gateways: strings.Join(f.Gateway, ","), Sources: f.Sources, NoIDs: f.NoIDs, GiveUpAfter: f.GiveUpAfter},
		Servers:  cmp.Or(f.Servers, preset.Servers),
		Patient:  f.Patient,
		Stages:   f.Stages,
		Spin:     f.Spin,
		Warmup:   f.Warmup,
		Duration: cmp.Or(f.Duration, preset.Duration),
		Share:    parallel.Whole,
	}
}
