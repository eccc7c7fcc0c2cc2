package idtable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math/bits"
	"slices"

	"lanternfall.example/tallow/internal/base/wire"
)

// Kept IDs have no date to find them by, and last for up to a year, so they stay out of the pages and the Index.
// Each has a record of its own on disk, in a bucket that is named by a time at which all its records have expired.
// A look-up seeks once in each bucket, and a bucket is deleted as one range. Memory holds only the buckets' names.
//
// Nothing refuses a kept ID that has been forgotten too soon, so they age as keys do, and not by a step of the clocks.
// Buckets and stored records therefore have times on a line of their own, which is ahead of Unix time by a shift.
//
//	| 'l' |                        -> | version 1 | dropped | count | bucket ... | shift, unless it is zero |, as varints
//	| 'k' | bucket 8 | digest 16 | -> a record, as AppendRecord encodes it
const (
	keptSpace     = 'k'
	bucketsSpace  = 'l'
	keptKeyBytes  = 1 + 8 + digestBytes
	narrowestBits = 16 // a bucket covers at least about a minute of expiries
)

var bucketsKey = []byte{bucketsSpace}

// A bucket is a time in milliseconds, under the count of the calls to ForgetKept before it was made.
type bucket int64

const bucketTimes bucket = 1<<48 - 1

func (b bucket) time() int64 { return int64(b & bucketTimes) }

// bucketOf rounds a request's expiry up, by less than its Keep unless that is very short.
// So all the IDs with one Keep lie in three buckets at most, and one that has expired takes space for no longer than that again.
func bucketOf(r Request) bucket {
	width := int64(1) << max(bits.Len64(uint64(r.Keep*1000))-1, narrowestBits)
	return bucket((r.expiry() + width - 1) / width * width)
}

func (r Request) expiry() int64 { return r.Time + r.Keep*1000 }

type keptKey [keptKeyBytes]byte

func (b bucket) prefix() []byte { return binary.BigEndian.AppendUint64([]byte{keptSpace}, uint64(b)) }

func (b bucket) key(digest Digest) keptKey { return keptKey(append(b.prefix(), digest[:]...)) }

func (k keptKey) bucket() bucket { return bucket(binary.BigEndian.Uint64(k[1:])) }

// kept is a Table's kept IDs.
type kept struct {
	buckets []bucket // in rising order
	// dropped is the latest bucket to have been deleted. None up to it is used again, even if the time
	// goes back, since the Reader of one replica may still see its records when that of another does not.
	dropped, flushedDropped bucket
	bucketsChanged          bool
	shift                   int64

	// fresh has the records since the last flush, and flushing those of each batch that the Reader can't see yet, oldest first.
	fresh      map[keptKey][]byte
	freshBytes int
	flushing   []map[keptKey][]byte
}

func readKept(side Reader) (k kept, err error) {
	value, found, err := get(side, bucketsKey)
	if err != nil || !found {
		return k, err
	}
	in := wire.NewReader(value)
	version := in.Uint()
	k.dropped = bucket(in.Uint())
	for range in.Count() {
		k.buckets = append(k.buckets, bucket(in.Uint()))
	}
	if in.Len() > 0 {
		k.shift = int64(in.Uint())
	}
	if k.flushedDropped = k.dropped; in.Err() != nil || version != formatVersion {
		return kept{}, ErrCorrupt
	}
	return k, nil
}

// advance drops the buckets whose records have all expired.
func (k *kept) advance(now int64) {
	for len(k.buckets) > 0 && k.buckets[0].time() <= now+k.shift {
		k.dropped, k.buckets, k.bucketsChanged = k.buckets[0], k.buckets[1:], true
	}
}

// due returns the Unix time at which the first bucket can be dropped, if there is one.
func (k *kept) due() (unixMilliseconds int64, ok bool) {
	if len(k.buckets) == 0 {
		return 0, false
	}
	return k.buckets[0].time() - k.shift, true
}

// SkipTime says that the time has stepped by some milliseconds, either way, and that kept IDs are not to age by that.
func (t *Table) SkipTime(step int64) {
	if step != 0 {
		t.kept.shift, t.kept.bucketsChanged = t.kept.shift-step, true
	}
}

// ForgetKept forgets all kept IDs, and frees their space at the next Flush.
func (t *Table) ForgetKept() {
	if k := &t.kept; len(k.buckets) > 0 {
		k.dropped, k.buckets, k.bucketsChanged = (k.dropped|bucketTimes)+1, nil, true
	}
}

// Prolong has the record of a kept ID last at least as long as if it were made now, at r.Time.
func (t *Table) Prolong(r Request) error {
	last, found, err := t.kept.longest(t.side, r.Digest)
	if found && last.expiry() < r.expiry() {
		last.Time, last.Keep = r.Time, r.Keep
		t.kept.record(last)
	}
	return err
}

// lookUp returns New, Stored or Reused. An ID that has expired is New.
func (k *kept) lookUp(side Reader, r Request, now int64) (Outcome, *Reply, error) {
	for _, b := range k.buckets {
		switch first, found, err := k.read(side, b.key(r.Digest)); {
		case err != nil:
			return New, nil, err
		case !found, first.expiry() <= now:
		case !r.repeats(first.Fingerprint, first.Owner):
			return Reused, nil, nil
		default:
			return Stored, &Reply{bytes: first.Reply}, nil
		}
	}
	return New, nil, nil
}

// longest returns that of a digest's records which expires last.
func (k *kept) longest(side Reader, digest Digest) (last Record, found bool, _ error) {
	for _, b := range k.buckets {
		switch r, exists, err := k.read(side, b.key(digest)); {
		case err != nil:
			return Record{}, false, err
		case exists && r.expiry() > last.expiry():
			last, found = r, true
		}
	}
	return last, found, nil
}

// read returns a record with its time in Unix milliseconds.
func (k *kept) read(side Reader, key keptKey) (r Record, found bool, err error) {
	value, err := k.find(side, key)
	if err != nil || value == nil {
		return r, false, err
	}
	r, _, err = DecodeRecord(value)
	r.Time -= k.shift
	return r, err == nil, err
}

// find returns the latest value of a key, or nil.
func (k *kept) find(side Reader, key keptKey) ([]byte, error) {
	if value := k.fresh[key]; value != nil {
		return value, nil
	}
	for _, batch := range slices.Backward(k.flushing) {
		if value := batch[key]; value != nil {
			return value, nil
		}
	}
	value, _, err := get(side, key[:])
	return value, err
}

// spans yields the keys that a look-up reads.
func (k *kept) spans(digest Digest) iter.Seq2[[]byte, []byte] {
	return func(yield func(from, to []byte) bool) {
		for _, b := range k.buckets {
			if key := b.key(digest); !yield(key[:], prefixEnd(key[:])) {
				return
			}
		}
	}
}

func (k *kept) record(r Record) {
	r.Time = max(r.Time+k.shift, 0)
	b := max(k.dropped&^bucketTimes|min(bucketOf(r.Request), bucketTimes-1), k.dropped+1)
	if at, found := slices.BinarySearch(k.buckets, b); !found {
		k.buckets, k.bucketsChanged = slices.Insert(k.buckets, at, b), true
	}
	if k.fresh == nil {
		k.fresh = map[keptKey][]byte{}
	}
	value := AppendRecord(nil, r)
	k.fresh[b.key(r.Digest)] = value
	k.freshBytes += keptKeyBytes + len(value)
}

func (k *kept) dirty() bool { return k.fresh != nil || k.bucketsChanged }

func (k *kept) flush(w Writer) {
	for key, value := range k.fresh {
		if key.bucket() > k.dropped {
			w.Put(key[:], value)
		}
	}
	if k.bucketsChanged {
		list := wire.AppendUint(nil, formatVersion, uint64(k.dropped), uint64(len(k.buckets)))
		for _, b := range k.buckets {
			list = wire.AppendUint(list, uint64(b))
		}
		if k.shift != 0 {
			list = wire.AppendUint(list, uint64(k.shift))
		}
		w.Put(bucketsKey, list)
	}
	if k.dropped > k.flushedDropped {
		w.DeleteRange(k.flushedDropped.prefix(), (k.dropped + 1).prefix())
	}
	k.flushing = append(k.flushing, k.fresh)
	k.fresh, k.freshBytes, k.bucketsChanged, k.flushedDropped = nil, 0, false, k.dropped
}

// committed forgets the records of the oldest batch.
func (k *kept) committed() { k.flushing = slices.Delete(k.flushing, 0, 1) }

// exportKept visits the stored records, with those that have expired but still lie in a bucket.
func exportKept(side Reader, visit func(Record) error) error {
	k, err := readKept(side)
	if err != nil {
		return err
	}
	scanErr := side.Scan([]byte{keptSpace}, []byte{keptSpace + 1}, func(_, value []byte) bool {
		var r Record
		if r, _, err = DecodeRecord(value); err == nil {
			r.Time = max(r.Time-k.shift, 0)
			err = visit(r)
		}
		return err == nil
	})
	return errors.Join(scanErr, err)
}

func isKeptKey(key []byte) bool {
	return bytes.Equal(key, bucketsKey) || len(key) == keptKeyBytes && key[0] == keptSpace
}
