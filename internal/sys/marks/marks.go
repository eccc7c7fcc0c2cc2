// Package marks keeps, outside a data folder, how far its log has got. A folder that is put back from an
// older copy takes all its own records back with it, and is then behind its mark.
//
// A mark is stored only after the log has been synced that far. So one that is lost or stale shows
// nothing, and a folder that is intact is never behind.
package marks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/sys/host"
)

// copyInterval is how far the mark on disk may lag.
const copyInterval = 250 * time.Millisecond

// Places names the two directories that hold a machine's marks. An empty one is not used.
type Places struct {
	// Memory is on a file system in memory. Its mark is exact, and lasts until the machine or the container restarts.
	Memory string
	// Disk has a copy that outlasts such a restart. It is exact after a clean stop.
	Disk string
	// Apart says that a copy at another path is in another cluster, even at the same addresses, so neither makes the other old.
	Apart bool
}

// Mark is one folder's.
type Mark struct {
	// Found is where the folder's last process left the mark, here or at a path that it moved to, or zero.
	Found uint64
	// Exact says that the place in memory had it, from a process that had been admitted.
	Exact bool

	places       Places
	path         host.Path
	id           uint64
	value        *atomic.Uint64
	memory, disk *file // nil if the place can't be used
	stop         context.CancelFunc
	copying      sync.WaitGroup
}

func fileName(path host.Path, id uint64) string { return fmt.Sprintf("%016x-%016x", path, id) }

// Open returns the mark of the log with this ID in the folder at path. A copy at another path has its own, since it may
// be part of another cluster. A place that can't be used is logged and left out: the folder is no worse for that.
func (p Places) Open(path host.Path, id uint64, logger *slog.Logger) (_ *Mark, err error) {
	m := &Mark{Found: p.reachedFrom(fileName(path, id)), places: p, path: path, id: id, value: new(atomic.Uint64)}
	open := func(place string) *file {
		if place == "" {
			return nil
		}
		f, found, err := openFile(place, fileName(path, id))
		if err != nil {
			logger.Warn("cannot keep a mark there, so a folder that is put back from an older copy may go unnoticed", "place", place, "error", err)
		}
		m.Found = max(m.Found, found)
		return f
	}
	if m.memory, m.disk = open(p.Memory), open(p.Disk); m.memory != nil {
		m.Exact = m.memory.written != 0 && !m.isUnchecked()
		if !m.Exact {
			m.noteUnchecked(logger)
		}
		if m.value, err = m.memory.mapValue(); err != nil {
			return nil, errors.Join(err, m.memory.close(), m.disk.close())
		}
	}
	if m.Found > p.read(fileName(path, id)) { // it is about to count a run at another path
		m.NoteStart(nil, logger)
	}
	m.Store(m.Found)
	var ctx context.Context
	ctx, m.stop = context.WithCancel(context.Background())
	m.copying.Go(func() { m.keepCopied(ctx, logger) })
	return m, nil
}

// Kept reports whether the mark will outlast the process.
func (m *Mark) Kept() bool { return m.memory != nil || m.disk != nil }

// Store sets the mark, with no system call.
func (m *Mark) Store(value uint64) { m.value.Store(value) }

func (m *Mark) keepCopied(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(copyInterval)
	defer ticker.Stop()
	var failed error
	var notesTouchedAt time.Time
	for stopping := false; !stopping; {
		select {
		case <-ctx.Done():
			stopping = true
		case <-ticker.C:
		}
		err := errors.Join(m.disk.write(m.value.Load()), m.disk.touch(), m.memory.touch())
		if err != nil && failed == nil {
			logger.Warn("cannot copy the mark", "error", err)
		}
		failed = cmp.Or(failed, err)
		if time.Since(notesTouchedAt) >= noteTouchInterval {
			m.touchNotes()
			notesTouchedAt = time.Now()
		}
	}
}

// Close leaves the mark for the folder's next process. Store must not be called afterwards.
func (m *Mark) Close() error {
	m.stop()
	m.copying.Wait()
	return errors.Join(m.memory.close(), m.disk.close())
}
