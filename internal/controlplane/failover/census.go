package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A held partition can do without a witness if nearly all nodes are heard instead (R15). An acknowledged write is on
// over a quorum of machines, so one of those is then heard. It has either seen a later map, which stops the
// controllers, or it is a replica in this one. An inquest therefore asks every replica, in the set or not.

// Census lists the nodes that the controllers had when they began to hold partitions. It lasts until they hold none.
type Census struct {
	Folders []CountedFolder
	// Suspect says that most controllers' folders were seen to be empty, old or copied.
	Suspect bool `cbor:",omitempty"`
	// Rebuilt says that the map has come from the nodes.
	Rebuilt bool `cbor:",omitempty"`
	// Dormant lists the nodes that were so in the oldest map in doubt.
	Dormant []clustermap.NodeID `cbor:",omitempty"`
	// LacksRecovery says that some machine's marks show a forced recovery that the map lacks.
	LacksRecovery bool `cbor:",omitempty"`
	// Crowded lists the machines that had two members of one set in that map.
	Crowded []string `cbor:",omitempty"`
	// Places has where each node was in that map, with node n at index n-1. It is kept from Level7 on.
	Places []Place `cbor:",omitempty"`
}

// CountedFolder is the one on which a node would have learned of any map that the controllers lack.
type CountedFolder struct {
	Member clustermap.Member `cbor:"1,keyasint"`
	// Disk is anyDisk once a folder with its ID has been found rolled back.
	Disk uint64 `cbor:"2,keyasint,omitempty"`
}

// Inquest lets a held partition go on from the answers to one epoch. At is in Unix seconds.
type Inquest struct {
	Partition clustermap.PartitionID
	Epoch     clustermap.Epoch
	At        int64
}

// takeCensus keeps to the earlier folder of a node that has lost it since an earlier census.
func (s *State) takeCensus(suspect bool) {
	next := &Census{Suspect: suspect, Crowded: crowdedMachines(s.Map), Places: placesIn(s.Map)}
	counted := make(map[clustermap.NodeID]bool)
	if s.Census != nil {
		next.Suspect, next.Dormant, next.Crowded = suspect || s.Census.Suspect, s.Census.Dormant, s.Census.Crowded
		next.Rebuilt, next.LacksRecovery, next.Places = s.Census.Rebuilt, s.Census.LacksRecovery, s.Census.Places
		for _, folder := range s.Census.Folders {
			if node := folder.Member.Node; !s.keeps(folder) || s.Map.Node(node).Removed && !s.leftHeard(node) {
				next.Folders, counted[node] = append(next.Folders, folder), true
			}
		}
	}
	for _, node := range s.Map.Nodes {
		if !node.Removed && !counted[node.ID] {
			next.Folders = append(next.Folders, CountedFolder{node.Member(), s.Disks[node.ID-1].ID})
		}
		if node.Dormant && s.Census == nil {
			next.Dormant = append(next.Dormant, node.ID)
		}
	}
	s.Census = next
}

// Recall takes what a machine's marks show. After a recovery, one counted node and one that nobody here knows of may hold all writes.
func (s *State) Recall(noted clustermap.Recoveries) {
	if s.Census != nil && s.Map.Lacks(noted) && !broken.Rule("R15 marks show no recovery") {
		s.Census.LacksRecovery = true
	}
}

// keeps goes by the ID too, since the counted process may have crashed before it wrote anything.
func (s *State) keeps(folder CountedFolder) bool {
	disk := &s.Disks[folder.Member.Node-1]
	return disk.ID != anyDisk && (disk.ID == folder.Disk || broken.Rule("R15 a copied folder is the one that was counted")) || !s.Map.Current(folder.Member) && disk.holds(folder.Member.Incarnation)
}

// lostFolder is for the map, in which a census outlasts the controllers' folders.
func (s *State) lostFolder(node clustermap.NodeID) (disk uint64, lost bool) {
	if s.Census != nil {
		for _, folder := range s.Census.Folders {
			if folder.Member.Node == node && !s.keeps(folder) {
				return folder.Disk, true
			}
		}
	}
	return anyDisk, false
}

func (e *edit) endCensus() {
	e.Census = nil
	for _, node := range e.Map.Nodes {
		if node.Forgot {
			node = e.changeNode(node.ID)
			node.LostDisk, node.Forgot = anyDisk, false
		}
	}
}

// leftHeard reports whether a node has been removed after it answered the roll call.
func (s *State) leftHeard(node clustermap.NodeID) bool {
	_, absent := s.Map.RollCall.Find(node)
	return s.Map.Node(node).Removed && !absent
}

// discount must come before the start is recorded.
func (s *State) discount(node clustermap.NodeID, r control.Registration) {
	if disk := &s.Disks[node-1]; s.Census == nil || r.Disk != disk.ID || r.Durable >= disk.Durable {
		return
	}
	for i, folder := range s.Census.Folders {
		if folder.Member.Node == node && folder.Disk == r.Disk {
			s.Census.Folders[i].Disk = anyDisk
		}
	}
}

// absentees returns the counted nodes that have not taken this era's map on their counted folders.
func (d *Director) absentees() (nodes []clustermap.NodeID) {
	if d.state.Census == nil {
		return nil
	}
	for _, folder := range d.state.Census.Folders {
		if node := folder.Member.Node; !d.state.keeps(folder) || !d.followsThisEra(node) && !d.state.leftHeard(node) {
			nodes = append(nodes, node)
		}
	}
	return broken.If("R15 a census waits for dormant nodes", nodes, d.withoutDormant(nodes))
}

// canDoWithout reports whether the absentees, and the replicas that don't answer, are too few to have acknowledged a write to p.
func (d *Director) canDoWithout(absentees []clustermap.NodeID, p *clustermap.Partition) bool {
	m := d.state.Map
	if !d.state.Doubts[p.ID].Counted || d.state.Census.LacksRecovery {
		return false
	}
	// A map that shows its age may be wrong about machines and copies too, so any two nodes may hold a write. So may
	// one node and a newcomer after a forced recovery, but only if the rest of the set had stopped.
	unheard := func(node clustermap.NodeID) bool { return !d.followsThisEra(node) }
	if d.state.Census.Suspect && slices.ContainsFunc(absentees, unheard) && (len(absentees) > 1 && !broken.Rule("R15 a suspect map is trusted for machines and copies") || !slices.ContainsFunc(p.InSync, d.stillRuns)) {
		return false
	}
	borne := m.LeastQuorum(p)
	if d.state.Census.Suspect || d.state.Census.Rebuilt { // a holder may be new, and known only to the missing machines (R18)
		borne = min(borne, leastIntroducers-1)
	}
	missing := slices.Clone(absentees)
	for _, replica := range p.Replicas {
		if !d.isOnHand(p, replica.Node) && !slices.Contains(missing, replica.Node) {
			missing = append(missing, replica.Node)
		}
	}
	return d.state.Census.mostInOneSet(m, missing) <= broken.If("R15 an inquest does without one machine too many", borne+1, borne)
}

// isOnHand reports whether a replica has said where its log ends or, before p is sealed, is there to say it.
func (d *Director) isOnHand(p *clustermap.Partition, node clustermap.NodeID) bool {
	if p.Phase != clustermap.Sealing {
		return !d.silent(node)
	}
	return slices.ContainsFunc(d.state.Failovers[p.ID].Latest, answerOf(node))
}

// holdInquest takes the next step for a partition that lacks a witness, if it needs to change at all.
func (d *Director) holdInquest(command *Command, p *clustermap.Partition) {
	switch {
	case p.Phase == clustermap.Sealing && d.state.Failovers[p.ID].Floor != nil:
		command.Inquests = append(command.Inquests, Inquest{p.ID, p.Epoch, d.now.Unix()})
	case d.watch(p).setChange != nil && d.now.Sub(d.askedAt) > silentAfter:
		command.Deposals = append(command.Deposals, Deposal{Partition: p.ID, Epoch: p.Epoch, Reason: control.Unwitnessed})
	}
}

// closeInquest seals the partition again, since a missing node may have been the candidate of a later epoch, and marked that in its log.
func (e *edit) closeInquest(i Inquest) {
	p := e.partition(i.Partition)
	if p == nil || p.Epoch != i.Epoch || p.Phase != clustermap.Sealing || !e.doubts(p.ID) || len(e.Failovers[p.ID].Latest) == 0 {
		return
	}
	f := *e.Failovers[p.ID]
	f.Least = new(highest(f.Latest))
	f.BesideLeast = e.Census.beside(f.Least.From.Node, p.InSync)
	e.release(p.ID)
	epoch, dated := leap(e.Map, p.Epoch, p.Dated, i.At)
	e.seal(p.ID, epoch, f)
	e.changePartition(p.ID).Dated = dated
}
