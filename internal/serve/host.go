package serve

import (
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// Config describes one incarnation of a node.
type Config struct {
	Self   clustermap.Member
	Seed   uint64
	Tuning Tuning
	Ports  Ports
}

// Host serves the requests of one incarnation of a node, from the replicas of the protocol's Host that it embeds.
// It is not safe for concurrent use. Events only change state; Flush acts on them.
type Host struct {
	*replica.Host
	Machine     Machine
	Clients     Clients
	Subscribers Subscribers

	tuning Tuning
	now    time.Duration // monotonic, since the Host was made
	// knewTimeAt is when the cluster's time was last known, and timeless says that was long ago.
	knewTimeAt time.Duration
	timeless   bool

	partitions []*partition // by ID; nil where this node holds no copy
	strays     []*offer

	period  period
	starved fifo.Queue[*replica.Replica] // came when a Flush had no time left
	yielded fifo.Queue[*partition]       // have used up their part of this Flush

	held        int // requests, in all partitions
	pressure    overload.Gauge
	throttle    throttle
	predictions predictions
	precedent   precedent
	// waitersOffset is the cluster's time less the Host's.
	waitersOffset time.Duration
	stats         Stats

	// These spare allocations.
	unsentTraces []*stages.Trace
	spareFlows   fifo.Queue[*flow]
	spareRoom    int
	calls        call.Pool
	upcoming     []call.Previewed            // gathers what the Machine is shown next
	bundle       [openedCalls]call.Committed // working memory of applyBundle
}

// New returns a Host that holds nothing until SetMap is called. Its log must have been synced up to its Mark.
func New(config Config) *Host {
	ports, tuning := config.Ports, config.Tuning
	h := &Host{
		Machine:     ports.Machine,
		Clients:     ports.Clients,
		Subscribers: ports.Subscribers,
		tuning:      tuning,
		pressure:    overload.Gauge{Wait: tuning.ShedWait},
		period:      period{number: 1, left: tuning.FlushTime},
	}
	h.Host = replica.New(replica.Config{Self: config.Self, Seed: config.Seed, Tuning: tuning.Tuning, ClaimLife: tuning.Hold, Ports: replica.Ports{
		Log: ports.Log, Machine: ports.Machine, Network: ports.Network, Controllers: ports.Controllers, Copies: ports.Copies, Application: application{h},
	}})
	return h
}

// application implements [replica.Application].
type application struct{ host *Host }

func (a application) Open(opened *replica.Replica) replica.Service {
	h, r := a.host, newPartition(a.host, opened)
	for len(h.partitions) <= int(r.id) {
		h.partitions = append(h.partitions, nil)
	}
	h.partitions[r.id] = r
	return r
}

func (application) SettingsPayload(settings clustermap.Settings) []byte {
	return call.SettingsPayload(settings)
}

// partition returns nil if this node holds no copy of it.
func (h *Host) partition(id clustermap.PartitionID) *partition {
	if int(id) >= len(h.partitions) {
		return nil
	}
	return h.partitions[id]
}

// SetTime gives the monotonic time since New. Call it before each batch of events.
func (h *Host) SetTime(now time.Duration) {
	h.now = now
	h.Host.SetTime(now)
}

// Tick runs timers. Its arguments are those of [replica.Host.Tick].
func (h *Host) Tick(wall int64, diskStalled bool) {
	h.tickTimeless()
	h.tickOverload()
	h.tickStrays()
	h.Host.Tick(wall, diskStalled)
}

// Flush logs, sends, applies and answers whatever the events so far allow. It
// returns true if it stopped early to share the core, and should be called again.
func (h *Host) Flush() (more bool) {
	h.requeueYielded()
	h.startPeriod(h.tuning.FlushTime)
	left := len(h.Due())
	h.stepStarved()
	for previewed := 0; left > 0; left, previewed = left-1, previewed-1 {
		if previewed == 0 && h.period.left > 0 { // with none left, nothing more is applied
			previewed = h.previewSteps(h.Due()[:left])
		}
		partitionOf(h.TakeDue()).step()
	}
	h.requeueYielded()
	h.startPeriod(h.tuning.FlushTime / 2)
	h.Host.Flush()
	return len(h.Due())+h.starved.Len() > 0
}
