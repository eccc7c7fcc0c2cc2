package values

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A spread hash keeps its expiries in two generations of their own, so that the first one rewrites no field.
//
//	byName  cursor(4) field            → expiry
//	byTime  expiry(8) cursor(4) field  → bytes of the field and its value
//
// This file holds those records, and hides the fields that have lapsed.

// A scanner visits the records of a span in order, until visit returns false.
type scanner func(keys records.Span, visit func(key, value []byte) bool)

// A timePlace is a position in byTime.
type timePlace struct {
	moment int64
	cursor Cursor
}

// A listedField is a record of byTime.
type listedField struct {
	name         []byte
	moment, size int64
}

func (l listedField) place() timePlace { return timePlace{l.moment, records.CursorOf(l.name)} }

func (f *fieldExpiries) timeKey(dst []byte, a records.Area, at timePlace) []byte {
	return binary.BigEndian.AppendUint32(a.ElementKey(dst, f.byTime, at.moment), uint32(at.cursor))
}

// timeSpan covers byTime from a place through a moment.
func (f *fieldExpiries) timeSpan(a records.Area, from timePlace, through int64) records.Span {
	keys := records.Span{From: f.timeKey(nil, a, from), To: a.Members(f.byTime).To}
	if through != never {
		keys.To = f.timeKey(nil, a, timePlace{moment: through + 1})
	}
	return keys
}

func (scan scanner) fields(keys records.Span, visit func(listedField) bool) {
	const cursorBytes = 4
	scan(keys, func(key, size []byte) bool {
		moment, rest := records.ParseElementKey(key)
		return visit(listedField{rest[cursorBytes:], moment, decodeNumber(size)})
	})
}

// copies returns the first fields of a span of byTime.
func (scan scanner) copies(keys records.Span, most int) (fields []listedField) {
	scan.fields(keys, func(field listedField) bool {
		field.name = bytes.Clone(field.name)
		fields = append(fields, field)
		return len(fields) < most
	})
	return fields
}

func (f *fieldExpiries) firstStored() timePlace {
	if f.lapsed.Elements > 0 {
		return f.sweptTo
	}
	return timePlace{moment: f.next}
}

// write passes on the two records of an expiry. The first of a hash starts their generations.
func (f *fieldExpiries) write(state *records.State, field listedField, put func(key, value []byte)) {
	if f.byName == 0 {
		f.byName, f.byTime = state.NewGeneration(), state.NewGeneration()
	}
	key := state.Area.MemberKey(make([]byte, 0, recordOverhead+len(field.name)), f.byName, field.name)
	put(key, encodeNumber(field.moment))
	put(append(f.timeKey(key[:0], state.Area, field.place()), field.name...), encodeNumber(field.size))
}

// putExpiry follows editExpiries.
func (k *Key) putExpiry(field listedField) {
	put := k.records.Put
	k.fields.write(k.records.State, field, func(key, value []byte) {
		put(key, records.Present(value))
		put = k.records.PutCold // only scans read byTime
	})
}

func (k *Key) eraseExpiry(field []byte, moment int64) {
	tx, area := k.tx, k.records.Area
	k.records.PutCold(tx.keep(area.MemberKey(tx.keyBuffer[:0], k.fields.byName, field)), records.Absent)
	place := timePlace{moment, records.CursorOf(field)}
	k.records.PutCold(tx.keep(append(k.fields.timeKey(tx.keyBuffer[:0], area, place), field...)), records.Absent)
}

// spreadExpiries gives records to those of a packed hash that is being spread.
func (k *Key) spreadExpiries() {
	f := k.editExpiries()
	for field, value := range packedElements(TypeHash, k.packed) {
		if moment := f.packedExpiry(field); moment != 0 {
			k.putExpiry(listedField{field, moment, int64(len(field) + len(value))})
		}
	}
	f.packed = nil
}

// copyExpiries follows the copying of a spread hash's header.
func (k *Key) copyExpiries(destination *Key) {
	f := destination.editExpiries()
	f.byName, f.byTime = k.records.NewGeneration(), k.records.NewGeneration()
	k.copyRecords(k.records.Area.Members(k.fields.byName), f.byName)
	k.copyRecords(k.records.Area.Members(k.fields.byTime), f.byTime)
}

// overdue describes the fields that have expired since a spread hash was last settled.
type overdue struct {
	Size
	last int64 // the latest of their expiries
	next int64 // no later than any other expiry
}

// findOverdue looks for the next expiry as far as a horizon.
func (f *fieldExpiries) findOverdue(scan scanner, a records.Area, ownTime, horizon int64) overdue {
	due := overdue{next: horizon}
	scan.fields(f.timeSpan(a, timePlace{moment: f.next}, horizon), func(field listedField) bool {
		if field.moment > ownTime {
			due.next = field.moment
			return false
		}
		due.Size, due.last = due.Plus(Size{1, field.size}), field.moment
		return true
	})
	return due
}

func (h *header) settleSpread(due overdue, settings *clustermap.Settings) {
	h.noteExpired(due.last, settings)
	f := h.editExpiries()
	f.sweptTo = f.firstStored()
	f.count, f.next, f.lapsed = f.count-due.Elements, due.next, f.lapsed.Plus(due.Size)
	h.count, h.size = h.count-due.Elements, h.size-due.Bytes
}

func (h *header) lapsedFields() Size {
	if h.fields == nil {
		return Size{}
	}
	return h.fields.lapsed
}

func (h *header) hidesFields() bool { return h.lapsedFields().Elements > 0 }

func (k *Key) hasLapsed(field []byte) bool {
	return k.hidesFields() && k.fields.isLapsed(k.storedExpiry(field))
}

func (f *fieldExpiries) isLapsed(moment int64) bool { return moment != 0 && moment < f.next }

// An expiryReader follows a walk of a hash's records through byName, a page at a time.
type expiryReader struct {
	*fieldExpiries
	scan scanner
	keys records.Span
	// page has keys without their generation.
	page  elementBuffer
	at    int
	ended bool
}

func (f *fieldExpiries) reader(scan scanner, a records.Area) *expiryReader {
	return &expiryReader{fieldExpiries: f, scan: scan, keys: a.Members(f.byName)}
}

// expiryOf takes the keys of fields' records, in ascending order.
func (r *expiryReader) expiryOf(key []byte) int64 {
	wanted := key[len(r.keys.From):]
	for r.at < len(r.page.elements) && bytes.Compare(r.page.elements[r.at].Member, wanted) < 0 {
		r.at++
	}
	if r.at == len(r.page.elements) && !r.ended {
		r.readFrom(wanted)
	}
	if r.at < len(r.page.elements) && bytes.Equal(r.page.elements[r.at].Member, wanted) {
		return r.page.elements[r.at].ExpiresAt
	}
	return 0
}

func (r *expiryReader) hides(key []byte) bool { return r.isLapsed(r.expiryOf(key)) }

func (r *expiryReader) readFrom(wanted []byte) {
	most := min(max(4*r.at, firstBlock), viewStepRecords)
	r.page.reset()
	r.at, r.ended = 0, true
	r.scan(records.Span{From: slices.Concat(r.keys.From, wanted), To: r.keys.To}, func(key, stored []byte) bool {
		r.page.add(Element{Member: key[len(r.keys.From):], ExpiresAt: decodeNumber(stored)})
		r.ended = len(r.page.elements) < most && len(r.page.bytes) < viewStepBytes
		return r.ended
	})
}

// walkLive is spreadMembers.walk for a hash that hidesFields.
func (k *Key) walkLive(keys records.Span, visit func(field, value []byte) bool) {
	expiries := k.fields.reader(k.records.Scan, k.records.Area)
	k.records.Scan(keys, func(key, value []byte) bool {
		if !expiries.hides(key) {
			return visit(records.NameOfMemberKey(key), value)
		}
		k.tx.notePassed(1)
		return true
	})
}

// viewLive is a view of so many of its fields. wanted is asked about each in turn, off the core.
func (k *Key) viewLive(length int, wanted func() bool) *View {
	area := k.records.Area
	byName, viewed := k.records.Capture(area.Members(k.fields.byName)), false
	defer func() {
		if !viewed { // the call was cancelled during the second capture
			byName.Close()
		}
	}()
	fields, expiries := k.records.Capture(k.memberSpan(area)), k.fields.reader(byName.Scan, area)
	view := k.viewReader(fields, length, func(into *elementBuffer, key, value []byte) {
		if !expiries.hides(key) && wanted() {
			into.add(Element{Member: records.NameOfMemberKey(key), Value: value})
		}
	})
	view.captured, view.slow, viewed = view.captured+byName.Held(), true, true
	view.release = func() {
		fields.Close()
		byName.Close()
	}
	return view
}

// listsLapsed reports whether storedRanks costs less than a walk of the hash.
func (h *header) listsLapsed() bool {
	const mostNames, mostBytes = 1 << 16, 16 * mebibyte
	lapsed := h.lapsedFields()
	return lapsed.Elements <= min(h.count/4, mostNames) && lapsed.Bytes <= mostBytes
}

// storedRanks turns ranks among a spread value's elements into ranks among its records. Each moves up
// by the lapsed fields as far as the record that it has reached, until that brings it past no more.
func (k *Key) storedRanks(ranks []int) []int {
	if !k.hidesFields() {
		return ranks
	}
	f, area := k.fields, k.records.Area
	var lapsed []placedName
	for _, field := range scanner(k.records.Scan).copies(f.timeSpan(area, f.sweptTo, f.next-1), f.lapsed.Elements) {
		lapsed = append(lapsed, placeName(field.name))
	}
	k.tx.Compute(len(lapsed), func() { slices.SortFunc(lapsed, placedName.compare) })
	for reached := ranks; ; {
		next := make([]int, len(ranks))
		k.records.VisitRanks(k.memberSpan(area), k.extent(), reached, func(i int, key, _ []byte) {
			passed, isLapsed := slices.BinarySearchFunc(lapsed, placeName(records.NameOfMemberKey(key)), placedName.compare)
			if next[i] = ranks[i] + passed; isLapsed {
				next[i]++
			}
		})
		if slices.Equal(next, reached) {
			return reached
		}
		reached = next
	}
}
