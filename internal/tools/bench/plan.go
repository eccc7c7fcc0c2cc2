package bench

import (
	"cmp"
	"errors"
	"net/netip"
	"runtime"
	"time"

	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// ratePerLane is well below what one goroutine can send without running late.
const ratePerLane = 15_000

// mostLanes is where more would only contend for the checker.
const mostLanes = 16

// loopsAbove is the rate beyond which event loops drive the Go clients. Left to itself, a client starts two goroutines
// for a lone request, which is nothing to a game server and too much for one process that plays thousands.
const loopsAbove = 50_000

// Plan describes one run, and this process's part in it.
type Plan struct {
	// Schedule gets a seed from the start time if it has none.
	Schedule workload.Schedule
	Shape    workload.Shape
	// Servers is the number of game servers over all shards.
	Servers int
	// Warmup comes before Duration. Its operations are checked but not timed.
	Warmup, Duration time.Duration
	// Share names this process among those with the same plan.
	parallel.Share
	// StartAt is when the warm-up begins. Zero means as soon as possible.
	StartAt time.Time
	// Pipeline, if set, replaces the schedule's rate: each server keeps this
	// many operations in flight.
	Pipeline int
	// MaxBacklog, if set, ends the run once that much time's worth of
	// operations is unanswered.
	MaxBacklog time.Duration
	// MaxP99, if set, ends the run once so many operations have taken longer that its p99 must.
	MaxP99 time.Duration
	// Echo has each operation's primary or edge send the command back unread. That times
	// the network, the generator and the nodes' sockets, without the store.
	Echo bool
	// ReconnectAfter, if set, is when all game servers start afresh, without connections or routes.
	ReconnectAfter time.Duration
	// Patient has the game servers wait out refusals for overload.
	Patient bool
	// Stages asks the servers where the time went.
	Stages bool
	// Spin has stock clients' lanes poll instead of sleeping. That takes the generator's wake-ups out of
	// the latencies, and is off by default because it needs cores of its own: see journal/lean-generator.md.
	Spin bool
	Habits

	onLoops bool // each lane has an event loop, which also drives its servers' clients
}

// Habits say how game servers reach the store, and what they do when it keeps them waiting.
type Habits struct {
	// Gateways are the addresses for the target TallowGateway, between commas. Each game server keeps to one.
	Gateways string
	// Sources has the addresses from which stock clients connect, each from the next. It is one generator's own.
	Sources netip.Prefix `json:"-"`
	// NoIDs has stock clients send their writes without request IDs.
	NoIDs bool
	// GiveUpAfter, if set, is how long they wait in silence before they send their requests again.
	GiveUpAfter time.Duration
}

func (h Habits) validate(target Target) error {
	switch {
	case (h.Gateways != "") != (target == TallowGateway):
		return errors.New("a gateway's address and the target tallow-gateway need each other")
	case h.Sources.IsValid() && target == Tallow:
		return errors.New("the Go client spreads over edges from one address; --sources is for the target tallow-plain")
	case h.GiveUpAfter < 0:
		return errors.New("the time to give up after must not be negative")
	case h.NoIDs && target == Tallow:
		return errors.New("the Go client always has request IDs; use the target tallow-plain or tallow-gateway")
	case h.GiveUpAfter > 0 && target.isValkey():
		return errors.New("without request IDs, writes cannot be sent again")
	}
	return nil
}

// ownIDs reports whether the game servers make their writes' request IDs. Otherwise the Go client does, or there are none.
func (h Habits) ownIDs(target Target) bool {
	return h.GiveUpAfter > 0 && target == Tallow || (target == TallowPlain || target == TallowGateway) && !h.NoIDs
}

// Validate reports why the plan cannot run on the dataset.
func (p Plan) Validate(data workload.Dataset) error {
	if err := p.Share.Validate(); err != nil {
		return err
	}
	switch {
	case p.Servers < p.Shards:
		return errors.New("each shard needs at least one game server")
	case p.Shards > 1 && p.StartAt.IsZero():
		return errors.New("shards need a common start time")
	case p.Duration <= 0 || p.Warmup < 0 || p.Pipeline < 0:
		return errors.New("the duration must be positive, and the warm-up and pipeline not negative")
	case p.ReconnectAfter < 0 || p.ReconnectAfter >= p.Duration:
		return errors.New("the time to reconnect must fall within the run")
	}
	return cmp.Or(p.Shape.Validate(p.Duration), p.Schedule.Validate(data))
}

// slowAllowed is how many operations may take longer than MaxP99. The count of a run's operations varies by chance, so it has a margin.
func (p Plan) slowAllowed() int64 {
	const share, margin, coldReads = 0.01, 1.1, 3
	return int64(float64(p.Schedule.Rate+coldReads*p.Schedule.ColdLogins) * p.Duration.Seconds() * share * margin)
}

// ownServers is this shard's share of the game servers.
func (p Plan) ownServers() int { return (p.Servers + p.Shards - 1 - p.Shard) / p.Shards }

// callsForLoops reports whether the plan is a fast open loop of Go clients.
func (p Plan) callsForLoops() bool {
	return p.Pipeline == 0 && p.GiveUpAfter == 0 && p.Schedule.Rate/p.Shards > loopsAbove && runtime.GOOS == "linux"
}

// lanes leaves a core to timers and the recorder. Clients that drive themselves get
// at least half of the cores, since a sleeping lane holds on to its own for a while.
func (p Plan) lanes() int {
	rate := int(float64(p.Schedule.Rate) * max(p.Shape.Surge, 1))
	needed, cores := rate/p.Shards/ratePerLane+1, runtime.GOMAXPROCS(0)
	switch {
	case p.Pipeline > 0:
		return p.ownServers()
	case !p.onLoops:
		cores /= 2
	case p.Spin:
		needed, cores = mostLanes, cores-1
	default:
		needed, cores = min(needed, mostLanes), cores-1
	}
	return min(needed, max(cores, 1), p.ownServers())
}
