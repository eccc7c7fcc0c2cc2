package backup

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A spool is a file of the committed entries that follow one partition's base: an entry stream
// without its end, in one Zstandard frame for each chunk. Any goroutine may use it.
type spool struct {
	path string

	mutex sync.Mutex
	// open is false until a base has begun, and again once later entries can't be had or aren't wanted.
	open    bool
	history replica.History
	bytes   int64
	// limit, if not zero, is the size beyond which a new base is better.
	limit int64
}

// begin empties the spool, for a base at some position.
func (s *spool) begin(base clustermap.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.discardLocked()
	s.open, s.history = err == nil, replica.History{Base: base}
	return err
}

// discard deletes the entries, so that the partition needs a new base.
func (s *spool) discard() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.discardLocked()
}

// allow sets the limit to so many bytes more than the spool has.
func (s *spool) allow(bytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = s.bytes + bytes
}

func (s *spool) dropIfOutgrown() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limit == 0 || s.bytes <= s.limit {
		return nil
	}
	return s.discardLocked()
}

func (s *spool) discardLocked() error {
	s.open, s.history, s.bytes, s.limit = false, replica.History{}, 0, 0
	if err := os.Remove(s.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// end returns the position that the spool has reached, and whether it is open.
func (s *spool) end() (clustermap.Position, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history.End(), s.open
}

func (s *spool) size() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.bytes
}

// add stores a chunk, of which frame is the compressed form. It ignores one that does not follow
// its end, as when two nodes answer around a failover, or the base has been replaced.
func (s *spool) add(chunk transfer.Chunk, frame []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.open || chunk.After.Position != s.history.End() {
		return nil
	}
	if len(chunk.Entries) == 0 {
		s.open = false // a cut may already count on the entries that it has
		return nil
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600) // a cluster may have more partitions than a process has files
	if err != nil {
		return err
	}
	_, err = file.Write(frame)
	for _, e := range chunk.Entries {
		s.history.Extend(e.Position)
	}
	s.bytes += int64(len(frame))
	return errors.Join(err, file.Close())
}

// reach says whether the spool holds a cut's end (C5), and if not, whether it never will.
func (s *spool) reach(end clustermap.Position) (reached, never bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.history.Holds(end) {
		return true, false
	}
	last := s.history.End()
	return false, !s.open || last.Seq >= end.Seq || last.Epoch > end.Epoch
}

// entries yields the chunks' entries. The spool must no longer be added to.
func (s *spool) entries(decompressor *zstd.Decoder) iter.Seq2[[]call.Entry, error] {
	return func(yield func([]call.Entry, error) bool) {
		if s.size() == 0 {
			return
		}
		file, err := os.Open(s.path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		var end bytes.Buffer
		if err := errors.Join(decompressor.Reset(file), transfer.EndEntries(&end)); err != nil {
			yield(nil, err)
			return
		}
		for stream := io.MultiReader(decompressor, &end); ; {
			chunk, err := transfer.ReadChunk(stream)
			if errors.Is(err, io.EOF) || !yield(chunk.Entries, err) || err != nil {
				return
			}
		}
	}
}
