package clustermap

import "slices"

// These bound what hot slots add to every update of the map.
const (
	MostHotSlots, MostHotKeys, MostEdges = 16, 4, 64
	LongestHotKey                        = 256
)

// A HotSlot has too many clients for one machine, so they are spread over edges: nodes that serve it as a gateway would.
// An edge holds nothing that anyone relies on. So an old or wrong list of them costs time, never an answer.
type HotSlot struct {
	Slot Slot `cbor:"1,keyasint,omitempty"`
	// Keys are those of which each edge keeps a copy, if they are sorted sets.
	Keys [][]byte `cbor:"2,keyasint,omitempty"`
	// Wanted is how many edges it should have. Manual says that an operator has chosen that, and not the controllers.
	Wanted int  `cbor:"3,keyasint,omitempty"`
	Manual bool `cbor:"4,keyasint,omitempty"`
	// Edges come oldest first.
	Edges []Edge `cbor:"5,keyasint,omitempty"`
	// Opened is the last map version in which one of them became open.
	Opened Version `cbor:"6,keyasint,omitempty"`
}

// An Edge is one node's part in a hot slot.
type Edge struct {
	Node  NodeID    `cbor:"1,keyasint,omitempty"`
	Stage EdgeStage `cbor:"2,keyasint,omitempty"`
	// Since is the map version in which it entered its stage.
	Since Version `cbor:"3,keyasint,omitempty"`
	// Source is the earlier edge from which it pulls the changes for its copies, or zero for the primary.
	Source NodeID `cbor:"4,keyasint,omitempty"`
}

// An EdgeStage says whether clients are sent to an edge. It serves those that come, unless it rests. Nodes get
// each map at different moments, so without the stages before and after, two could send a client to each other.
type EdgeStage uint8

// An edge that is silent, or cannot reach the primary, goes back to EdgePreparing.
const (
	EdgePreparing EdgeStage = iota
	EdgeOpen
	EdgeClosing
	// EdgeResting is for one that is much slower than the others. It keeps its copies, and sends its clients on. It needs level 7.
	EdgeResting
)

func (s EdgeStage) String() string { return [...]string{"preparing", "open", "closing", "resting"}[s] }

// HotSlot returns the record of a slot, or nil if it is not hot.
func (m *Map) HotSlot(slot Slot) *HotSlot {
	if i := slices.IndexFunc(m.Hot, func(hot *HotSlot) bool { return hot.Slot == slot }); i >= 0 {
		return m.Hot[i]
	}
	return nil
}

// PartitionOf returns the partition that has a slot. The cluster must have been created.
func (m *Map) PartitionOf(slot Slot) *Partition {
	return m.Partitions[slot.Partition(len(m.Partitions))]
}

// Edge returns a node's part, if it has one.
func (h *HotSlot) Edge(node NodeID) (Edge, bool) {
	if i := slices.IndexFunc(h.Edges, func(edge Edge) bool { return edge.Node == node }); i >= 0 {
		return h.Edges[i], true
	}
	return Edge{}, false
}
