package failover

import (
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has what the controllers replicate of moves: the operator's wishes,
// and the moves under way. Any leader can plan the rest from those.

// Balancing numbers the requests to even out the cluster.
type Balancing struct {
	// A round is due while Done is below Asked.
	Asked, Done uint64
	// Paused stops all balancing, but neither repair nor draining.
	Paused bool
}

// Membership changes what a node is to hold.
type Membership struct {
	Node clustermap.NodeID
	// Draining is false to call off a drain or a removal.
	Draining bool
	// Remove has the node forgotten once it is empty.
	Remove bool
}

// Rebalance starts a round, or stops balancing until the next one is started.
type Rebalance struct {
	Cancel bool
	// Unpin frees the partitions that an operator has moved.
	Unpin bool
}

// CheckMembership refuses changes that would leave too few machines. Nodes that are down don't count, and nor do the unreachable.
func CheckMembership(m *clustermap.Map, changes []Membership, unreachable []clustermap.NodeID) error {
	machines, draining := make(map[string]bool), make(map[clustermap.NodeID]bool)
	for _, change := range changes {
		if m.Node(change.Node) == nil {
			return fmt.Errorf("there is no node with ID %d", change.Node)
		}
		draining[change.Node] = change.Draining
	}
	for _, node := range m.Nodes {
		down := node.Down && !broken.Rule("repair a drain counts dead machines") && !placesNaively(m.Level)
		if !node.Removed && !node.Draining && !draining[node.ID] && !down && !slices.Contains(unreachable, node.ID) {
			machines[node.Machine] = true
		}
	}
	// Even an empty node must stay if a drain, or a rise in the number of copies, has nowhere else to go.
	growing := slices.ContainsFunc(m.Partitions, func(p *clustermap.Partition) bool { return len(p.Replicas) < m.Copies() })
	emptying := slices.ContainsFunc(m.Nodes, func(n *clustermap.Node) bool { return (n.Draining || draining[n.ID]) && replicasOn(m, n.ID) > 0 })
	needed := (growing || emptying) && slices.ContainsFunc(changes, func(c Membership) bool { return c.Draining })
	if needed && len(machines) < m.Copies() {
		return fmt.Errorf("that would leave working nodes on %d machines, and a partition needs %d; start another node first",
			len(machines), m.Copies())
	}
	return nil
}

func replicasOn(m *clustermap.Map, node clustermap.NodeID) (count int) {
	for _, p := range m.Partitions {
		if _, assigned := p.Replica(node); assigned {
			count++
		}
	}
	return count
}

func (e *edit) changeMembership(change Membership) {
	node := e.Map.Node(change.Node)
	if node.Removed {
		return
	}
	if change.Remove && !slices.Contains(e.Retiring, node.ID) {
		e.Retiring = append(e.Retiring, node.ID)
	}
	if node.Draining != change.Draining {
		e.changeNode(node.ID).Draining = change.Draining
		e.askForBalance()
	}
	if !change.Draining {
		e.Retiring = slices.DeleteFunc(e.Retiring, func(id clustermap.NodeID) bool { return id == node.ID })
		e.undoMoves(func(goal *Goal) bool {
			return goal.Cause == placement.Drain && slices.Contains(goal.Before.Target.Newcomers(goal.Target), node.ID)
		})
	}
}

// retire forgets the nodes that are to be removed, once no partition needs them.
func (e *edit) retire() {
	e.Retiring = slices.DeleteFunc(e.Retiring, func(node clustermap.NodeID) bool {
		empty := replicasOn(e.Map, node) == 0
		if empty {
			e.changeNode(node).Removed = true
		}
		return empty
	})
}

func (e *edit) rebalance(r *Rebalance) {
	e.Balancing.Paused = r.Cancel
	if r.Cancel {
		e.Balancing.Done = e.Balancing.Asked
		e.undoMoves(func(goal *Goal) bool { return goal.Cause == placement.Balance })
		return
	}
	e.askForBalance()
	for i := range e.Goals {
		e.Goals[i].Pinned = e.Goals[i].Pinned && !r.Unpin
	}
}

func (e *edit) askForBalance() {
	if !e.Balancing.Paused && len(e.Goals) > 0 {
		e.Balancing.Asked++
	}
}

// welcomeBack asks for a round on behalf of a node that is new, or that has had
// a quarter of its share rebuilt elsewhere. A mere restart sets nothing off.
func (e *edit) welcomeBack(id clustermap.NodeID) {
	holds := make([]int, len(e.Map.Nodes))
	for _, goal := range e.Goals {
		for _, node := range goal.Target {
			holds[node-1]++
		}
	}
	// A node that is down still has its share, until that is rebuilt.
	nodes, held := 0, holds[id-1]
	for i, node := range e.Map.Nodes {
		if holds[i] > 0 || placement.Usable(node) {
			nodes++
		}
	}
	if !e.Map.Node(id).Draining && (held == 0 || 4*held*nodes < 3*len(e.Goals)*e.Map.Copies()) {
		e.askForBalance()
	}
}

// retarget remembers where the partition came from, unless it was on its way already.
func (e *edit) retarget(r Retarget) {
	old := e.Goals[r.Partition]
	r.Goal.Before = old.Before
	if old.Before == nil {
		r.Goal.Before = &Goal{Target: old.Target, Pinned: old.Pinned}
	}
	e.Goals[r.Partition] = r.Goal
	e.reconcile(r.Partition)
}

// startMove takes a move from the director, unless a registration has just outdated it.
func (e *edit) startMove(r Retarget) {
	if e.partition(r.Partition) != nil && e.checkTarget(r) == nil {
		e.retarget(r)
	}
}

// checkTarget lets a repair or a drain leave two replicas on the machine that they already share.
func (s *State) checkTarget(r Retarget) error {
	if needed := min(len(s.Goals[r.Partition].Target), s.Map.Copies()); len(r.Goal.Target) < needed {
		return fmt.Errorf("a partition needs %d nodes, not %d", needed, len(r.Goal.Target))
	}
	if placesNaively(s.Map.Level) || r.Goal.Cause == placement.Operator || broken.Rule("repair a move is refused if it leaves two replicas on a machine") {
		return r.Goal.Target.Check(s.Map)
	}
	return r.Goal.Target.CheckAfter(s.Map, s.Goals[r.Partition].Target)
}

func (s *State) checkCancellation(id clustermap.PartitionID) error {
	switch {
	case s.partition(id) == nil:
		return fmt.Errorf("there is no partition %d", id)
	case s.Goals[id].Before == nil:
		return fmt.Errorf("partition %d is not moving", id)
	case s.Goals[id].Cause != placement.Operator:
		return errors.New("only a move that was asked for by name can be cancelled by name; cancel the drain or the rebalance")
	}
	return s.checkUndo(id)
}

// checkUndo refuses to send a moving partition back to a target that will no longer do.
func (s *State) checkUndo(id clustermap.PartitionID) error {
	return s.checkTarget(Retarget{Partition: id, Goal: Goal{Target: s.Goals[id].Before.Target, Cause: placement.Operator}})
}

// undoMove sends a partition back. The old copies are still there, since they go last.
func (e *edit) undoMove(id clustermap.PartitionID) {
	if before := e.Goals[id].Before; before != nil && e.checkUndo(id) == nil {
		e.Goals[id] = Goal{Target: before.Target, Pinned: before.Pinned, Prompt: true}
		e.reconcile(id)
	}
}

func (e *edit) undoMoves(matches func(*Goal) bool) {
	for id := range e.Goals {
		if goal := &e.Goals[id]; goal.Before != nil && matches(goal) {
			e.undoMove(clustermap.PartitionID(id))
		}
	}
}
