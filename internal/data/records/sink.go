package records

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/storefiles"
)

const (
	// batchedBytes is how much of each space is staged through the memtable.
	batchedBytes = 64 * kibibyte
	// stagedTableBytes is the size at which a staged table is handed to Pebble.
	stagedTableBytes = 32 * mebibyte
)

// A Sink writes a new area or generation. A small one goes through the memtable, so that
// thousands share one flush. The bulk of a large one is written as finished tables,
// which neither crowds out live writes nor needs compacting.
type Sink struct {
	ctx    context.Context // ends when the records are no longer wanted
	disk   *disk
	batch  *pebble.Batch
	spaces map[space]*spaceSink
	scores bucketWriter
	// checkSpace is called after each diskspace.GuardStep of bytes.
	checkSpace func() error
	unchecked  int
	// toTable is putInTable, or a pipe to it.
	toTable func(key, value []byte) error
	// ingesting is the last full table, which is synced and handed to Pebble while the next is written.
	ingesting errgroup.Group
}

type spaceSink struct {
	bytes int
	path  string
	table *sstable.Writer
}

func newSink(ctx context.Context, d *disk, checkSpace func() error) *Sink {
	into := &Sink{ctx: ctx, disk: d, checkSpace: checkSpace, batch: d.db.NewBatch()}
	into.spaces = map[space]*spaceSink{spaceKeys: {}, spaceMembers: {}, spaceScores: {}, spaceRequestIDs: {}, spaceOutbox: {}}
	into.scores.merge, into.toTable = into.putStored, into.putInTable
	return into
}

// withTablesAside has another goroutine write the tables while fill runs.
func (s *Sink) withTablesAside(fill func() error) error {
	defer func() { s.toTable = s.putInTable }()
	return s.disk.through(s.putInTable, func(add func(key, value []byte) error) error {
		s.toTable = add
		return fill()
	})
}

// Put takes records in any order.
func (s *Sink) Put(key, value []byte) error {
	s.disk.largest.note(len(value))
	if s.isHuge(value) {
		return s.putHuge(key, value)
	}
	if err := s.batch.Set(key, value, nil); err != nil || s.batch.Len() < batchedBytes {
		return err
	}
	return s.commitBatch()
}

func (s *Sink) isHuge(value []byte) bool {
	return int64(len(value)) > max(s.disk.budget.memtable, leastNotedBytes)
}

// putHuge has a flush move a value to a blob file, one such value at a time. In a staged table it would be
// held about six times by that table's writer, and again by each compaction of the table.
func (s *Sink) putHuge(key, value []byte) error {
	d := s.disk
	d.writingHuge.Lock()
	defer d.writingHuge.Unlock()
	buffers.MakeRoom(len(value))
	d.pacer.inflow.Add(int64(len(value)))
	if err := d.db.Set(key, value, pebble.NoSync); err != nil {
		return err
	}
	d.pacer.awaited.Add(1)
	defer d.pacer.awaited.Add(-1)
	return d.db.Flush()
}

func (s *Sink) commitBatch() error {
	s.disk.pacer.inflow.Add(int64(s.batch.Len()))
	err := errors.Join(s.batch.Commit(pebble.NoSync), s.batch.Close())
	s.batch = s.disk.db.NewBatch()
	return err
}

// PutInOrder takes the records of each space in ascending order.
func (s *Sink) PutInOrder(key, value []byte) error {
	if spaceOf(key) == spaceScores {
		return s.scores.add(key, Present(value), true)
	}
	return s.putStored(key, value)
}

// putStored takes a record as Pebble holds it.
func (s *Sink) putStored(key, value []byte) error {
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	s.unchecked += len(key) + len(value)
	if s.unchecked >= diskspace.GuardStep {
		s.unchecked = 0
		if err := s.checkSpace(); err != nil {
			return err
		}
	}
	s.disk.largest.note(len(value))
	into := s.spaces[spaceOf(key)]
	// The record counts first, since the way through the memtable would copy a long one twice more.
	into.bytes += len(key) + len(value)
	// A flush that finds the disk full fails the store, where a staged table fails only its copy.
	if into.bytes <= batchedBytes || s.isHuge(value) && s.disk.space.AboveFloor() >= 4*int64(len(value)) {
		return s.Put(key, value)
	}
	return s.toTable(key, value)
}

func (s *Sink) putInTable(key, value []byte) error {
	into := s.spaces[spaceOf(key)]
	if into.table == nil {
		if err := s.startTable(into); err != nil {
			return err
		}
	}
	if err := into.table.Set(key, value); err != nil || into.table.Raw().EstimatedSize() < stagedTableBytes {
		return err
	}
	return s.endTable(into)
}

func (s *Sink) startTable(into *spaceSink) error {
	files, options := s.disk.pebbleOptions.FS, s.disk.pebbleOptions
	name := fmt.Sprintf("%d.sst", s.disk.stagedTables.Add(1))
	into.path = files.PathJoin(s.disk.options.Dir, storefiles.StagingDir, name)
	file, err := files.Create(into.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writing back as it goes spares the log's syncs a burst when the table is closed.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	format := options.MakeWriterOptions(len(options.Levels)-1, s.disk.db.TableFormat())
	into.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), format)
	return nil
}

// endTable returns the error of an earlier table, if any.
func (s *Sink) endTable(from *spaceSink) error {
	if err := s.ingesting.Wait(); err != nil {
		return err
	}
	table, path := from.table, from.path
	from.table = nil
	s.ingesting.Go(func() error { return s.ingest(table, path) })
	return nil
}

func (s *Sink) ingest(table *sstable.Writer, path string) error {
	err := table.Close() // which syncs it
	if err == nil {
		s.disk.pacer.awaited.Add(1) // the memtable may have to go first
		err = s.disk.db.Ingest(s.ctx, []string{path})
		s.disk.pacer.awaited.Add(-1)
	}
	if err != nil {
		s.disk.inventory.Forget(path)
		return errors.Join(err, s.disk.options.FS.RemoveAll(path))
	}
	return nil
}

func (s *Sink) finish() error {
	if err := s.scores.flush(); err != nil {
		return err
	}
	for _, from := range s.spaces {
		if from.table != nil {
			if err := s.endTable(from); err != nil {
				return err
			}
		}
	}
	if err := s.ingesting.Wait(); err != nil {
		return err
	}
	return s.commitBatch()
}

// abandon removes unfinished tables. What Pebble already has is the caller's to clear.
func (s *Sink) abandon() (err error) {
	_ = s.ingesting.Wait() // a table that fails removes itself
	for _, from := range s.spaces {
		if from.table != nil {
			err = errors.Join(err, from.table.Close(), s.disk.pebbleOptions.FS.Remove(from.path))
		}
	}
	return err
}
