package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/vitals"
	"lanternfall.example/tallow/internal/sys/cpuwait"
)

// meters gather what the Host needs in order to tell whether this node limps.
type meters struct {
	cpu   cpuwait.Meter
	syncs syncMeter
	flood floodMeter
	// hasIdleCore says that the machine has lately had one.
	hasIdleCore atomic.Bool
	// The rest belongs to the core.
	turns   time.Duration // the total length of the period's turns that had a tick
	ticks   int
	busy    time.Duration // the core's, up to the last period
	written int64         // by the log, up to the last period
}

// syncMeter weighs each sync by its length, since a long one keeps more writes waiting.
type syncMeter struct {
	mutex          sync.Mutex
	total, squares float64 // of seconds
}

func (m *syncMeter) observe(took time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.total += took.Seconds()
	m.squares += took.Seconds() * took.Seconds()
}

// take returns the weighted mean since the last call, or zero.
func (m *syncMeter) take() (mean time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.total > 0 {
		mean = time.Duration(m.squares / m.total * float64(time.Second))
	}
	m.total, m.squares = 0, 0
	return mean
}

// observeSync runs on any goroutine.
func (n *Node) observeSync(took time.Duration) {
	n.syncTimes.Observe(took.Seconds())
	n.meters.syncs.observe(took)
}

// observeTurn takes the length of a turn that had a tick. It runs on the core.
func (m *meters) observeTurn(took time.Duration) {
	m.turns += took
	m.ticks++
	m.cpu.Follow()
}

// examineSelf has the Host compare this node with its peers, until ctx ends.
func (n *Node) examineSelf(ctx context.Context) {
	n.meters.cpu.Run(ctx, vitals.Period, func(cpu cpuwait.Reading) {
		n.meters.flood.observe(cpu.Length, n.server.Recorder().Totals().Receives, n.cores)
		n.OnCore(func() {
			before := n.host.Stats().Limp
			n.countPackets()
			sample := n.sample(cpu)
			n.host.Examine(sample)
			// A trial must take nothing from clients, nor mistake the node's own threads for others.
			n.meters.cpu.MakesTrials.Store(n.host.WantsTrials() && n.meters.hasIdleCore.Load() && sample.Unused >= sample.Length)
			n.logLimp(before)
			n.copier.pace.observe(n.host.Stats().Vitals, cpu.Length)
		})
	})
}

func (n *Node) sample(cpu cpuwait.Reading) vitals.Sample {
	m, log := &n.meters, n.log.Stats()
	sample := vitals.Sample{
		Length: cpu.Length, Frozen: cpu.Frozen, Ran: cpu.Ran, Queued: cpu.Queued,
		Used: cpu.Used, Unused: time.Duration(n.cores)*cpu.Length - cpu.Used,
		Busy: n.busy - m.busy, Tried: cpu.Tried, Withheld: cpu.Withheld,
		SyncWait: max(m.syncs.take(), log.SyncingFor), Logged: log.AppendedBytes - m.written, Flooded: m.flood.left > 0,
	}
	if n.diskIsHung() {
		sample.SyncWait = max(sample.SyncWait, stallAfter)
	}
	if m.ticks == 0 {
		sample.Turn = cpu.Length
	} else {
		sample.Turn = m.turns / time.Duration(m.ticks)
	}
	m.turns, m.ticks, m.busy, m.written = 0, 0, n.busy, log.AppendedBytes-log.PendingBytes
	return sample
}

func (n *Node) countPackets() {
	for _, l := range n.links {
		sent, lost, ok := l.conn.Packets()
		if !ok {
			continue
		}
		newlyLost := uint32(max(int32(lost-l.packetsLost), 0)) // the count falls when a packet turns out to have arrived
		n.host.CountPackets(l.member, vitals.Packets{Sent: uint64(sent - l.packetsSent), Lost: uint64(newlyLost)})
		l.packetsSent, l.packetsLost = sent, l.packetsLost+newlyLost
	}
}

func (n *Node) logLimp(before clustermap.Bar) {
	switch stats := n.host.Stats(); stats.Limp {
	case before:
	case clustermap.NoBar:
		n.logger.Info("as fast as its peers again")
	default:
		levels := stats.Vitals
		n.logger.Warn("much slower than its peers", "reason", stats.Limp, "frozen_share", levels[vitals.Frozen], "queued_ratio", levels[vitals.Queued],
			"sync_seconds", levels[vitals.SyncWait], "delay_seconds", levels[vitals.Delay], "loss_share", levels[vitals.Loss], "withheld_share", levels[vitals.Withheld])
	}
}
