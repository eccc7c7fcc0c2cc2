package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
)

// Snapshot is a partition at one instant, which can be streamed. Use and close it off the core.
type Snapshot struct {
	*values.Snapshot
	parts Parts
}

// Open opens a snapshot of a partition at its applied position.
func Open(p *values.Partition) *Snapshot { return &Snapshot{Snapshot: p.Snapshot()} }

// Stage reads a stream onto the disk, beside the live data, and reads nothing beyond its end. Call it off the core.
func Stage(into *values.Store, source io.Reader) (*records.Staged, error) {
	staged, err := into.Stage(func(visitor values.Visitor) error { return Read(source, visitor) })
	if err != nil {
		return nil, fmt.Errorf("stage snapshot: %w", err)
	}
	return staged, nil
}

// StreamBytes estimates the length of the stream, request IDs included. It may read the disk.
func (s *Snapshot) StreamBytes() int64 { return s.Bytes() + s.RequestIDBytes() }

// WriteTo streams the snapshot.
func (s *Snapshot) WriteTo(destination io.Writer) (int64, error) {
	counter := countingWriter{destination: destination}
	stream := NewWriter(&counter)
	err := s.Walk(stream)
	if err == nil {
		err = stream.Close()
	}
	return counter.written, err
}

type countingWriter struct {
	destination io.Writer
	written     int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	n, err := w.destination.Write(data)
	w.written += int64(n)
	return n, err
}

// Digest hashes the logical content. Replicas at one position have the same digest,
// whatever they have cached, swept or packed.
func (s *Snapshot) Digest() (uint64, error) { return s.digest(s.WalkState) }

func (s *Snapshot) digest(walkKeys func(values.Visitor) error) (uint64, error) {
	digest := xxhash.New()
	stream := NewWriter(digest)
	err := errors.Join(walkKeys(stream), stream.Close())
	if err != nil {
		return 0, err
	}
	// Replicas group requests into records differently, so their order must not count.
	var requests uint64
	var buffer []byte
	forgotten, err := s.ExportRequestIDs(func(record idtable.Record) error {
		buffer = idtable.AppendRecord(buffer[:0], record)
		requests += xxhash.Sum64(buffer)
		return nil
	})
	buffer = binary.BigEndian.AppendUint64(buffer[:0], digest.Sum64())
	buffer = binary.BigEndian.AppendUint64(buffer, requests)
	for _, dates := range forgotten {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(dates.From)), uint64(dates.To))
	}
	s.noteParts(digest.Sum64(), xxhash.Sum64(buffer[8:]))
	return xxhash.Sum64(buffer), err
}
