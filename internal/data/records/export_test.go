package records

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// AwaitReclaim returns when no compaction for the sake of space is running.
func (s *Store) AwaitReclaim() { s.background.Wait() }

// CompactAll merges everything into Pebble's lowest level.
func (s *Store) CompactAll() error { return s.db.Compact(s.lifetime, []byte{0}, []byte{0xff}, false) }

// BucketBytes sums the buckets of scores, each merged.
func (s *Store) BucketBytes() (total int) {
	records, err := s.db.NewIter(nil)
	s.Check(err)
	for valid := records.First(); valid; valid = records.Next() {
		if spaceOf(records.Key()) == spaceScores {
			total += len(records.Value())
		}
	}
	s.Check(records.Close())
	return total
}

// HasScanCache reports whether a generation is read from a scan cache.
func (p *Partition) HasScanCache(g Generation) bool {
	return p.scanCaches[g] != nil && p.scanCaches[g].complete
}

// SkipAreasTo makes the next area follow a number.
func (s *Store) SkipAreasTo(last Area) { s.areas.last = last }

// SetPatience changes how long an idle sorted set keeps its room.
func (s *Store) SetPatience(patience time.Duration) { s.memory.patience = patience }

// PassedRecords scans a span, and returns how many records that passed, dead or alive.
func (s *Store) PassedRecords(keys Span) int {
	records := scanner{source: s.db}
	s.Check(records.scan(keys, func(_, _ []byte) bool { return true }))
	defer func() { s.Check(records.close()) }()
	return int(records.records.Stats().InternalStats.PointCount)
}

// LoseAMember deletes a collection's record behind its header's back.
func (s *Store) LoseAMember() {
	s.ScanDisk(Span{catalogArea.whole().To, lastArea.whole().To}, func(key, _ []byte) bool {
		if spaceOf(key) == spaceMembers {
			s.Check(s.db.Delete(key, pebble.NoSync))
		}
		return spaceOf(key) != spaceMembers
	})
}

// FlushPebble writes out what the committer has been given, without the pauses between flushes.
func (s *Store) FlushPebble() {
	committed := make(chan struct{})
	s.committer.add(func() { close(committed) })
	<-committed
	s.Check(s.db.Flush())
}

// BreakEviction makes the cache panic when it next chooses a slab to empty.
func (s *Store) BreakEviction() { s.memory.cache.wasteful = []slabNumber{maxSlabs} }

// BreakNextCut makes the next cut of a partition's layer panic outside any partition's part, until mend is called.
func (p *Partition) BreakNextCut() (mend func()) {
	p.stripe.inLayer = append(p.stripe.inLayer, nil)
	return func() {
		p.stripe.inLayer = slices.DeleteFunc(p.stripe.inLayer, func(other *Partition) bool { return other == nil })
	}
}

// CutIntoNoLayer panics in the partition's part of a cut.
func (p *Partition) CutIntoNoLayer() { p.completeLayer(nil) }

// HoldJobs keeps new jobs from writing until release is called.
func (s *Store) HoldJobs() (release func()) {
	s.Check(s.jobTurns.Acquire(s.lifetime, runningJobs))
	return func() { s.jobTurns.Release(runningJobs) }
}

// EarnScanCache leaves a generation as a read does that is cancelled while it waits.
func (p *Partition) EarnScanCache(g Generation) { p.addScanCache(g).credit = scanCacheStepRecords }

// HoldCommits keeps layers from Pebble until release is called.
func (s *Store) HoldCommits() (release func()) {
	released := make(chan struct{})
	s.committer.add(func() { <-released })
	return func() { close(released) }
}

// CutLayer hands a partition's changes to the committer.
func (p *Partition) CutLayer() { p.store.cut(p.stripe) }

// StartJob runs one that writes nothing.
func (p *Partition) StartJob(fill func(*Job)) {
	j := &Job{store: p.store, written: make(chan struct{})}
	j.ctx, j.cancel = context.WithCancel(context.Background())
	p.store.background.Go(func() { j.run(p, nil, fill) })
}
