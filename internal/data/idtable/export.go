package idtable

import (
	"encoding/binary"
	"errors"
)

// Record is a remembered request, as a backup holds it. The time of a dated one is rounded down to its slice.
type Record struct {
	Request
	Reply []byte
}

// Export visits every record in a side key space, which should be a snapshot, and returns the dates whose
// IDs may have run and been forgotten. A reply lasts only for its visit. The reader must allow a Scan inside a Scan.
func Export(side Reader, visit func(Record) error) (forgotten []Span, err error) {
	x, err := readExtent(side)
	if err != nil {
		return nil, err
	}
	scanErr := scanEntries(side, sliceSpaceFrom, func(s slice, _ Digest, e entry) bool {
		switch {
		case s < x.horizon:
			return false // the rest are older still
		case x.forgotten.contains(s):
			return true // replicas differ in what they have deleted there
		case e.replyApart:
			e.reply, err = readReply(side, s, e.digest)
		}
		if err == nil {
			err = visit(e.record(s.start()))
		}
		return err == nil
	})
	if scanErr == nil && err == nil {
		err = exportKept(side, visit)
	}
	for _, stretch := range x.lost() {
		forgotten = append(forgotten, Span{stretch.from.start(), stretch.to.start()})
	}
	return forgotten, errors.Join(scanErr, err)
}

func (e entry) record(time int64) Record {
	return Record{Request{
		Time: time, Digest: e.digest, Fingerprint: e.fingerprint, Owner: e.owner, Slot: e.slot &^ privateBit, Private: e.slot&privateBit != 0,
	}, e.reply}
}

// Import adds an exported record, unless the table has it already or has forgotten its date.
func (t *Table) Import(r Record) error {
	if r.Keep > 0 {
		t.kept.record(r) // a second import only writes the same again
		return nil
	}
	if t.refuses(&r.Request) {
		return nil
	}
	outcome, _, err := t.recall(&r.Request)
	if err == nil && outcome == New {
		t.Record(&r.Request, r.Reply)
	}
	return err
}

// Forget refuses the IDs of dates that Export returned; now is the time of the entry. A restored partition
// must take those of every old partition that shares a slot with it, or it could run a forgotten ID.
func (t *Table) Forget(dates Span, now int64) {
	lost := span{sliceOf(dates.From), sliceOf(dates.To + sliceMilliseconds - 1)}
	t.use(lost)
	t.forgotten = t.forgotten.with(span{max(lost.from, t.horizon), lost.to})
	t.era, t.extentChanged = now, true
}

// RaiseHorizon refuses IDs before a time, as the restores of release 0.1 asked.
func (t *Table) RaiseHorizon(horizon int64) {
	t.use(span{0, sliceOf(horizon)})
	t.raiseHorizon(max(t.horizon, sliceOf(horizon)))
	t.extentChanged = true
}

// keptVersion marks the record of a kept ID, which needs clustermap.Level6.
const keptVersion = 2

// AppendRecord encodes a record for a backup or a log entry. Numbers are big-endian.
//
//	dated | version 1 | time 8 |          entry, as in a page, with its reply inline |
//	kept  | version 2 | time 8 | keep 4 | entry |
func AppendRecord(dst []byte, r Record) []byte {
	if r.Keep > 0 {
		dst = binary.BigEndian.AppendUint64(append(dst, keptVersion), uint64(r.Time))
		dst = binary.BigEndian.AppendUint32(dst, uint32(r.Keep))
	} else {
		dst = binary.BigEndian.AppendUint64(append(dst, formatVersion), uint64(r.Time))
	}
	return appendEntry(dst, entry{digest: r.Digest, fingerprint: r.Fingerprint, slot: r.Slot, owner: r.Owner, reply: r.Reply})
}

// DecodeRecord reads the record at the start of data, which its reply then aliases.
func DecodeRecord(data []byte) (r Record, rest []byte, err error) {
	const headerBytes, keepBytes = 1 + 8, 4
	if len(data) < headerBytes+keepBytes || data[0] != formatVersion && data[0] != keptVersion {
		return r, nil, ErrCorrupt
	}
	time, keep, rest := int64(binary.BigEndian.Uint64(data[1:])), int64(0), data[headerBytes:]
	if data[0] == keptVersion {
		keep, rest = int64(binary.BigEndian.Uint32(rest)), rest[keepBytes:]
	}
	var e entry
	if rest, err = e.decode(rest); err != nil || e.replyApart || time < 0 {
		return r, nil, ErrCorrupt
	}
	r = e.record(time)
	r.Keep = keep
	return r, rest, nil
}
