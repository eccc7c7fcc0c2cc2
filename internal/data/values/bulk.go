package values

import (
	"lanternfall.example/tallow/internal/data/records"
)

// A large result is streamed: a job writes it to the disk, from its sources' records there, and it
// stays there until it is read. Logical sizes decide which results are large, so all replicas choose alike.

// Size is a number of elements, and their bytes.
type Size struct {
	Elements int
	Bytes    int64
}

// Size is the same on every replica, except for the bytes of a list.
func (k *Key) Size() Size { return k.logicalSize() }

func (h *header) logicalSize() Size { return Size{h.count, h.size} }

// Plus returns the sum of two sizes.
func (s Size) Plus(other Size) Size { return Size{s.Elements + other.Elements, s.Bytes + other.Bytes} }

// Part estimates the size of some of the elements.
func (s Size) Part(elements int) Size {
	return Size{elements, int64(float64(s.Bytes) * float64(elements) / float64(max(s.Elements, 1)))}
}

// DiskBytes is about the most that a streamed result of this size takes on the disk.
func (s Size) DiskBytes() int64 {
	const recordOverhead = 16
	return s.Bytes + int64(s.Elements)*recordOverhead
}

// Streams reports whether a result that may have some size is written by a job.
func (p *Partition) Streams(result Size) bool {
	limits := &p.store.packing
	return result.Elements >= limits.StreamedElements || result.Bytes >= int64(limits.StreamedElements)*streamedElementBytes
}

const (
	// usualStreamedElements take a few tens of milliseconds in memory. A job costs about ten at least, to sync its file.
	usualStreamedElements = 1 << 15
	// streamedElementBytes is what counts as one element, for the same choice.
	streamedElementBytes = 128
)

// A Summary is what a key's header says of it.
type Summary struct {
	Type      Type
	ExpiresAt int64
	Frozen    bool
	Size
	// FieldsExpire says that it is a hash with expiries. The rest may then count fields that have expired.
	FieldsExpire bool
}

// Summarize describes a key if that takes no disk read. An absent key has the zero Summary.
func (p *Partition) Summarize(name []byte) (_ Summary, known bool) {
	l, known := p.peekKey(name)
	if !known || l.expiredAt(p.State().OwnTime) {
		return Summary{}, known
	}
	return Summary{l.kind, p.State().ToUnixTime(l.expiresAt), l.frozen, l.logicalSize(), l.fields != nil}, true
}

// WhenWritten returns nil, unless the Tx has a copy under way. See records.Tx.WhenWritten.
func (tx *Tx) WhenWritten() func(done func()) { return tx.records.WhenWritten() }

// StreamsCopy reports whether CopyTo would leave the elements to a job.
func (k *Key) StreamsCopy() bool {
	p := k.tx.partition
	if k.kind != TypeList {
		return p.Streams(k.Size())
	}
	// A list's recorded bytes are an estimate, in which replicas differ.
	size := Size{Elements: k.count}
	if !p.Streams(size) {
		for element := range k.List().Range(0, k.count) {
			size.Bytes += int64(len(element))
			if p.Streams(size) {
				break
			}
		}
	}
	return p.Streams(size)
}

// StoreWhole replaces a key, which may be this one, with all of this one's elements and no expiry.
func (k *Key) StoreWhole(destination *Key) {
	k.CopyTo(destination)
	destination.SetExpiresAt(0)
	destination.touch()
}

// copyRecords fills a new generation with some records of a spread value.
func (k *Key) copyRecords(keys records.Span, to records.Generation) {
	if k.StreamsCopy() || k.hidesFields() && k.tx.partition.Streams(k.lapsedFields()) {
		k.records.StreamCopy(keys, k.storedSize().DiskBytes(), to)
	} else {
		k.records.Copy(keys, k.extent(), to)
	}
}

// A result is a set or a sorted set that a job is writing.
type result struct {
	*records.Job
	header
	area records.Area
	// disk is the call's meter as the job began. What does not fit in it is only counted.
	disk  diskMeter
	key   []byte
	score [records.ScoreBytes]byte
}

// add takes members in canonical order. A set ignores the score.
func (r *result) add(member []byte, score float64) {
	element := Element{Member: member, Score: score}
	value := element.StoredValue(r.kind, &r.score)
	r.key = r.memberKey(r.key[:0], r.area, member)
	r.count++
	r.size += int64(len(member) + len(value))
	if r.disk.allows(r.logicalSize().DiskBytes()) {
		r.Put(r.key, value)
	}
}

// stream replaces the key with what fill makes, off the core, of some sources. It has no expiry afterwards.
// The result is charged by its true size. The expected one only spares a job that would be refused.
func (k *Key) stream(kind Type, expected Size, sources []*records.RangeSnapshot, fill func(*result)) {
	k.chargeName()
	if !k.tx.meter.disk.allows(expected.DiskBytes()) {
		for _, source := range sources {
			source.Close()
		}
		k.chargeStreamed(expected) // which refuses the call
	}
	r := &result{header: header{kind: kind, generation: k.records.NewGeneration()}, area: k.records.Area, disk: k.tx.meter.disk}
	k.records.Stream(r.generationSpan(r.area), expected.DiskBytes(), sources, func(job *records.Job) {
		r.Job = job
		fill(r)
	})
	k.chargeStreamed(r.logicalSize())
	k.Delete()
	if r.count > 0 {
		k.header, k.committedCount = r.header, int64(r.count)
		k.touch()
	}
}
