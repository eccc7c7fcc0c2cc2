package failover

import "lanternfall.example/tallow/internal/proto/clustermap"

// nextLevel returns the feature level to raise the cluster to, or zero.
func (d *Director) nextLevel() clustermap.Level {
	if len(d.state.Map.Partitions) == 0 {
		return d.levelUpTo(0) // the nodes have yet to come
	}
	return d.levelUpTo(d.ControllersLevel)
}

// LevelFor returns the feature level to raise the cluster to with an order, or zero. A new cluster has it before any partition serves.
func (d *Director) LevelFor(order *Order) clustermap.Level {
	if order.Init == nil {
		return 0
	}
	return d.levelUpTo(d.ControllersLevel)
}

// levelUpTo counts a node that is down too, since it must be able to return with the build that it has.
func (d *Director) levelUpTo(supported clustermap.Level) clustermap.Level {
	m := d.state.Map
	for _, node := range m.Nodes {
		if supported <= m.Level {
			break
		}
		if !node.Removed {
			supported = min(supported, node.Level)
		}
	}
	if next := max(supported, clustermap.OldestLevel); next > m.Level {
		return next
	}
	return 0
}
