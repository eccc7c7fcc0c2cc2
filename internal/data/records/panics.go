package records

import (
	"bytes"
	"fmt"
	"runtime/debug"
)

// An UpkeepPanic is given to OnFatal after a panic in work that can't be taken back: the saving of committed changes, or the
// freeing of memory. The files are sound, and none of that work has reached them, so a store that is opened anew has lost nothing.
type UpkeepPanic struct {
	// Culprits has the partition whose changes were being saved, if any, and its last entry. A replay up to there may panic again.
	Culprits map[PartitionID]Position
	cause    any
	stack    []byte
}

func (u *UpkeepPanic) Error() string { return fmt.Sprintf("panic: %v\n%s", u.cause, u.stack) }

// failForPanic takes what recover has returned, and does not return.
func (d *disk) failForPanic(cause any, culprits map[PartitionID]Position) {
	d.Fail(&UpkeepPanic{culprits, cause, debug.Stack()})
}

func (p *Partition) asCulprit() map[PartitionID]Position {
	return map[PartitionID]Position{p.id: p.state.Applied}
}

// failOnPanic is deferred by work that is for no partition in particular.
func (d *disk) failOnPanic() {
	if cause := recover(); cause != nil {
		d.failForPanic(cause, nil)
	}
}

// failOnPanic is deferred by the saving of a partition's changes, on the core.
func (p *Partition) failOnPanic() {
	if cause := recover(); cause != nil {
		p.store.failForPanic(cause, p.asCulprit())
	}
}

// failOnPanicInCommit is deferred on the committer.
func (s *Store) failOnPanicInCommit() {
	cause := recover()
	if cause == nil {
		return
	}
	var culprits map[PartitionID]Position
	holdsKey := func(area Area) bool {
		return bytes.Compare(area.whole().From, s.committing) <= 0 && bytes.Compare(s.committing, area.whole().To) < 0
	}
	s.OnCore(func() {
		for _, p := range s.partitions {
			if p != nil && p.held && (holdsKey(p.state.Area) || holdsKey(p.state.Home)) {
				culprits = p.asCulprit()
			}
		}
	})
	s.failForPanic(cause, culprits)
}
