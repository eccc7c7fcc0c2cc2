package feed

import (
	"iter"
	"math"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A Change is a packed record in an outbox, or on its way from there. An outbox holds each as:
//
//	| change: bytes |     change   | time | feeds: bytes | record |
type Change struct {
	// End is the offset behind it.
	End uint64
	// Time is its entry's, in Unix milliseconds.
	Time int64
	// Feeds has the ID of each that it is for, as varints.
	Feeds  []byte
	Record []byte
}

// StartChange appends all of a change that precedes its record.
func StartChange(dst []byte, time int64, feeds []byte) []byte {
	return wire.AppendBytes(wire.AppendUint(dst, uint64(time)), feeds)
}

// Changes yields those in a part of an outbox, which starts at an offset.
func Changes(offset uint64, part []byte) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for all := wire.NewReader(part); all.Len() > 0; {
			one := all.Bytes()
			in := wire.NewReader(one)
			c := Change{End: offset + uint64(len(part)-all.Len()), Time: int64(in.Uint()), Feeds: in.Bytes()}
			if c.Record = one[len(one)-in.Len():]; !yield(c) {
				return
			}
		}
	}
}

// A Source is an outbox in one era of its partition.
type Source struct {
	Partition clustermap.PartitionID
	Era       uint64
}

// A Batch has changes for one stream. Each offset and time is given as the difference from the last.
//
//	| ( 0 | partition | era | ( end | time | record: bytes ) ... ) ... |
type Batch struct {
	Bytes  []byte
	source Source
	last   Change
}

// Add takes each source's changes in order.
func (b *Batch) Add(source Source, c Change) {
	if len(b.Bytes) == 0 || source != b.source {
		b.Bytes, b.source, b.last = wire.AppendUint(b.Bytes, 0, uint64(source.Partition), source.Era), source, Change{}
	}
	b.Bytes, b.last = wire.AppendBytes(wire.AppendUint(b.Bytes, c.End-b.last.End, uint64(c.Time-b.last.Time)), c.Record), c
}

// All yields the changes, without their Feeds.
func (b *Batch) All() iter.Seq2[Source, Change] {
	return func(yield func(Source, Change) bool) {
		var source Source
		var c Change
		for in := wire.NewReader(b.Bytes); in.Len() > 0; {
			step := in.Uint()
			if step == 0 {
				source, c = Source{clustermap.PartitionID(in.Uint()), in.Uint()}, Change{}
				continue
			}
			c = Change{End: c.End + step, Time: c.Time + int64(in.Uint()), Record: in.Bytes()}
			if in.Err() != nil || !yield(source, c) {
				return
			}
		}
	}
}

// MostTrimmed is about the most bytes that one entry removes from a stream.
const MostTrimmed = 8 << 20

// ShedAll is the offset of a delivery that empties an outbox and leaves a gap (F7). It needs clustermap.Level7.
const ShedAll = math.MaxUint64

// OutboxLimit is the size at which an outbox overflows.
func OutboxLimit(events *clustermap.Events) (limit int64) {
	const least, most = 8 << 20, 256 << 20
	for i := range events.Feeds {
		limit = max(limit, events.Feeds[i].MaxBytes)
	}
	return min(max(limit, least), most)
}
