package values

import "lanternfall.example/tallow/internal/data/records"

// Release 0.3 could change a field of a hash that was being copied, and leave the records of its old expiry behind. At that
// expiry the field is subtracted a second time. Snapshots notice such a hash, and a logged entry counts it anew.
// A hash that has fewer records than its header counts has lost data in some other way, and is never passed off as sound.

// needsRecount reports whether the header is of a hash, and counts fewer fields or more expiries than a walk has found.
func (h *header) needsRecount(fields, expiring int) bool {
	return h.kind == TypeHash && (fields > h.count || fields == h.count && expiring < h.ExpiringFields())
}

// Recount drops the expiries that belong to no field of a spread hash, and sets its header by the records. It is no change
// that a client has made, so the version stays. A key that is locked is left for the next snapshot to report.
func (tx *Tx) Recount(name []byte) {
	if tx.records.Blocks.LockOn(name) != nil {
		return
	}
	tx.leavesUnsettled = true // settling by the wrong counts could delete the key
	defer func() { tx.leavesUnsettled = false }()
	k := tx.Key(name)
	if k.kind != TypeHash || !k.spread() {
		return
	}
	var live Size
	k.records.Scan(k.memberSpan(k.records.Area), func(key, value []byte) bool {
		live = live.Plus(Size{1, int64(len(records.NameOfMemberKey(key)) + len(value))})
		return true
	})
	expiring, lapsed, strays := k.surveyExpiries()
	if live = live.Plus(Size{-lapsed.Elements, -lapsed.Bytes}); live.Elements < k.count {
		return
	}
	for _, key := range strays {
		k.records.PutCold(key, records.Absent)
	}
	if k.fields != nil {
		f := k.editExpiries()
		delete(tx.partition.sweep.hashes, f.byTime) // a step that is under way may have found the strays
		delete(tx.partition.sweep.counts, f.byTime)
		f.count, f.lapsed = expiring, lapsed
		k.dropEmptyExpiries()
	}
	k.count, k.size = live.Elements, live.Bytes
	k.endSettling()
}

// surveyExpiries counts those that belong to a field, and returns the keys of the others' records.
func (k *Key) surveyExpiries() (expiring int, lapsed Size, strays [][]byte) {
	f, area := k.fields, k.records.Area
	if f == nil {
		return 0, Size{}, nil
	}
	// A read for each field would hold the partition for minutes. So scans first find the few parts
	// of the hash that have more expiries by time than fields which expire.
	const parts = 1 << 16
	surplus, listed := make([]int32, parts), f.timeSpan(area, f.firstStored(), never)
	scan := scanner(k.records.Scan)
	scan.fields(listed, func(field listedField) bool {
		surplus[records.CursorOf(field.name)%parts]++
		return true
	})
	expiries := f.reader(scan, area)
	scan(k.memberSpan(area), func(key, _ []byte) bool {
		if expiries.expiryOf(key) != 0 {
			surplus[records.CursorOfKey(key)%parts]--
		}
		return true
	})
	scan.fields(listed, func(field listedField) bool {
		var stray [][]byte
		if surplus[records.CursorOf(field.name)%parts] != 0 {
			stray = k.strayRecords(field)
		}
		switch {
		case stray != nil:
			strays = append(strays, stray...)
		case f.isLapsed(field.moment):
			lapsed = lapsed.Plus(Size{1, field.size})
		default:
			expiring++
		}
		return true
	})
	return expiring, lapsed, strays
}

// strayRecords returns the keys of an expiry's records, if its field is gone or has another.
func (k *Key) strayRecords(field listedField) [][]byte {
	f, area := k.fields, k.records.Area
	byName, byTime := area.MemberKey(nil, f.byName, field.name), append(f.timeKey(nil, area, field.place()), field.name...)
	switch {
	case !k.records.Get(area.MemberKey(nil, k.generation, field.name), records.Uncounted).Found:
		return [][]byte{byName, byTime}
	case decodeNumber(k.records.Get(byName, records.Uncounted).Value) != field.moment:
		return [][]byte{byTime}
	}
	return nil
}
