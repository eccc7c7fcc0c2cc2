package feed

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// An Inbox is what a partition remembers of one of its feeds' streams. It is no key, so it outlasts FLUSHALL and a restore.
type Inbox struct {
	Key string
	// Feed is the ID, or 0 once the feed has been deleted. The inbox then stays, so that a new feed of that name starts with a gap.
	Feed uint64
	// Generation is the partition's, and LastTime and Count the stream's last ID, when it was last written.
	Generation      uint32
	LastTime, Count uint64
	// Gaps counts those that it has been given.
	Gaps uint64
	// marks are in the order of their partitions.
	marks []mark
}

// historySpan is more records than a stream ever gets. Above it, a count has the number of its history (F8).
const historySpan = 1e14

// HistoryOf returns that number.
func HistoryOf(count uint64) uint32 { return uint32(count / historySpan) }

// RecordsIn returns the rest of a count.
func RecordsIn(count uint64) uint64 { return count % historySpan }

// InHistory moves a count on to a history, unless it is beyond that, or no count is so high.
func InHistory(count uint64, history uint32) uint64 {
	const lastHistory = math.MaxInt64/uint64(historySpan) - 1
	return max(count, min(uint64(history), lastHistory)*historySpan+RecordsIn(count))
}

// IsCount is false for the numbers with which an ID stands for the start or the end of a millisecond.
func IsCount(number uint64) bool { return 0 < number && number <= math.MaxInt64 }

// A mark is the last change that a stream has had from a partition.
type mark struct {
	Source
	end uint64
}

// Admit reports whether a change is new to the stream, and notes it (F1).
func (in *Inbox) Admit(source Source, end uint64) bool {
	i, found := in.findMark(source.Partition)
	if !found {
		in.marks = slices.Insert(in.marks, i, mark{})
	}
	isNew := !in.marks[i].covers(source, end)
	if isNew {
		in.marks[i] = mark{source, end}
	}
	return isNew
}

// Has reports whether the stream has had a change.
func (in *Inbox) Has(source Source, end uint64) bool {
	i, found := in.findMark(source.Partition)
	return found && in.marks[i].covers(source, end)
}

func (in *Inbox) findMark(id clustermap.PartitionID) (index int, found bool) {
	return slices.BinarySearchFunc(in.marks, id, func(m mark, id clustermap.PartitionID) int { return cmp.Compare(m.Partition, id) })
}

func (m mark) covers(source Source, end uint64) bool {
	return cmp.Or(cmp.Compare(source.Era, m.Era), cmp.Compare(end, m.end)) <= 0
}

// Close follows the deletion of the stream.
func (in *Inbox) Close() { in.Feed, in.Gaps, in.marks = 0, 0, nil }

// Inboxes are those of a partition, oldest first.
type Inboxes []Inbox

// mostClosed bounds the inboxes that a partition keeps of deleted feeds.
const mostClosed = 64

// Find returns that of a stream, or nil.
func (all Inboxes) Find(key string) *Inbox {
	if i := slices.IndexFunc(all, func(in Inbox) bool { return in.Key == key }); i >= 0 {
		return &all[i]
	}
	return nil
}

// Pack encodes them.
func (all Inboxes) Pack() (packed []byte) {
	for i, in := range all {
		if in.Feed == 0 && len(all)-i > mostClosed {
			continue
		}
		packed = wire.AppendUint(wire.AppendBytes(packed, in.Key), in.Feed, uint64(in.Generation), in.LastTime, in.Count, in.Gaps, uint64(len(in.marks)))
		for _, m := range in.marks {
			packed = wire.AppendUint(packed, uint64(m.Partition), m.Era, m.end)
		}
	}
	return packed
}

// UnpackInboxes reads what Pack wrote.
func UnpackInboxes(packed []byte) (all Inboxes) {
	for r := wire.NewReader(packed); r.Len() > 0; {
		in := readInbox(&r)
		in.marks = make([]mark, r.Count())
		for i := range in.marks {
			in.marks[i] = readMark(&r)
		}
		all = append(all, in)
	}
	return all
}

// OpenInboxes yields those whose feeds have not been deleted, without their marks.
func OpenInboxes(packed []byte) iter.Seq[Inbox] {
	return func(yield func(Inbox) bool) {
		for r := wire.NewReader(packed); r.Len() > 0; {
			in := readInbox(&r)
			for range r.Count() {
				readMark(&r)
			}
			if in.Feed != 0 && !yield(in) {
				return
			}
		}
	}
}

func readInbox(r *wire.Reader) Inbox {
	return Inbox{Key: string(r.Bytes()), Feed: r.Uint(), Generation: uint32(r.Uint()), LastTime: r.Uint(), Count: r.Uint(), Gaps: r.Uint()}
}

func readMark(r *wire.Reader) mark {
	return mark{Source{clustermap.PartitionID(r.Uint()), r.Uint()}, r.Uint()}
}
