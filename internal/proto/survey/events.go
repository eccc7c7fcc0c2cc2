package survey

import (
	"maps"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// An EventsQuestion asks how far the nodes are with the cluster's feeds and notifications.
type EventsQuestion struct {
	// Revision is that of the map's Events by which partitions are judged.
	Revision uint64 `cbor:"1,keyasint,omitempty"`
	// Notify, if set, has the node that conducts the survey change that setting first.
	Notify *clustermap.Notify `cbor:"2,keyasint,omitempty"`
}

// Events is the answer. Every report has its first three fields, which are from the newest map.
type Events struct {
	Revision   uint64            `cbor:"1,keyasint,omitempty"`
	Notify     clustermap.Notify `cbor:"2,keyasint,omitempty"`
	Partitions int               `cbor:"3,keyasint,omitempty"`
	// Ready lists the partitions that serve with the question's revision or a later one, and have made or deleted their streams.
	Ready []clustermap.PartitionID `cbor:"4,keyasint,omitempty"`
	// Lag is the age of the oldest change that is on its way to a stream, in milliseconds.
	Lag int64 `cbor:"5,keyasint,omitempty"`
	// Streams are by their keys.
	Streams map[string]Stream `cbor:"6,keyasint,omitempty"`
}

// A Stream is one shard of a feed, with what it has ever been given.
type Stream struct {
	Records uint64 `cbor:"1,keyasint,omitempty"`
	Gaps    uint64 `cbor:"2,keyasint,omitempty"`
}

// Add merges another node's answer.
func (e *Events) Add(other Events) {
	if other.Revision > e.Revision {
		e.Revision, e.Notify = other.Revision, other.Notify
	}
	e.Partitions, e.Lag, e.Ready = max(e.Partitions, other.Partitions), max(e.Lag, other.Lag), append(e.Ready, other.Ready...)
	if e.Streams == nil && other.Streams != nil {
		e.Streams = map[string]Stream{}
	}
	maps.Copy(e.Streams, other.Streams)
}

// Unready counts the partitions that are not Ready. Two nodes may both have answered for one.
func (e *Events) Unready() int {
	return e.Partitions - len(slices.Compact(slices.Sorted(slices.Values(e.Ready))))
}
