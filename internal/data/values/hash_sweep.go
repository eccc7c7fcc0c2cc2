package values

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/records"
)

// A step of the sweep reclaims at most this many fields, with this many bytes of names, of this many spread hashes.
const sweepFields, sweepNameBytes, sweepHashes = 1024, 256 * kibibyte, 64

// A hashSweep is what a step of the sweep has found out, off the core, about one spread hash.
type hashSweep struct {
	header // as it was captured
	source *records.RangeSnapshot
	// now is the time of the capture, and horizon the end of what that covers.
	now, horizon int64
	due          overdue
	expired      []listedField
	// reused has the lapsed fields that writes have reclaimed meanwhile.
	reused map[string]bool
}

// findExpiredFields looks into those of some keys that are spread hashes, and then calls done while the partition is idle.
func (p *Partition) findExpiredFields(names [][]byte, done func()) {
	s, sweep, area := p.store, &p.sweep, p.State().Area
	var hashes []*hashSweep
	sweep.hashes, sweep.leftFields = map[records.Generation]*hashSweep{}, false
	for _, name := range names {
		if sweep.leftFields = len(hashes) == sweepHashes; sweep.leftFields || s.Closing() {
			break
		}
		if h := p.captureExpiries(name); h != nil {
			hashes, sweep.hashes[h.fields.byTime] = append(hashes, h), h
		}
	}
	if len(hashes) == 0 {
		done()
		return
	}
	s.AddSlowLoad(func() {
		room := Size{sweepFields, sweepNameBytes}
		for _, h := range hashes {
			h.read(area, &room)
		}
		s.OnCore(func() {
			sweep.leftFields = sweep.leftFields || !hasRoom(room)
			p.WhenIdle(done)
		})
	})
}

func hasRoom(room Size) bool { return room.Elements > 0 && room.Bytes > 0 }

func (p *Partition) captureExpiries(name []byte) *hashSweep {
	now := p.State().OwnTime
	l, known := p.peekKey(name)
	isDue := known && l.spread() && l.fields != nil && l.sweepAt() <= now && !l.expiredAt(now)
	if !isDue || p.Blocks().LockOn(name) != nil || !p.isWritten(new(records.Needs), &l.header) {
		return nil
	}
	f := l.fields
	h := &hashSweep{header: l.header, now: now, horizon: now + 1, reused: map[string]bool{}}
	if l.isUnsettledAt(now) && !p.sweep.behind { // a capture copies recent changes, which is too dear for each step
		h.horizon = never
	}
	h.source = p.Capture(f.timeSpan(p.State().Area, f.firstStored(), h.horizon))
	return h
}

func (h *hashSweep) read(a records.Area, room *Size) {
	defer h.source.Close()
	f := h.fields
	if h.isUnsettledAt(h.now) {
		h.due = f.findOverdue(h.source.Scan, a, h.now, h.horizon)
	}
	scanner(h.source.Scan).fields(f.timeSpan(a, f.firstStored(), h.now), func(field listedField) bool {
		if !hasRoom(*room) {
			return false
		}
		field.name = bytes.Clone(field.name)
		h.expired, *room = append(h.expired, field), room.Plus(Size{-1, -int64(len(field.name))})
		return true
	})
}

// sweepFields acts on what findExpiredFields has found, as far as that still holds. It returns how many it has reclaimed.
func (k *Key) sweepFields() int {
	if k.fields == nil {
		return 0
	}
	h := k.tx.partition.sweep.hashes[k.fields.byTime]
	if h == nil {
		return 0
	}
	if k.isUnsettledAt(h.now) {
		if k.version != h.version {
			return 0
		}
		k.settleSpread(h.due, k.tx.Settings())
		k.endSettling()
	}
	for i, field := range h.expired {
		if !k.exists() || h.reused[string(field.name)] { // that write may have been rolled back, so sweptTo must not pass it
			return i
		}
		if k.reclaim(field); k.fields != nil {
			k.fields.sweptTo = field.place()
		}
	}
	return len(h.expired)
}

// reclaim deletes the records of a lapsed field. It calls editExpiries.
func (k *Key) reclaim(field listedField) {
	key := spreadMembers{k}.keyOf(field.name)
	k.records.PutCold(key, records.Absent)
	k.records.Tally(key, -1)
	k.eraseExpiry(field.name, field.moment)
	f := k.editExpiries()
	f.lapsed, k.changed = f.lapsed.Plus(Size{-1, -field.size}), true
	k.dropEmptyExpiries()
}

// reclaimEarly is reclaim for a write that cannot leave it to the sweep.
func (k *Key) reclaimEarly(field listedField) {
	k.tx.Hold(3 * int64(changeCost+len(field.name)))
	if h := k.tx.partition.sweep.hashes[k.fields.byTime]; h != nil {
		h.reused[string(field.name)] = true
	}
	k.reclaim(field)
}

// reclaimFrom precedes the adding of an expiry under a lock. That runs at an earlier time than the hash
// may have been settled to, and fields that lapsed in between would come back.
func (k *Key) reclaimFrom(moment int64) {
	if f := k.fields; k.hidesFields() && moment < f.next {
		keys := f.timeSpan(k.records.Area, timePlace{moment: moment}, f.next-1)
		for _, field := range scanner(k.records.Scan).copies(keys, f.lapsed.Elements) {
			k.reclaimEarly(field)
		}
	}
}
