package values

import "lanternfall.example/tallow/internal/proto/twophase"

// Deadlines is what a Tx has met that depends on the time. A block across slots needs it to act at one instant. A rollback keeps it.
type Deadlines struct {
	// First is no later than any expiry to come of the keys that the Tx has opened or of their fields, or any that it has set. It is 0 for none.
	First int64
	// FirstUsed is First without those fields of locked hashes that no command has depended on.
	FirstUsed int64
	// OutrunsHold says that, within UnderHold, it has used a sorted set which has been written since the hold began.
	OutrunsHold bool
}

type deadlineWatch struct {
	Deadlines
	clock, exactThrough int64
	// unused has the next expiry of each hash whose fields FirstUsed has left out.
	unused map[string]int64
	// hold is set within UnderHold, and present is then the time that the entry has reached, on the partition's own line.
	hold    *twophase.Lock
	present int64
	// among is set within AmongShares.
	among *twophase.Lock
	// See ExpectOnly.
	expected       *twophase.Lock
	hasReadVersion bool
	strays         map[string]bool
	strayBytes     int
}

func (w *deadlineWatch) note(unixMilli int64) {
	w.First, w.FirstUsed = earlier(w.First, unixMilli), earlier(w.FirstUsed, unixMilli)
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
		w.note(unixMilli)
	}
}

// noteDeadlines follows the opening of a key.
func (k *Key) noteDeadlines() {
	w := &k.tx.watch
	if k.expiresAt != 0 {
		w.note(k.ExpiresAt())
	}
	if k.ExpiringFields() == 0 {
		return
	}
	next := k.fields.next
	if k.spread() && next <= w.exactThrough { // it is only a bound, in which replicas differ
		next = k.fields.findOverdue(k.records.Scan, k.records.Area, k.records.OwnTime, w.exactThrough+1).next
	}
	next = k.records.ToUnixTime(next)
	if k.tx.lock == nil || k.expiresAt != 0 || k.frozen { // an expiry and a freeze end with the last field
		w.note(next)
		return
	}
	if w.unused == nil {
		w.unused = map[string]int64{}
	}
	w.First, w.unused[string(k.name())] = earlier(w.First, next), next
}

// UseFields precedes a command that depends on no other fields of the key than these.
func (k *Key) UseFields(names [][]byte) {
	if k.ExpiringFields() == 0 {
		return
	}
	for _, name := range names {
		k.tx.Step(1)
		if moment := k.storedExpiry(name); moment != 0 && !k.fields.isLapsed(moment) {
			k.tx.watch.note(k.records.ToUnixTime(moment))
		}
	}
}

// HasUnusedFields reports whether Deadlines.FirstUsed needs to be told what each command uses.
func (tx *Tx) HasUnusedFields() bool { return tx.watch.unused != nil }

// UseWhole follows a command that may depend on any field of a key.
func (tx *Tx) UseWhole(name []byte) { tx.watch.note(tx.watch.unused[string(name)]) }

// UseAll is UseWhole for every key that is open.
func (tx *Tx) UseAll() { tx.watch.FirstUsed = tx.watch.First }
