package server

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/topology"
)

// This file spreads the clients of a hot slot over its edges.
//
// A stock client asks for the slots at any node, often on a new connection, so only its host tells it from others. Where
// clients have many hosts, each host has an edge that all nodes agree on. But a few hosts can't be spread evenly, so
// the connections of one that has a large share of them are dealt the edges in turn. Either way a connection keeps
// its edge until that closes, or another opens.

// hostsForEdge is how many hosts of equal size an edge must have for chance to spread them well enough.
const hostsForEdge = 16

// hotSlots are those of one map, as one node serves them.
type hotSlots []hotSlot

type hotSlot struct {
	*clustermap.HotSlot
	partition clustermap.PartitionID
	// The slots from first to last go where it goes, unless they have edges of their own.
	first, last clustermap.Slot
	// relayed says that the node serves the slot as an edge.
	relayed bool
	// open has the edges to which it sends clients.
	open []clustermap.NodeID
}

func (all *hotSlots) list() hotSlots {
	if all == nil {
		return nil
	}
	return *all
}

func (all *hotSlots) relays(partition clustermap.PartitionID) bool {
	return slices.ContainsFunc(all.list(), func(hot hotSlot) bool { return hot.relayed && hot.partition == partition })
}

// A dealer is what a server needs to give each connection its edges.
type dealer struct {
	mu sync.Mutex
	// cutOff has the slots whose primary the node's edge does not reach.
	cutOff []clustermap.Slot
	// silent has the edges that do not answer this node, while the controllers can't say so.
	silent []clustermap.NodeID
	turns  map[clustermap.Slot]int
}

// NoteOutOfReach says for which slots the node can't work as an edge at present, and which other edges it takes for dead.
func (s *Server) NoteOutOfReach(slots []clustermap.Slot, edges []clustermap.NodeID) {
	s.dealer.mu.Lock()
	hasChanged := !slices.Equal(s.dealer.cutOff, slots) || !slices.Equal(s.dealer.silent, edges)
	s.dealer.cutOff, s.dealer.silent = slots, edges
	s.dealer.mu.Unlock()
	if hasChanged {
		s.followHotSlots()
	}
}

// followHotSlots has an edge that can't serve send its clients to the primary. The other edges may be cut off with it.
func (s *Server) followHotSlots() {
	s.dealer.mu.Lock()
	defer s.dealer.mu.Unlock()
	layout, self := s.currentMap(), s.backend.Self()
	if len(layout.Hot) == 0 {
		s.hot.Store(nil)
		return
	}
	var all hotSlots
	for _, record := range layout.Hot {
		hot := hotSlot{HotSlot: record, partition: layout.PartitionOf(record.Slot).ID}
		hot.first, hot.last = topology.Neighbours(layout, record.Slot)
		_, isEdge := record.Edge(self)
		hot.relayed = isEdge && !layout.Node(self).Stopping && !slices.Contains(s.dealer.cutOff, record.Slot)
		if hot.relayed || !isEdge {
			hot.open = slices.DeleteFunc(topology.OpenEdges(layout, record, self), func(edge clustermap.NodeID) bool { return slices.Contains(s.dealer.silent, edge) })
		}
		all = append(all, hot)
	}
	s.hot.Store(&all)
}

// deal returns an edge for a connection. If it has a choice, that is not the one to avoid.
func (s *Server) deal(hot *hotSlot, client *session.Session, avoid clustermap.NodeID) clustermap.NodeID {
	if client.HostShare()*hostsForEdge*float64(len(hot.open)) <= 1 {
		return topology.RankEdges(hot.open, xxh3.HashString(client.Host()))[0]
	}
	d := &s.dealer
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, hasBegun := d.turns[hot.Slot]; !hasBegun { // so that the nodes don't all begin with the same edge
		d.turns[hot.Slot] = rand.N(len(hot.open))
	}
	if d.turns[hot.Slot]++; hot.open[d.turns[hot.Slot]%len(hot.open)] == avoid {
		d.turns[hot.Slot]++
	}
	return hot.open[d.turns[hot.Slot]%len(hot.open)]
}

// A seat is a connection's edge for one slot, and the slot's Opened when it got that.
type seat struct {
	topology.Detour
	opened clustermap.Version
}

func (h *handler) seatFor(slot clustermap.Slot) *seat {
	i := slices.IndexFunc(h.seats, func(s seat) bool { return s.Slot == slot })
	if i < 0 {
		i, h.seats = len(h.seats), append(h.seats, seat{Detour: topology.Detour{Slot: slot}})
	}
	return &h.seats[i]
}

// edgeFor returns the connection's edge. The slot must have an open one.
func (h *handler) edgeFor(hot *hotSlot) clustermap.NodeID {
	s := h.seatFor(hot.Slot)
	if s.opened != hot.Opened || !slices.Contains(hot.open, s.Edge) {
		s.Edge, s.opened = h.server.deal(hot, h.conn.Session(), 0), hot.Opened
	}
	return s.Edge
}

// detours returns those that the connection is to be shown.
func (h *handler) detours() (detours []topology.Detour) {
	all := h.server.hot.Load().list()
	for i := range all {
		if hot := &all[i]; len(hot.open) > 0 && !h.conn.Tagged() {
			detours = append(detours, topology.Detour{Slot: hot.Slot, Edge: h.edgeFor(hot)})
		}
	}
	return detours
}

// detourFor returns the edge to which the command being dispatched must send its client, or zero.
// A transaction stays where it has begun, since some clients would go on elsewhere without their WATCH.
func (h *handler) detourFor(slot clustermap.Slot, relays bool) clustermap.NodeID {
	all := h.server.hot.Load().list()
	i := slices.IndexFunc(all, func(hot hotSlot) bool { return hot.Slot == slot && len(hot.open) > 0 })
	if i < 0 {
		i = slices.IndexFunc(all, func(hot hotSlot) bool { return hot.first <= slot && slot <= hot.last && len(hot.open) > 0 })
	}
	_, hasBegun := h.conn.Session().Transaction.Key()
	if i < 0 || relays && all[i].Slot != slot || h.conn.Tagged() || h.relaysAll() || hasBegun {
		return 0
	}
	hot, self := &all[i], h.server.backend.Self()
	if !relays {
		if edge := h.edgeFor(hot); edge != self { // else the map has changed since the connection's path was chosen
			return edge
		}
		return 0
	}
	// A client that is served here moves only to make the spread even again, and is told so once.
	s := h.seatFor(slot)
	mustMove := s.Edge == self && s.opened != hot.Opened
	if s.Edge, s.opened = self, hot.Opened; mustMove {
		if edge := h.server.deal(hot, h.conn.Session(), self); edge != self {
			return edge
		}
	}
	return 0
}

// sendsToEdge reports whether it has answered a call with a redirect to an edge, or with an earlier command's refusal.
func (h *handler) sendsToEdge(op *conn.Call, key []byte, relays bool) bool {
	slot := clustermap.SlotOf(key)
	edge := h.detourFor(slot, relays)
	if edge == 0 {
		return false
	}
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
