package values

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/records"
)

// A run is consecutive entries on one key, which share a Tx. Each has its own version, meter and rollback,
// as if it had been applied alone. Only the key's record is carried from one to the next, and written once.
type run struct {
	// expectsNext says that another entry may follow this one, and committed that one has preceded it.
	expectsNext, committed bool
	// carried is the key's committed record, if carrying is set. The cache and the layers then have an older one.
	carried  lookup
	carrying bool
}

// ExpectNext says whether Next will be tried after this entry. Only a Tx within its coroutine's Try may expect it.
func (tx *Tx) ExpectNext(expected bool) { tx.run.expectsNext = expected }

// Next commits the entry and starts another, unless only End can commit this one. It invalidates every Key.
func (tx *Tx) Next(position records.Position, unixMilli int64) (started bool) {
	tx.records.RunOn(nil)
	tx.saveKeysForGood()
	if len(tx.keys) > 1 || !tx.records.MayCommitSoFar() {
		return false
	}
	if len(tx.keys) == 1 && tx.keys[0].unrecorded {
		tx.carry(tx.keys[0])
	}
	tx.run.committed = true
	tx.records.CommitSoFar()
	tx.releaseKeys()
	tx.meter, tx.entryTime = meter{}, unixMilli
	tx.advanceTo(position)
	return true
}

// mayCarry reports whether the writing of a changed key's record can be left to the end of the run.
// A key that comes or goes also changes the partition's indexes of names.
func (k *Key) mayCarry() bool {
	return k.tx.run.expectsNext && len(k.tx.keys) == 1 && k.exists() && k.stored.exists()
}

func (tx *Tx) carry(k *Key) {
	l := &tx.run.carried
	if !tx.carries(k.name()) {
		tx.writeCarried()
		l.recordKey = append(l.recordKey[:0], k.recordKey...)
	}
	l.header, l.packed, tx.run.carrying = k.header, l.packed[:0], true
	if !k.spread() {
		l.packed = append(l.packed, k.packed...)
	}
	tx.partition.carrier = tx
}

// carries is false for a nil Tx.
func (tx *Tx) carries(name []byte) bool {
	return tx != nil && tx.run.carrying && bytes.Equal(records.NameOfHeaderKey(tx.run.carried.recordKey), name)
}

// writeCarried precedes any other writing of a key's record, and any scan of those.
func (tx *Tx) writeCarried() {
	if !tx.run.carrying {
		return
	}
	s, l := tx.partition.store, &tx.run.carried
	tx.run.carrying, tx.partition.carrier = false, nil
	tx.records.PutCommitted(l.recordKey, s.keep(l.appendRecord(s.keyBuffer[:0], l.packed)))
}

// endRun precedes the commit of a run's last entry.
func (tx *Tx) endRun() {
	tx.run.expectsNext, tx.run.committed = false, false
	tx.writeCarried()
	if len(tx.keys) > 0 && tx.keys[0].unrecorded {
		tx.keys[0].saveRecord(true)
	}
}

// abandonRun precedes the abandoning of an entry. Those before it stay.
func (tx *Tx) abandonRun() {
	if tx.run.committed {
		tx.writeCarried()
		tx.records.NoteCommitted()
	}
	tx.run.expectsNext, tx.run.committed = false, false
}
