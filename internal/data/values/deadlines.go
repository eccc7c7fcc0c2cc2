package values

// Deadlines is what a Tx has met that depends on the time. A block across slots needs it to act at one instant. A rollback keeps it.
type Deadlines struct {
	// First is no later than any expiry to come of the keys that the Tx has opened or of their fields, or any that it has set. It is 0 for none.
	First int64
	// MayHavePassed says that a key was absent, or a hash, so that an earlier Tx could have found more of it.
	MayHavePassed bool
}

type deadlineWatch struct {
	Deadlines
	clock, exactThrough int64
}

// Deadlines returns those that the Tx has met so far.
func (tx *Tx) Deadlines() Deadlines { return tx.watch.Deadlines }

// CountFrom says that the call's commands count from a time of their own. An expiry that they set is to come if it is later than that.
func (tx *Tx) CountFrom(clock int64) { tx.watch.clock = clock }

// AgreeOnDeadlines has all replicas agree on whether Deadlines.First is later than a time. That may take a look at a hash's records.
func (tx *Tx) AgreeOnDeadlines(through int64) { tx.watch.exactThrough = tx.records.ToOwnTime(through) }

// noteNewDeadline precedes the setting of an expiry.
func (tx *Tx) noteNewDeadline(unixMilli int64) {
	if w := &tx.watch; unixMilli > earlier(w.clock, tx.Time()) {
		w.First = earlier(w.First, unixMilli)
	}
}

// noteDeadlines follows the opening of a key.
func (k *Key) noteDeadlines() {
	w, first := &k.tx.watch, k.expiresAt
	w.MayHavePassed = w.MayHavePassed || k.kind == TypeNone || k.kind == TypeHash
	if k.ExpiringFields() > 0 {
		next := k.fields.next
		if k.spread() && next <= w.exactThrough { // it is only a bound, in which replicas differ
			next = k.fields.findOverdue(k.records.Scan, k.records.Area, k.records.OwnTime, w.exactThrough+1).next
		}
		first = earlier(first, next)
	}
	if first != 0 {
		w.First = earlier(w.First, k.records.ToUnixTime(first))
	}
}
