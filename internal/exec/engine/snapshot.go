package engine

import (
	"io"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Snapshot opens a snapshot of a partition at its applied position, request IDs
// included. Use and close the result off the core.
func (e *Engine) Snapshot(id clustermap.PartitionID) *snapshot.Snapshot {
	return snapshot.Open(e.store.Partition(id))
}

// Stage reads what a Snapshot wrote onto disk, beside the live data. Call it off the core.
func (e *Engine) Stage(id clustermap.PartitionID, stream io.Reader) (*Staged, error) {
	staged, err := snapshot.Stage(e.store, stream)
	if err != nil {
		return nil, err
	}
	return &Staged{staged, e, id}, nil
}

// Staged is a received snapshot that awaits Install or Discard.
type Staged struct {
	*records.Staged
	engine *Engine
	id     clustermap.PartitionID
}

// Install replaces the partition, and calls done once that would survive a crash.
func (s *Staged) Install(done func()) {
	s.engine.store.Install(s.id, s.Staged, done)
}

// Warming reports whether a partition is still loading the sorted sets that it is likely to use.
func (e *Engine) Warming(id clustermap.PartitionID) bool { return e.store.Partition(id).Warming() }

// Condemn marks a partition's data as wrong until a snapshot replaces it.
func (e *Engine) Condemn(id clustermap.PartitionID) { e.store.Partition(id).Condemn() }

// Condemned reports whether a partition's data is so marked.
func (e *Engine) Condemned(id clustermap.PartitionID) bool { return e.store.Partition(id).Condemned() }

// Drop deletes a partition's data, and calls done once that would survive a crash.
func (e *Engine) Drop(id clustermap.PartitionID, done func()) {
	e.store.Drop(id, done)
}
