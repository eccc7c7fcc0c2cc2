package records

import (
	"lanternfall.example/tallow/internal/data/zset"
)

// keptUndoSteps is the longest list whose memory is kept for the next Tx.
const keptUndoSteps = 1024

// undoneAtOnce is the longest list that is undone without a pause.
const undoneAtOnce = 4096

// An undoList has what a Tx has done outside its change set. Trees and rank indexes are too large
// to copy, so a Tx changes them in place, which is why no other Tx may read the partition meanwhile.
type undoList struct {
	scores  []scoreUndo
	tallies []tallyUndo
	// ownSets and ownRanks were derived from records that include the Tx's changes.
	ownSets  []Generation
	ownRanks []family
	areas    []Area
	// treeless are the changes to scores whose tree is not in memory, and diskReads counts DiskScore.
	treeless  []scoreUndo
	diskReads int
}

// A scoreUndo goes with a change, which names the member and says whether it was absent before.
type scoreUndo struct {
	set    *zset.SortedSet
	change int32
	old    float64
}

type tallyUndo struct {
	index  *rankIndex
	cursor Cursor
	delta  int32
}

func emptied[T any](list []T) []T {
	if cap(list) > keptUndoSteps {
		return nil
	}
	clear(list)
	return list[:0]
}

func (u *undoList) reset() {
	u.scores, u.tallies = emptied(u.scores), emptied(u.tallies)
	u.treeless, u.diskReads = u.treeless[:0], 0
	u.ownSets, u.ownRanks, u.areas = u.ownSets[:0], u.ownRanks[:0], u.areas[:0]
}

// undoInPlace may pause between steps, and goes on from there if the Tx is then abandoned.
func (tx *Tx) undoInPlace() {
	u := &tx.undo
	u.treeless = u.treeless[:0]
	for len(u.scores) > 0 {
		tx.Step(1)
		tx.undoScore(pop(&u.scores))
	}
	for len(u.tallies) > 0 {
		tx.Step(1)
		step := pop(&u.tallies)
		step.index.add(step.cursor, -step.delta)
	}
	tx.forgetOwnDerived()
	tx.partition.store.areas.release(tx.undo.areas...)
}

func pop[T any](list *[]T) (last T) {
	end := len(*list) - 1
	last, (*list)[end], *list = (*list)[end], last, (*list)[:end]
	return last
}

func (tx *Tx) undoScore(step scoreUndo) {
	p := tx.partition
	defer func() {
		// A rollback may follow a panic that left a tree half changed. The records can make it again.
		if recover() != nil {
			tx.dropUndone()
		}
	}()
	key := tx.changes.key(step.change)
	if tx.changes.changes[step.change].added {
		step.set.Remove(NameOfMemberKey(key))
	} else {
		step.set.Set(NameOfMemberKey(key), step.old)
	}
	p.holdSortedSet(familyOf(key).generation, step.set)
}

// dropUndone forgets all that the Tx may have changed in place, instead of changing it back.
func (tx *Tx) dropUndone() {
	tx.partition.forgetDerived()
	tx.undo.scores, tx.undo.tallies = nil, nil
}

func (tx *Tx) forgetOwnDerived() {
	for _, g := range tx.undo.ownSets {
		tx.partition.forgetSortedSet(g)
	}
	for _, f := range tx.undo.ownRanks {
		tx.partition.forgetRanks(f)
	}
}
