package failover

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Policy says how patient the director is with nodes that come and go.
type Policy struct {
	// DownAfter is the silence after which a node is marked down.
	DownAfter time.Duration
	// RepairAfter is how long it may be silent, or out of its peers' reach, before its replicas are rebuilt elsewhere.
	RepairAfter time.Duration
	// Settle is how long a plan waits for more nodes to join, or to report their sizes.
	Settle time.Duration
	// MovesPerNode is how many moves a node takes part in at a time, in each lane.
	MovesPerNode int64
	// KeepEdges is how long a slot keeps edges that its load no longer calls for.
	KeepEdges time.Duration
	// FedEdges is how many of a slot's edges pull its changes from the primary, in the packets of their updates. Those feed
	// the rest, which spares the primary bytes, but costs more packets and a round trip. See journal/pulls.md.
	FedEdges int
}

// DefaultPolicy returns the values that controllers run with.
func DefaultPolicy() Policy {
	return Policy{DownAfter: downAfter, RepairAfter: time.Minute, Settle: 3 * time.Second, MovesPerNode: movesPerNode, KeepEdges: 10 * time.Minute, FedEdges: 32}
}

const (
	steerInterval    = 100 * time.Millisecond
	planPollInterval = 20 * time.Millisecond
	// surveyInterval is how often the steward looks for work that no event has announced.
	surveyInterval = 10 * time.Second
)

// steward is the part of the director that plans moves, and starts them a few at a time.
type steward struct {
	since time.Time // when this controller began to lead
	sizes []size    // by partition

	outages   map[link]*outage
	trouble   map[link]time.Duration // the levels of the links' leaky buckets, as of troubleAt
	troubleAt time.Time
	monitors  map[clustermap.Member][]clustermap.Member
	stalled   []clustermap.PartitionID // in order
	standings []nodeStanding
	restarts  []restarts // by node, as standings are
	joinedAt  time.Time  // when a node last began to work, or changed its place
	massSince time.Time  // zero unless too many nodes are down

	// queue is what is left of the plan, most pressing first, and basis is what it was made for.
	queue      []placement.Move
	basis      planBasis
	planned    chan []placement.Move // brings the queue's replacement; nil unless one is being made
	stale      bool
	stranded   []clustermap.PartitionID // have a replica that must go, for which the plan found no place
	wishes     map[wish]time.Time       // since when every plan has had each
	waiting    string
	nextSteer  time.Time
	nextSurvey time.Time
}

type planBasis struct {
	Balancing
	copies                int
	home                  string // its zones
	maySpread, mayBalance bool
	// informed says that the leader has led for long enough to know which partitions are hot.
	informed bool
}

// steer keeps the plan current, and adds to command the moves that may start.
func (d *Director) steer(command *Command) {
	d.nextSteer = d.now.Add(steerInterval)
	if len(d.state.Goals) == 0 || !d.measured() {
		return
	}
	command.Reachable = d.reviewStandings()
	command.Deposals = d.deposeUnreachable()
	d.reviewMonitors()
	d.reviewStalls()
	d.waiting = d.obstacleToBalance()
	basis := planBasis{
		Balancing: d.state.Balancing, copies: d.state.Map.Copies(), home: strings.Join(d.state.Map.Home, ","),
		maySpread: d.joinsSettled() && !d.inMassFailure(), mayBalance: d.waiting == "" && !d.state.Balancing.Paused,
		informed: d.now.Sub(d.since) >= surveyInterval,
	}
	if !d.keepPlanCurrent(basis) {
		d.nextSteer = d.now.Add(planPollInterval)
		return
	}
	command.Moves = d.dispatch()
	if len(command.Moves) == 0 {
		command.Moves = d.settleHot()
	}
	if basis.mayBalance && basis.Asked > basis.Done && len(d.queue)+len(command.Moves) == 0 && !d.balancing() {
		command.Balanced = basis.Asked
	}
}

// measured reports whether a new leader has heard the partitions' sizes, or has waited long enough.
func (d *Director) measured() bool {
	return d.now.Sub(d.since) >= d.Policy.Settle || !slices.ContainsFunc(d.nodes, func(w nodeWatch) bool { return w.usage == nil })
}

// keepPlanCurrent reports whether the queue may be acted on. One plan is made at a
// time, so one that events have overtaken is waited for, and then made again.
func (d *Director) keepPlanCurrent(basis planBasis) bool {
	if !d.collectPlan() {
		return false
	}
	if d.stale || basis != d.basis || !d.now.Before(d.nextSurvey) {
		d.basis, d.stale = basis, false
		d.startPlan()
	}
	return d.collectPlan()
}

func (d *Director) startPlan() {
	survey, basis, planned := d.survey(), d.basis, make(chan []placement.Move, 1)
	d.planned = planned
	work := func() { planned <- survey.Plan(basis.scope(survey)) }
	if d.Background == nil {
		work()
	} else {
		d.Background(work)
	}
}

// collectPlan returns false while a plan is being made.
func (d *Director) collectPlan() bool {
	if d.planned == nil {
		return true
	}
	select {
	case d.queue = <-d.planned:
	default:
		return false
	}
	d.planned, d.nextSurvey = nil, d.now.Add(surveyInterval)
	d.holdBackUnconfirmed()
	slices.SortStableFunc(d.queue, func(a, b placement.Move) int {
		return cmp.Or(cmp.Compare(b.Cause, a.Cause), cmp.Compare(d.copies(a.Partition), d.copies(b.Partition)))
	})
	d.stranded = d.findStranded()
	return true
}

func (d *Director) findStranded() (stranded []clustermap.PartitionID) {
	if broken.Rule("repair nothing says that there is no room") {
		return nil
	}
	planned := make(map[clustermap.PartitionID]placement.Target, len(d.queue))
	for _, move := range d.queue {
		planned[move.Partition] = move.To
	}
	mustGo := func(node clustermap.NodeID) bool {
		return d.standings[node-1].givenUp() || d.standings[node-1].standing == draining
	}
	for _, p := range d.state.Map.Partitions {
		target, moves := planned[p.ID]
		if !moves {
			target = d.state.Goals[p.ID].Target
		}
		if slices.ContainsFunc(target, mustGo) || target.Check(d.state.Map) != nil || len(target) < d.state.Map.Copies() {
			stranded = append(stranded, p.ID)
		}
	}
	return stranded
}

// askedFor reports whether a round of balancing is due, and may run.
func (b planBasis) askedFor() bool { return b.mayBalance && b.Asked != b.Done }

func (b planBasis) scope(survey placement.Survey) placement.Scope {
	switch {
	case !b.maySpread:
		return placement.Necessary
	case b.Paused:
		return placement.Spread
	case b.askedFor():
		return placement.Even
	case b.mayBalance && b.informed:
		return survey.Need()
	}
	return placement.Relief
}

func (d *Director) survey() placement.Survey {
	m := d.state.Map
	survey := placement.Survey{Nodes: make([]placement.Node, len(m.Nodes)), Partitions: make([]placement.Partition, len(m.Partitions))}
	survey.Copies, survey.Home = m.Copies(), m.Home
	for i, node := range m.Nodes {
		survey.Nodes[i] = placement.Node{Node: node, Lost: d.standings[i].givenUp(), Unreachable: d.standings[i].standing == unreachable, CPU: d.nodes[i].cpu}
		survey.Nodes[i].Missing = len(d.stalled) > 0 && d.missing(node)
		survey.Nodes[i].Disk = &control.Disk{Device: ^uint64(i)} // it is given nothing until it has said how much it can take
		if usage := d.nodes[i].usage; usage != nil {
			survey.Nodes[i].Disk = &usage.Disk
		}
	}
	for i, p := range m.Partitions {
		goal := d.state.Goals[i]
		s := &d.sizes[i]
		partition := placement.Partition{
			Target: goal.Target, Pinned: goal.Pinned, Leader: p.Leader.Node,
			Bytes: s.bytes, OpsPerSecond: s.ops, NeedsMemory: s.needsMemory,
			Steady: s.steady() && goal.Before == nil, Rested: d.now.Sub(s.copiedAt) >= roomPause,
		}
		for _, replica := range p.Replicas {
			if replica.Leaving {
				partition.Spares = append(partition.Spares, replica.Node)
			}
		}
		partition.Futile, partition.Fallbacks = d.futileFor(p), d.fallbacksFor(p)
		survey.Partitions[i] = partition
	}
	for _, id := range d.stalled {
		survey.Partitions[id].Shortfall = d.shortfall(m.Partitions[id])
	}
	return survey
}

// copies counts a partition's replicas that are in sync and up.
func (d *Director) copies(id clustermap.PartitionID) (copies int) {
	m := d.state.Map
	for _, member := range m.Partitions[id].InSync {
		copies += demerit(m.Current(member) && !d.missing(m.Node(member.Node)))
	}
	return copies
}

func (d *Director) balancing() bool {
	return slices.ContainsFunc(d.state.Goals, func(goal Goal) bool { return goal.Cause == placement.Balance || goal.Cause == placement.Drain })
}

// Outlook is what only the leader knows of moves.
type Outlook struct {
	Balancing Balancing
	// Queue holds the moves that have yet to start.
	Queue []placement.Move
	// Bytes holds each partition's size.
	Bytes []int64
	// NeedsMemory holds the least --memory for each partition's largest sorted set.
	NeedsMemory []int64
	// Waiting says what is being held back, and why.
	Waiting string `cbor:",omitempty"`
	// MassFailure says that most repairs are held back, since so many nodes are down.
	MassFailure bool `cbor:",omitempty"`
	// Stranded lists the partitions with a replica that must move, and has nowhere to go.
	Stranded []clustermap.PartitionID `cbor:",omitempty"`
	// BrokenLinks lists the pairs of running nodes that can't work together, and Unreachable the nodes that are avoided for it.
	BrokenLinks [][2]clustermap.NodeID `cbor:",omitempty"`
	Unreachable []clustermap.NodeID    `cbor:",omitempty"`
}

// Outlook may be handed out.
func (d *Director) Outlook() *Outlook {
	outlook := &Outlook{Balancing: d.state.Balancing, Queue: slices.Clone(d.queue), Waiting: d.waiting, Bytes: make([]int64, len(d.sizes))}
	outlook.MassFailure, outlook.Stranded, outlook.BrokenLinks = d.inMassFailure(), d.stranded, d.brokenLinks()
	for i, s := range d.standings {
		if s.standing == unreachable {
			outlook.Unreachable = append(outlook.Unreachable, clustermap.NodeID(i+1))
		}
	}
	for i, s := range d.sizes {
		outlook.Bytes[i], outlook.NeedsMemory = s.bytes, append(outlook.NeedsMemory, s.needsMemory)
	}
	return outlook
}
