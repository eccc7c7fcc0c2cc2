package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Controllers that found their group may have an old map, and can learn that only from a node that has seen a
// later one. So they hold each partition as it is until they have heard the nodes that would know (R15).

// Witnesses are the processes of which one has seen a later map, if a partition has changed since the controllers' own.
type Witnesses struct {
	// All must each be heard, and a quorum of Any if it has some.
	All []clustermap.Member `cbor:"1,keyasint,omitempty"`
	Any []clustermap.Member `cbor:"2,keyasint,omitempty"`
	// ExtraQuorum is the partition's.
	ExtraQuorum uint8 `cbor:"3,keyasint,omitempty"`
	// Counted says that the [Census] is as old as the hold, as it is from Level5 on.
	Counted bool `cbor:"4,keyasint,omitempty"`
	// Replicas would together know of a forced recovery too. There are none if a rebuild has found one with a later map.
	Replicas []clustermap.NodeID `cbor:"5,keyasint,omitempty"`
}

// Doubt holds every partition at a founding, and keeps to the witnesses of one that is held already. suspect says that
// the controllers' folders show cause. Below Level5 it takes that, since no partition could then do without a witness.
func (s *State) Doubt(suspect bool) {
	counted := !takesNoCensus(s.Map.Level)
	if holdsNoPartition(s.Map.Level) || !s.Map.Created() || !suspect && (!counted || broken.Rule("R15 only a suspect founding holds partitions")) {
		return
	}
	if counted {
		s.takeCensus(suspect)
	}
	for _, p := range s.Map.Partitions {
		if s.doubts(p.ID) {
			continue
		}
		w := witnessesOf(s.Map, p)
		if w.Counted = counted; counted {
			w.Replicas = replicaNodes(p)
		}
		s.hold(p.ID, w)
	}
}

// Suspect reports whether partitions are held because the controllers' folders showed cause.
func (s *State) Suspect() bool { return len(s.Doubts) > 0 && (s.Census == nil || s.Census.Suspect) }

func (s *State) hold(id clustermap.PartitionID, w Witnesses) {
	if s.Doubts == nil {
		s.Doubts = make(map[clustermap.PartitionID]Witnesses)
	}
	s.Doubts[id] = w
	s.noteDoubt(id)
}

func replicaNodes(p *clustermap.Partition) (nodes []clustermap.NodeID) {
	for _, replica := range p.Replicas {
		nodes = append(nodes, replica.Node)
	}
	return nodes
}

// witnessesOf follows R6 and R11. An active partition changes only at its primary's request, or by a failover that the
// primary or a sealing quorum has answered. One that is failing over may have gone on under any of its replicas.
func witnessesOf(m *clustermap.Map, p *clustermap.Partition) (w Witnesses) {
	if p.Phase == clustermap.Active {
		return Witnesses{
			All:         broken.If("R15 the backups alone are witnesses", p.Backups(), p.InSync[:1]),
			Any:         broken.If("R15 the primary alone is a witness", nil, p.Backups()),
			ExtraQuorum: p.ExtraQuorum,
		}
	}
	for _, replica := range p.Replicas {
		w.All = append(w.All, m.Node(replica.Node).Member())
	}
	return w
}

func (s *State) doubts(id clustermap.PartitionID) bool {
	_, held := s.Doubts[id]
	return held
}

// noteDoubt brings a partition's failover, if it has one, into line with Doubts.
func (s *State) noteDoubt(id clustermap.PartitionID) {
	if old := s.Failovers[id]; old != nil {
		f := *old
		f.Doubted, s.Failovers[id] = s.doubts(id), &f
	}
}

func (e *edit) release(id clustermap.PartitionID) {
	counted := e.Doubts[id].Counted
	if delete(e.Doubts, id); len(e.Doubts) == 0 {
		e.Doubts = nil
		e.endCensus()
	}
	if e.noteDoubt(id); counted {
		e.reconcile(id)
	}
}

// reviewDoubts releases the held partitions whose witnesses have been heard, and holds inquests on those that can do without.
func (d *Director) reviewDoubts(command *Command) {
	if len(d.state.Doubts) == 0 {
		return
	}
	absentees := d.absentees()
	for _, p := range d.state.Map.Partitions {
		switch w, held := d.state.Doubts[p.ID]; {
		case !held:
		case len(d.awaited(w, absentees)) == 0:
			command.Vouched = append(command.Vouched, p.ID)
		case p.Phase == clustermap.Following: // it has no log of its own to ask about
			if d.canDoWithout(absentees, p) || d.isRefreshed(p) && !broken.Rule("R15 a new instant clears no doubt") {
				command.Vouched = append(command.Vouched, p.ID)
			}
		case d.canDoWithout(absentees, p):
			d.holdInquest(command, p)
		}
	}
}

// awaited returns the nodes that have yet to be heard. Witnesses that have all stopped may have been given up by a forced recovery.
func (d *Director) awaited(w Witnesses, absentees []clustermap.NodeID) []clustermap.NodeID {
	if !w.Counted {
		return d.awaitedWitnesses(w)
	}
	if w.Replicas == nil {
		return absentees
	}
	absent := slices.DeleteFunc(slices.Clone(w.Replicas), func(node clustermap.NodeID) bool { return !slices.Contains(absentees, node) })
	if (slices.ContainsFunc(w.All, d.stillRuns) || slices.ContainsFunc(w.Any, d.stillRuns)) && len(d.awaitedWitnesses(w)) == 0 {
		return nil
	}
	return absent
}

func (d *Director) stillRuns(member clustermap.Member) bool {
	return (d.state.Map.Current(member) || broken.Rule("R15 witnesses that have all restarted suffice")) && d.followsThisEra(member.Node)
}

func (d *Director) awaitedWitnesses(w Witnesses) (nodes []clustermap.NodeID) {
	needed, heard := w.All, 0
	for _, witness := range w.Any {
		heard += demerit(d.testifies(witness))
	}
	if heard <= broken.If("R15 one backup of four is a witness", 0, int(w.ExtraQuorum)) {
		needed = slices.Concat(w.All, w.Any)
	}
	for _, witness := range needed {
		if !d.testifies(witness) {
			nodes = append(nodes, witness.Node)
		}
	}
	return nodes
}

// testifies reports whether a node that knows all that witness knew has found nothing missing from the controllers' map.
func (d *Director) testifies(witness clustermap.Member) bool {
	remembers := d.state.Map.Current(witness) || d.state.Disks[witness.Node-1].holds(witness.Incarnation)
	return (remembers || broken.Rule("R15 a node on an empty disk is a witness")) && d.followsThisEra(witness.Node)
}

// followsThisEra reports whether a node has taken a map of this founding. Any other report may have been long on its way.
func (d *Director) followsThisEra(node clustermap.NodeID) bool {
	w, eras := &d.nodes[node-1], d.state.Map.Eras
	return w.reported && len(eras) > 0 && w.have >= eras[len(eras)-1].From
}

// Doubts returns the held partitions, each with the nodes that it cannot do without. The result may be handed out.
func (d *Director) Doubts() map[clustermap.PartitionID][]clustermap.NodeID {
	doubts, absentees := make(map[clustermap.PartitionID][]clustermap.NodeID, len(d.state.Doubts)), d.absentees()
	for id, w := range d.state.Doubts {
		if doubts[id] = nil; !d.canDoWithout(absentees, d.state.Map.Partitions[id]) {
			doubts[id] = d.awaited(w, absentees)
		}
	}
	return doubts
}
