package backup

import (
	"fmt"
	"slices"
	"sync"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A cut may fall between the commit of a block across slots and the running of its other shares. The backup then runs those whose
// commit record is in the cut, and drops the rest (C6). A record is forgotten only after all its shares have run, so none is missed.

// verdicts gathers each partition's records at the cut. Several goroutines may use it.
type verdicts struct {
	mutex      sync.Mutex
	partitions int
	records    map[clustermap.PartitionID]*twophase.Records
	// waiting are the partitions with a locked share that writes, or has replies to store. They are exported once all pivots have been replayed.
	waiting []int
}

func newVerdicts(partitions int) *verdicts {
	return &verdicts{partitions: partitions, records: map[clustermap.PartitionID]*twophase.Records{}}
}

// note takes a partition's records, and reports whether it must wait for the others'.
func (v *verdicts) note(p clustermap.PartitionID, records *twophase.Records) (waits bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.records[p] = records
	if waits = slices.ContainsFunc(records.Locks(), func(lock *twophase.Lock) bool { return lock.Writes || lock.ID != nil }); waits {
		v.waiting = append(v.waiting, int(p))
	}
	return waits
}

// learn takes the encoded records of a partition that another run has replayed.
func (v *verdicts) learn(p clustermap.PartitionID, encoded []byte, waits bool) error {
	records, err := twophase.ParseRecords(encoded)
	if err != nil {
		return fmt.Errorf("the records of partition %d are %w, %w", p, err, errHopeless)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.records[p] = records; waits {
		v.waiting = append(v.waiting, int(p))
	}
	return nil
}

// encode must not run beside note or learn.
func (v *verdicts) encode() map[clustermap.PartitionID][]byte {
	encoded := map[clustermap.PartitionID][]byte{}
	for p, records := range v.records {
		encoded[p] = records.Append(nil)
	}
	return encoded
}

// of returns a partition's records at the cut.
func (v *verdicts) of(p clustermap.PartitionID) *twophase.Records {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.records[p]
}

func (v *verdicts) has(p clustermap.PartitionID) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, noted := v.records[p]
	return noted
}

// missingPivots returns the partitions that have not been noted, and that a waiting one needs.
func (v *verdicts) missingPivots() (pivots []int) {
	for _, p := range v.waiting {
		for _, lock := range v.records[clustermap.PartitionID(p)].Locks() {
			if pivot := lock.Pivot.Partition(v.partitions); !v.has(pivot) {
				pivots = append(pivots, int(pivot))
			}
		}
	}
	slices.Sort(pivots)
	return slices.Compact(pivots)
}

// pivotOf may be called once no pivot is missing.
func (v *verdicts) pivotOf(lock *twophase.Lock) *twophase.Records {
	return v.of(lock.Pivot.Partition(v.partitions))
}
