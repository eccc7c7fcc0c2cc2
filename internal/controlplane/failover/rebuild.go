package failover

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// A state is rebuilt from the newest map that any node has, which may be a little old. So nothing is
// taken from it on trust. Every partition is sealed, with a set of all the nodes that hold any of it. The
// set names an incarnation that no process has, so only answers from all of them suffice (R6), and the
// highest of those holds every committed entry. From there on it is an ordinary failover.
//
// rebuildGap is added to versions, incarnations and epochs, to pass any that were used and not saved.
const rebuildGap = 1_000_000

// incarnationGap differs from one rebuild to the next. An earlier one may have started from the same
// offers, and be known only to a process that it admitted, whose incarnation no other may get (R2).
func incarnationGap(era clustermap.EraID, version clustermap.Version) clustermap.Incarnation {
	const choices = 1 << 40
	return rebuildGap + clustermap.Incarnation((uint64(era)+uint64(version))%choices)
}

// rebuild returns a state for base's cluster. offers has one for each name at most.
func rebuild(base *clustermap.Map, offers []*control.Offer, after clustermap.Version, founding Founding, unixSeconds int64) *State {
	m := *base
	m.Version = max(m.Version, after)
	for _, offer := range offers {
		m.Version = max(m.Version, offer.Stamp.Version)
	}
	m.Eras, m.Controllers = leapVersions(base, m.Version, founding.Era, unixSeconds), founding.Controllers
	m.Version = m.Eras[1].From
	m.Nodes, m.Partitions = nil, nil
	if !hasNoUsers(m.Level) { // they replace any that a node has from another history
		m.Users.Changed = m.Version
	}
	if m.Standby.Changed != 0 {
		m.Standby.Changed = m.Version
	}

	s := NewState()
	s.Map = &m
	s.rebuildNodes(base, offers, incarnationGap(founding.Era, m.Version))
	callRoll(s.Map, s.LastIncarnation)
	holders, epochs := make([][]clustermap.NodeID, len(base.Partitions)), make([]clustermap.Epoch, len(base.Partitions))
	onOwnFolder := make(map[clustermap.NodeID]bool)
	for _, offer := range offers {
		node := m.NodeNamed(offer.Registration.Name)
		if node == nil {
			continue
		}
		onOwnFolder[node.ID] = offer.Registration.Disk == node.Disk
		for _, held := range offer.Copies {
			if id := held.Partition; int(id) < len(holders) {
				holders[id], epochs[id] = append(holders[id], node.ID), max(epochs[id], held.Epoch)
			}
		}
	}
	for id, p := range base.Partitions {
		// A replica may have joined the set since base was saved, and one that is missing or emptied can't say so.
		for _, replica := range p.Replicas {
			if !onOwnFolder[replica.Node] {
				holders[id] = append(holders[id], replica.Node)
			}
		}
		epoch, dated := leap(base, max(p.Epoch, epochs[id]), p.Dated, unixSeconds)
		s.rebuildPartition(p, holders[id], epoch)
		m.Partitions[id].Dated = dated
		m.Partitions[id].ExtraQuorum = uint8(base.LeastQuorum(p) - 1) // it may have fallen since base was saved
		if broken.Rule("a rebuild trusts the saved quorum") {
			m.Partitions[id].ExtraQuorum = p.ExtraQuorum
		}
		if broken.Rule("a rebuild forgets the quorum") {
			m.Partitions[id].ExtraQuorum = 0
		}
		s.Failovers[p.ID].Saved = savedSet(base, p)
		if p.Phase == clustermap.Following {
			s.rebuildFollowing(p)
		}
	}
	if !takesNoCensus(m.Level) {
		s.doubtBase(base, offers)
	}
	return s
}

// doubtBase holds every partition (R15). Since base was saved, it may have gone on to nodes that have lost their folders too.
func (s *State) doubtBase(base *clustermap.Map, offers []*control.Offer) {
	if broken.Rule("R15 a rebuild holds nothing") {
		return
	}
	s.Census = &Census{Rebuilt: true, Crowded: crowdedMachines(base), Places: placesIn(base)}
	for _, node := range base.Nodes {
		folder := CountedFolder{node.Member(), node.Disk}
		if node.Forgot {
			folder = CountedFolder{clustermap.Member{Node: node.ID}, node.LostDisk}
		}
		if !node.Removed {
			s.Census.Folders = append(s.Census.Folders, folder)
		}
	}
	sawNoMore := make(map[*clustermap.Node]bool)
	for _, offer := range offers {
		s.Recall(offer.Registration.Recoveries)
		sawNoMore[base.NodeNamed(offer.Registration.Name)] = base.History().Contains(offer.Stamp)
	}
	for _, p := range base.Partitions {
		w := Witnesses{Counted: true, Replicas: replicaNodes(p)}
		if slices.ContainsFunc(w.Replicas, func(node clustermap.NodeID) bool { return !sawNoMore[base.Node(node)] }) {
			w.Replicas = nil
		}
		s.hold(p.ID, w)
	}
}

// rebuildNodes leaves LastIncarnation as the one that the sets are to name.
func (s *State) rebuildNodes(base *clustermap.Map, offers []*control.Offer, gap clustermap.Incarnation) {
	m := s.Map
	for _, old := range base.Nodes {
		node := *old
		node.Dormant = false // it may have woken since base was saved
		m.Nodes, s.LastIncarnation = append(m.Nodes, &node), max(s.LastIncarnation, node.Incarnation)
	}
	for _, offer := range offers {
		s.LastIncarnation = max(s.LastIncarnation, offer.Running.Incarnation)
		// Only a map that parts from base can have given data to a node that base lacks.
		if r := offer.Registration; m.NodeNamed(r.Name) == nil && len(offer.Copies) > 0 && !base.History().Contains(offer.Stamp) {
			m.Nodes = append(m.Nodes, &clustermap.Node{
				ID: clustermap.NodeID(len(m.Nodes) + 1), Name: r.Name, Machine: r.Machine, Zone: r.Zone, Memory: r.Memory, Level: r.Level, Down: true,
			})
		}
	}
	s.LastIncarnation += gap
	holds := []clustermap.Incarnation{s.LastIncarnation}
	// Another history may have given the same incarnations to other processes.
	offersOfHistory := slices.DeleteFunc(slices.Clone(offers), func(offer *control.Offer) bool { return !base.History().Contains(offer.Stamp) })
	for _, node := range m.Nodes {
		node.Changed = m.Version
		// The records of the folders are gone, so any whose log has noted a map is taken at its word.
		disk := DiskRecord{Earlier: []Run{{ID: anyDisk, From: 1, Until: m.Version, Holds: holds}}}
		for _, offer := range offers {
			if m.NodeNamed(offer.Registration.Name) != node {
				continue
			}
			if isStrayOfAnotherHistory(base, node, offer) {
				disk.Earlier = append(disk.Earlier, Run{ID: offer.Registration.Disk, From: 1, Until: m.Version})
			}
			if r := offer.Registration; stoppedAtCreation(base, node, r) && !broken.Rule("R7 a rebuild takes a log that has noted no map for empty") {
				disk.Earlier = append(disk.Earlier, Run{ID: r.Disk, Until: 1, Holds: slices.Concat(r.Holds, holds)})
			}
			// The folder is held to what its peers have heard of it, like one whose record was not lost.
			if r, reached := offer.Registration, reachedByPeers(node.Member(), offersOfHistory); offer.Running.Node == 0 && r.Disk == node.Disk && r.Durable < reached {
				disk.Earlier = append(disk.Earlier, Run{ID: r.Disk, Durable: reached, From: 1, Until: m.Version, Holds: slices.Concat(node.Holds, holds)})
			}
			if offer.Running == node.Member() && !base.History().Contains(offer.Welcomed) {
				// Controllers on old folders gave it a number that base gives to another process, so it must start again (R2).
				node.Incarnation = s.LastIncarnation - 1
			}
			if offer.Running == node.Member() {
				node.Admitted = offer.Welcomed.Era
			}
			disk.Run = Run{ID: offer.Registration.Disk, From: m.Version, Holds: []clustermap.Incarnation{node.Incarnation}}
			if offer.Running == node.Member() && offer.Stamp.Version != 0 {
				disk.Holds = slices.Concat(node.Holds, disk.Holds, holds)
			}
		}
		s.Disks = append(s.Disks, disk)
	}
}

// stoppedAtCreation reports whether a node saved the first map, and stopped before its log noted that. No later set can name such a process (R7).
func stoppedAtCreation(base *clustermap.Map, node *clustermap.Node, r control.Registration) bool {
	return r.Disk == node.Disk && r.Seen == 0 && r.Saved.Version != 0 && slices.ContainsFunc(base.Partitions, func(p *clustermap.Partition) bool {
		replica, _ := p.Replica(node.ID)
		return replica.Since == p.Changed && slices.Contains(p.InSync, node.Member())
	})
}

// isStrayOfAnotherHistory reports whether controllers on old folders have admitted another folder than base has for the
// node. Its word is worth nothing, since base may give the incarnations that it lists to other processes.
func isStrayOfAnotherHistory(base *clustermap.Map, node *clustermap.Node, offer *control.Offer) bool {
	history := base.History()
	return offer.Registration.Disk != node.Disk && (!history.Contains(offer.Registration.Saved) || !history.Contains(offer.Welcomed))
}

func (s *State) rebuildPartition(old *clustermap.Partition, holders []clustermap.NodeID, epoch clustermap.Epoch) {
	m := s.Map
	p := &clustermap.Partition{ID: old.ID, Changed: m.Version, Epoch: epoch, Phase: clustermap.Sealing, Replicas: slices.Clone(old.Replicas)}
	var asked []clustermap.NodeID
	for _, member := range old.InSync {
		asked = append(asked, member.Node)
	}
	p.Former = old.LastServed()
	for _, node := range broken.If("controllers a rebuild trusts the saved map's set", asked, append(asked, holders...)) {
		if !holdsNode(p.InSync, node) {
			p.InSync = append(p.InSync, clustermap.Member{Node: node, Incarnation: s.LastIncarnation})
		}
		if _, assigned := p.Replica(node); !assigned {
			p.Replicas = append(p.Replicas, clustermap.Replica{Node: node, Since: m.Version, Leaving: true})
		}
	}
	var goal Goal
	for _, replica := range p.Replicas {
		if !replica.Leaving {
			goal.Target = append(goal.Target, replica.Node)
		}
	}
	m.Partitions, s.Goals = append(m.Partitions, p), append(s.Goals, goal)
	s.Failovers[p.ID] = &Failover{Successor: cmp.Or(old.Leader.Node, old.Primary().Node), Rebuilt: true}
}

// SavedSet lets a node that was being refilled when a rebuild's map was saved show that it has since caught up.
type SavedSet struct {
	// Later is the first epoch after those in which the partition's last set served.
	Later clustermap.Epoch
	// Restarted has the map's processes of that set's nodes, where they are not those that it names.
	Restarted []clustermap.Member
}

func savedSet(base *clustermap.Map, p *clustermap.Partition) *SavedSet {
	saved := &SavedSet{Later: p.Epoch}
	if p.Phase == clustermap.Active {
		saved.Later++
	}
	for _, member := range p.LastServed() {
		if !base.Current(member) {
			saved.Restarted = append(saved.Restarted, base.Node(member.Node).Member())
		}
	}
	if len(saved.Restarted) == 0 {
		return nil
	}
	return saved
}

// refilled reports whether a log has all that its node ever acknowledged. One that reaches a later epoch has what
// the last set committed (R8, R9), and a folder that holds the map's process has lost nothing since.
func (s *State) refilled(p *clustermap.Partition, node clustermap.NodeID, end clustermap.Position) bool {
	saved := s.Failovers[p.ID].Saved
	return saved != nil && (end.Epoch >= saved.Later || broken.Rule("R7 a log of any epoch shows a folder to be refilled")) && slices.ContainsFunc(saved.Restarted, func(process clustermap.Member) bool {
		return process.Node == node && s.Disks[node-1].holds(process.Incarnation)
	})
}
