package records

import (
	"context"
	"slices"

	"lanternfall.example/tallow/internal/base/invariant"
)

// A commit cannot pause, so it must not take time in proportion to a large change set. Such a set
// is not copied into the open layer, but becomes a layer itself. What the copying would have done for
// the caches is done beforehand, with pauses, in a way that is harmless if the Tx never commits.

// largeChangeBytes makes a change set large whatever the budget.
const largeChangeBytes = mebibyte

// largeChanges is the number of changes from which a change set is large: at most 8,192, which take about a millisecond to copy.
func (b *budget) largeChanges() int { return int(max(b.layer/128, 2*searchedChanges)) }

// MarkLarge says that the changes take longer to commit than their number and size suggest.
func (tx *Tx) MarkLarge() { tx.changes.large = true }

// HasLargeChanges reports whether PrepareCommit has work to do already.
func (tx *Tx) HasLargeChanges() bool {
	const largeLayers = 4
	b := &tx.partition.store.budget
	return tx.changes.large || len(tx.changes.uses) >= b.largeChanges() || int64(len(tx.changes.arena)) >= min(largeLayers*b.layer, largeChangeBytes)
}

// PrepareCommit follows a writer's last change, and is its last chance to pause. laterBytes is
// how much the request-ID table will be given before the commit.
func (tx *Tx) PrepareCommit(laterBytes int) {
	if tx.HasLargeChanges() && tx.coroutine != nil {
		tx.prepareLargeCommit(laterBytes)
	}
}

func (tx *Tx) prepareLargeCommit(laterBytes int) {
	const catalogBytes, catalogChanges = 64 * kibibyte, 1024
	p, set := tx.partition, &tx.changes
	tx.NeedMemory(set.bytes())
	p.uncaching = true
	for number, use := range set.uses {
		tx.Step(1)
		if use.caching != onlyScanned {
			p.uncache(set.key(int32(number)), set.changes[number].found)
		}
	}
	set.arena = Grow(tx, set.arena, laterBytes+catalogBytes)
	set.changes = Grow(tx, set.changes, catalogChanges)
	l := set.layer
	set.lent = true
	var sorted []int32
	tx.OffCore(func(context.Context) { sorted = slices.CompactFunc(l.inOrder(), l.sameKey) })
	l.sorted = sorted
	// The layer before this one must not take in the request ID that the entry is about to record.
	p.store.cut(p.stripe)
}

// uncache makes sure that memory will not contradict a change to a record.
func (p *Partition) uncache(key []byte, found bool) {
	p.store.memory.cache.remove(key)
	if filter := p.filterOf(key); filter != nil && found {
		filter.add(key)
	}
}

// publishWhole makes a prepared change set the stripe's open layer.
func (tx *Tx) publishWhole() {
	p, set := tx.partition, tx.changes
	s := p.store
	invariant.Check(p.stripe.open == nil, "nothing runs between PrepareCommit and Commit")
	tx.changes = changeSet{layer: newLayer()}
	if len(set.uses) <= searchedChanges {
		set.indexAll()
	}
	for _, keys := range set.cleared {
		p.forgetDerivedFrom(keys)
	}
	for _, m := range p.scanCaches {
		m.drop()
	}
	for key, f := range s.fetches {
		f.overtaken = f.overtaken || set.layer.find([]byte(key), hashKey([]byte(key))) >= 0
	}
	s.memory.cache.version++
	set.heldMemory, tx.heldMemory = tx.heldMemory, heldMemory{} // the memory is in use until Pebble has the changes
	p.stripe.open, p.stripe.layers = set.layer, append(p.stripe.layers, set.layer)
}

// changesMuch reports whether a large change set is about to be committed, or is on its way to Pebble.
func (p *Partition) changesMuch() bool {
	return p.uncaching || slices.ContainsFunc(p.stripe.layers, func(l *layer) bool { return l.sorted != nil })
}

// releaseLayer frees the memory of a layer that Pebble has been given. Pebble keeps a
// batch that would fill half a memtable in the heap, so that one's memory lasts until a flush.
func (s *Store) releaseLayer(l *layer) {
	held := l.heldMemory
	l.heldMemory = heldMemory{}
	if held.bytes == 0 || l.bytes()-int64(l.replyBytes) < s.budget.memtable/2 {
		s.release(&held)
		return
	}
	s.background.Go(func() {
		s.pacer.awaited.Add(1)
		s.Check(s.db.Flush())
		s.pacer.awaited.Add(-1)
		s.post(func() { s.release(&held) })
	})
}
