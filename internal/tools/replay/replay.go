// Package replay rebuilds a partition outside the cluster, from a base and the entries that follow it.
//
// It runs the nodes' own engine over a scratch folder, so each entry has the outcome that it first had,
// and keys keep the versions that logged guards name.
package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const (
	openFiles = 100
	// sliceTime is how long one entry keeps the store's own work waiting.
	sliceTime = 5 * time.Millisecond
)

// Options configure a Store.
type Options struct {
	// Dir is a new folder, which Close deletes.
	Dir string
	// Memory bounds the caches. A sorted set that entries touch is held whole, whether it fits or not.
	Memory int64
	// NodeMemory is that of the partition's nodes. Large sorted sets in use may take as much as they did there,
	// beyond Memory, or entries that write to several in turn would each load one again.
	NodeMemory int64
	// IDRetention must be the cluster's.
	IDRetention time.Duration
}

// Job is a partition to rebuild.
type Job struct {
	Partition clustermap.PartitionID
	// Base is a snapshot stream.
	Base io.Reader
	// Entries yields runs of committed entries, from the base's position on, or from before it.
	Entries iter.Seq2[[]call.Entry, error]
	// Until is the last entry to apply.
	Until clustermap.Position
	// PivotOf, if set, returns the records that decide a share of a block across slots which is still locked then. The committed ones are run.
	PivotOf func(*twophase.Lock) *twophase.Records
}

// A Store replays one partition at a time.
type Store struct {
	dir    string
	engine *engine.Engine
	// core stands for a node's core: only its holder may use the engine.
	core  sync.Mutex
	woken chan struct{}
	slice call.Slice
	calls call.Pool
	// working ends when the disk fails, after which the engine may never return.
	working context.Context
}

// Open creates a Store.
func Open(options Options) (*Store, error) {
	working, fail := context.WithCancelCause(context.Background())
	s := &Store{dir: options.Dir, working: working, woken: make(chan struct{}, 1)}
	s.slice = call.Slice{Time: sliceTime, Wake: s.wake}
	err := s.unlessDiskFails(func() (err error) {
		s.engine, err = engine.Open(engine.Options{Store: records.Options{
			Dir: options.Dir, FS: scratchDisk(), Memory: options.Memory, SortedSetsLike: options.NodeMemory,
			OpenFiles: openFiles, Post: s.onCore,
			OnFatal: func(err error) {
				fail(fmt.Errorf("the scratch store in %q has failed: %w", options.Dir, err))
				select {}
			},
		}})
		return err
	})
	if err != nil {
		return nil, err
	}
	s.onCore(func() { s.engine.SetIDRetention(options.IDRetention) })
	return s, nil
}

// Close deletes the Store.
func (s *Store) Close() error {
	return errors.Join(s.unlessDiskFails(s.engine.Close), os.RemoveAll(s.dir))
}

// Replay passes use the partition as it was after the job's last entry. After an error the Store can only be closed.
func (s *Store) Replay(ctx context.Context, job Job, use func(*snapshot.Snapshot) error) error {
	return s.unlessDiskFails(func() error {
		staged, err := s.engine.Stage(job.Partition, job.Base)
		if err != nil {
			return err
		}
		s.onCore(func() { staged.Install(func() {}) })
		if err := s.applyAll(ctx, job, staged.Position()); err != nil {
			return err
		}
		if err := s.finishCommitted(ctx, job); err != nil {
			return err
		}
		var result *snapshot.Snapshot
		s.onCore(func() { result = s.engine.Snapshot(job.Partition) })
		err = errors.Join(use(result), result.Close())
		s.onCore(func() { s.engine.Drop(job.Partition, func() {}) })
		return err
	})
}

func (s *Store) applyAll(ctx context.Context, job Job, base clustermap.Position) error {
	at := base
	for entries, err := range job.Entries {
		if at.Seq >= job.Until.Seq {
			break
		}
		if err != nil {
			return err
		}
		for len(entries) > 0 && entries[0].Seq <= base.Seq {
			entries = entries[1:]
		}
		entries = entries[:min(clustermap.Seq(len(entries)), job.Until.Seq-at.Seq)]
		for i := range entries {
			if entries[i].Seq != at.Seq+1 {
				return fmt.Errorf("entry %s does not follow %s", entries[i].Position, at)
			}
			if err := s.apply(ctx, job.Partition, entries[i:]); err != nil {
				return fmt.Errorf("entry %s: %w", entries[i].Position, err)
			}
			at = entries[i].Position
		}
	}
	if at != job.Until {
		return fmt.Errorf("its history leads to %s, not to %s", at, job.Until)
	}
	return nil
}

// finishCommitted applies the entries with which the cluster would go on to finish the job's committed blocks.
func (s *Store) finishCommitted(ctx context.Context, job Job) error {
	var state records.State
	s.onCore(func() { state = *s.engine.Store().Partition(job.Partition).State() })
	if job.PivotOf == nil {
		return nil
	}
	at := job.Until
	for _, finish := range state.Blocks.Finishes(job.PivotOf) {
		// The grant ends a stop, behind which the step would be skipped.
		for _, payload := range [][]byte{call.GrantPayload(state.Settings.DiskGrant), finish.AppendPayload(nil, nil)} {
			at.Seq++
			if err := s.apply(ctx, job.Partition, []call.Entry{{Position: at, Time: max(state.Time(), finish.Turn.Time), Payload: payload}}); err != nil {
				return fmt.Errorf("finish a block across slots: %w", err)
			}
		}
	}
	return nil
}

// apply runs the first of some entries. While that waits for the disk, it starts the loads of the others.
func (s *Store) apply(ctx context.Context, p clustermap.PartitionID, entries []call.Entry) error {
	s.core.Lock()
	defer s.core.Unlock()
	c := s.calls.Open(entries[0].Payload)
	c.Committed = true
	for !s.engine.Prepare(p, c, s.slice.Wake) {
		s.loadAhead(p, entries[1:])
		if err := s.leaveCore(ctx, call.Waiting); err != nil {
			return err
		}
	}
	for {
		progress, err := s.engine.Apply(p, &entries[0], c, nil, &s.slice)
		if !progress.Unfinished() {
			s.calls.Release(c)
			return errors.Join(err, ctx.Err())
		}
		if err := s.leaveCore(ctx, progress); err != nil {
			return err
		}
	}
}

func (s *Store) loadAhead(p clustermap.PartitionID, later []call.Entry) {
	const most = 64
	for _, e := range later[:min(len(later), most)] {
		if !s.engine.LoadAhead(call.Upcoming{Partition: p, Payload: e.Payload, Committed: true}) {
			return
		}
	}
}

// leaveCore lets the store's own work run, and returns when an unfinished call can go on.
func (s *Store) leaveCore(ctx context.Context, progress call.Progress) error {
	s.core.Unlock()
	defer s.core.Lock()
	if progress == call.Waiting {
		select {
		case <-s.woken:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (s *Store) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

func (s *Store) onCore(work func()) {
	s.core.Lock()
	defer s.core.Unlock()
	work()
}

// unlessDiskFails returns when work does, or leaves it behind when the disk fails.
func (s *Store) unlessDiskFails(work func() error) error {
	result := make(chan error, 1)
	go func() { result <- work() }()
	select {
	case err := <-result:
		return err
	case <-s.working.Done():
		return context.Cause(s.working)
	}
}
