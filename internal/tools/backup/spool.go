package backup

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A spool is a file of the committed entries that follow one partition's base: an entry stream
// without its end, in one Zstandard frame for each chunk. Any goroutine may use it.
type spool struct {
	tail
	path  string
	bytes int64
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

// reopen takes up an earlier run's file, as far as that is sound and follows the base. The spool must not be shared yet.
func (s *spool) reopen(base clustermap.Position, decompressor *zstd.Decoder) error {
	s.open, s.history = true, replica.History{Base: base}
	info, err := os.Stat(s.path)
	if err != nil {
		return ignore(err, fs.ErrNotExist)
	}
	s.bytes = info.Size()
	sound, err := os.CreateTemp(filepath.Dir(s.path), scratchDraft)
	if err != nil {
		return err
	}
	defer sound.Close()
	for entries, damage := range s.entries(decompressor) {
		if isLocal(damage) {
			return damage
		}
		after := clustermap.LogPosition{Position: s.history.End()}
		if damage != nil || len(entries) == 0 || entries[0].Seq != after.Seq+1 {
			break
		}
		s.extend(transfer.Chunk{After: after, Entries: entries})
		if _, err := sound.Write(compressEntries(after, entries)); err != nil {
			return err
		}
	}
	s.bytes, err = sound.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, sound.Sync()); err != nil {
		return err
	}
	return os.Rename(sound.Name(), s.path)
}

// allow lets the spool grow by the size of its base.
func (s *spool) allow(baseBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = s.bytes + max(baseBytes, leastRenewed)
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

func (s *spool) size() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.bytes
}

func (s *spool) Add(chunk transfer.Chunk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.extend(chunk) {
		return nil
	}
	return s.write(compressEntries(chunk.After, chunk.Entries))
}

// write appends to the file. It needs the mutex if the spool is shared.
func (s *spool) write(frames []byte) error {
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600) // a cluster may have more partitions than a process has files
	if err != nil {
		return err
	}
	_, err = file.Write(frames)
	s.bytes += int64(len(frames))
	return errors.Join(err, file.Close())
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
		entriesIn(file, decompressor)(yield)
	}
}

// entriesIn yields those of some frames, as a spool has them.
func entriesIn(frames io.Reader, decompressor *zstd.Decoder) iter.Seq2[[]call.Entry, error] {
	return func(yield func([]call.Entry, error) bool) {
		var end bytes.Buffer
		if err := errors.Join(decompressor.Reset(frames), transfer.EndEntries(&end)); err != nil {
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
