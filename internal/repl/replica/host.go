package replica

import (
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/replog"
	"lanternfall.example/tallow/internal/repl/vitals"
)

// Config describes one incarnation of a node.
type Config struct {
	Self   clustermap.Member
	Seed   uint64
	Tuning Tuning
	// ClaimLife is how long disk space stays promised to a [Claim] of which no more is heard.
	ClaimLife time.Duration
	Ports     Ports
}

// Host runs all the replicas of one incarnation of a node. It is not safe for
// concurrent use. Events change state and queue messages; the replicas' steps and Flush do the rest.
type Host struct {
	log         Log
	machine     Machine
	network     Network
	controllers Controllers
	copies      Copies
	application Application

	self   clustermap.Member
	tuning Tuning
	random *rand.Rand

	now      time.Duration // monotonic, since the Host was made
	lastTick time.Duration
	clock    clock
	stalled  bool
	cramped  bool   // see SetCramped
	closed   bool   // see Closed
	fence    uint64 // see Fence
	vitals   vitals.Monitor

	clusterMap *clustermap.Map
	settings   clustermap.Settings // those of clusterMap
	replicas   []*Replica          // by partition; nil where this node holds no copy
	peers      []*peer             // in node order
	peerByNode []*peer
	monitored  map[clustermap.Member]time.Duration // until when each stays a peer
	// paddingDue is when the next of those may be sent padding.
	paddingDue time.Duration
	unreached  []clustermap.NodeID // see SetUnreached

	due      fifo.Queue[*Replica] // have work for their next step
	dueNext  []*Replica           // are due after the next Flush
	watched  []*Replica           // have a timer running
	swept    int                  // the next partition for the sweep
	syncing  fifo.Queue[syncWait]
	synced   control.Mark
	wantSync bool // something waits for the log, so the next Flush asks it to sync
	onDisk   bool // the log has synced a map in which this incarnation is current

	backlogs  backlogs
	rounds    rounds
	hold      *Ends // of the cut that is being taken
	promises  []promise
	claimLife time.Duration

	report     control.Report
	reportNow  bool
	retiring   bool
	reportedAt time.Duration
	// reportEchoed is when, in milliseconds, the last report left that the controllers have answered.
	reportEchoed int64
	usageAt      time.Duration // when usage was last reported
	holdingsAt   time.Duration // and a standby's holdings

	tailBytes     int
	spills        map[*Replica]*spill
	recentBytes   int
	tickets       uint64                 // see NextTicket
	incoming      [prefetchBatch]message // working memory of Receive
	leastCapacity replog.Capacity        // working memory of followersCapacity
	stats         Stats
}

// New returns a Host that holds nothing until SetMap is called. Its log must have
// been synced up to its Mark.
func New(config Config) *Host {
	ports := config.Ports
	return &Host{
		log:         ports.Log,
		machine:     ports.Machine,
		network:     ports.Network,
		controllers: ports.Controllers,
		copies:      ports.Copies,
		application: ports.Application,
		claimLife:   config.ClaimLife,
		self:        config.Self,
		tuning:      config.Tuning,
		random:      rand.New(rand.NewPCG(config.Seed, uint64(config.Self.Incarnation))),
		clusterMap:  &clustermap.Map{},
		monitored:   make(map[clustermap.Member]time.Duration),
		synced:      ports.Log.Mark(),
	}
}

// SetTime gives the monotonic time since New. Call it before each batch of events.
func (h *Host) SetTime(now time.Duration) { h.now = now }

// Self returns this incarnation of the node.
func (h *Host) Self() clustermap.Member { return h.self }

// Map returns the latest map that the Host has been given.
func (h *Host) Map() *clustermap.Map { return h.clusterMap }

// NextTicket returns a number above all that it has returned before. The numbers order requests
// among themselves, and against the questions by which a backup learns a read index (B1).
func (h *Host) NextTicket() uint64 {
	h.tickets++
	return h.tickets
}

// SetMap adopts a newer map, in which this incarnation must be current.
func (h *Host) SetMap(next *clustermap.Map) {
	if next.Version <= h.clusterMap.Version {
		return
	}
	previous, starting := h.clusterMap, len(h.replicas) == 0
	h.clusterMap = next
	h.replicas = append(h.replicas, make([]*Replica, len(next.Partitions)-len(h.replicas))...)
	peersChanged := h.replaceRestartedPeers()
	h.refreshSettings()

	concerned := false
	for id, config := range next.Partitions {
		r := h.replicas[id]
		if config.Changed <= previous.Version && (r == nil || !peersChanged) {
			continue
		}
		if r == nil {
			_, assigned := config.Replica(h.self.Node)
			if !assigned && (!starting || !h.hasData(config.ID)) {
				continue
			}
			r = h.open(config.ID, starting)
			h.replicas[id] = r
		}
		r.reconfigure()
		concerned = true
	}
	if next.Standby.Changed != previous.Standby.Changed {
		h.noteStandby(&previous.Standby)
	}
	if concerned {
		// After a restart the node refuses older maps, so this one record stands for
		// the epoch of every partition (R5).
		h.log.NoteMap(next.Version)
		if h.rounds.changed.Version == 0 {
			h.afterSync(h.startRecorded)
		}
		h.rounds.changed, h.reportNow = next.Stamp(), true
	}
	if !next.History().Remembers(h.rounds.changed) { // nor would the primaries
		h.rounds.changed = next.Stamp()
	}
	if concerned || peersChanged {
		h.updatePeers()
		h.rankPeers()
	}
	for _, p := range h.peers {
		h.noteEcho(p, p.echoAhead)
	}
}

// startRecorded lets the replicas join their sets. Until now a crash would have left a
// folder that shows nothing of this incarnation, and so counts as empty for it (R7).
func (h *Host) startRecorded() {
	h.onDisk = true
	for _, r := range h.replicas {
		if r != nil {
			r.Touch()
		}
	}
}

// Receive handles a frame from another Host. It keeps frame, which must not change.
func (h *Host) Receive(from clustermap.Member, frame []byte) error {
	in := wire.NewReader(frame)
	to, health, err := readFrameHeader(&in)
	p := h.peer(from.Node)
	if broken.Rule("R2 frames of superseded incarnations are heard") && p != nil {
		to, from = h.self.Incarnation, p.member
	}
	if err != nil || to != h.self.Incarnation || p == nil || p.member != from { // R2
		return err
	}
	h.heard(p, health)
	for in.Len() > 0 {
		messages, err := h.readBatch(&in)
		h.prefetchForMessages(messages)
		for i := range messages {
			h.handle(p, &messages[i])
			clear(messages[i].entries) // or they would keep the frame
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readBatch decodes the next few messages, as far as they are sound. They are valid until the next call.
func (h *Host) readBatch(in *wire.Reader) ([]message, error) {
	count := 0
	for ; count < len(h.incoming) && in.Len() > 0; count++ {
		if err := h.incoming[count].read(in); err != nil {
			return h.incoming[:count], err
		}
	}
	return h.incoming[:count], nil
}

func (h *Host) handle(p *peer, m *message) {
	switch m.kind {
	case kindAsk:
		p.answering.noteAsk(m.ask)
	case kindPulse:
		p.link.Hear(h.now, m.pulse)
	case kindCapacity:
		p.capacity, p.knowsCapacity = m.capacity, true
		p.capacity.Node = h.clusterMap.Node(p.member.Node).Name
	case kindMark:
		p.mark = max(p.mark, m.mark)
	case kindEcho:
		p.asking.noteSettled(m.settled, h.now)
		h.noteEcho(p, m.echo)
	default:
		if r := h.Replica(m.partition); r != nil {
			r.receive(p, m)
		}
	}
}

// Tick runs timers. It takes the machine's wall clock in Unix milliseconds, read no later
// than the time given to SetTime, and whether a read or sync of the disk has hung.
func (h *Host) Tick(wall int64, diskStalled bool) {
	h.stalled = diskStalled
	h.tickPeers(h.now - h.lastTick)
	h.tickClock(wall)
	for _, p := range h.peers {
		h.tickRounds(p)
		h.tickConfirmations(p)
	}
	h.wantSync = true
	h.lastTick = h.now

	watched := h.watched[:0]
	for i, r := range h.watched {
		if i%prefetchBatch == 0 {
			h.application.Prefetch(h.watched[i:min(i+prefetchBatch, len(h.watched))])
		}
		if r.watched = r.tick(); r.watched {
			watched = append(watched, r)
		}
	}
	clear(h.watched[len(watched):])
	h.watched = watched

	share := len(h.replicas)*int(h.tuning.Tick)/int(h.tuning.Sweep) + 1
	for range min(share, len(h.replicas)) {
		h.swept = (h.swept + 1) % len(h.replicas)
		if r := h.replicas[h.swept]; r != nil {
			r.sweep()
			r.service.Sweep()
		}
	}
	h.reportNow = h.reportNow || h.now-h.reportedAt >= control.HeartbeatInterval-h.tuning.Tick
}

// Due returns the replicas that have work for a step, in order. The slice is valid until that changes.
func (h *Host) Due() []*Replica { return h.due.Items() }

// TakeDue removes the first of those. The caller must give it its step.
func (h *Host) TakeDue() *Replica {
	r := h.due.Pop()
	r.due = false
	return r
}

// Watched returns the replicas that have a timer running. The slice is valid until that changes.
func (h *Host) Watched() []*Replica { return h.watched }

// Flush follows the replicas' steps. It sends each peer one frame with all that they have for it, and starts one sync for all of them.
func (h *Host) Flush() {
	h.grantBacklogs()
	h.askVoters()
	h.flushPeers()
	if h.wantSync {
		h.wantSync = false
		h.log.Sync()
	}
	h.flushReport()
	for _, r := range h.dueNext {
		r.dueNext = false
		r.Touch()
	}
	clear(h.dueNext)
	h.dueNext = h.dueNext[:0]
}

func (h *Host) flushReport() {
	report := &h.report
	if !h.reportNow && len(report.Answers)+len(report.SetChanges)+len(report.Resignations) == 0 {
		return
	}
	sent := *report
	sent.From, sent.Have, sent.Durable, sent.Suspects = h.self, h.clusterMap.Version, h.synced, h.suspects()
	sent.Level, sent.Unreached = h.clusterMap.Level, h.unreached
	sent.Stopping, sent.DiskHung, sent.Clock = h.retiring, h.stalled, h.readClocks()
	sent.Limp, sent.Monitoring, sent.Unready = h.vitals.Limp(), len(h.monitored) > 0, h.Unready()
	sent.PeerMarks, sent.Holdings = h.marksOfSuspects(), h.holdings()
	h.report, h.reportNow, h.reportedAt = control.Report{}, false, h.now
	h.controllers.Report(&sent)
}

// ReportUsage sends usage to the controllers with the next report, unless the last may still be on its way.
func (h *Host) ReportUsage(usage *control.Usage) {
	if h.reportPassed(h.usageAt) {
		h.report.Usage, h.usageAt = usage, h.now
	}
}

// Replica returns this node's copy of a partition, or nil.
func (h *Host) Replica(id clustermap.PartitionID) *Replica {
	if int(id) >= len(h.replicas) {
		return nil
	}
	return h.replicas[id]
}
