package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// reconcileChanged lets each partition that the command touched take its next step.
func (e *edit) reconcileChanged() {
	if e.Map == e.before {
		return
	}
	for _, p := range e.Map.Partitions {
		if p.Changed == e.Map.Version || p.Successor != 0 {
			e.reconcile(p.ID)
		}
	}
}

// reconcile moves a partition towards its goal, as far as is safe for now.
func (e *edit) reconcile(id clustermap.PartitionID) {
	p, goal := e.Map.Partitions[id], &e.Goals[id]
	if replicas := e.replicasFor(p); !slices.Equal(replicas, p.Replicas) {
		e.changePartition(id).Replicas = replicas
		e.keepLapses(e.Map.Partitions[id], e.Lapses[id])
	}
	if p.Successor != 0 && p.Successor != e.successorFor(p) {
		e.changePartition(id).Successor = 0
	}
	preferred := e.Map.Node(goal.Target.Preferred())
	led := p.Phase == clustermap.Active && (p.Leader.Node == preferred.ID || preferred.Bar != clustermap.NoBar)
	if (led || !goal.Prompt || p.Phase == clustermap.Following) && len(e.Map.Partitions[id].Replicas) == len(goal.Target) && !e.isGrowing(p) {
		*goal = Goal{Target: goal.Target, Pinned: goal.Pinned}
	}
}

// isGrowing reports whether p is on its way to a larger target. No leaving replica shows that.
func (s *State) isGrowing(p *clustermap.Partition) bool {
	goal := s.Goals[p.ID]
	isAwaited := func(node clustermap.NodeID) bool { return !InSync(s.Map, p, node) && !s.keptOut(p, node) }
	return goal.Before != nil && len(goal.Before.Target) < len(goal.Target) && slices.ContainsFunc(goal.Target, isAwaited)
}

// replicasFor assigns the target's nodes, and marks any other as leaving. A
// leaving copy is given up only when the whole target is in sync without it.
func (e *edit) replicasFor(p *clustermap.Partition) []clustermap.Replica {
	target := e.Goals[p.ID].Target
	settled := p.Phase == clustermap.Active && !e.Doubts[p.ID].Counted // or it may have joined the set unseen
	replicas := make([]clustermap.Replica, 0, len(target))
	for _, node := range target {
		replica, assigned := p.Replica(node)
		if !assigned {
			replica = clustermap.Replica{Node: node, Since: e.before.Version + 1, Discard: p.Phase == clustermap.Following}
		}
		replica.Leaving = false
		replicas = append(replicas, replica)
		settled = settled && InSync(e.Map, p, node)
	}
	for _, replica := range p.Replicas {
		if !slices.Contains(target, replica.Node) && (!settled || holdsNode(p.InSync, replica.Node)) {
			replica.Leaving = true
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// InSync reports whether p's set names node's current incarnation (R1).
func InSync(m *clustermap.Map, p *clustermap.Partition, node clustermap.NodeID) bool {
	return slices.Contains(p.InSync, m.Node(node).Member())
}

// successorFor returns the node that should take over from the primary now, or
// zero. That is the first of the target that is not barred, or any such if the primary yields.
func (s *State) successorFor(p *clustermap.Partition) clustermap.NodeID {
	if p.Phase != clustermap.Active {
		return 0
	}
	for _, replica := range p.Replicas { // in the target's order
		node := s.Map.Node(replica.Node)
		if node.Bar != clustermap.NoBar {
			continue
		}
		if node.ID != p.Leader.Node && !node.Down && !node.Stopping && s.mayTakeOver(p, node.ID) {
			return node.ID
		}
		if !s.Map.Node(p.Leader.Node).Yields() {
			break
		}
	}
	return 0
}

// mayTakeOver is true of a node that is in sync, and of one that is kept out, unless the primary has no time to see it catch up.
func (s *State) mayTakeOver(p *clustermap.Partition, node clustermap.NodeID) bool {
	return InSync(s.Map, p, node) || s.keptOut(p, node) && !failsOverWithinTheSet(s.Map.Level) && !s.Map.Node(p.Leader.Node).Stopping
}

// keptOut reports whether a node may be unable to join the set however level it is: another
// node of its machine is there (R13), or a primary of its zone that is leaving or has extra copies (R14).
func (s *State) keptOut(p *clustermap.Partition, node clustermap.NodeID) bool {
	primary, isLed := p.Replica(p.Leader.Node)
	copiesChange := isLed && len(s.Goals[p.ID].Target) > 2*p.Quorum()+1
	return s.Map.MachineTaken(p.InSync, node) || (primary.Leaving || copiesChange) && s.Map.Node(primary.Node).SharesZone(s.Map.Node(node))
}

func (e *edit) handOver(id clustermap.PartitionID) {
	if p := e.partition(id); p != nil && p.Successor != e.successorFor(p) {
		e.changePartition(id).Successor = e.successorFor(p)
	}
}
