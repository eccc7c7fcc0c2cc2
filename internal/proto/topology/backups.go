package topology

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// backupList has nodes in the order of their IDs, and then zeros.
type backupList [clustermap.MostCopies - 1]clustermap.NodeID

// WithBackups returns the same view, except that Slots and Shards list each range's backups as its replicas.
func (v *View) WithBackups() *View { return v.withBackups() }

// readableBackups returns those of a partition's backups that may answer reads.
func (v *View) readableBackups(partition *clustermap.Partition, owner clustermap.NodeID) (list backupList) {
	if v.layout.Settings().Level < clustermap.Level4 {
		return list
	}
	var ids []clustermap.NodeID
	for _, member := range partition.Backups() {
		s := &v.shards[member.Node-1]
		if isGone := s.hidden || s.Down || s.Removed || s.Stopping; !isGone && member.Node != owner {
			ids = append(ids, member.Node)
		}
	}
	slices.Sort(ids) // so that more neighbours form one range
	copy(list[:], ids)
	return list
}

// nodes returns a range's owner, and then its listed backups.
func (r slotRange) nodes() []clustermap.NodeID {
	return slices.DeleteFunc(append([]clustermap.NodeID{r.owner}, r.backups[:]...), func(id clustermap.NodeID) bool { return id == 0 })
}

// A group is what Redis Cluster calls a shard: ranges that have the same nodes.
type group struct {
	nodes  []clustermap.NodeID
	ranges []slotRange
}

// groups returns at least one for each listed node.
func (v *View) groups() (groups []group) {
	for _, s := range v.listed() {
		places := map[backupList]int{}
		for _, r := range s.ranges {
			place, known := places[r.backups]
			if !known {
				place, places[r.backups] = len(groups), len(groups)
				groups = append(groups, group{nodes: r.nodes()})
			}
			groups[place].ranges = append(groups[place].ranges, r)
		}
		if len(s.ranges) == 0 {
			groups = append(groups, group{nodes: []clustermap.NodeID{s.ID}})
		}
	}
	return groups
}
