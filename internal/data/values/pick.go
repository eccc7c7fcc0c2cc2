package values

import (
	"math/rand/v2"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// This file finds keys and members by rank, which is how random ones are picked. Ranks count from 0
// in the order of a walk, and so are the same on every replica.

// VisitRanks visits the elements at some ascending ranks of a hash, a set or a sorted set. Ranks may repeat.
// visit gets the index of each, and an element that is valid only during the call.
func (k *Key) VisitRanks(ranks []int, visit func(i int, element Element)) {
	if k.kind == TypeHash { // the search for a field passes the values of others
		k.tx.VisitLong(int(min(k.size, k.size/int64(k.count)*int64(len(ranks))*fewMembers)))
	}
	switch list := k.listForWalk(); {
	case list != nil:
		list.visitRanks(k, ranks, visit)
	case k.kind == TypeSortedSet:
		for i, rank := range ranks {
			member, score := SortedSet{k}.members().At(rank)
			visit(i, Element{Member: member, Score: score})
		}
	case k.spread() && k.listsLapsed():
		k.records.VisitRanks(k.memberSpan(k.records.Area), k.extent(), k.storedRanks(ranks), func(i int, key, value []byte) {
			visit(i, Element{Member: records.NameOfMemberKey(key), Value: value})
		})
	default:
		next, rank := 0, 0
		k.walkMembers(0, func(member, value []byte) bool {
			for ; next < len(ranks) && ranks[next] == rank; next++ {
				visit(next, Element{Member: member, Value: value})
			}
			rank++
			return next < len(ranks)
		})
	}
}

// KeyRanks is how many ranks KeyAt takes. It counts expired keys until they are swept, so replicas differ in it.
func (tx *Tx) KeyRanks() int {
	tx.saveKeys()
	return int(tx.records.KeyCount)
}

// KeyAt returns a copy of the name at a rank, unless that key has expired.
func (tx *Tx) KeyAt(rank int) (name []byte, live bool) {
	size := records.Extent{Count: tx.KeyRanks()}
	tx.records.VisitRanks(tx.records.Area.Headers(), size, []int{rank}, func(_ int, key, record []byte) {
		name, live = slices.Clone(records.NameOfHeaderKey(key)), tx.liveType(record) != TypeNone
	})
	return name, live
}

// SearchesForLiveKey reports whether a random key should come from LiveKey without a try of KeyAt. That is so while the sweep
// lags, as after a mass expiry, in a partition whose keys take no longer to search than to index.
func (p *Partition) SearchesForLiveKey() bool {
	state := p.State()
	return state.KeyCount <= records.ManyRecords && state.NextExpiry != 0 && state.NextExpiry+2*sweepMillis <= state.OwnTime
}

// LiveKey returns a view of one element, which names a random key that has not expired, or has a nil Member
// if there is none. The walk over the expired ones happens when the view is loaded, and holds up no other call.
func (tx *Tx) LiveKey(random *rand.Rand) *View {
	enough := records.ManyRecords // live keys to choose from
	if tx.KeyRanks() > enough {
		enough = 256
	}
	p, area := tx.partition, tx.records.Area
	s, now, all := p.store, tx.records.OwnTime, area.Headers()
	source, start := tx.records.Capture(all), all.StartingAt(Cursor(random.Uint32()))
	refill := func(buffer *elementBuffer) error {
		var picked Element
		seen := 0
		for _, keys := range [...]records.Span{start, {From: all.From, To: start.From}} {
			source.Scan(keys, func(key, record []byte) bool {
				if h, _ := s.parseRecord(record); !h.expiredAt(now) && (!h.spread() || !h.mayHaveEmptied(now) || p.keepsField(area, h, now)) {
					seen++
					if random.IntN(seen) == 0 {
						picked.Member = append([]byte{}, records.NameOfHeaderKey(key)...)
					}
				}
				return seen < enough && !s.Closing()
			})
		}
		buffer.elements = append(buffer.elements, picked)
		return nil
	}
	return &View{length: 1, refill: refill, release: source.Close, store: s, readsDisk: always}
}

// keepsField reports, off the core, whether some field of a spread hash expires after a time.
func (p *Partition) keepsField(area records.Area, h header, ownTime int64) bool {
	keys := h.fields.timeSpan(area, timePlace{moment: ownTime + 1}, never)
	var later *records.RangeSnapshot
	p.store.OnCore(func() {
		if p.State().Area == area && p.isWritten(new(records.Needs), &h) {
			later = p.Capture(keys)
		}
	})
	if later == nil {
		return true // as its header has it
	}
	defer later.Close()
	return len(scanner(later.Scan).copies(keys, 1)) > 0
}

// PickByCursor returns a copy of the field or member that 64 random bits chose in release 0.1, whose log entries
// must replay as they ran. Above 256 members it favours those that follow wide gaps. The key must be a hash or a set.
func (k *Key) PickByCursor(random uint64) (picked Element) {
	const window = 16
	start, skip := Cursor(random>>32), int(random%window)
	if k.count <= fewMembers {
		start, skip = 0, int(random%uint64(k.count))
	}
	for _, cursor := range [...]Cursor{start, 0} {
		k.walkMembers(cursor, func(member, value []byte) bool {
			if skip == 0 {
				picked = Element{Member: slices.Clone(member), Value: slices.Clone(value)}
			}
			skip--
			return skip >= 0
		})
		if skip < 0 {
			return picked
		}
	}
	panic(records.ErrMissingElements)
}
