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
	scanner(k.records.Scan).fields(f.timeSpan(area, f.firstStored(), never), func(field listedField) bool {
		byName, byTime := area.MemberKey(nil, f.byName, field.name), append(f.timeKey(nil, area, field.place()), field.name...)
		switch {
		case !k.records.Get(area.MemberKey(nil, k.generation, field.name), records.Uncounted).Found:
			strays = append(strays, byName, byTime)
		case decodeNumber(k.records.Get(byName, records.Uncounted).Value) != field.moment:
			strays = append(strays, byTime)
		case f.isLapsed(field.moment):
			lapsed = lapsed.Plus(Size{1, field.size})
		default:
			expiring++
		}
		return true
	})
	return expiring, lapsed, strays
}
