package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file has what the controllers of a standby replicate while it follows. instants.go decides it.

// StandbyNews is a command's part about the other cluster of a pair.
type StandbyNews struct {
	Source *SourceMap `cbor:",omitempty"`
	// Instant is a cut that a majority of each partition's replicas holds (S3).
	Instant *clustermap.Cut `cbor:",omitempty"`
	Horizon clustermap.Ends `cbor:",omitempty"`
	Upkeep  []Upkeep        `cbor:",omitempty"`
	// Told is an old source that now knows of its replacement.
	Told clustermap.ClusterID `cbor:",omitempty"`
	// WentBack is as [clustermap.Source] has it. Archived says that a promoted cluster has got an archive. Both need Level7.
	WentBack bool `cbor:",omitempty"`
	Archived bool `cbor:",omitempty"`
}

// Upkeep does for one partition what its leader would.
type Upkeep struct {
	Partition clustermap.PartitionID `cbor:"1,keyasint,omitempty"`
	// InSync, if set, replaces the set. Arrived says that it is the whole target, and that most of it holds the instant.
	InSync  []clustermap.Member `cbor:"2,keyasint,omitempty"`
	Arrived bool                `cbor:"3,keyasint,omitempty"`
	// Discard lists the replicas that are to be deleted, and Discarded those that have been.
	Discard   []clustermap.NodeID `cbor:"4,keyasint,omitempty"`
	Discarded []clustermap.NodeID `cbor:"5,keyasint,omitempty"`
}

func (e *edit) noteStandbyNews(news *StandbyNews) {
	each(news.Upkeep, e.keepUp)
	if news.Told != 0 {
		standby := e.changeStandby()
		standby.Untold = without(standby.Untold, news.Told)
	}
	if news.Archived {
		e.changeStandby().Promotion.LacksArchive = false
	}
	if e.Map.Standby.Role != clustermap.Follows {
		return
	}
	if news.WentBack {
		source := *e.Map.Standby.Source
		source.WentBack, e.changeStandby().Source = true, &source
		return
	}
	if news.Source != nil {
		e.adopt(news.Source)
	}
	if news.Instant != nil && isOnward(e.Map, news.Instant.Ends) {
		standby := e.changeStandby()
		standby.Instant, standby.Horizon = news.Instant, nil
	}
	if news.Horizon != nil && isOnward(e.Map, news.Horizon) {
		e.changeStandby().Horizon = news.Horizon
	}
}

// isOnward reports whether a cut includes all that replicas may have been let apply.
func isOnward(m *clustermap.Map, ends clustermap.Ends) bool {
	standby := &m.Standby
	for p, end := range ends {
		if standby.Instant != nil && end.Less(standby.Instant.Ends[p]) || standby.Horizon != nil && end.Less(standby.Horizon[p]) {
			return false
		}
	}
	return true
}

func (e *edit) keepUp(u Upkeep) {
	for _, node := range u.Discarded {
		// A process that has registered meanwhile may be on another folder.
		if e.Map.Node(node).Incarnation == e.before.Node(node).Incarnation {
			e.setDiscard(u.Partition, node, false)
		}
	}
	for _, node := range u.Discard {
		e.setDiscard(u.Partition, node, true)
	}
	if u.InSync == nil {
		return
	}
	p := e.changePartition(u.Partition)
	p.InSync, p.ExtraQuorum = u.InSync, uint8(e.quorumWith(p, u.InSync)-1)
	if u.Arrived {
		p.Replicas = slices.DeleteFunc(slices.Clone(p.Replicas), func(r clustermap.Replica) bool { return r.Leaving })
	}
}

// quorumWith returns a Following partition's quorum with some set. It falls once enough nodes know that it may (R18), and rises when all copies keep up.
func (s *State) quorumWith(p *clustermap.Partition, set []clustermap.Member) int {
	switch {
	case s.Lowering != 0:
		return p.Quorum()
	case len(set) >= s.Map.Copies():
		return s.Map.Quorum()
	}
	return s.Map.LeastQuorum(p)
}

// setDiscard also renames the copy, so that nothing that the node has said of the old one counts.
func (e *edit) setDiscard(id clustermap.PartitionID, node clustermap.NodeID, discard bool) {
	p := e.changePartition(id)
	p.Replicas = slices.Clone(p.Replicas)
	for i := range p.Replicas {
		if replica := &p.Replicas[i]; replica.Node == node {
			replica.Discard, replica.Discarded, replica.Since = discard, !discard, p.Changed
		}
	}
}

// discardOldFolder is for a node that starts on a folder from before a discard. A log notes a map before any entry that is pulled under it.
func (e *edit) discardOldFolder(node clustermap.NodeID, r control.Registration) {
	known := r.Stamp().Version
	if known == 0 || broken.Rule("S2 an old folder keeps its own entries") {
		return
	}
	for _, p := range e.Map.Partitions {
		if replica, assigned := p.Replica(node); assigned && (known < e.Map.Standby.Emptied || replica.Discarded && known < replica.Since) {
			e.setDiscard(p.ID, node, true)
		}
	}
}

// rebuildFollowing undoes a rebuild's seal. Nodes save each instant before they act on it, so the newest map has the last that counts.
func (s *State) rebuildFollowing(saved *clustermap.Partition) {
	p := s.Map.Partitions[saved.ID]
	p.Phase, p.InSync, p.Former = clustermap.Following, saved.InSync, nil
	for i := len(saved.Replicas); i < len(p.Replicas); i++ {
		p.Replicas[i].Discard = true // nothing says what such a copy holds
	}
	delete(s.Failovers, p.ID)
}
