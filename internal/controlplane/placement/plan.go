package placement

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// Survey is all that a plan depends on. The same survey always gives the same plan.
type Survey struct {
	// Nodes holds node n at index n-1, and Partitions is indexed by ID.
	Nodes      []Node
	Partitions []Partition
	// Copies is how many replicas each partition should have. Zero stands for the least.
	Copies int
	// Home has the zones from which partitions should be led, if any.
	Home []string
}

// Node is a node as the planner sees it.
type Node struct {
	*clustermap.Node
	// Lost says that it is not expected back, so that its replicas must be rebuilt.
	Lost bool
	// Missing says that it has been silent for long enough to be replaced in a partition that is stalled.
	Missing bool
	// Unreachable marks a lost node that is running, and that some of its peers cannot work with.
	Unreachable bool
	// Disk is nil if nothing bounds what it is given.
	Disk *control.Disk
	CPU  control.CPU
}

// Partition is a partition as the planner sees it.
type Partition struct {
	Target       Target
	Bytes        int64
	OpsPerSecond int64
	// Leader is the node that leads it at present, if any does.
	Leader clustermap.NodeID
	// NeedsMemory is the least that a node must have to hold its largest sorted set.
	NeedsMemory int64
	// Steady says that it has been busy for long enough to be given roomier machines, and Rested that it may be copied for that.
	Steady, Rested bool
	// Pinned says that an operator chose its primary. Balancing leaves it alone.
	Pinned bool
	// Shortfall is how many replicas that are missing must be replaced before it serves anything.
	Shortfall int
	// Futile lists the unreachable nodes that have failed to work with every running holder of its data.
	Futile []clustermap.NodeID
	// Fallbacks lists the unreachable nodes that its primary may well work with.
	Fallbacks []clustermap.NodeID
	// Spares hold a copy although Target doesn't name them, so they cost nothing to choose.
	Spares []clustermap.NodeID
}

// Scope says how much a plan does beyond emptying lost and draining nodes, and keeping the number of copies.
type Scope uint8

const (
	// Necessary adds nothing.
	Necessary Scope = iota
	// Spread also parts replicas that share a zone, where there are zones to spare.
	Spread
	// Relief also finds room for hot partitions and large sorted sets, and clears other primaries off the hot ones' machines.
	Relief
	// Leads also evens out the primaries, which copies no data.
	Leads
	// Even also bounds the pairs of machines that share a partition, and evens out the bytes, and then the load, of all nodes.
	Even
)

// Cause is why a partition moves. A higher one is more pressing.
type Cause uint8

// A plan has the first three causes. Drain also covers a replica that leaves to spread its partition over machines or zones,
// a change in the number of copies, and a primary that goes home.
const (
	Balance Cause = iota + 1
	Drain
	Repair
	Operator
)

func (c Cause) String() string { return [...]string{"none", "balance", "drain", "repair", "move"}[c] }

// Move is one partition's part in a plan.
type Move struct {
	Partition clustermap.PartitionID
	From, To  Target
	Cause     Cause
	// Pinned is what the survey said. The move is void once that or From has changed.
	Pinned bool
	// Hot says that the plan knew of the partition's heat. A move for balance is void if that came later.
	Hot bool
}

// Plan returns at most one move for each partition, in order of ID. It leaves a
// replica on a lost or draining node only if no other node can take it.
func (s Survey) Plan(scope Scope) (moves []Move) {
	l := newLayout(s)
	if len(l.usable) == 0 {
		return nil
	}
	l.markBulky()
	l.fillDisksTo(neededFill)
	l.dropCopies()
	pairs := l.pairs
	l.evacuate()
	l.addCopies()
	if scope >= Spread && !broken.Rule("repair zones are used only when a replica moves anyway") {
		l.spreadZones()
	}
	if scope < Even {
		l.gatherRefugees(pairs)
	}
	l.findMemory(scope >= Relief)
	l.leadFromHome(Drain)
	l.spreadSenders()
	l.fillDisksTo(balancedFill)
	if scope >= Relief {
		l.findRoom()
		l.noteHeirs()
	}
	switch scope {
	case Relief:
		l.spreadLeads(l.overloaded())
	case Leads:
		l.spreadLeads(append(l.overloaded(), l.ordinary()...))
	case Even:
		l.even()
	}
	l.leadFromHome(Balance) // for the replicas that balancing has moved
	for _, it := range l.items {
		if to := it.holders.target(); !slices.Equal(to, it.Target) {
			moves = append(moves, Move{Partition: it.id, From: it.Target, To: to, Cause: max(it.cause, Balance), Pinned: it.Pinned, Hot: it.hot})
		}
	}
	return moves
}

// even shifts only backups straight after it has joined runs, since any other shift would cut
// them again. It then looks once more, so that the next plan finds nothing left to do.
func (l *layout) even() {
	l.fillNewMachines()
	for range 2 {
		l.spreadWithinPairs(anyReplica)
		l.spreadLeads(l.usable)
		if !l.fragmented() {
			return
		}
		l.joinRuns()
		l.spreadBytes(onlyBackups)
	}
}

// Unasked, the balancer acts only far outside the bounds that a plan reaches, and
// only where the amounts matter. That gap is what keeps it from oscillating.
const (
	unevenShare = 0.25
	unevenBytes = 1 << 30
	// worthwhileGain is that of evening out two nodes that differ by half of unevenShare.
	worthwhileGain = 0.005
)

// Need returns the scope that is worth planning for when nobody has asked.
func (s Survey) Need() Scope {
	l := newLayout(s)
	switch {
	case slices.ContainsFunc(l.usable, l.tooHeavy):
		return Even
	case l.leadsUneven():
		return Leads
	}
	return Relief
}

// tooHeavy leaves out h's largest partition, since moving others out of its way is not worth
// doing unasked. Nor is a node too heavy that nothing could relieve, as in a small zone.
func (l *layout) tooHeavy(h *holder) bool {
	gap := h.weight - h.largest() - l.usable[0].weight
	return gap > unevenBytes && l.share(gap) > unevenShare && l.bestShift(h, worthwhileGain, anyReplica).to != nil
}
