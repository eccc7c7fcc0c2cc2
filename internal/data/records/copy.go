package records

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A large copy commits at once, and a job writes its records afterwards. Pebble must not get the entry before them,
// so the stripe's later layers are held back in memory. They have an allowance of their own, which grows with the
// cache as the largest sorted set does, and which only their stripe's writers wait for.

// mostHoldingJobs is how many copies may outlive their transactions. More would only queue for a turn, while changes pile up behind them.
const mostHoldingJobs = 4

// heldBack is the most of the cache that layers behind jobs take.
func (b *budget) heldBack() int64 { return b.cache / 8 }

// StreamCopy is Copy for a large collection. The Tx need not wait for it, and may even end first.
func (tx *Tx) StreamCopy(keys Span, size int64, to Generation) {
	source, target := tx.CaptureForJob(keys), tx.Area.generation(spaceOf(keys.From), to)
	sources := []*RangeSnapshot{source}
	fill := func(j *Job) { j.copyRecords(source, target) }
	if spaceOf(keys.From) == spaceScores {
		fill = func(j *Job) { j.copyBuckets(source, target) }
	}
	p := tx.partition
	if len(p.store.jobs) >= mostHoldingJobs {
		tx.Stream(target, size, sources, fill)
		return
	}
	j := tx.newJob(target, size)
	p.store.background.Go(func() { j.run(p, sources, fill) })
}

func (j *Job) copyRecords(source *RangeSnapshot, target Span) {
	copied := slices.Clone(target.From)
	j.Read(source, func(key, value []byte) bool {
		copied = append(copied[:generationBytes], key[generationBytes:]...)
		j.Put(copied, value)
		return true
	})
}

// copyBuckets takes a sorted set's scores as they are stored, and does nothing for each member.
func (j *Job) copyBuckets(source *RangeSnapshot, target Span) {
	var bucket []byte
	for part := 0; part < HashParts && !j.Stopped(); part++ {
		bucket = source.appendBucket(bucket[:0], part)
		j.Step(len(bucket))
		if len(bucket) > 0 && !j.Stopped() {
			j.stored += int64(len(bucket))
			j.err = j.sink.putStored(target.parts(part, part+1).From, bucket)
		}
	}
}

// appendBucket appends the bucket of one of the HashParts. The snapshot must be of a whole sorted set.
func (s *RangeSnapshot) appendBucket(dst []byte, part int) []byte {
	keys := s.keys.parts(part, part+1)
	var changed []byte
	changes := s.changesWithin(keys)
	for key, score := changes.first(); key != nil; key, score = changes.first() {
		// The join keeps the mark of a member that the disk has, and any other is new.
		entry := bucketEntry{CursorOfKey(key), NameOfMemberKey(key), score, score.Found}
		changed = entry.appendTo(changed)
		changes.pass(key)
	}
	stored, closer, err := s.reader().Get(keys.From)
	if errors.Is(err, pebble.ErrNotFound) {
		return append(dst, changed...)
	}
	s.disk.Check(err)
	s.disk.noteBucket(len(stored))
	dst, err = joinBuckets(dst, stored, changed)
	s.disk.Check(errors.Join(err, closer.Close()))
	return dst
}
