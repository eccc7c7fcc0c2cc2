package failover

import (
	"errors"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	// silentAfter is how long a report stays fresh, and its suspicions with it.
	silentAfter = 4 * control.HeartbeatInterval
	downAfter   = 3 * time.Second
	// markInterval is how often durable marks are recorded. A disk that is rolled
	// back by less, while the controllers' leader changes too, goes unnoticed.
	markInterval = 2 * control.HeartbeatInterval
	// The director looks for timeouts this often, with and without a failover under way.
	busyReviewInterval = 5 * time.Millisecond
	idleReviewInterval = 100 * time.Millisecond
)

// Director turns what the leader of the controllers hears into commands. All it
// holds may be lost with the leadership, since nodes repeat themselves.
type Director struct {
	Policy Policy
	// Background runs work that shares nothing with the director, now or later, on any
	// goroutine. A large plan takes longer than a failover may wait. Nil runs it in place.
	Background func(work func())
	// ControllersLevel is the highest feature level that all the controllers are known to support.
	ControllersLevel clustermap.Level
	steward

	state      *State
	now        time.Time
	askedAt    time.Time        // since when it has waited for each node's first report
	nodes      []nodeWatch      // node n at index n-1
	partitions []partitionWatch // by ID
	standby    standbyWatch
	slots      map[clustermap.Slot]*slotWatch

	registrations []control.Registration
	lateMarks     []NodeMark
	nodeHas       clustermap.Stamp
	// givenUp has the machines of the nodes that have come with a map that a forced recovery gave up.
	givenUp map[string]bool

	nextReview time.Time // zero when there is news
	nextMarks  time.Time
	reviewed   *clustermap.Map
	// troubleSince is when a hot partition got into trouble; zero if none is.
	troubleSince time.Time
	wave         wave
	listening    listening
}

// nodeWatch is what has been heard from a node's current incarnation.
type nodeWatch struct {
	incarnation  clustermap.Incarnation
	heard        time.Time
	healthySince time.Time
	steadiness   steadiness
	reported     bool // it has sent this leader a report since askedAt
	successors   peerWait
	hungUp       bool
	ended        bool // its link closed while it was being heard, so not by a timeout
	stopping     bool
	diskHung     bool
	monitoring   bool
	limp         limpWatch
	have         clustermap.Version
	level        clustermap.Level
	unreached    []clustermap.NodeID
	durable      control.Mark
	suspects     []clustermap.Member
	unready      []clustermap.PartitionID
	passwords    []uint64
	edges        []control.EdgeReport
	usage        *control.Usage
	hot          *control.PartitionUsage
	cpu          control.CPU
}

// NewDirector returns a director for state, which the caller goes on applying commands to.
func NewDirector(state *State, now time.Time) *Director {
	d := &Director{Policy: DefaultPolicy(), steward: steward{since: now, outages: make(map[link]*outage)}, state: state, askedAt: now, givenUp: make(map[string]bool)}
	d.slots = make(map[clustermap.Slot]*slotWatch)
	d.Observe(now)
	return d
}

// AskAgain has every node count as unheard until its next report. Faults keep their age, so that no repair is put off.
func (d *Director) AskAgain(now time.Time) {
	d.askedAt = now
	for i := range d.nodes {
		d.nodes[i].reported, d.nodes[i].successors = false, peerWait{}
	}
}

// Observe starts watching the nodes and partitions that are new. Call it after each Apply.
func (d *Director) Observe(now time.Time) {
	m := d.state.Map
	d.now = now
	d.nodes = append(d.nodes, make([]nodeWatch, len(m.Nodes)-len(d.nodes))...)
	d.partitions = append(d.partitions, make([]partitionWatch, len(m.Partitions)-len(d.partitions))...)
	d.sizes = append(d.sizes, make([]size, len(m.Partitions)-len(d.sizes))...)
	d.settleLateMarks()
	for i, node := range m.Nodes {
		if w := &d.nodes[i]; w.incarnation != node.Incarnation {
			if w.incarnation != 0 { // a mark may have come while the registration was being committed
				d.hearPeerMark(control.PeerMark{Member: clustermap.Member{Node: node.ID, Incarnation: w.incarnation}, Durable: w.durable})
			}
			*w = nodeWatch{incarnation: node.Incarnation, healthySince: now, steadiness: steadiness{since: now}}
			if !node.Down {
				w.heard = now
			}
		}
	}
}

// Register queues a registration for the next command, unless another process is still
// reporting under the name. The same disk does not prove a restart, since a folder can be copied.
func (d *Director) Register(now time.Time, r control.Registration) error {
	d.now = now
	if err := d.contested(r); err != nil {
		return err
	}
	if errors.Is(d.state.vet(r), ErrLostHistory) {
		if err := d.dismiss(r); err != nil {
			return err
		}
		d.Overtaken(r.Stamp())
		return nil
	}
	if r.Cluster == d.state.Map.Cluster && !broken.Rule("R7 a peer that restarts forgets the marks that it has heard") {
		each(r.PeerMarks, d.hearPeerMark)
	}
	r.PeerMarks = nil
	if d.awaitsPeers(r) && !broken.Rule("R7 a new leader admits a node before it has heard the peers") {
		return nil // it asks again
	}
	if d.originalMayRun(r) {
		r.Durable = 0 // so that the folder counts as an old one (R7)
	}
	// One that finds its name queued is a repeat, or a rival that will ask again.
	if !slices.ContainsFunc(d.registrations, func(queued control.Registration) bool { return queued.Name == r.Name }) {
		d.registrations = append(d.registrations, r)
	}
	return nil
}

// Overtaken has the next command halt the controllers, since a node has acted on a map that they lack.
func (d *Director) Overtaken(by clustermap.Stamp) {
	if by.Version > d.nodeHas.Version {
		d.nodeHas = by
	}
}

// Hear takes a node's report, and keeps its slices.
func (d *Director) Hear(now time.Time, report *control.Report) {
	d.now = now
	if report.Have > d.state.Map.Version {
		d.Overtaken(clustermap.Stamp{Version: report.Have})
		return
	}
	if !d.state.Map.Current(report.From) { // R2
		return
	}
	w := &d.nodes[report.From.Node-1]
	d.noteSteadiness(w)
	if !w.reported || d.silent(report.From.Node) {
		w.healthySince, d.nextReview = now, time.Time{}
	}
	if len(report.Suspects) > 0 && (report.Have != w.have || !slices.Equal(report.Suspects, w.suspects)) {
		d.nextReview = time.Time{}
	}
	if report.Stopping && !w.stopping {
		w.stopping, d.nextReview = true, time.Time{}
	}
	w.heard, w.reported, w.hungUp, w.ended, w.successors = now, true, false, false, peerWait{}
	w.level, w.unreached, w.edges = report.Level, report.Unreached, report.Edges
	w.diskHung, w.monitoring, w.unready, w.passwords = report.DiskHung, report.Monitoring, report.Unready, report.Passwords
	d.hearLimp(report.From.Node, report.Limp)
	w.have, w.durable, w.suspects = report.Have, max(w.durable, report.Durable), report.Suspects
	if report.Usage != nil {
		w.usage, w.hot = report.Usage, hottest(report.Usage)
		w.hearCPU(report.Usage.CPU)
	}
	each(report.PeerMarks, d.hearPeerMark)
	d.hearOfPartitions(report)
}

// HungUp notes that member's link has closed. That starts no failover, but nothing waits for it any more.
func (d *Director) HungUp(member clustermap.Member) {
	if d.state.Map.Current(member) {
		w := &d.nodes[member.Node-1]
		w.ended = w.ended || w.reported && !d.silent(member.Node)
		if w.hungUp = true; len(w.edges) > 0 { // its clients are about to ask for another edge
			d.nextReview = time.Time{}
		}
	}
}

// Next returns the command to commit now, or nil. Call it after every event and
// tick, but not while its last command has yet to be applied.
func (d *Director) Next(now time.Time) *Command {
	d.now = now
	if command := d.lateMarksCommand(); command != nil {
		return command
	}
	command := Command{Registrations: d.registrations}
	if d.state.Overtaken == 0 {
		command.NodeEra, command.NodeHas, command.Level = d.nodeHas.Era, d.nodeHas.Version, d.nextLevel()
		if d.reviewed != d.state.Map || !now.Before(d.nextReview) {
			d.review(&command)
		}
		// A step of a failover must not wait even for a survey.
		if command.empty() && !now.Before(d.nextSteer) {
			d.steer(&command)
		}
		// Marks come last, since with slow commits every command has some, and none would steer.
		// A registration is judged by the newest marks that have been heard.
		if len(d.registrations) > 0 || !now.Before(d.nextMarks) {
			command.Marks, d.nextMarks = d.newMarks(), now.Add(markInterval)
		}
	}
	d.registrations, d.nodeHas = nil, clustermap.Stamp{}
	if command.empty() {
		return nil
	}
	planned := command // so that an idle call allocates nothing
	return &planned
}

func (d *Director) newMarks() (marks []NodeMark) {
	for i, node := range d.state.Map.Nodes {
		w, disk := &d.nodes[i], &d.state.Disks[i]
		if ended := w.ended || disk.Ended && !w.reported; w.durable > disk.Durable || ended != disk.Ended {
			marks = append(marks, NodeMark{Member: node.Member(), Durable: w.durable, Ended: ended})
		}
	}
	return marks
}

func (d *Director) review(command *Command) {
	d.reviewed, d.nextReview = d.state.Map, d.now.Add(idleReviewInterval)
	if len(d.state.Failovers) > 0 {
		d.nextReview = d.now.Add(busyReviewInterval)
	}
	for i, node := range d.state.Map.Nodes {
		if down := d.now.Sub(d.nodes[i].heard) > d.Policy.DownAfter; down != node.Down && !node.Removed {
			command.Liveness = append(command.Liveness, Liveness{Member: node.Member(), Down: down})
		}
		if d.nodes[i].stopping && !node.Stopping && !node.Removed {
			command.Stopping = append(command.Stopping, node.Member())
		}
	}
	command.Barrings, command.Present, command.Introduced = d.newBars(), d.present(), d.introduced()
	command.Dormant, command.Lowering = d.fallenDormant(), d.knownLowering()
	d.reviewDoubts(command)
	command.Standby = d.reviewStandby()
	if d.state.Map.Standby.Role != clustermap.Follows {
		d.reviewEdges(command)
	}
	for _, p := range d.partitionsToReview() {
		d.reviewPartition(command, p)
	}
}

func (d *Director) silent(node clustermap.NodeID) bool {
	w := &d.nodes[node-1]
	return w.hungUp || d.now.Sub(w.heard) > silentAfter
}

// suspects reports whether accuser, in that very incarnation, says at present that it cannot work with accused.
func (d *Director) suspects(accuser, accused clustermap.Member) bool {
	w := &d.nodes[accuser.Node-1]
	return slices.Contains(w.suspects, accused) && w.incarnation == accuser.Incarnation && !d.silent(accuser.Node)
}

// NodeHealth is what only the leader knows of a node.
type NodeHealth struct {
	// Heard says that the current incarnation has reported lately.
	Heard    bool
	DiskHung bool `cbor:",omitempty"`
	Have     clustermap.Version
	Usage    *control.Usage `cbor:",omitempty"`
	// These are of its latest report.
	Level     clustermap.Level         `cbor:",omitempty"`
	Unreached []clustermap.NodeID      `cbor:",omitempty"`
	Unready   []clustermap.PartitionID `cbor:",omitempty"`
	Edges     []control.EdgeReport     `cbor:",omitempty"`
}

// Health returns that of node n at index n-1. The result may be handed out.
func (d *Director) Health(now time.Time) []NodeHealth {
	d.now = now
	health := make([]NodeHealth, len(d.nodes))
	for i, w := range d.nodes {
		health[i] = NodeHealth{Heard: w.reported && !d.silent(clustermap.NodeID(i+1)), DiskHung: w.diskHung, Have: w.have, Usage: w.usage, Unready: w.unready}
		health[i].Level, health[i].Unreached, health[i].Edges = w.level, w.unreached, w.edges
	}
	return health
}
