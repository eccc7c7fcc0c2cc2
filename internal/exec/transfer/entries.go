package transfer

import (
	"encoding/binary"
	"fmt"
	"io"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// An entry stream is chunks, each after its length, and then a length of zero. The other numbers are varints:
//
//	| length (4) | partition | epoch | seq | entry ... |
//	entry: | epoch | time | seed | payload: string |

const (
	lengthBytes = 4
	// maxChunkBytes is above any entry that the log takes.
	maxChunkBytes = 1 << 30
)

// Chunk is consecutive committed entries of one partition.
type Chunk struct {
	// After is the position before the first.
	After clustermap.LogPosition
	// Entries is empty if the primary's log cannot go on from After.
	Entries []call.Entry
}

// Append appends the chunk as a stream holds it.
func (c Chunk) Append(dst []byte) []byte {
	start := len(dst)
	dst = appendPosition(append(dst, make([]byte, lengthBytes)...), c.After)
	for _, e := range c.Entries {
		dst = wire.AppendBytes(wire.AppendUint(dst, uint64(e.Epoch), uint64(e.Time), uint64(e.Seed)), e.Payload)
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-lengthBytes))
	return dst
}

// EndEntries ends an entry stream.
func EndEntries(stream io.Writer) error {
	_, err := stream.Write(make([]byte, lengthBytes))
	return err
}

// ReadChunk returns a stream's next chunk, or io.EOF at its end.
func ReadChunk(stream io.Reader) (Chunk, error) {
	var length uint32
	if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
		return Chunk{}, cutShort(err)
	}
	switch {
	case length == 0:
		return Chunk{}, io.EOF
	case length > maxChunkBytes:
		return Chunk{}, fmt.Errorf("a chunk of %d bytes is %w", length, wire.ErrMalformed)
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(stream, data); err != nil {
		return Chunk{}, cutShort(err)
	}
	in := wire.NewReader(data)
	chunk := Chunk{After: readPosition(&in)}
	for seq := chunk.After.Seq + 1; in.Len() > 0; seq++ {
		chunk.Entries = append(chunk.Entries, call.Entry{
			Position: clustermap.Position{Epoch: clustermap.Epoch(in.Uint()), Seq: seq},
			Time:     int64(in.Uint()), Seed: uint32(in.Uint()), Payload: in.Bytes(),
		})
	}
	return chunk, in.Err()
}

func cutShort(err error) error {
	if err == io.EOF { //nolint:errorlint // readers return it bare
		return io.ErrUnexpectedEOF
	}
	return err
}

func appendPosition(dst []byte, at clustermap.LogPosition) []byte {
	return wire.AppendUint(dst, uint64(at.Partition), uint64(at.Epoch), uint64(at.Seq))
}

func readPosition(in *wire.Reader) clustermap.LogPosition {
	return clustermap.LogPosition{
		Partition: clustermap.PartitionID(in.Uint()),
		Position:  clustermap.Position{Epoch: clustermap.Epoch(in.Uint()), Seq: clustermap.Seq(in.Uint())},
	}
}

func appendPositions(dst []byte, positions []clustermap.LogPosition) []byte {
	for _, at := range positions {
		dst = appendPosition(dst, at)
	}
	return dst
}

// readPositions takes all that is left.
func readPositions(in *wire.Reader) (positions []clustermap.LogPosition) {
	for in.Len() > 0 {
		positions = append(positions, readPosition(in))
	}
	return positions
}
