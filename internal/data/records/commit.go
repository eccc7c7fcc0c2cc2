package records

import (
	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/base/background"
	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/data/idtable"
)

// pointDeleteLimit is the most records that are cleared one by one. Many small
// range deletions slow down every read of Pebble's memtable.
const pointDeleteLimit = 256

// commit gives a layer to Pebble as one batch. It runs on the committer.
func (d *disk) commit(l *layer) error {
	batch := d.batch
	defer batch.Reset()
	if l.bytes() > 2*d.budget.layer {
		const framingBytes = 8 // of a change in a batch
		size := len(l.arena) - l.replyBytes + len(l.changes)*framingBytes + kibibyte
		buffers.MakeRoom(size)
		batch = d.db.NewBatchWithSize(size)
	}
	for _, keys := range l.cleared {
		d.committing = keys.From
		d.Check(d.addDeletions(batch, keys))
	}
	scores := bucketWriter{merge: func(key, operand []byte) error { return batch.Merge(key, operand, nil) }}
	var steps background.Steps
	for changes := l.surviving(); len(changes) > 0; steps.GiveWayEvery(batchedChanges) {
		l.prefetchAhead(changes)
		latest, count := changes[0], 1
		for count < len(changes) && l.sameKey(changes[count], latest) {
			count++
		}
		d.committing = l.key(latest)
		switch key, r := d.committing, l.record(latest); {
		case spaceOf(key) == spaceScores:
			d.Check(scores.add(key, r, l.changes[changes[count-1]].added))
		case l.replyBytes > 0 && spaceOf(key) == spaceRequestIDs && len(r.Value) == idtable.PartBytes:
			// Nothing reads a reply's part before the batch names it, so it goes ahead, and is never held a second time with the others.
			d.pacer.inflow.Add(idtable.PartBytes)
			d.Check(d.db.Set(key, r.Value, pebble.NoSync))
		case r.Found:
			d.largest.note(len(r.Value))
			d.Check(batch.Set(key, r.Value, nil))
		default:
			d.Check(batch.Delete(key, nil))
		}
		changes = changes[count:]
	}
	d.Check(scores.flush())
	d.committing = nil
	d.pacer.inflow.Add(int64(batch.Len()))
	d.applying.Store(true)
	defer d.applying.Store(false)
	return batch.Commit(pebble.NoSync)
}

// addDeletions looks only at keys, since large values would each cost a read.
func (d *disk) addDeletions(batch *pebble.Batch, keys Span) error {
	if spaceOf(keys.From) == spaceRequestIDs && !idtable.SpansOneReply(NameOfListedKey(keys.From)) {
		return batch.DeleteRange(keys.From, keys.To, nil) // a partition clears these only every few minutes
	}
	records, err := d.db.NewIter(&pebble.IterOptions{LowerBound: keys.From, UpperBound: keys.To})
	if err != nil {
		return err
	}
	valid := records.First()
	for left := pointDeleteLimit; valid && left > 0; left, valid = left-1, records.Next() {
		d.Check(batch.Delete(records.Key(), nil))
		if spaceOf(keys.From) == spaceScores { // the iterator merges each bucket, and a board's are huge
			left -= len(records.Value()) / kibibyte
		}
	}
	if valid {
		d.Check(batch.DeleteRange(records.Key(), keys.To, nil))
	}
	return records.Close()
}
