package idtable

import (
	"bytes"
	"fmt"
	"iter"
	"time"
)

// Table remembers one partition's request IDs. Its outcomes and its horizon depend only on the
// calls to Advance, Follow and Record, so replicas agree whatever each has cached or flushed.
type Table struct {
	index   *Index
	number  tableNumber
	side    Reader
	pending pending
	kept    kept

	extent
	extentChanged bool // since the last Flush
	notesGaps     bool // Follow has been called

	flushedHorizon slice
	moves          uint64 // of flushedHorizon
	// endAtOpen bounds the slices that had records before the index knew this table.
	endAtOpen slice
}

// Open takes three seeks, however many IDs the partition has. A table needs no closing.
// Several may be opened at once.
func Open(index *Index, side Reader) (*Table, error) {
	stored, err := readExtent(side)
	if err != nil {
		return nil, fmt.Errorf("read the request-ID horizon: %w", err)
	}
	end, err := readEnd(side)
	if err != nil {
		return nil, fmt.Errorf("find the newest request ID: %w", err)
	}
	kept, err := readKept(side)
	if err != nil {
		return nil, fmt.Errorf("list the kept request IDs: %w", err)
	}
	stored.end = max(stored.end, end)
	return &Table{
		index: index, number: tableNumber(index.tables.Add(1)), side: side, kept: kept,
		extent: stored, flushedHorizon: stored.horizon, endAtOpen: stored.end,
	}, nil
}

// discardStep is how many slices are discarded at a time. Each step costs a write in
// every partition, so steps are few.
func discardStep(retention time.Duration) slice {
	const stepsPerRetention, leastStep = 16, 2
	return max(sliceOf(retention.Milliseconds()/stepsPerRetention), leastStep)
}

// Advance discards what has aged out by now, in Unix milliseconds. Call it for every applied
// entry. Records outlive the retention by one or two steps, which covers an ID's delay on its
// way here. The horizon never passes the newest record, so a clock that jumps forward and comes
// back leaves later IDs usable.
func (t *Table) Advance(now int64, retention time.Duration) {
	t.kept.advance(now)
	if horizon := min(cutoff(now, retention), t.end); horizon > t.horizon {
		t.raiseHorizon(horizon)
		t.extentChanged = true
		t.index.release(horizon)
	}
}

// Follow is Advance for a time that may also go back. If it has gone back by a good part of the
// retention, so does the horizon, and only the dates that have lost records stay refused.
// A time of zero is unknown.
func (t *Table) Follow(now int64, retention time.Duration) {
	t.notesGaps = true
	if now != 0 && t.horizon.start() > now-retention.Milliseconds()/2 {
		t.rewind(cutoff(now, retention), now)
		t.extentChanged = true
	}
	t.Advance(now, retention)
}

// cutoff returns the first slice whose records are to be kept at now.
func cutoff(now int64, retention time.Duration) slice {
	step := discardStep(retention)
	return max((sliceOf(now-retention.Milliseconds())/step-1)*step, 0)
}

// Era is what an ID must name to be accepted on a date that was forgotten before the time went back.
func (t *Table) Era() int64 { return t.era }

// MayRefuse reports, without a look-up, whether an ID of this date could be Expired.
func (t *Table) MayRefuse(date, now int64, retention time.Duration) bool {
	return date < now-retention.Milliseconds() || t.refuses(&Request{Time: date})
}

// Horizon is the time, in Unix milliseconds, before which every ID is refused.
func (t *Table) Horizon() int64 { return t.horizon.start() }

// TickDue returns the time at which Advance would discard every dated record or a bucket of kept ones, if there are any. An
// idle partition should log a tick then, to get its space back.
func (t *Table) TickDue(retention time.Duration) (unixMilliseconds int64, ok bool) {
	step := discardStep(retention)
	stepsToEnd := (t.end + step - 1) / step
	due, ok := ((stepsToEnd+1)*step).start()+retention.Milliseconds(), t.end > t.horizon
	if keptDue, hasKept := t.kept.due(); hasKept && (!ok || keptDue < due) {
		return keptDue, true
	}
	return due, ok
}

// Lookup decides a request at the partition's time now, and changes no logical state. The reply
// is nil but with Stored. Only a retry, a kept ID, or one from before the index's
// memory, reads the disk; after an error the outcome is unknown and the command must not run.
func (t *Table) Lookup(r *Request, now int64, retention time.Duration) (Outcome, *Reply, error) {
	if r.Keep > 0 {
		return t.kept.lookUp(t.side, *r, now)
	}
	if t.refuses(r) {
		return Expired, nil, nil
	}
	outcome, reply, err := t.recall(r)
	switch {
	case err != nil:
		return outcome, nil, fmt.Errorf("look up a request ID: %w", err)
	case outcome != New:
		return outcome, reply, nil
	case r.Time < now-retention.Milliseconds():
		return Expired, nil, nil
	}
	return New, nil, nil
}

// Covers reports whether the table has had IDs of about this date. Recording another then changes no other ID's outcome.
func (t *Table) Covers(date int64) bool { return !t.unused(sliceOf(date)) }

// Predates reports whether an ID of this date may have been recorded before the table was opened.
func (t *Table) Predates(date int64) bool { return sliceOf(date) < t.endAtOpen }

// KeptSpans yields the keys of the Reader that the Lookup of a kept ID would scan now.
func (t *Table) KeptSpans(r Request) iter.Seq2[[]byte, []byte] { return t.kept.spans(r.Digest) }

// WouldRead returns the keys of the Reader that the Lookup of a dated ID would scan now, if there are any.
func (t *Table) WouldRead(r Request) (from, to []byte, reads bool) {
	s := sliceOf(r.Time)
	if t.refuses(&r) || t.unused(s) {
		return nil, nil, false
	}
	held, page := t.index.use(s), anyPage
	if !t.mayLack(held) {
		if page, reads = held.locate(tagOf(r.Digest)); !reads {
			return nil, nil, false
		}
	}
	from = appendKey(nil, s, pageKind, page.prefix())
	return from, prefixEnd(from), true
}

// mayLack reports whether a slice's index could be missing some of this table's records.
func (t *Table) mayLack(held *sliceIndex) bool {
	return (held.slice < t.endAtOpen || !held.complete) && held.misses[t.number] < missesBeforeLoad
}

// Crowded reports whether the node holds so many IDs dated about this time that it should take
// no more. It concerns memory alone, so it is for admission: Lookup and Record ignore it.
func (t *Table) Crowded(unixMilliseconds int64) bool {
	return t.index.crowded(sliceOf(unixMilliseconds))
}

// recall looks among the records: New, Stored or Reused.
func (t *Table) recall(r *Request) (Outcome, *Reply, error) {
	s := sliceOf(r.Time)
	if t.unused(s) {
		return New, nil, nil
	}
	held := t.index.use(s)
	if t.mayLack(held) {
		if err := t.missed(held); err != nil {
			return New, nil, err
		}
		if held.misses[t.number] < missesBeforeLoad {
			return t.read(r, anyPage)
		}
	}
	if page, tagged := held.locate(tagOf(r.Digest)); tagged {
		return t.read(r, page)
	}
	return New, nil, nil
}

// missesBeforeLoad weighs indexing a slice again against searching its pages, which is several
// times cheaper. A stray old retry searches; a run of them, or a client with a late clock, loads.
const missesBeforeLoad = 8

// missed counts a lookup that the index cannot answer, and loads the slice once that is worth it.
func (t *Table) missed(held *sliceIndex) error {
	defer t.index.trim()
	if held.misses[t.number] == missesBeforeLoad-1 {
		if err := t.scanEntries(held.slice, nil, t.index.adderTo(held)); err != nil {
			return err
		}
	}
	t.index.countMiss(held, t.number)
	return nil
}

// read looks for the request in the located page.
func (t *Table) read(r *Request, page locator) (Outcome, *Reply, error) {
	s := sliceOf(r.Time)
	var match *entry
	err := t.scanEntries(s, page.prefix(), func(_ slice, _ Digest, e entry) bool {
		if e.digest == r.Digest {
			match = &entry{fingerprint: e.fingerprint, owner: e.owner, reply: bytes.Clone(e.reply), replyApart: e.replyApart}
		}
		return match == nil
	})
	switch {
	case err != nil || match == nil:
		return New, nil, err
	case !r.repeats(match.fingerprint, match.owner):
		return Reused, nil, nil
	case !match.replyApart:
		return Stored, &Reply{bytes: match.reply}, nil
	}
	if reply, found := t.pending.reply(r.Digest); found {
		return Stored, &reply, nil
	}
	return Stored, &Reply{side: t.side, slice: s, digest: r.Digest}, nil
}

// scanEntries visits a slice's pending and stored pages whose names start with prefix.
func (t *Table) scanEntries(s slice, prefix []byte, visit func(slice, Digest, entry) bool) error {
	if more, err := t.pending.scanEntries(s, prefix, visit); err != nil || !more {
		return err
	}
	return scanEntries(t.side, appendKey(nil, s, pageKind, prefix), visit)
}

// Prefetch readies the processor for a Record.
func (t *Table) Prefetch() { t.pending.prefetch() }

// Record remembers a copy of the reply to a request that Lookup called New.
func (t *Table) Record(r *Request, reply []byte) {
	if r.Keep > 0 {
		t.kept.record(Record{*r, reply})
		return
	}
	apart := len(reply) > maxInlineReply
	if apart {
		t.pending.addReply(*r, bytes.Clone(reply), nil)
	}
	t.record(r, reply, apart)
}

// RecordParts is Record for a dated ID's reply whose r.Parts the caller has put in the batch of the next Flush. They must never change.
func (t *Table) RecordParts(r Request, parts [][]byte) {
	t.pending.addReply(r, nil, &parts)
	t.record(&r, nil, true)
}

func (t *Table) record(r *Request, reply []byte, apart bool) {
	s := sliceOf(r.Time)
	held := t.index.use(s)
	if t.unused(s) {
		if t.mayLack(held) { // as it does for every new slice once the time has gone back
			t.index.markLoaded(held, t.number)
		}
		t.use(span{s, s + 1})
	}
	t.index.add(held, r.Digest, t.pending.add(r, reply, apart))
	t.index.trim()
}

// ReplaceLongReply frees the room of a dated ID's reply, if that is too long for a page. The ID is still
// remembered, and a retry gets the substitute, which must never change. It reads nothing.
func (t *Table) ReplaceLongReply(r Request, substitute []byte) {
	if s := sliceOf(r.Time); !t.refuses(&r) && !t.unused(s) {
		t.pending.replaceReply(s, r.Digest, substitute)
	}
}

// use notes that IDs of these slices have run.
func (t *Table) use(used span) {
	if t.notesGaps && t.noteGaps(used) {
		t.extentChanged = true
	}
	t.end = max(t.end, used.to)
}

// Dirty reports whether Flush would write anything.
func (t *Table) Dirty() bool { return t.pending.dirty() || t.extentChanged || t.kept.dirty() }

// PendingBytes is the size of the records that wait for Flush, which resets it.
func (t *Table) PendingBytes() int { return t.pending.bytes + t.kept.freshBytes }

// Flush writes every change since the last Flush into a batch that is being cut.
func (t *Table) Flush(w Writer) {
	t.pending.flush(w, t.horizon)
	t.kept.flush(w)
	if t.extentChanged {
		w.Put(horizonKey, encodeExtent(&t.extent))
	}
	if t.horizon > t.flushedHorizon && t.deletionDue() {
		w.DeleteRange(appendKey(nil, t.horizon-1, pageKind, nil), sliceSpaceTo)
	}
	t.flushedHorizon, t.extentChanged = t.horizon, false
}

// deletionDue is asked when the horizon has moved. All tables' horizons move at one instant,
// so each deletes the records behind its own only at every fourth move, and not all at the same.
func (t *Table) deletionDue() bool {
	const movesPerDeletion = 4
	t.moves++
	return t.horizon == t.end || (uint64(t.number)+t.moves)%movesPerDeletion == 0
}

// Flushed says that the Reader now sees the batch of the oldest Flush not yet reported.
func (t *Table) Flushed() {
	t.pending.committed()
	t.kept.committed()
}
