package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Controllers that start mostly on empty or replaced folders may have an old map, and can learn that only from a
// node that has seen a later one. So they hold each partition as it is until they have heard the nodes that would know (R15).

// Witnesses are the processes of which one has seen a later map, if a partition has changed since the controllers' own.
type Witnesses struct {
	// All must each be heard, and a quorum of Any if it has some.
	All []clustermap.Member `cbor:"1,keyasint,omitempty"`
	Any []clustermap.Member `cbor:"2,keyasint,omitempty"`
	// ExtraQuorum is the partition's.
	ExtraQuorum uint8 `cbor:"3,keyasint,omitempty"`
}

// Doubt holds every partition, and keeps to the witnesses of one that is held already.
func (s *State) Doubt() {
	if s.Map.Level < clustermap.Level4 || !s.Map.Created() {
		return
	}
	if s.Doubts == nil {
		s.Doubts = make(map[clustermap.PartitionID]Witnesses)
	}
	for _, p := range s.Map.Partitions {
		if !s.doubts(p.ID) {
			s.Doubts[p.ID] = witnessesOf(s.Map, p)
			s.noteDoubt(p.ID)
		}
	}
}

// witnessesOf follows R6 and R11. An active partition changes only at its primary's request, or by a failover that the
// primary or a sealing quorum has answered. One that is failing over may have gone on under any of its replicas.
func witnessesOf(m *clustermap.Map, p *clustermap.Partition) (w Witnesses) {
	if p.Phase == clustermap.Active {
		return Witnesses{All: p.InSync[:1], Any: p.Backups(), ExtraQuorum: p.ExtraQuorum}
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
	if delete(e.Doubts, id); len(e.Doubts) == 0 {
		e.Doubts = nil
	}
	e.noteDoubt(id)
}

// vouched returns the held partitions whose witnesses have been heard.
func (d *Director) vouched() (ids []clustermap.PartitionID) {
	if len(d.state.Doubts) == 0 {
		return nil
	}
	for _, p := range d.state.Map.Partitions {
		if w, held := d.state.Doubts[p.ID]; held && len(d.awaited(w)) == 0 {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func (d *Director) awaited(w Witnesses) (nodes []clustermap.NodeID) {
	needed, heard := w.All, 0
	for _, witness := range w.Any {
		heard += demerit(d.testifies(witness))
	}
	if heard <= int(w.ExtraQuorum) {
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
	return remembers && d.followsThisEra(witness.Node)
}

// followsThisEra reports whether a node has taken a map of this founding. Any other report may have been long on its way.
func (d *Director) followsThisEra(node clustermap.NodeID) bool {
	w, eras := &d.nodes[node-1], d.state.Map.Eras
	return w.reported && len(eras) > 0 && w.have >= eras[len(eras)-1].From
}

// Doubts returns the held partitions, each with the witnesses that it lacks. The result may be handed out.
func (d *Director) Doubts() map[clustermap.PartitionID][]clustermap.NodeID {
	doubts := make(map[clustermap.PartitionID][]clustermap.NodeID, len(d.state.Doubts))
	for id, w := range d.state.Doubts {
		doubts[id] = d.awaited(w)
	}
	return doubts
}
