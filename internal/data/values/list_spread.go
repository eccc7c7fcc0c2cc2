package values

import (
	"sort"

	"lanternfall.example/tallow/internal/data/records"
)

const (
	// cachedRun is the longest run of records that is read or deleted one by
	// one, through the cache. Longer ones are scanned, or cleared as a span.
	cachedRun = 128
	// nearEnd is the most elements that are moved rather than make an exception.
	nearEnd = 8
)

// spreadList has a record for each element or bundle, so work at either end, and access by index, touch only
// the records concerned. So do most insertions and removals in the middle: see places.go.
type spreadList struct{ *Key }

func (l spreadList) keyOfPlace(place listPlace) []byte {
	return l.tx.keep(l.placeKey(l.tx.keyBuffer[:0], l.records.Area, place))
}

func (l spreadList) keyOfBundle(slot int64) []byte {
	return l.tx.keep(l.bundleKey(l.tx.keyBuffer[:0], l.records.Area, slot))
}

// endSlot is the one after the last element's.
func (l spreadList) endSlot() int64 { return l.placeOf(l.count).slot }

func (l spreadList) get(index int) []byte {
	place := l.placeOf(index)
	if l.hasEntry(place) {
		entries, _ := skipEntries(l.mustGet(l.keyOfBundle(place.slot)), place.slot-l.bundleStart(place.slot))
		entry, _ := nextEntry(entries)
		if entry.Found {
			return entry.Value
		}
	}
	return l.mustGet(l.keyOfPlace(place))
}

// write stores the element of a place that the header already counts. put is one of the records.Tx's.
func (l spreadList) write(place listPlace, element []byte, put func(*records.Tx, []byte, records.Record)) {
	own := records.Present(element)
	if l.hasEntry(place) {
		entry := records.Absent
		if l.store().packing.fitsBundle(l.bundling, element) {
			entry, own = own, entry
		} else {
			l.loose = true
		}
		bundle := replaceEntry(l.tx.valueBuffer[:0], l.otherEntries(place.slot), place.slot-l.bundleStart(place.slot), entry)
		put(l.records, l.keyOfBundle(place.slot), records.Present(bundle))
		l.tx.valueBuffer = reusable(bundle)
	}
	if l.mayHaveRecord(place) {
		put(l.records, l.keyOfPlace(place), own)
	}
}

// otherEntries returns a slot's bundle, unless it has no other slot in use and so may have been cleared.
func (l spreadList) otherEntries(slot int64) []byte {
	first := l.bundleStart(slot)
	if min(first+l.bundleSlots(), l.endSlot())-max(first, l.head) == 1 {
		return nil
	}
	return l.mustGet(l.keyOfBundle(slot))
}

func (l spreadList) put(index int, element []byte) {
	l.resize(TypeList, 0, len(element)-len(l.get(index)))
	l.write(l.placeOf(index), element, (*records.Tx).Put)
}

func (l spreadList) insert(index int, element []byte) {
	l.resize(TypeList, 0, len(element))
	l.insertRecord(index, element)
}

func (l spreadList) pushNew(element []byte) {
	l.resize(TypeList, 0, len(element))
	l.write(l.grow(Tail), element, (*records.Tx).PutCold)
}

func (l spreadList) keep(start, stop, removedBytes int) {
	l.resize(TypeList, 0, -removedBytes)
	l.replaceEnds(start, stop, Tail, nil)
}

func (l spreadList) removeAt(gaps []int, removedBytes int) {
	l.resize(TypeList, 0, -removedBytes)
	l.removeRecords(gaps)
}

func (l spreadList) walk(start, stop int, visit func([]byte) bool) {
	reader := l.readList(start, stop)
	if stop-start > cachedRun || l.records.ScansInMemory(l.generation) {
		l.records.ScanCollection(l.elementSpan(l.records.Area, start, stop), l.extent(), func(key, value []byte) bool {
			l.records.Step(int(l.bundleSlots()) / 4)
			return reader.offer(key, value, visit)
		})
		return
	}
	for more := true; more; {
		key := l.tx.keep(reader.wantedKey(l.tx.keyBuffer[:0], l.records.Area))
		more = reader.offer(key, l.mustGet(key), visit)
	}
}

func (l spreadList) view(start, stop int) *View {
	if stop-start <= cachedRun {
		copies, fits := List{l.Key}.copies(start, stop, viewStepBytes)
		if fits {
			return viewOf(copies)
		}
	}
	reader := l.readList(start, stop)
	return l.viewRecords(l.elementSpan(l.records.Area, start, stop), stop-start, func(into *elementBuffer, key, value []byte) {
		reader.offer(key, value, func(element []byte) bool {
			into.add(Element{Member: element})
			return true
		})
	})
}

func (l spreadList) insertRecord(index int, element []byte) {
	end, distance := l.nearerEnd(index, index)
	if distance == 0 {
		l.write(l.grow(end), element, (*records.Tx).Put)
		return
	}
	edit := listEdit{inserts: true, index: index, element: element}
	if l.prefersMove(distance, 1) && l.moveInMemory(end, distance, edit) {
		return
	}
	l.makeRoom(1)
	if place, ok := l.placeOf(index - 1).between(l.placeOf(index)); ok {
		l.setExceptions(append(l.allExceptions(), place))
		l.count++
		l.write(place, element, (*records.Tx).Put)
		return
	}
	l.rewrite(end, distance, edit)
}

// grow adds a slot at one end, and returns it.
func (l spreadList) grow(end End) listPlace {
	l.count++
	if end == Tail {
		return l.placeOf(l.count - 1)
	}
	l.head--
	return l.placeOf(0)
}

// nearerEnd returns the end from which fewer elements take in a range, and how many.
func (l spreadList) nearerEnd(start, stop int) (end End, distance int) {
	if stop < l.count-start {
		return Head, stop
	}
	return Tail, l.count - start
}

// replaceEnds keeps a range of the list, and pushes elements to one end.
func (l spreadList) replaceEnds(start, stop int, end End, pushed [][]byte) {
	oldHead, oldEnd := l.head, l.endSlot()
	l.deletePlaces(l.narrow(start, stop))
	for _, element := range pushed {
		l.write(l.grow(end), element, (*records.Tx).PutCold)
	}
	l.erase(oldHead, l.head)
	l.erase(l.endSlot(), oldEnd)
}

// erase deletes the records of some slots that have just fallen out of use at one end.
func (l spreadList) erase(from, to int64) {
	if !l.bundled() || from >= to {
		l.eraseSlots(from, to)
		return
	}
	// The bundles from first up to end have no slot in use.
	first, end := l.bundleStart(from), l.bundleStart(to)
	if from >= l.endSlot() {
		first, end = l.bundleStart(from+l.bundleSlots()-1), l.bundleStart(to+l.bundleSlots()-1)
	}
	if to-from > cachedRun {
		l.clearSlots(first, end)
		l.eraseLoose(from, first)
		l.eraseLoose(end, to)
		return
	}
	l.eraseLoose(from, to)
	for slot := first; slot < end; slot += l.bundleSlots() {
		l.records.PutCold(l.keyOfBundle(slot), records.Absent)
	}
}

func (l spreadList) eraseLoose(from, to int64) {
	for slot := from; l.loose && slot < to; slot++ {
		l.records.PutCold(l.keyOfPlace(listPlace{slot: slot}), records.Absent)
	}
}

// prefersMove reports whether to move the elements up to an end rather than take more exceptions.
// Making room for those may rewrite the list, for which no disk space has been found if its size is wrong.
func (l spreadList) prefersMove(distance, more int) bool {
	return distance <= nearEnd || l.mayHaveWrongSize() && l.lacksRoom(more)
}

func (l spreadList) lacksRoom(more int) bool { return l.exceptionCount()+more > mostExceptions }

// makeRoom lets the header take more exceptions. Once it is full, it rewrites the
// list from the middle exception to the nearer end, which does away with half.
func (l spreadList) makeRoom(more int) {
	if l.lacksRoom(more) {
		middle := l.exception(l.exceptionCount() / 2)
		index := sort.Search(l.count, func(i int) bool { return l.placeOf(i).compare(middle) > 0 })
		end, distance := l.nearerEnd(index, index)
		l.rewrite(end, distance, listEdit{})
	}
}

func (l spreadList) deletePlaces(places []listPlace) {
	for _, place := range places {
		if l.mayHaveRecord(place) {
			l.records.PutCold(l.keyOfPlace(place), records.Absent)
		}
	}
}

// spreadPacked writes the elements of a packed list that has just been given a generation.
func (l spreadList) spreadPacked() {
	put := withoutError(func(key, value []byte) { l.records.Put(key, records.Present(value)) })
	packing := &l.store().packing
	l.bundling = packing.bundlingFor(&l.header)
	w := listWriter{packing: packing, list: &l.header, area: l.records.Area, put: put, putLoose: put, key: l.tx.keyBuffer, bundle: l.tx.valueBuffer[:0]}
	for element := range packedElements(TypeList, l.packed) {
		_ = w.add(element) // put returns no error
	}
	_ = w.flush()
	l.tx.keyBuffer, l.tx.valueBuffer = w.key, reusable(w.bundle)
}

func (l spreadList) removeRecords(gaps []int) {
	// An end of the list is never a hole.
	start, stop := 0, l.count
	for ; len(gaps) > 0 && gaps[0] == start; gaps = gaps[1:] {
		start++
	}
	for ; len(gaps) > 0 && gaps[len(gaps)-1] == stop-1; gaps = gaps[:len(gaps)-1] {
		stop--
	}
	l.replaceEnds(start, stop, Tail, nil)
	if len(gaps) == 0 {
		return
	}
	for i := range gaps {
		gaps[i] -= start
	}
	end, distance := l.nearerEnd(gaps[0], gaps[len(gaps)-1]+1)
	edit := listEdit{gaps: gaps}
	if l.prefersMove(distance, len(gaps)) && l.moveInMemory(end, distance, edit) {
		return
	}
	if len(gaps) <= mostRemovedInPlace {
		l.makeRoom(len(gaps))
		l.deletePlaces(l.vacate(gaps))
		l.count -= len(gaps)
		return
	}
	l.rewrite(end, distance, edit)
}
