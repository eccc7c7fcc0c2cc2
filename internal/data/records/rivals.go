package records

import (
	"bytes"
	"slices"
)

// Large sorted sets that don't fit in memory together are rivals. If each update brought its set in, nearly all time
// would go to building trees. So a set that would displace another has its scores changed in its records alone,
// for one read of a bucket each. It is built, while its updates go on, once those reads have
// cost about as much as that does, and unless the sets that must go are written about as often.

const (
	// MostDiskScores bounds those reads for one entry. Beyond it the tree is loaded.
	MostDiskScores = 128

	// A large set gains creditPerWrite for a write, and loses creditPerRead for each of those reads.
	// It keeps its place while it has any, so a rival must be half as busy again to take that.
	creditPerWrite, creditPerRead = 3, 2
	fullCredit                    = 2048 * creditPerRead
)

// rivalry is a residentSet's part in that.
type rivalry struct {
	large  bool  // it is in sortedSetCache.large
	need   int64 // its memory, until it has been built
	credit int
	// contested says that its build displaces another set. missed has what has been committed since that was asked for.
	contested bool
	missed    *layer
}

func (m *memory) noteIfLarge(r *residentSet) {
	if !r.large && max(r.bytes, r.need) >= m.budget.leastLiveBytes() {
		r.large, r.credit, m.sortedSets.large = true, fullCredit, append(m.sortedSets.large, r)
	}
}

// A formerSet is a large set that has left memory.
type formerSet struct {
	partition  *Partition
	generation Generation
	bytes      int64
}

// memoryOfTree corrects the estimate by what the tree took, or sets that only seem to fit together would evict each other for good.
func (p *Partition) memoryOfTree(g Generation, size Extent) int64 {
	if last := p.store.memory.sortedSets.lastGone; last.partition == p && last.generation == g {
		return max(buildBytes(size), last.bytes)
	}
	return buildBytes(size)
}

// displacesLarge reports whether a large build would evict a large set that has at least some credit.
func (m *memory) displacesLarge(need int64, leastCredit int) bool {
	if need < m.budget.leastLiveBytes() {
		return false
	}
	var kept int64
	for _, r := range m.sortedSets.large {
		if r.credit >= leastCredit {
			kept += max(r.bytes, r.need)
		}
	}
	fitsAsGuest := kept <= m.sortedSets.liveBytes() && kept+need <= m.memoryWithGuest()
	return kept > 0 && kept+need > m.budget.sortedSets() && !fitsAsGuest
}

// KeepsScoresOnDisk reports whether the updates of a set, whose tree takes size.Bytes, do without that.
func (p *Partition) KeepsScoresOnDisk(g Generation, size Extent) bool {
	if r := p.findSortedSet(g); r != nil {
		return r.set == nil && r.contested
	}
	return p.store.memory.displacesLarge(p.memoryOfTree(g, size), 0)
}

// KeepsScoresOnDisk reports whether DiskScore and PutDiskScore are to be used in place of the set's tree.
func (tx *Tx) KeepsScoresOnDisk(g Generation, size Extent) bool {
	p := tx.partition
	return tx.writable && p.KeepsScoresOnDisk(g, size) && g <= p.state.LastGeneration && tx.undo.diskReads < MostDiskScores
}

// DiskScore reads one member's score. It starts the build of the set's tree if that has earned its place.
func (tx *Tx) DiskScore(key []byte, size Extent) (score float64, found bool) {
	tx.coroutine.LeaveTry()
	p, g := tx.partition, familyOf(key).generation
	m := &p.store.memory
	tx.undo.diskReads++
	for _, r := range m.sortedSets.large {
		if r.set != nil {
			r.credit = max(r.credit-creditPerRead, 0)
		}
	}
	keys := Span{bytes.Clone(key), slices.Concat(key, []byte{0})}
	tx.awaitJob(keys.From)
	if p.sortedSets[g] == nil && !m.displacesLarge(p.memoryOfTree(g, size), 1) {
		p.loadSortedSet(g, size, Usual, func() {})
	}
	changed, r := tx.ownChanges(p.unwritten(keys), keys).first()
	if changed == nil {
		p.store.counters.BlockingReads++
		tx.load(func() { r = p.store.readScore(keys) })
	}
	if !r.Found {
		return 0, false
	}
	return ParseScore(r.Value), true
}

func (d *disk) readScore(one Span) (r Record) {
	d.ScanDisk(fromStartOfBucket(one, func(key, score []byte) bool {
		if bytes.Equal(key, one.From) {
			r = Present(bytes.Clone(score))
		}
		return false
	}))
	return r
}

// PutDiskScore follows the DiskScore that gave old and existed.
func (tx *Tx) PutDiskScore(key []byte, score Record, old float64, existed bool) {
	tx.undo.treeless = append(tx.undo.treeless, scoreUndo{change: tx.putScore(key, score, !existed), old: old})
	if r := tx.partition.sortedSets[familyOf(key).generation]; r != nil && r.set != nil { // it has come during the read
		tx.applyTreeless(r)
	}
	tx.takeMemoryForChange(len(key) + ScoreBytes)
}

// catchUp gives a new tree the changes that were made without it. It may have some of them already.
func (r *residentSet) catchUp() {
	if r.missed != nil {
		for change := range int32(len(r.missed.changes)) {
			r.apply(r.missed, change)
		}
	}
	r.missed, r.need = nil, 0
	if tx := r.partition.tx; tx != nil {
		tx.applyTreeless(r)
	}
}

func (tx *Tx) applyTreeless(r *residentSet) {
	tx.undo.treeless = slices.DeleteFunc(tx.undo.treeless, func(step scoreUndo) bool {
		if familyOf(tx.changes.key(step.change)).generation != r.generation {
			return false
		}
		step.set, r.usedBy = r.set, tx.partition.txCount
		tx.undo.scores = append(tx.undo.scores, step)
		r.apply(tx.changes.layer, step.change)
		return true
	})
}

func (r *residentSet) apply(from *layer, change int32) {
	if member, score := NameOfMemberKey(from.key(change)), from.record(change); score.Found {
		r.set.Set(member, ParseScore(score.Value))
	} else {
		r.set.Remove(member)
	}
}

// publishTreeless keeps the Tx's changes for the trees that are on their way.
func (tx *Tx) publishTreeless() {
	for _, step := range tx.undo.treeless {
		key := tx.changes.key(step.change)
		if r := tx.partition.sortedSets[familyOf(key).generation]; r != nil {
			if r.missed == nil {
				r.missed = new(layer)
			}
			r.missed.add(key, tx.changes.record(step.change))
		}
	}
}
