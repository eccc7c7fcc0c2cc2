package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A base is a compressed snapshot stream of one partition, taken at any time.
type base struct {
	path  string
	bytes int64
	taken int // times
	// sortedSetBytes is the memory of all its sorted sets.
	sortedSetBytes int64
}

// fetch replaces the base. Its entries are spooled from the moment that its position is known.
func (b *base) fetch(ctx context.Context, primaries *primaryClient, request transfer.Request, entries *spool, compressor *zstd.Encoder, meter *meter) error {
	if err := os.Remove(b.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file := fileWriter{path: b.path, compressor: compressor}
	_, err := primaries.deliver(ctx, request, func(stream io.Reader) (err error) {
		content := baseReader{begin: entries.begin}
		b.bytes, err = file.compress(io.Discard, func(into io.Writer) error {
			return snapshot.Read(io.TeeReader(meter.reader(ctx, stream), into), &content)
		})
		b.sortedSetBytes = content.sortedSetBytes
		return err
	})
	return errors.Join(err, file.close())
}

// baseReader is the values.Visitor that takes note of a base as it passes.
type baseReader struct {
	begin          func(clustermap.Position) error
	elementMemory  int64
	sortedSetBytes int64
}

func (r *baseReader) Begin(partition values.PartitionInfo) error { return r.begin(partition.Applied) }

func (r *baseReader) Key(key values.KeyInfo) error {
	r.elementMemory = key.Type.Traits().ElementMemory
	return nil
}

func (r *baseReader) Element(element values.Element) error {
	if r.elementMemory > 0 {
		r.sortedSetBytes += int64(len(element.Member)) + r.elementMemory
	}
	return nil
}

func (*baseReader) RequestIDs(_, _ []byte) error { return nil }
