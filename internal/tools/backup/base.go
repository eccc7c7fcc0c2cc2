package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/klauspost/compress/zstd"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/snapshot"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A base is a compressed snapshot stream of one partition, taken at any time.
type base struct {
	path     string
	bytes    int64
	sha256   []byte
	position clustermap.Position
	taken    int // times
	// sortedSetBytes is the memory of all its sorted sets.
	sortedSetBytes int64
}

// fetch replaces the base. It calls begin as soon as the position is known, from which entries must be followed.
func (b *base) fetch(ctx context.Context, primaries *primaryClient, request transfer.Request, begin func(clustermap.Position) error, compressor *zstd.Encoder, meter *meter) error {
	if err := os.Remove(b.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file := fileWriter{path: b.path, compressor: compressor}
	_, err := primaries.deliver(ctx, request, func(stream io.Reader) (err error) {
		content, sum := baseReader{begin: begin}, sha256.New()
		b.bytes, err = file.compress(sum, func(into io.Writer) error {
			content.out = snapshot.NewWriter(into)
			if err := snapshot.Read(meter.reader(ctx, stream), &content); err != nil {
				return err
			}
			return content.out.Close()
		})
		b.position, b.sortedSetBytes, b.sha256 = content.position, content.sortedSetBytes, sum.Sum(nil)
		return err
	})
	return errors.Join(err, file.close())
}

func (b *base) note(p int) note {
	return note{Partition: p, Stage: copied, File: File{Bytes: b.bytes, SHA256: hex.EncodeToString(b.sha256)}, Position: b.position, SortedSetBytes: b.sortedSetBytes}
}

// baseReader is the values.Visitor that takes note of a base, and writes it out without the replies that may hold deleted data.
type baseReader struct {
	out            *snapshot.Writer
	redactor       idtable.Redactor
	begin          func(clustermap.Position) error
	position       clustermap.Position
	elementMemory  int64
	sortedSetBytes int64
}

func (r *baseReader) Begin(partition values.PartitionInfo) error {
	r.position = partition.Applied
	return cmp.Or(r.begin(r.position), r.out.Begin(partition))
}

func (r *baseReader) Key(key values.KeyInfo) error {
	r.elementMemory = key.Type.Traits().ElementMemory
	return r.out.Key(key)
}

func (r *baseReader) Element(element values.Element) error {
	if r.elementMemory > 0 {
		r.sortedSetBytes += int64(len(element.Member)) + r.elementMemory
	}
	return r.out.Element(element)
}

func (r *baseReader) Outbox(piece []byte) error { return r.out.Outbox(piece) }

func (r *baseReader) RequestIDs(key, value []byte) error {
	value, kept, err := r.redactor.Redact(key, value)
	if err != nil || !kept {
		return err
	}
	return r.out.RequestIDs(key, value)
}
