package records

import (
	"errors"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Staged is a copy of a partition, in an area of its own, that awaits Install or
// Discard. If the process ends first, the next Open deletes it.
type Staged struct {
	// Origin becomes the partition's.
	Origin  clustermap.NodeID
	store   *Store
	state   State
	settled atomic.Bool
}

// Stage has fill write a copy onto the disk, beside the live data, and complete its state. Call it off the core.
func (s *Store) Stage(fill func(*State, *Sink) error) (*Staged, error) {
	staged := &Staged{store: s, state: emptyState(s.areas.take())}
	err := s.WhileOpen(func() error {
		sink := newSink(s.lifetime, s.disk, s.space.RefuseCopy)
		err := s.space.RefuseCopy()
		if err == nil {
			err = sink.withTablesAside(func() error { return fill(&staged.state, sink) })
		}
		if err == nil {
			err = sink.finish()
		}
		if err != nil {
			return errors.Join(err, sink.abandon())
		}
		// This refuses a request-ID table now that would be fatal once installed. It also
		// brings the blocks that the core will need into Pebble's cache.
		_, err = idtable.Open(idtable.NewIndex(0), requestIDReader{s.db, staged.state.Home})
		return err
	})
	if err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

// Position is the log position that the copy reflects.
func (s *Staged) Position() Position { return s.state.Applied }

// Discard deletes the copy unless it has been installed. Any goroutine may call it.
func (s *Staged) Discard() {
	wasSettled := s.settled.Swap(true)
	if wasSettled {
		return
	}
	s.store.committer.add(func() {
		s.store.Check(s.store.commit(&layer{cleared: []Span{s.state.Area.whole()}}))
		s.store.areas.release(s.state.Area)
	})
}

// Install replaces a partition with a staged copy at once, and calls done on the
// core when that is durable. The copy is already in Pebble, ahead of the batch that
// switches the catalog and clears the old area, so a crash leaves one of them whole.
func (s *Store) Install(id PartitionID, staged *Staged, done func()) {
	wasSettled := staged.settled.Swap(true)
	invariant.Check(!wasSettled, "a staged copy is installed or discarded once")
	s.forgetEarlierRounds()
	s.Partition(id).replace(staged.state, staged.Origin, true)
	s.Flush(done)
}
