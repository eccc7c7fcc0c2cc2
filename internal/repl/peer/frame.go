package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"lanternfall.example/tallow/internal/base/buffers"
)

// A frame, little-endian. Its version is the handshake's.
//
//	+----------+----------------+----------------+
//	| length:4 | check:4 or :16 | payload:length |
//	+----------+----------------+----------------+
const lengthSize = 4

// MaxFrameSize is the largest payload of one frame.
const MaxFrameSize = 256 << 20

const (
	// A read buffer starts small, since a controller may have a thousand quiet
	// links, and doubles whenever a read fills it.
	minReadBuffer = 4 << 10
	// keptBufferSize is the largest buffer that a link holds on to between uses.
	keptBufferSize = 1 << 20
)

// Faults of a frame. After one on the receiving side, the link is useless.
var (
	ErrFrameTooLarge = errors.New("frame is too large")
	ErrChecksum      = errors.New("frame fails its checksum")
)

// appendFrame appends a frame with a checksum.
func appendFrame(buffer, payload []byte) []byte {
	return append(new(check).appendHeader(buffer, payload), payload...)
}

// frameReader cuts a stream into frames without copying them.
type frameReader struct {
	source     io.Reader
	limit      int
	check      check
	buffer     []byte
	start, end int // buffer[start:end] is read but not yet returned
}

// next waits for a frame. It may overwrite those returned earlier.
func (r *frameReader) next() ([]byte, error) {
	for {
		payload, ok, err := r.buffered()
		if ok || err != nil {
			return payload, err
		}
		if err := r.fill(); err != nil {
			return nil, err
		}
	}
}

// buffered takes a frame if all of it has been read. A faulty frame stays, so its error repeats.
func (r *frameReader) buffered() (payload []byte, ok bool, err error) {
	unread, headerSize := r.buffer[r.start:r.end], lengthSize+r.check.size()
	if len(unread) < headerSize {
		return nil, false, nil
	}
	length := binary.LittleEndian.Uint32(unread)
	if int64(length) > int64(r.limit) {
		return nil, false, fmt.Errorf("%w: %d bytes, over %d", ErrFrameTooLarge, length, r.limit)
	}
	size := headerSize + int(length)
	if len(unread) < size {
		return nil, false, nil
	}
	if !r.check.accept(unread[:headerSize], unread[headerSize:size]) {
		return nil, false, ErrChecksum
	}
	r.start += size
	return unread[headerSize:size:size], true, nil
}

// detach gives up the buffer if the payload just returned is huge and ends it. It reports whether the caller may then keep that.
func (r *frameReader) detach(payload []byte) bool {
	if len(payload) < keptBufferSize || r.start < len(r.buffer) {
		return false
	}
	r.buffer, r.start, r.end = nil, 0, 0
	return true
}

// fill reads once. The buffer grows with the bytes that arrive. Only a frame that has filled the largest that is kept
// gets what its header claims, since doubling on would take up to four times its size.
func (r *frameReader) fill() error {
	unread := r.buffer[r.start:r.end]
	switch size := len(r.buffer); {
	case len(unread) == size && size >= keptBufferSize:
		r.buffer = make([]byte, lengthSize+r.check.size()+int(binary.LittleEndian.Uint32(unread)))
		buffers.Append(r.buffer[:0], unread)
	case r.end == size && size < keptBufferSize:
		r.buffer = make([]byte, max(2*size, minReadBuffer))
		buffers.Append(r.buffer[:0], unread)
	case r.start > 0:
		if size > keptBufferSize && len(unread) < keptBufferSize {
			r.buffer = make([]byte, keptBufferSize)
		}
		copy(r.buffer, unread)
	}
	r.start, r.end = 0, len(unread)

	count, err := r.source.Read(r.buffer[r.end:])
	r.end += count
	if count > 0 {
		return nil
	}
	if errors.Is(err, io.EOF) && r.end > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}
