package values

import "lanternfall.example/tallow/internal/data/records"

// After a mass expiry, a walk to a hash's few fields passes all the lapsed ones, at a second or so a million.
// These reads spare the partition that wait. What they do depends on how far this replica has swept,
// so they are only for a reply that no other replica builds.

// manyLapsed fields take a few milliseconds to pass.
const manyLapsed = 4096

// slowLapsed fields take a tenth of a second.
const slowLapsed = 1 << 16

// IsSlowToWalk reports whether a key in memory is a hash with over slowLapsed fields that have yet to be swept.
func (p *Partition) IsSlowToWalk(name []byte) bool {
	l, known := p.peekKey(name)
	return known && l.lapsedFields().Elements > slowLapsed
}

func (tx *Tx) notePassed(lapsed int) {
	tx.partition.store.counters.LapsedPassed += uint64(lapsed)
	if tx.live.passed += lapsed; tx.live.passed > slowLapsed {
		tx.partition.sweep.heldUp = true
	}
}

// IsLittered reports whether the key is a hash with many fields that have expired, and have yet to be swept.
func (k *Key) IsLittered() bool { return k.lapsedFields().Elements > manyLapsed }

// WalksToRanks reports whether VisitRanks would walk a hash that IsLittered.
func (k *Key) WalksToRanks() bool { return k.IsLittered() && !k.listsLapsed() }

// ViewRanks returns the fields at some ranks, which ascend strictly, of a hash that IsLittered. The walk happens when the view is loaded.
func (h Hash) ViewRanks(ranks []int) *View {
	rank := -1
	return h.key.viewLive(len(ranks), func() bool {
		if rank++; rank < ranks[0] {
			return false
		}
		ranks = ranks[1:]
		return true
	})
}

// ScanBriefly is Scan for a hash that IsLittered. A page ends after manyLapsed of those fields, even if it is empty.
func (h Hash) ScanBriefly(cursor Cursor, count int, visit func(field, value []byte)) Cursor {
	k, area := h.key, h.key.records.Area
	page, expiries, passed := k.memberPage(count), k.fields.reader(k.records.Scan, area), 0
	k.records.Scan(k.memberSpan(area).StartingAt(cursor), func(key, value []byte) bool {
		field := records.NameOfMemberKey(key)
		if expiries.hides(key) {
			if passed++; passed < manyLapsed {
				return true
			}
			page.left = 0
			return page.admits(field, 0)
		}
		admitted := page.admits(field, len(value))
		if admitted {
			visit(field, value)
		}
		return admitted
	})
	return page.next
}
