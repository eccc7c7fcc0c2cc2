package topology

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// replicaList has the nodes whose read ports are listed for a range, in the order of their IDs, and then zeros.
type replicaList [clustermap.MostCopies - 1]clustermap.NodeID

// WithBackups returns the same view, except that Slots and Shards list each range's backups as its replicas.
func (v *View) WithBackups() *View { return v.withBackups() }

// replicasOf returns the backups that may answer a partition's reads, if the view lists those and there are any.
// Otherwise it returns the owner itself, since phpredis can't read from a primary that has no replica.
func (v *View) replicasOf(partition *clustermap.Partition, owner clustermap.NodeID) (list replicaList) {
	var ids []clustermap.NodeID
	for _, member := range partition.Backups() {
		s := &v.shards[member.Node-1]
		if isGone := s.hidden || s.Down || s.Removed || s.Stopping; v.listsBackups && !isGone && member.Node != owner && s.readPort != 0 {
			ids = append(ids, member.Node)
		}
	}
	if len(ids) == 0 && v.shards[owner-1].readPort != 0 {
		ids = append(ids, owner)
	}
	slices.Sort(ids) // so that more neighbours form one range
	copy(list[:], ids)
	return list
}

// evenReplicas shortens the lists of each owner's ranges to the shortest that has any replica. In Redis Cluster they are
// all one list, so redis-py counts its turns for each primary, and would index a short list by its place in a long one.
func (v *View) evenReplicas(ranges []slotRange) {
	fewest := slices.Repeat([]int{len(replicaList{})}, len(v.shards))
	for _, r := range ranges {
		if count := len(r.replicas.ids()); count > 0 {
			fewest[r.owner-1] = min(fewest[r.owner-1], count)
		}
	}
	for i := range ranges {
		clear(ranges[i].replicas[fewest[ranges[i].owner-1]:])
	}
}

func (l replicaList) ids() []clustermap.NodeID {
	return slices.DeleteFunc(l[:], func(id clustermap.NodeID) bool { return id == 0 })
}

// A group is what Redis Cluster calls a shard: ranges that have the same primary and replicas.
type group struct {
	owner    clustermap.NodeID
	replicas replicaList
	ranges   []slotRange
}

// groups returns at least one for each listed node.
func (v *View) groups() (groups []group) {
	for _, s := range v.listed() {
		places := map[replicaList]int{}
		for _, r := range s.ranges {
			place, known := places[r.replicas]
			if !known {
				place, places[r.replicas] = len(groups), len(groups)
				groups = append(groups, group{owner: s.ID, replicas: r.replicas})
			}
			groups[place].ranges = append(groups[place].ranges, r)
		}
		if len(s.ranges) == 0 {
			groups = append(groups, group{owner: s.ID})
		}
	}
	return groups
}
