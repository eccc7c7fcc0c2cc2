package server

import (
	"slices"
	"sync"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/topology"
)

// This file spreads the stock clients of a hot partition over its edges.
//
// A client asks for the slots at any node, often on a new connection, and takes any difference for a move: it then leaves a
// WATCH behind, or finds no majority among its seeds. Its host is all that its connections are sure to share. So its edge
// is a function of the map and the host alone, and the hot slots of a partition pool their edges.

// hotPartitions are those of one map, as one node serves them.
type hotPartitions []hotPartition

type hotPartition struct {
	id clustermap.PartitionID
	// spared stays with the primary, if hasSpared.
	spared    clustermap.Slot
	hasSpared bool
	// open has the edges that clients are shown, and opened is the last version of the map that added one.
	open   []clustermap.NodeID
	opened clustermap.Version
	// relayed says that the node serves the partition as an edge, and redirects that it sends clients to one.
	relayed, redirects bool
	// rests says that it is an edge which keeps no clients.
	rests bool
}

// covers reports whether clients are shown an edge for one of its slots.
func (p *hotPartition) covers(slot clustermap.Slot) bool {
	return len(p.open) > 0 && (!p.hasSpared || slot != p.spared)
}

// edgeOf returns zero if none is open.
func (p *hotPartition) edgeOf(host string) clustermap.NodeID {
	if len(p.open) == 0 {
		return 0
	}
	return slices.MinFunc(p.open, topology.Preference(topology.LotOf(host)))
}

func (all *hotPartitions) list() hotPartitions {
	if all == nil {
		return nil
	}
	return *all
}

func (all *hotPartitions) find(id clustermap.PartitionID) int {
	return slices.IndexFunc(all.list(), func(hot hotPartition) bool { return hot.id == id })
}

func (all *hotPartitions) relays(id clustermap.PartitionID) bool {
	i := all.find(id)
	return i >= 0 && (*all)[i].relayed
}

// A Reach is what a node knows of edges beyond the map.
type Reach struct {
	// CutOff has the slots whose primary the node does not reach as an edge.
	CutOff []clustermap.Slot
	// IsMapStale says that the controllers are not heard, and so close no edge. Silent then has those that do not answer.
	IsMapStale bool
	Silent     []clustermap.NodeID
}

type guardedReach struct {
	sync.Mutex
	Reach
	// shown is as of the latest map and Reach.
	shown shownSlots
}

// NoteReach is told of each review of the edges.
func (s *Server) NoteReach(next Reach) {
	s.reach.Lock()
	isSame := slices.Equal(s.reach.CutOff, next.CutOff) && slices.Equal(s.reach.Silent, next.Silent) && s.reach.IsMapStale == next.IsMapStale
	s.reach.Reach = next
	s.reach.Unlock()
	if !isSame {
		s.followHotSlots()
	}
}

func (s *Server) followHotSlots() {
	s.reach.Lock()
	defer s.reach.Unlock()
	layout := s.currentMap()
	var all hotPartitions
	for _, hot := range layout.Hot {
		if id := layout.PartitionOf(hot.Slot).ID; all.find(id) < 0 {
			all = append(all, newHotPartition(layout, id, s.backend.Self(), s.reach.Reach))
		}
	}
	if len(all) > 0 {
		s.hot.Store(&all)
	} else {
		s.hot.Store(nil)
	}
	s.followShare(layout, all)
}

func newHotPartition(layout *clustermap.Map, id clustermap.PartitionID, self clustermap.NodeID, reach Reach) hotPartition {
	p := hotPartition{id: id}
	p.spared, p.hasSpared = topology.SparedSlot(layout, id)
	var isEdge, isCutOff, rests bool
	for _, hot := range layout.Hot {
		if layout.PartitionOf(hot.Slot).ID == id {
			own, isListed := hot.Edge(self)
			rests = rests || own.Stage == clustermap.EdgeResting
			isEdge, isCutOff = isEdge || isListed, isCutOff || slices.Contains(reach.CutOff, hot.Slot)
			p.open, p.opened = append(p.open, topology.OpenEdges(layout, hot, self)...), max(p.opened, hot.Opened)
		}
	}
	p.relayed = isEdge && !isCutOff && !layout.Node(self).Stopping
	// An edge that can't serve sends its clients to the primary, since the others may be cut off with it.
	p.open = slices.DeleteFunc(p.open, func(edge clustermap.NodeID) bool { return isCutOff || slices.Contains(reach.Silent, edge) })
	// Without the controllers nothing closes such an edge, so the primary must keep whoever comes.
	keepsAll := reach.IsMapStale && topology.Owner(layout, layout.Partitions[id]) == self
	p.redirects = len(p.open) > 0 && !keepsAll && p.relayed == isEdge
	// By a stale map it might send its clients to one that has since taken its place at rest.
	p.rests = rests && !reach.IsMapStale && !slices.Contains(p.open, self)
	return p
}

// A routing is what a connection keeps of the hot partitions.
type routing struct {
	of *hotPartitions
	// edges has its host's edge for each, or zero.
	edges []clustermap.NodeID
	// passedOn has what this edge has sent to another, each with the partition's opened.
	passedOn map[passage]clustermap.Version
}

// A passage is a slot's commands, or else its WATCH. That counts apart, since one caller may send it before its library has read
// another's MOVED. If it stayed, its block would go to the new edge, where nothing is watched.
type passage struct {
	slot    clustermap.Slot
	isWatch bool
}

var watchToken = command.Lookup([]byte("watchtoken"))

// currentRouting spares each command the choice among the edges.
func (h *handler) currentRouting() *routing {
	r := &h.routing
	if all := h.server.hot.Load(); all != r.of {
		r.of, r.edges = all, make([]clustermap.NodeID, len(all.list()))
		for i, hot := range all.list() {
			r.edges[i] = hot.edgeOf(h.conn.Session().Host())
		}
	}
	return r
}

// detours returns those that the connection is to be shown.
func (h *handler) detours() (detours []topology.Detour) {
	r := h.currentRouting()
	for i, hot := range r.of.list() {
		if r.edges[i] != 0 && !h.conn.Tagged() {
			detours = append(detours, topology.Detour{Partition: hot.id, Edge: r.edges[i]})
		}
	}
	return detours
}

// detourFor returns the edge to which the command being dispatched must send its client, or zero.
// A transaction stays where it has begun, since some clients would go on elsewhere without their WATCH.
func (h *handler) detourFor(parsed *command.Command, relays bool) clustermap.NodeID {
	if _, hasBegun := h.conn.Session().Transaction.Key(); hasBegun || h.conn.Tagged() || h.relaysAll() {
		return 0
	}
	r, self := h.currentRouting(), h.server.backend.Self()
	slot := clustermap.SlotOf(parsed.Key)
	i, passed := r.of.find(slot.Partition(h.server.partitionCount())), passage{slot, parsed.Spec == watchToken}
	if i < 0 {
		return 0
	}
	switch hot, edge := &(*r.of)[i], r.edges[i]; {
	case !hot.redirects || edge == self || !hot.covers(slot):
		return 0
	case !relays || hot.rests:
		return edge
	// An edge passes a client on only to one that it prefers, so two with different maps can't send it to each other. It does so
	// once, since they may also see different addresses for it, as behind some NATs.
	case r.passedOn[passed] == hot.opened || topology.Preference(topology.LotOf(h.conn.Session().Host()))(edge, self) > 0:
		return 0
	default:
		if r.passedOn == nil {
			r.passedOn = map[passage]clustermap.Version{}
		}
		r.passedOn[passed] = hot.opened
		return edge
	}
}

// sendsToEdge reports whether it has answered a call with a redirect to an edge, or with an earlier command's refusal.
func (h *handler) sendsToEdge(op *conn.Call, parsed *command.Command, relays bool) bool {
	edge := h.detourFor(parsed, relays)
	if edge == 0 {
		return false
	}
	slot := clustermap.SlotOf(parsed.Key)
	if op.Admit(slot, slot.Partition(h.server.partitionCount())) == command.NotRefused {
		op.Outcome, op.MovedTo = call.Moved, edge
		op.Refuse(h.server.movedError(slot, edge))
	}
	return true
}

// listEdges answers "TALLOW EDGES lot".
func (h *handler) listEdges(op *conn.Call, lot int64) {
	const edgeAndSpare = 2
	layout := h.server.currentMap()
	reply := resp.AppendArray(op.Reply.Body, len(layout.Hot))
	for _, hot := range layout.Hot {
		edges := topology.RankEdges(topology.OpenEdges(layout, hot, h.server.backend.Self()), uint64(lot))
		edges = edges[:min(len(edges), edgeAndSpare)]
		reply = resp.AppendInt(resp.AppendArray(reply, 1+len(edges)), int64(hot.Slot))
		for _, edge := range edges {
			reply = resp.AppendBulk(reply, layout.Node(edge).ClientAddr)
		}
	}
	op.Answer(reply)
}
