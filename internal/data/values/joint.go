package values

import (
	"lanternfall.example/tallow/internal/data/records"
)

// A joint Tx applies several entries that have one key and one time, and commits them together. To the records it is like
// one transaction of several commands: the key's handle stays open, and its record is written once. But each entry has its own
// version and meter, and must have the outcome that it would have alone, since replicas join different entries.
//
// So it stays within one Try of its coroutine, and leaves that before anything that would tell the difference.

// Join makes the Tx a joint one. Call it before the first entry's first change.
func (tx *Tx) Join() { tx.isJoint = true }

// MustBeAlone precedes whatever an entry can do only in a Tx of its own.
func (tx *Tx) MustBeAlone() {
	if tx.isJoint {
		tx.records.LeaveTry()
	}
}

// Next ends an entry of a joint Tx and starts another, unless this one has to be the last. Nothing is committed yet.
func (tx *Tx) Next(position records.Position) (started bool) {
	tx.saveKeysForGood()
	if len(tx.keys) != 1 || !tx.keys[0].mayStayOpen() || !tx.records.MayGoOn() {
		return false
	}
	if tx.records.Settings.DiskGrant != tx.partition.State().Settings.DiskGrant { // an entry draws on the committed one
		return false
	}
	tx.keys[0].keyCharges = keyCharges{}
	tx.meter = meter{}
	tx.watch = deadlineWatch{}
	tx.told = told{}
	tx.advanceTo(position)
	return true
}

// mayStayOpen reports whether a saved key's handle is what opening it again would give. Fields that expire are settled as it opens.
func (k *Key) mayStayOpen() bool { return k.exists() && k.fields == nil && k.stored.fields == nil }

// mayPutOffRecord reports whether the writing of a changed key's record can be left to the end of the Tx.
// A key that comes or goes also changes the partition's indexes of names.
func (k *Key) mayPutOffRecord() bool {
	return k.tx.isJoint && len(k.tx.keys) == 1 && k.exists() && k.stored.exists()
}

// writePutOffRecord precedes a scan of the keys' records, the release of their handles, and the commit.
func (tx *Tx) writePutOffRecord(last bool) {
	if len(tx.keys) > 0 && tx.keys[0].unrecorded {
		tx.keys[0].saveRecord(last && len(tx.keys) == 1)
	}
}
