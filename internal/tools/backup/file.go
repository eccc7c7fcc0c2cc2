package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/feed"
	"lanternfall.example/tallow/internal/tap"
)

const partitionPrefix = "partition-"

func partitionFile(p clustermap.PartitionID) string {
	return fmt.Sprintf("%s%05d.zst", partitionPrefix, p)
}

// workPath is where a partition's file is made.
func (o Options) workPath(p clustermap.PartitionID) string {
	return filepath.Join(o.work, partitionFile(p))
}

// tally is the transfer.Visitor that only counts.
type tally struct {
	keys, requests int64
	generation     uint32
	shelf          []byte
	feeds          feedState
	largest        largestSets // nil if they don't matter
	// sortedSet is the key being read, if its type has an elementMemory.
	sortedSet     sortedSetSize
	elementMemory int64
}

func (t *tally) Begin(partition values.PartitionInfo) error {
	t.generation, t.shelf = partition.Applied.Epoch.Generation(), partition.Scripts
	t.feeds = feedState{isRead: true, events: partition.Settings.Events, inboxes: feed.UnpackInboxes(partition.Feeds.Inboxes)}
	return nil
}

func (t *tally) Key(key values.KeyInfo) error {
	t.keys++
	t.elementMemory = key.Type.Traits().ElementMemory
	if t.elementMemory > 0 {
		t.sortedSet = sortedSetSize{name: string(key.Name), slot: clustermap.SlotOf(key.Name)}
	}
	return nil
}

func (t *tally) Element(element values.Element) error {
	if t.elementMemory == 0 {
		return nil
	}
	t.sortedSet.bytes += int64(len(element.Member)) + t.elementMemory
	if t.largest != nil {
		t.largest.note(t.sortedSet)
	}
	return nil
}

func (t *tally) Outbox([]byte) error          { t.feeds.hasOutbox = true; return nil }
func (t *tally) Request(idtable.Record) error { t.requests++; return nil }
func (*tally) Forgotten(idtable.Span) error   { return nil }

// A fileWriter stores one partition. It writes only to a file that it has itself created.
type fileWriter struct {
	path       string
	compressor *zstd.Encoder
	disk       *os.File
}

func (w *fileWriter) close() error {
	if w.disk == nil {
		return nil
	}
	return w.disk.Close()
}

// rewind creates the file, or empties it for another try.
func (w *fileWriter) rewind() (err error) {
	if w.disk == nil {
		w.disk, err = createNew(w.path)
		return err
	}
	_, err = w.disk.Seek(0, io.SeekStart)
	return errors.Join(err, w.disk.Truncate(0))
}

// compress replaces the file's content with what fill writes, and shows the compressed
// bytes to sum. A failure of the local disk is final.
func (w *fileWriter) compress(sum io.Writer, fill func(io.Writer) error) (size int64, err error) {
	if err := w.rewind(); err != nil {
		return 0, tap.Final(err)
	}
	w.compressor.Reset(io.MultiWriter(w.disk, sum))
	if err = fill(w.compressor); err == nil {
		err = w.compressor.Close()
	}
	if err == nil {
		size, err = w.disk.Seek(0, io.SeekCurrent)
	}
	if isLocal(err) {
		err = tap.Final(err)
	}
	return size, err
}

// isLocal reports whether err is a failure of this machine's disk.
func isLocal(err error) bool {
	_, local := errors.AsType[*fs.PathError](err)
	return local
}

// write stores the export stream that fill writes. Its keys and requests are counted when it is read back.
func (w *fileWriter) write(fill func(io.Writer) error) (file File, err error) {
	sum := sha256.New()
	file.Bytes, err = w.compress(sum, fill)
	file.SHA256 = fmt.Sprintf("%x", sum.Sum(nil))
	return file, err
}

// fileReader reads a backup's files, one at a time.
type fileReader struct {
	location     location
	manifest     *Manifest
	meter        *meter
	decompressor *zstd.Decoder
}

// read passes a partition's content to visitor, whose own errors must be final.
// The content is whole only if the result is nil.
func (r *fileReader) read(ctx context.Context, p clustermap.PartitionID, visitor transfer.Visitor) (err error) {
	path, want := r.location.path(partitionFile(p)), r.manifest.Partitions[p]
	disk, size, err := r.location.open(ctx, partitionFile(p))
	if errors.Is(err, fs.ErrNotExist) {
		return damageError{fmt.Errorf("the backup is partial: %q is missing", path)}
	} else if err != nil {
		return err
	}
	defer disk.Close()
	if size != want.Bytes {
		return damageError{fmt.Errorf("%q is damaged: it has %d bytes, and the manifest says %d", path, size, want.Bytes)}
	}
	if r.decompressor == nil {
		r.decompressor = newDecompressor()
	}
	sum := sha256.New()
	stored := io.TeeReader(r.meter.reader(ctx, disk), sum)
	if err = r.decompressor.Reset(stored); err == nil {
		err = transfer.ReadExport(r.decompressor, visitor)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, stored)
	}
	switch {
	case tap.IsFinal(err):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return damageError{fmt.Errorf("%q is damaged: %w", path, err)}
	case fmt.Sprintf("%x", sum.Sum(nil)) != want.SHA256:
		return damageError{fmt.Errorf("%q is damaged, or belongs to another backup: its checksum is not the manifest's", path)}
	}
	return nil
}
