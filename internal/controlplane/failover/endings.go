package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file tells the operator why primaries change.

// An Ending is the epochs of one leader that one command has ended for one reason.
type Ending struct {
	Node   string
	Reason string
	// Planned says that nothing is wrong with the node.
	Planned bool
	// First is one of the partitions, and Partitions counts them.
	First      clustermap.PartitionID
	Partitions int
}

func (e *edit) noteEnding(p *clustermap.Partition, reason control.EndReason) {
	ending := Ending{Node: e.Map.Node(p.Leader.Node).Name, Reason: reason.String(), Planned: reason == control.Restoring, First: p.ID}
	if reason == control.HandedOver {
		ending.Reason, ending.Planned = e.purposeOfHandover(p)
	}
	i := slices.IndexFunc(e.endings, func(other Ending) bool { return other.Node == ending.Node && other.Reason == ending.Reason })
	if i < 0 {
		i, e.endings = len(e.endings), append(e.endings, ending)
	}
	e.endings[i].Partitions++
}

func (s *State) purposeOfHandover(p *clustermap.Partition) (purpose string, planned bool) {
	switch node, cause := s.Map.Node(p.Leader.Node), s.Goals[p.ID].Cause; {
	case node.Stopping:
		return "it is stopping", true
	case node.Bar != clustermap.NoBar:
		return node.Bar.String(), false
	case cause == placement.Operator:
		return "an operator ran `tallow move`", true
	case s.Map.IsAway(node.ID) && !s.Map.IsAway(s.Goals[p.ID].Target.Preferred()):
		return "the partition is going to its home zone", true
	case cause == placement.Repair:
		return "a lost replica is being replaced", true
	case cause == placement.Drain:
		return "a replica is leaving a node that drains, or a machine or zone that it shares", true
	case cause == placement.Balance:
		return "the balancer is spreading the load", true
	}
	return "the partition is returning to its preferred node", true
}

// failureOf tells why a primary's backups cannot work with it.
func (d *Director) failureOf(primary clustermap.NodeID) control.EndReason {
	if d.nodes[primary-1].diskHung {
		return control.DiskHung
	}
	return control.Unheard
}
