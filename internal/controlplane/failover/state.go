package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// State is everything that the controllers agree on. It is all in exported
// fields, so that it can be stored as it is.
type State struct {
	// Map is replaced, never changed, so it may be handed out.
	Map             *clustermap.Map
	LastIncarnation clustermap.Incarnation
	// Disks holds node n's record at index n-1.
	Disks []DiskRecord
	// Goals holds one for each partition.
	Goals     []Goal
	Balancing Balancing
	// Retiring lists the draining nodes that are to be removed.
	Retiring []clustermap.NodeID
	// RestorePins lists the partitions that are pinned only until the restore ends.
	RestorePins []clustermap.PartitionID `cbor:",omitempty"`
	// Failovers holds one for each partition that is not Active.
	Failovers map[clustermap.PartitionID]*Failover
	// Lapses holds the replicas that have left their partition's in-sync set. Its slices are replaced, never changed.
	Lapses map[clustermap.PartitionID][]clustermap.Member `cbor:",omitempty"`
	// Doubts holds the partitions that may have changed without these controllers knowing (R15).
	Doubts map[clustermap.PartitionID]Witnesses `cbor:",omitempty"`
	Census *Census                              `cbor:",omitempty"`
	// Recalled has the recoveries that the controllers' marks showed at the founding, in case the map has to be rebuilt.
	Recalled []clustermap.Recoveries `cbor:",omitempty"`
	// Newcomers holds the nodes that too few others know of (R18), each with the version that added it.
	Newcomers map[clustermap.NodeID]clustermap.Version `cbor:",omitempty"`
	// Partings holds the changes of machine that too few nodes know of (R18).
	Partings []Parting `cbor:",omitempty"`
	// Lowering, if set, is the version that lowered the number of copies, which too few nodes know of (R18).
	Lowering clustermap.Version `cbor:",omitempty"`
	// Overtaken, if set, is a map version that a node held and the controllers
	// lacked. They have lost history, so they change nothing more: they would
	// reuse versions, epochs and incarnations that already mean something else.
	// Only a rebuild or a newer folder replaces such a state.
	Overtaken    clustermap.Version
	OvertakenEra clustermap.EraID `cbor:",omitempty"`
	// Settled is a version of the map that is committed even if the last command is not; see [State.Needs].
	Settled clustermap.Version `cbor:",omitempty"`
}

// Goal is where a partition should end up. Because it is replicated, and each
// step towards it follows from the map alone, a move resumes after any crash.
type Goal struct {
	Target placement.Target `cbor:"1,keyasint"`
	// Prompt asks for the preferred node to lead as soon as it can. It is cleared when the move ends.
	Prompt bool `cbor:"2,keyasint,omitempty"`
	// Pinned says that an operator chose the preferred node, so the balancer leaves the partition alone.
	Pinned bool `cbor:"3,keyasint,omitempty"`
	// Cause and Before, the goal to which a cancellation returns, are cleared when a move ends.
	Cause  placement.Cause `cbor:"4,keyasint,omitempty"`
	Before *Goal           `cbor:"5,keyasint,omitempty"`
}

// NewState returns the state of a group that has just met.
func NewState() *State {
	return &State{Map: &clustermap.Map{}, Failovers: make(map[clustermap.PartitionID]*Failover)}
}

// Apply carries out a command, skipping the parts that events have outdated.
// All its changes to the map appear as one new version.
func (s *State) Apply(command *Command) Outcome {
	if command.Rebuilt != nil {
		*s = *command.Rebuilt
		return Outcome{}
	}
	s.settle()
	if !s.Map.History().Contains(clustermap.Stamp{Era: command.NodeEra, Version: command.NodeHas}) {
		s.Overtaken, s.OvertakenEra = command.NodeHas, command.NodeEra
	}
	if err := s.Halted(); err != nil {
		return command.refused(err)
	}
	e := &edit{State: s, before: s.Map}
	if command.Found != 0 && s.Map.Cluster == 0 {
		e.changeMap().Cluster = command.Found
	}
	if command.Founding != nil {
		e.beginEra(command.Founding)
	}
	if command.WokeAt != 0 {
		e.resumeEra(command.WokeAt, command.Taken)
	}
	if command.Level > s.Map.Level {
		e.changeMap().Level = command.Level
	}
	if command.Clock != nil {
		m := e.changeMap()
		m.Clock = m.Clock.After(*command.Clock, m.Version)
	}
	s.Balancing.Done = max(s.Balancing.Done, command.Balanced)
	// Marks precede registrations, which are judged by them.
	each(command.Marks, e.recordMark)
	each(command.Present, e.markPresent)
	each(command.Introduced, e.introduce) // before a node can wake, and be a newcomer anew
	e.confirmLowering(command.Lowering)
	each(command.Liveness, e.markLiveness)
	each(command.Stopping, e.markStopping)
	each(command.Barrings, e.bar)
	var outcome Outcome
	for _, registration := range command.Registrations {
		member, err := e.register(registration)
		outcome.Admissions = append(outcome.Admissions, Admission{Boot: registration.Boot, Member: member, Err: err})
	}
	each(command.Vouched, e.release)
	if command.Standby != nil {
		e.noteStandbyNews(command.Standby)
	}
	each(command.Dormant, e.markDormant)
	each(command.SetChanges, e.changeSet)
	each(command.Deposals, e.depose)
	each(command.Tallies, e.tally)
	each(command.Inquests, e.closeInquest)
	each(command.Handovers, e.handOver)
	each(command.Moves, e.startMove)
	each(command.Reachable, e.welcomeBack)
	each(command.Edges, e.changeEdges)
	if command.Order != nil {
		outcome.OrderErr = e.obey(command.Order, command.OrderedAt)
	}
	e.endPromotion()
	e.reconcileChanged()
	e.retire()
	outcome.Endings = e.endings
	return outcome
}

func each[T any](items []T, do func(T)) {
	for _, item := range items {
		do(item)
	}
}

// edit is one command being applied. It copies each part of the map the first time that it changes.
type edit struct {
	*State
	before  *clustermap.Map
	endings []Ending
}

func (e *edit) changeMap() *clustermap.Map {
	if e.Map == e.before {
		next := *e.before
		next.Version++
		next.Nodes, next.Partitions = slices.Clone(next.Nodes), slices.Clone(next.Partitions)
		e.Map = &next
	}
	return e.Map
}

func (e *edit) changeNode(id clustermap.NodeID) *clustermap.Node {
	m := e.changeMap()
	node := *m.Nodes[id-1]
	node.Changed, m.Nodes[id-1] = m.Version, &node
	return &node
}

// changePartition returns a copy whose slices are still shared: replace them, don't write to them.
func (e *edit) changePartition(id clustermap.PartitionID) *clustermap.Partition {
	m := e.changeMap()
	p := *m.Partitions[id]
	p.Changed, m.Partitions[id] = m.Version, &p
	return &p
}

// partition returns nil for an ID that the cluster lacks.
func (s *State) partition(id clustermap.PartitionID) *clustermap.Partition {
	if int(id) >= len(s.Map.Partitions) {
		return nil
	}
	return s.Map.Partitions[id]
}
