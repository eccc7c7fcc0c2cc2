package controller

import (
	"log/slog"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// logEndings tells the operator which nodes have stopped leading partitions, and why.
func logEndings(logger *slog.Logger, endings []failover.Ending) {
	for _, ending := range endings {
		log, event := logger.Warn, "primary replaced"
		if ending.Planned {
			log, event = logger.Info, "primary hands over"
		}
		log(event, "node", ending.Node, "partitions", ending.Partitions, "first", ending.First, "reason", ending.Reason)
	}
}

// logChanges tells the operator what a new version of the map has done: a line for each node, and one for all partitions.
func logChanges(logger *slog.Logger, before *clustermap.Map, delta *clustermap.Delta) {
	if delta.Level != before.Level {
		logger.Info("feature level raised", "feature_level", delta.Level)
	}
	if standby := delta.Standby; standby != nil && standby.Role != before.Standby.Role {
		logger.Warn("the cluster's role has changed", "role", standby.Role, "term", standby.Term, "peer", standby.Seeds)
	}
	for _, node := range delta.Nodes {
		switch old := before.Node(node.ID); {
		case old == nil || old.Incarnation != node.Incarnation:
			logger.Info("node registered", "node", node.Name, "incarnation", node.Incarnation)
		case node.Removed != old.Removed:
			logger.Info("node removed", "node", node.Name)
		case node.Draining != old.Draining:
			logger.Info("node's membership changed", "node", node.Name, "draining", node.Draining)
		case node.Stopping != old.Stopping:
			logger.Info("node is stopping", "node", node.Name)
		case node.Bar != old.Bar:
			logger.Warn("node's right to lead changed", "node", node.Name, "reason", node.Bar)
		case node.Down && !old.Down:
			logger.Warn("node is down", "node", node.Name)
		case old.Down && !node.Down:
			logger.Info("node is up", "node", node.Name)
		}
	}
	if len(before.Partitions) == 0 {
		return
	}
	var sealed, nominated, activated int
	for _, p := range delta.Partitions {
		switch old := before.Partitions[p.ID]; {
		case p.Epoch == old.Epoch && p.Phase == old.Phase, p.Phase == clustermap.Following:
		case p.Phase == clustermap.Sealing:
			sealed++
		case p.Phase == clustermap.Levelling:
			nominated++
		default:
			activated++
		}
	}
	if sealed+nominated+activated > 0 {
		logger.Info("failover", "map_version", delta.To, "sealed", sealed, "nominated", nominated, "activated", activated)
	}
}
