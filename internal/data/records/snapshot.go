package records

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/idtable"
)

// Snapshot is a partition's committed records at one instant. Its methods are for use off the
// core. It keeps overwritten data on disk until it is closed.
type Snapshot struct {
	State    State
	store    *Store
	ready    chan struct{} // closed once source is set
	source   *pebble.Snapshot
	releases atomic.Int32
}

// Snapshot opens a snapshot at the applied position.
func (p *Partition) Snapshot() *Snapshot {
	s := p.store
	snapshot := &Snapshot{State: p.state, store: s, ready: make(chan struct{})}
	if p.inLayer {
		s.cut(p.stripe)
	}
	// On the committer this comes after every change so far, and before any later one.
	s.enqueue(p.stripe, hold{snapshots: true, task: func() {
		snapshot.source = s.openSnapshot()
		close(snapshot.ready)
		snapshot.release()
	}})
	return snapshot
}

// Close releases the snapshot, which must not be in use. Any goroutine may call it.
func (s *Snapshot) Close() error {
	s.release()
	return nil
}

// release closes the source once it has been opened and the snapshot has been closed, in either order.
func (s *Snapshot) release() {
	if s.releases.Add(1) == 2 {
		s.store.committer.add(func() { s.store.closeSnapshot(s.source) })
	}
}

func (s *Snapshot) use(work func() error) error {
	return s.store.WhileOpen(func() error {
		<-s.ready
		return s.store.passes.run(work)
	})
}

// A ScanFunc visits the records of a span in order, until visit returns an error. It may call visit on another goroutine.
type ScanFunc func(keys Span, visit func(key, value []byte) error) error

// Read runs work with two scanners, so that it can scan each key's members during a scan of the keys.
func (s *Snapshot) Read(work func(outer, inner ScanFunc) error) error {
	return s.use(func() error { return s.ReadBeside(work) })
}

// ReadBeside is Read for a goroutine that the work of a Read waits for.
func (s *Snapshot) ReadBeside(work func(outer, inner ScanFunc) error) error {
	outer, inner := &scanner{source: s.source}, &scanner{source: s.source, noteBucket: s.store.noteBucket}
	defer func() {
		s.store.Check(outer.close())
		s.store.Check(inner.close())
	}()
	return work(s.scanFunc(outer), s.scanFunc(inner))
}

func (s *Snapshot) scanFunc(records *scanner) ScanFunc {
	return func(keys Span, visit func(key, value []byte) error) error {
		if spaceOf(keys.From) != spaceScores {
			return s.scanStored(records, keys, visit)
		}
		// Reading and merging a bucket takes about as long as visiting its members, so the two overlap.
		return s.store.through(s.eachScore(visit), func(add func(key, bucket []byte) error) error {
			return s.scanStored(records, keys, add)
		})
	}
}

func (s *Snapshot) scanStored(records *scanner, keys Span, visit func(key, value []byte) error) (stop error) {
	s.store.Check(records.scanStored(keys, func(key, value []byte) (bool, error) {
		stop = visit(key, value)
		if stop == nil && s.store.Closing() {
			stop = ErrClosed
		}
		return stop == nil, nil
	}))
	return stop
}

// eachScore returns a visitor of buckets.
func (s *Snapshot) eachScore(visit func(key, score []byte) error) func(key, bucket []byte) error {
	var memberKey []byte
	return func(key, bucket []byte) (stop error) {
		_, err := visitBucket(key, bucket, &memberKey, func(key, score []byte) bool {
			stop = visit(key, score)
			return stop == nil
		})
		s.store.Check(err)
		return stop
	}
}

// RequestIDBytes estimates the size of the request-ID table, or returns 0. It may read the disk.
func (s *Snapshot) RequestIDBytes() int64 {
	var size uint64
	_ = s.use(func() (err error) {
		keys := s.State.Home.RequestIDs()
		size, err = s.store.db.EstimateDiskUsage(keys.From, keys.To)
		return err
	})
	return int64(size)
}

// ExportRequestIDs passes on each remembered request, and returns the dates that the table has forgotten.
func (s *Snapshot) ExportRequestIDs(visit func(idtable.Record) error) (forgotten []idtable.Span, err error) {
	err = s.use(func() (err error) {
		forgotten, err = idtable.Export(requestIDReader{s.source, s.State.Home}, func(record idtable.Record) error {
			if s.store.Closing() {
				return ErrClosed
			}
			return visit(record)
		})
		return err
	})
	return forgotten, err
}
