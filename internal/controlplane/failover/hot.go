package failover

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has what the controllers replicate of hot slots. edges.go chooses their edges, and demand.go how many.

// A HotOrder is an operator's choice of how many edges a key's slot has.
type HotOrder struct {
	Key   []byte
	Edges int `cbor:",omitempty"`
	// Auto leaves the number to the controllers again.
	Auto bool `cbor:",omitempty"`
}

// An EdgeChange is the director's new list of a slot's edges. Their Since is ignored.
type EdgeChange struct {
	Slot  clustermap.Slot
	Edges []clustermap.Edge
	// Wanted counts only if no operator has chosen the number, and Key, which may be empty, only for a slot that has none.
	Wanted int    `cbor:",omitempty"`
	Key    []byte `cbor:",omitempty"`
}

// ErrEdgesNeedLevel refuses edges during an upgrade.
var ErrEdgesNeedLevel = errors.New("edges need feature level 6; finish the upgrade first")

// checkRoomForHot says why a slot can't be hot, if it can't.
func checkRoomForHot(m *clustermap.Map, slot clustermap.Slot) error {
	switch {
	case m.Level < clustermap.Level6:
		return ErrEdgesNeedLevel
	case !m.Created():
		return errors.New("edges can be set only after `tallow init`")
	case m.HotSlot(slot) != nil:
		return nil
	case len(m.Hot) == clustermap.MostHotSlots:
		return fmt.Errorf("a cluster has %d hot slots at most; give one up with `tallow hot KEY --edges auto`", clustermap.MostHotSlots)
	}
	first, last := m.PartitionOf(slot).ID.Slots(len(m.Partitions))
	for other := first; other <= last; other++ {
		if other != slot && m.HotSlot(other) == nil {
			return nil
		}
	}
	return errors.New("the key's partition has no other slot without edges, and stock clients need one to find its primary for SCAN")
}

func (e *edit) orderEdges(order *HotOrder) error {
	slot := clustermap.SlotOf(order.Key)
	if order.Auto && e.Map.HotSlot(slot) == nil {
		return nil
	}
	if err := checkRoomForHot(e.Map, slot); err != nil {
		return err
	}
	if order.Edges < 0 || order.Edges > clustermap.MostEdges || len(order.Key) > clustermap.LongestHotKey {
		return fmt.Errorf("a key may have up to %d edges, and then a name of up to %d bytes", clustermap.MostEdges, clustermap.LongestHotKey)
	}
	hot := e.copyOfHot(slot)
	if hot.Manual = !order.Auto; hot.Manual {
		hot.Wanted = order.Edges
	}
	if hot.Manual && !slices.ContainsFunc(hot.Keys, func(key []byte) bool { return bytes.Equal(key, order.Key) }) {
		// The oldest gives way, as last season's board does to this season's.
		hot.Keys = slices.Concat(hot.Keys[max(len(hot.Keys)+1-clustermap.MostHotKeys, 0):], [][]byte{order.Key})
	}
	e.storeHot(hot)
	return nil
}

func (e *edit) changeEdges(change EdgeChange) {
	isStranger := func(edge clustermap.Edge) bool { return e.Map.Node(edge.Node) == nil }
	if checkRoomForHot(e.Map, change.Slot) != nil || slices.ContainsFunc(change.Edges, isStranger) {
		return
	}
	hot, version := e.copyOfHot(change.Slot), e.changeMap().Version
	edges := slices.Clone(change.Edges)
	for i, edge := range edges {
		old, was := hot.Edge(edge.Node)
		if edges[i].Since = old.Since; was && old.Stage == edge.Stage {
			continue
		}
		if edges[i].Since = version; edge.Stage == clustermap.EdgeOpen {
			hot.Opened = version
		}
	}
	if hot.Edges = edges; !hot.Manual {
		hot.Wanted = change.Wanted
	}
	if len(hot.Keys) == 0 && len(change.Key) > 0 {
		hot.Keys = [][]byte{change.Key}
	}
	e.storeHot(hot)
}

// copyOfHot returns a record whose slices are still shared.
func (e *edit) copyOfHot(slot clustermap.Slot) *clustermap.HotSlot {
	if old := e.Map.HotSlot(slot); old != nil {
		return new(*old)
	}
	return &clustermap.HotSlot{Slot: slot}
}

// storeHot replaces a slot's record, or drops it if it says nothing any more.
func (e *edit) storeHot(hot *clustermap.HotSlot) {
	m := e.changeMap()
	m.Hot = slices.DeleteFunc(slices.Clone(m.Hot), func(old *clustermap.HotSlot) bool { return old.Slot == hot.Slot })
	if hot.Manual || hot.Wanted > 0 || len(hot.Edges) > 0 {
		m.Hot = append(m.Hot, hot)
	}
	slices.SortFunc(m.Hot, func(a, b *clustermap.HotSlot) int { return int(a.Slot) - int(b.Slot) })
	if len(m.Hot) == 0 {
		m.Hot = nil // as it is once it has been stored
	}
}
