package records

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/data/storefiles"
)

// A Spill is a temporary file of pieces for which there is no room in memory. It keeps no descriptor open,
// and is not synced: the next start removes it.
type Spill struct {
	store  *Store
	path   string
	pieces []spilledPiece
	// written is closed once the file will not grow.
	written chan struct{}
}

type spilledPiece struct {
	offset int64
	size   int
	hash   uint64
}

// Spill writes pieces of about some size in all, off the core, and waits. It returns nil if the disk can't take them.
func (tx *Tx) Spill(size int, pieces iter.Seq[[]byte]) (kept *Spill) {
	s := tx.partition.store
	if _, spare := s.DiskSpace(); spare-int64(size) < s.space.Reserve()/2 {
		return nil
	}
	tx.coroutine.LeaveTry()
	name := fmt.Sprintf("%d.spill", s.stagedTables.Add(1))
	spill := &Spill{store: s, path: s.options.FS.PathJoin(s.options.Dir, storefiles.StagingDir, name), written: make(chan struct{})}
	defer func() {
		if kept == nil { // also if the call is cancelled
			spill.Close()
		}
	}()
	var err error
	tx.OffCore(func(context.Context) { err = spill.write(pieces) })
	if err != nil {
		slog.Warn("a long reply stays in memory, since the disk does not take it", "error", err)
		return nil
	}
	return spill
}

func (f *Spill) write(pieces iter.Seq[[]byte]) error {
	defer close(f.written)
	file, err := f.store.options.FS.Create(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var offset int64
	for piece := range pieces {
		f.pieces = append(f.pieces, spilledPiece{offset, len(piece), xxh3.Hash(piece)})
		offset += int64(len(piece))
		if _, err = file.Write(piece); err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}

// Len returns the number of pieces.
func (f *Spill) Len() int { return len(f.pieces) }

// Load reads a piece, and then calls done on the core.
func (f *Spill) Load(number int, done func([]byte, error)) {
	f.store.loaders.add(func() {
		piece, err := f.read(f.pieces[number])
		f.store.post(func() { done(piece, err) })
	})
}

func (f *Spill) read(at spilledPiece) ([]byte, error) {
	file, err := f.store.options.FS.Open(f.path)
	if err != nil {
		return nil, err
	}
	piece := make([]byte, at.size)
	_, err = io.ReadFull(io.NewSectionReader(file, at.offset, int64(at.size)), piece)
	if err == nil && xxh3.Hash(piece) != at.hash {
		err = fmt.Errorf("%s is damaged", f.path)
	}
	return piece, errors.Join(err, file.Close())
}

// Close has the file removed.
func (f *Spill) Close() {
	f.store.loaders.add(func() {
		<-f.written
		_ = f.store.options.FS.Remove(f.path) // or else the next start does
	})
}
