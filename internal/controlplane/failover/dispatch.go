package failover

import (
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A node sends this many moves at a time, or this many bytes of them, in
// each lane, and receives as many. That keeps its copier busy, lets small partitions
// share a flush, and bounds what a cancellation or a new plan must undo.
const (
	movesPerNode = 256
	bytesPerNode = 256 << 20
	// leastRepairs are started however large they are: as many as a node sends at once, and one to follow.
	leastRepairs = 3
)

// A lane is the moves that wait for each other.
type lane int

const (
	ordinaryLane lane = iota
	repairLane
	// outageLane is for partitions that serve nothing until their repair ends.
	outageLane
	lanes
)

func (d *Director) laneOf(id clustermap.PartitionID, cause placement.Cause) lane {
	switch {
	case cause != placement.Repair:
		return ordinaryLane
	case d.copies(id) <= d.state.Map.Partitions[id].Quorum() || d.isStalled(id):
		return outageLane
	}
	return repairLane
}

// traffic is the moves under way at each node, by index. What a node sends and what it receives
// don't wait for each other: a dead machine's neighbours must do both.
type traffic [][lanes]struct{ sent, received flow }

type flow struct{ moves, bytes int64 }

// at returns the flow that a move is part of at one of its nodes, of which the first sends.
func (t traffic) at(nodes []clustermap.NodeID, place int, lane lane) *flow {
	flows := &t[nodes[place]-1][lane]
	if place == 0 {
		return &flows.sent
	}
	return &flows.received
}

func (t traffic) admits(nodes []clustermap.NodeID, lane lane, limit int64) bool {
	for place := range nodes {
		busy := t.at(nodes, place, lane)
		mayExceedBytes := lane != ordinaryLane && busy.moves < leastRepairs
		if busy.moves >= limit || busy.bytes >= bytesPerNode && !mayExceedBytes {
			return false
		}
	}
	return true
}

func (t traffic) add(nodes []clustermap.NodeID, lane lane, bytes int64) {
	for place := range nodes {
		busy := t.at(nodes, place, lane)
		busy.moves++
		if len(nodes) > 1 { // a handover copies nothing
			busy.bytes += bytes
		}
	}
}

// dispatch takes from the queue the moves for which their nodes have room.
func (d *Director) dispatch() (started []Retarget) {
	if len(d.queue) == 0 {
		return nil
	}
	busy, meanOps := d.traffic(), d.meanOps()
	d.queue = slices.DeleteFunc(d.queue, func(move placement.Move) bool {
		if goal := d.state.Goals[move.Partition]; !slices.Equal(goal.Target, move.From) || goal.Pinned != move.Pinned {
			d.stale = true // an operator has stepped in
			return true
		}
		if move.Cause == placement.Balance && !move.Hot && placement.Hot(d.sizes[move.Partition].ops, meanOps) {
			d.stale = true
			return true
		}
		nodes, awaited := d.involved(move.Partition, move.To)
		if len(nodes) == 0 || !d.mayStart(move) {
			return false
		}
		// A newcomer that the leader cannot work with is waited for, unless the leader is the one to blame.
		if len(awaited.Newcomers(move.From)) > 0 && d.standings[nodes[0]-1].standing != unreachable {
			return false
		}
		// The plan stands while it has moves that lack only their turn. One that has none is made again, however long its queue.
		d.nextSurvey = d.now.Add(surveyInterval)
		lane := d.laneOf(move.Partition, move.Cause)
		if !busy.admits(nodes, lane, d.Policy.MovesPerNode) {
			return false
		}
		busy.add(nodes, lane, d.sizes[move.Partition].bytes)
		d.noteStart(move)
		started = append(started, Retarget{Partition: move.Partition, Goal: d.goalFor(move)})
		return true
	})
	return started
}

// traffic counts the moves that are getting on. One that only waits for a node, or for a free
// machine, takes no room, since the move that would end its wait may need the same room.
func (d *Director) traffic() traffic {
	m := d.state.Map
	busy := make(traffic, len(d.nodes))
	for _, p := range m.Partitions {
		goal := d.state.Goals[p.ID]
		if goal.Before == nil {
			continue
		}
		nodes, awaited := d.involved(p.ID, goal.Target)
		joining := func(node clustermap.NodeID) bool { return node != nodes[0] && !d.state.keptOut(p, node) }
		canEnd := len(awaited) == 0 && goal.Target.Check(m) == nil && len(goal.Target) == m.Copies() && !d.wouldLose(p, goal.Target.Preferred())
		if canEnd || slices.ContainsFunc(nodes, joining) || broken.Rule("repair a move that waits for a node takes room") {
			busy.add(nodes, d.laneOf(p.ID, goal.Cause), d.sizes[p.ID].bytes)
		}
	}
	return busy
}

// involved returns a partition's leader and the nodes of target that it has yet to copy to, and apart
// from those the nodes that it cannot work with at present. It returns nothing if no leader is working.
func (d *Director) involved(id clustermap.PartitionID, target placement.Target) (nodes []clustermap.NodeID, awaited placement.Target) {
	m := d.state.Map
	p := m.Partitions[id]
	if p.Phase == clustermap.Following {
		return d.involvedInPulling(p, target)
	}
	if p.Phase == clustermap.Sealing || d.silent(p.Leader.Node) {
		return nil, nil
	}
	nodes = []clustermap.NodeID{p.Leader.Node}
	staying := slices.DeleteFunc(slices.Clone(p.InSync), func(member clustermap.Member) bool { return !slices.Contains(target, member.Node) })
	for _, node := range target {
		switch {
		case node == p.Leader.Node:
		case d.silent(node), d.complains(p.Leader, m.Node(node).Member()):
			awaited = append(awaited, node)
		case m.MachineTaken(staying, node): // it cannot join the set (R13) until a new plan separates the two
			awaited = append(awaited, node)
		case !InSync(m, p, node):
			nodes = append(nodes, node)
		}
	}
	return nodes, awaited
}

func (d *Director) mayStart(move placement.Move) bool {
	switch copies := d.copies(move.Partition); move.Cause {
	case placement.Repair:
		askedFor := slices.ContainsFunc(move.From, func(node clustermap.NodeID) bool { return d.state.Map.Node(node).Draining })
		return d.laneOf(move.Partition, move.Cause) == outageLane || askedFor || !d.inMassFailure()
	case placement.Balance:
		onlyHandover := len(move.To.Newcomers(move.From)) == 0
		return (copies >= d.state.Map.Copies() || onlyHandover && copies > d.state.Map.Quorum()) && d.state.Goals[move.Partition].Before == nil
	}
	return true
}

// settleHot keeps a hot partition with the primary that a failover or a restart
// gave it. Going back would pause its writers again, for nothing that clearing the
// new node of other primaries does not achieve.
func (d *Director) settleHot() (settled []Retarget) {
	m, meanOps := d.state.Map, d.meanOps()
	for id, p := range m.Partitions {
		if !placement.Hot(d.sizes[id].ops, meanOps) || p.Phase != clustermap.Active || d.standsInForHome(p.Leader.Node, d.state.Goals[id].Target.Preferred()) {
			continue
		}
		if goal := d.state.Goals[id]; !goal.Pinned && !goal.Prompt && slices.Index(goal.Target, p.Leader.Node) > 0 && goal.Before == nil {
			settled = append(settled, Retarget{Partition: p.ID, Goal: Goal{Target: goal.Target.LedBy(m, m.Node(p.Leader.Node))}})
		}
	}
	return settled
}

// goalFor lets the heir of a lost primary stay, which spares its clients a second pause.
func (d *Director) goalFor(move placement.Move) Goal {
	m, target := d.state.Map, move.To
	leader := m.Node(m.Partitions[move.Partition].Leader.Node)
	hasHeir := move.Cause == placement.Repair && leader != nil && !slices.Contains(target, move.From.Preferred()) && slices.Contains(target, leader.ID)
	if hasHeir && !d.standsInForHome(leader.ID, target.Preferred()) {
		target = target.LedBy(m, leader)
	}
	same := target.Preferred() == move.From.Preferred()
	old := d.state.Goals[move.Partition]
	return Goal{Target: target, Cause: move.Cause, Pinned: same && old.Pinned, Prompt: !same || old.Prompt}
}
