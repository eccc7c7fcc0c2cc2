package records

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A run is the part of one layer that a scan has yet to pass.
type run struct {
	*layer
	rest []int32
}

// runs merges layers, oldest first.
type runs []run

// first returns the lowest key of any run, with its newest record, or nil.
func (rs runs) first() (key []byte, r Record) {
	for _, run := range rs {
		if len(run.rest) > 0 && (key == nil || bytes.Compare(run.key(run.rest[0]), key) <= 0) {
			key, r = run.key(run.rest[0]), run.record(run.rest[0])
		}
	}
	return key, r
}

func (rs runs) pass(key []byte) {
	for i, run := range rs {
		if len(run.rest) > 0 && bytes.Equal(run.key(run.rest[0]), key) {
			rs[i].rest = run.rest[1:]
		}
	}
}

func (rs runs) with(l *layer, keys Span) runs {
	if changed := l.within(keys); len(changed) > 0 {
		return append(rs, run{l, changed})
	}
	return rs
}

// An overlay is a scan with changes laid over it. Give it each record of the scan, and then finish it.
type overlay struct {
	changes runs
	// key and record are the next change. The key is nil if there is none.
	key     []byte
	record  Record
	stopped bool
}

func newOverlay(changes runs) overlay {
	o := overlay{changes: changes}
	o.key, o.record = changes.first()
	return o
}

func (o *overlay) visitChange(visit func(key, value []byte) bool) {
	o.stopped = o.record.Found && !visit(o.key, o.record.Value)
	o.changes.pass(o.key)
	o.key, o.record = o.changes.first()
}

// offer visits the changes up to a record, and then the record unless one replaces it.
func (o *overlay) offer(key, value []byte, visit func(key, value []byte) bool) (more bool) {
	for !o.stopped && o.key != nil && bytes.Compare(o.key, key) < 0 {
		o.visitChange(visit)
	}
	switch {
	case o.stopped:
	case bytes.Equal(o.key, key):
		o.visitChange(visit)
	default:
		o.stopped = !visit(key, value)
	}
	return !o.stopped
}

func (o *overlay) finish(visit func(key, value []byte) bool) {
	for !o.stopped && o.key != nil {
		o.visitChange(visit)
	}
}

// scanUnder is scanDisk with changes laid over the disk. Its span may begin at any score.
func (d *disk) scanUnder(changes runs, source pebble.Reader, keys Span, visit func(key, value []byte) bool) {
	o := newOverlay(changes)
	once := scanner{source: source, noteBucket: d.noteBucket}
	defer func() { d.Check(once.close()) }()
	d.Check(once.scan(fromStartOfBucket(keys, func(key, value []byte) bool { return o.offer(key, value, visit) })))
	d.noteLitter(keys, once.records)
	o.finish(visit)
}

// unwritten returns the committed changes to a span that Pebble may not have yet.
func (p *Partition) unwritten(keys Span) (changes runs) {
	for _, l := range p.stripe.layers {
		changes = changes.with(l, keys)
	}
	return changes
}

// unwrittenToCapture is unwritten that leaves the sorting of layers behind a job to the snapshot's reader, since there
// may be hundreds. Their runs are empty.
func (p *Partition) unwrittenToCapture(keys Span) (changes runs) {
	const fewChanges = 128
	for _, l := range p.stripe.layers {
		if l.heldBack && l.sorted == nil && l.countGroup(keys) > fewChanges {
			changes = append(changes, run{layer: l})
		} else {
			changes = changes.with(l, keys)
		}
	}
	return changes
}

// A RangeSnapshot is a span of records at one instant. Several goroutines may Scan it together.
type RangeSnapshot struct {
	disk    *disk
	keys    Span             // what is left to read
	changes []*layer         // oldest first
	source  *pebble.Snapshot // nil once it is unpinned
	copied  int64
	loans   []*loan
	sorting sync.Once
}

// Capture returns the committed records of a span within one group.
func (p *Partition) Capture(keys Span) *RangeSnapshot {
	p.mustBeWritten(keys.From)
	return p.store.capture(p.unwrittenToCapture(keys), keys, nil)
}

// capture costs a copy of the changes, but for those of a layer that is large or held back. A layer that the committer is writing
// meanwhile is among them, so it does not matter whether the disk has it. With a Tx it may pause.
func (d *disk) capture(changes runs, keys Span, tx *Tx) *RangeSnapshot {
	var layers []*layer
	var copied int64
	var behindJob []*layer
	for _, run := range changes {
		if run.sorted != nil {
			layers = append(layers, run.layer)
			continue
		}
		if len(run.rest) == 0 {
			behindJob = append(behindJob, run.layer)
			layers = append(layers, &layer{arena: run.arena, changes: run.changes, groups: map[string]*sortedGroup{}})
			continue
		}
		copies := run.copy(tx)
		layers, copied = append(layers, copies), copied+copies.bytes()
	}
	s := &RangeSnapshot{disk: d, keys: keys, changes: layers, source: d.openSnapshot(), copied: copied}
	for _, l := range behindJob { // not before the last pause, at which the Tx may be cancelled
		s.borrow(l)
	}
	return s
}

// copy returns the run's changes as a sorted layer. With a Tx it may pause.
func (r run) copy(tx *Tx) *layer {
	copies := newLayer()
	for _, number := range r.rest {
		key, record := r.key(number), r.record(number)
		if tx != nil {
			tx.StepOver(len(key) + len(record.Value))
			copies.arena, copies.changes = Grow(tx, copies.arena, len(key)+len(record.Value)), Grow(tx, copies.changes, 1)
		}
		copies.sorted = append(copies.sorted, int32(len(copies.changes)))
		copies.add(key, record)
	}
	return copies
}

// sortChanges does off the core what capture has left.
func (s *RangeSnapshot) sortChanges() {
	for _, l := range s.changes {
		if l.sorted == nil {
			l.sorted = l.within(s.keys)
		}
	}
	s.changes = slices.DeleteFunc(s.changes, func(l *layer) bool { return len(l.sorted) == 0 })
}

// Held returns the memory of the changes that the snapshot keeps, apart from its loans.
func (s *RangeSnapshot) Held() int64 { return s.copied }

func (s *RangeSnapshot) changesWithin(keys Span) (changes runs) {
	s.sorting.Do(s.sortChanges)
	for _, l := range s.changes {
		changes = changes.with(l, keys)
	}
	return changes
}

// Read visits records until visit returns false, and resumes after that one next time.
func (s *RangeSnapshot) Read(visit func(key, value []byte) bool) {
	s.Scan(s.keys, func(key, value []byte) bool {
		more := visit(key, value)
		if !more {
			s.keys = s.keys.After(key)
		}
		return more
	})
}

// Scan visits the records of a part of the span, until visit returns false.
func (s *RangeSnapshot) Scan(keys Span, visit func(key, value []byte) bool) {
	s.disk.scanUnder(s.changesWithin(keys), s.reader(), keys, visit)
}

func (s *RangeSnapshot) reader() pebble.Reader {
	if s.source == nil {
		return s.disk.db
	}
	return s.source
}

// unpin lets the disk free what is deleted from now on. No later change to the span may reach Pebble while the snapshot is in use.
func (s *RangeSnapshot) unpin() {
	s.disk.closeSnapshot(s.source)
	s.source = nil
}

// Close releases the snapshot.
func (s *RangeSnapshot) Close() {
	s.disk.closeSnapshot(s.source)
	s.returnLoans()
}
