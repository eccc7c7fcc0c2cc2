package idtable

import "lanternfall.example/tallow/internal/base/hashindex"

// A Reindexing brings one slice of a table back into the index, and does nearly all of that off the table's thread.
// A busy partition's slice is megabytes, which every look-up of an old ID would otherwise search.
type Reindexing struct {
	table *Table
	held  *sliceIndex
	// stored locates the records that the Reader has, once complete is set.
	stored   sliceIndex
	complete bool
}

// Reindex starts on the slice of a request that WouldRead. It returns nil if the index has that already.
func (t *Table) Reindex(r Request) *Reindexing {
	held := t.index.use(sliceOf(r.Time))
	if !t.mayLack(held) {
		return nil
	}
	// The Reader may or may not come to see these. Later records are indexed as they are made.
	if _, err := t.pending.scanEntries(held.slice, nil, t.index.adderTo(held)); err != nil {
		return nil
	}
	return &Reindexing{table: t, held: held, stored: sliceIndex{slice: held.slice}}
}

// Read may run on any goroutine, if the Reader may. It leaves an error for Lookup to meet.
func (x *Reindexing) Read() {
	x.stored.pages = hashindex.New(hashindex.SegmentEntries, 0)
	err := scanEntries(x.table.side, appendKey(nil, x.stored.slice, pageKind, nil), func(_ slice, page Digest, e entry) bool {
		x.stored.add(tagOf(e.digest), locatorOf(page))
		return true
	})
	x.complete = err == nil
}

// Finish follows Read. If the slice has been evicted meanwhile, newer records may have gone with it, so nothing is kept.
func (x *Reindexing) Finish() {
	index, held := x.table.index, x.held
	if !x.complete || index.find(held.slice) != held || !x.table.mayLack(held) {
		return
	}
	index.bytes -= held.pages.Bytes()
	fewer := x.stored.pages
	if fewer.Len() > held.pages.Len() {
		fewer, held.pages = held.pages, fewer
	}
	for e := range fewer.From(0) {
		held.add(tag(e&^locatorMask), locator(e&locatorMask))
	}
	index.bytes += held.pages.Bytes()
	index.markLoaded(index.use(held.slice), x.table.number)
	index.trim()
}
