package control

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// WorryingStandbyLag is more than a failover at its source costs a standby.
const WorryingStandbyLag = 10 * time.Second

// WorryingStandbySkew is a larger difference between two clusters' times than sound clocks have.
const WorryingStandbySkew = 5 * time.Second

// CutPurpose opens a link from a standby's controller to any node of its source. Each frame with a CutRequest gets one with a CutReply.
const CutPurpose = "cut"

// CutRequest asks for a cut of the whole cluster, taken from now on.
type CutRequest struct {
	// Map is the oldest version of the map by which the node may answer.
	Map clustermap.Version `cbor:"1,keyasint,omitempty"`
	// WantsMap asks for the node's map, unless that is the one that Has names.
	WantsMap bool             `cbor:"2,keyasint,omitempty"`
	Has      clustermap.Stamp `cbor:"3,keyasint,omitzero"`
}

// CutReply has a cut, or why there is none at present. Its ends have yet to commit (C5).
type CutReply struct {
	Cut   *clustermap.Cut `cbor:"1,keyasint,omitempty"`
	Error string          `cbor:"2,keyasint,omitempty"`
	// Map, if set, is a whole one. It has every change that a primary knew of at the cut (S6). Release 0.5 sends none.
	Map *clustermap.Delta `cbor:"3,keyasint,omitempty"`
}

// FencePurpose opens a link from a promoted cluster's controller to a node of its old source. It carries one Fence, and no answer.
const FencePurpose = "fence"

// A Fence tells a node that its cluster has been replaced, since its own controllers may be down or out of reach.
type Fence struct {
	Source clustermap.ClusterID `cbor:"1,keyasint,omitempty"`
	// Term is the successor's. The fence stands until the node's map has reached it.
	Term uint64 `cbor:"2,keyasint,omitempty"`
}

// A Holding is what one replica of a standby has on its disk.
type Holding struct {
	Partition clustermap.PartitionID `cbor:"1,keyasint,omitempty"`
	// Since is that of the assignment on which the replica has acted.
	Since clustermap.Version `cbor:"2,keyasint,omitempty"`
	// Applied is where its data stands, and Synced has the last synced entry of each epoch after that.
	// Both are zero if it is empty, damaged, or being filled or deleted.
	Applied clustermap.Position   `cbor:"3,keyasint,omitzero"`
	Synced  []clustermap.Position `cbor:"4,keyasint,omitempty"`
	// Lost says that it cannot go on: it is damaged, or the source's logs no longer continue its own.
	Lost bool `cbor:"5,keyasint,omitempty"`
	// Discarded says that it has done as [clustermap.Replica.Discard] asks, durably.
	Discarded bool `cbor:"6,keyasint,omitempty"`
	// ReadyTo is the time of the last instant that it has applied, with its data in memory. A promotion waits while it applies the rest.
	ReadyTo int64 `cbor:"7,keyasint,omitempty"`
}

// Holds reports whether the replica could go on from exactly this end of a cut.
func (h *Holding) Holds(end clustermap.Position) bool {
	return h.Applied == end || h.Applied.Seq < end.Seq && slices.ContainsFunc(h.Synced, func(last clustermap.Position) bool {
		return last.Epoch == end.Epoch && last.Seq >= end.Seq
	})
}
