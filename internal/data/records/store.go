package records

import (
	"errors"
	"fmt"
	"iter"

	"lanternfall.example/tallow/internal/data/idtable"
)

// Store holds the records of every partition of one node.
type Store struct {
	*disk
	*workers
	areas areaAllocator

	// The rest belongs to the core.
	partitions []*Partition // by ID, with gaps
	memory     memory
	fetches    map[string]*fetch // by the key being read
	requestIDs *idtable.Index
	writeback  writeback
	reclaimer  reclaimer
	counters   Counters
	jobs       []*Job // that have not ended
}

// Open opens or creates a store. It refuses a foreign or newer directory without
// changing it. Call it off the core.
func Open(options Options) (*Store, error) {
	s, err := open(options.withDefaults())
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Dir, classify(err))
	}
	return s, nil
}

func open(options Options) (*Store, error) {
	d, err := openDisk(options)
	if err != nil {
		return nil, err
	}
	s := &Store{disk: d, fetches: map[string]*fetch{}, requestIDs: idtable.NewIndex(int(d.budget.requestIDs))}
	s.writeback.stripes = make([]stripe, d.budget.stripes)
	err = s.recoverPartitions()
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	s.workers = startWorkers(options.Post)
	s.memory.start(d.budget, s.Later)
	s.memory.sortedSets.now = options.Now
	s.startWriteback()
	s.upkeep.Go(s.watchDiskSpace)
	return s, nil
}

// Close flushes and closes the store. Call it off the core, while Post still works
// but after the core's last use of the store. It waits for transfers to notice, so
// close their connections first.
func (s *Store) Close() error {
	s.endLifetime()
	s.chores.close()
	s.slowLoaders.close()
	s.longLoaders.close()
	s.loaders.close()
	<-s.writeback.stopped
	s.background.Wait()
	s.committer.close()
	return s.close()
}

// RequestIndex returns the index that all partitions' request-ID tables share.
func (s *Store) RequestIndex() *idtable.Index { return s.requestIDs }

// Partition returns a partition, which is empty if the store has never held it.
func (s *Store) Partition(id PartitionID) *Partition {
	if int(id) < len(s.partitions) && s.partitions[id] != nil {
		return s.partitions[id]
	}
	p := s.addPartition(id)
	p.state = emptyState(s.newArea())
	return p
}

func (s *Store) addPartition(id PartitionID) *Partition {
	for len(s.partitions) <= int(id) {
		s.partitions = append(s.partitions, nil)
	}
	s.partitions[id] = &Partition{store: s, id: id, stripe: &s.writeback.stripes[int(id)%s.budget.stripes]}
	return s.partitions[id]
}

// Partitions yields, in order, the partitions that have had an entry or a snapshot since they were last dropped.
func (s *Store) Partitions() iter.Seq[*Partition] {
	return func(yield func(*Partition) bool) {
		for _, p := range s.partitions {
			if p != nil && p.held && !yield(p) {
				return
			}
		}
	}
}
