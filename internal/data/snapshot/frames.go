package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// A snapshot stream is its magic text and version, then frames, then an empty frame.
// Numbers are big-endian.
//
//	"TLWSNAP" version(1)
//	length(4) checksum(4) payload(length)    repeated
//
// The checksum is the CRC-32C of all payloads so far, so a frame that is lost,
// repeated or out of order is noticed too. Items may straddle frames.
const (
	// Version is the version of the snapshot stream.
	Version          = 2
	oldestVersion    = 1
	magicText        = "TLWSNAP"
	frameHeaderBytes = 8
	frameBytes       = 64 << 10
)

// ErrDamaged reports a stream that is corrupt or breaks the format's rules.
var ErrDamaged = errors.New("damaged snapshot")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A frameWriter gathers a payload and sends it in frames.
type frameWriter struct {
	destination io.Writer
	payload     []byte
	output      []byte
	checksum    uint32
	err         error // of the first send that failed
}

func newFrameWriter(destination io.Writer) *frameWriter {
	return &frameWriter{destination: destination, output: append([]byte(magicText), Version)}
}

func (w *frameWriter) addFrame(payload []byte) {
	w.checksum = crc32.Update(w.checksum, castagnoli, payload)
	w.output = binary.BigEndian.AppendUint32(w.output, uint32(len(payload)))
	w.output = append(binary.BigEndian.AppendUint32(w.output, w.checksum), payload...)
}

func (w *frameWriter) send() error {
	if w.err == nil {
		_, w.err = w.destination.Write(w.output)
	}
	w.output = w.output[:0]
	return w.err
}

// put adds data a frame at a time, so that a large value is never copied whole. A later call reports any failure.
func (w *frameWriter) put(data []byte) {
	for ; len(data) > frameBytes && w.err == nil; data = data[frameBytes:] {
		w.payload = append(w.payload, data[:frameBytes]...)
		_ = w.sendFullFrames()
	}
	if w.err == nil {
		w.payload = append(w.payload, data...)
	}
}

// sendFullFrames leaves less than a frame in the payload.
func (w *frameWriter) sendFullFrames() error {
	if len(w.payload) < frameBytes {
		return w.err
	}
	rest := w.payload
	for ; len(rest) >= frameBytes; rest = rest[frameBytes:] {
		w.addFrame(rest[:frameBytes])
		if err := w.send(); err != nil {
			return err
		}
	}
	w.payload = append(w.payload[:0], rest...)
	return nil
}

func (w *frameWriter) finish() error {
	for payload := range slices.Chunk(w.payload, frameBytes) {
		w.addFrame(payload)
	}
	w.addFrame(nil)
	return w.send()
}

// A frameReader yields only bytes whose checksum is right, and never reads past the
// stream's end. After the first error every method returns a zero value.
type frameReader struct {
	source   io.Reader
	version  byte
	buffer   []byte
	unread   []byte
	checksum uint32
	err      error
}

func newFrameReader(source io.Reader) *frameReader {
	r := &frameReader{source: source}
	if start := r.read(len(magicText) + 1); r.err == nil {
		magic, version := start[:len(magicText)], start[len(magicText)]
		r.version = version
		if string(magic) != magicText || version < oldestVersion || version > Version {
			r.err = fmt.Errorf("%w: the snapshot starts with %q version %d, and this program reads %q up to version %d",
				records.ErrFormat, magic, version, magicText, Version)
		}
	}
	return r
}

func (r *frameReader) fail(problem string) {
	r.unread = nil
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrDamaged, problem)
	}
}

func (r *frameReader) read(length int) []byte {
	r.buffer = slices.Grow(r.buffer[:0], length)[:length]
	if r.err == nil {
		_, r.err = io.ReadFull(r.source, r.buffer)
		if errors.Is(r.err, io.EOF) {
			r.err = io.ErrUnexpectedEOF
		}
	}
	return r.buffer
}

func (r *frameReader) nextFrame() {
	header := r.read(frameHeaderBytes)
	length, checksum := binary.BigEndian.Uint32(header), binary.BigEndian.Uint32(header[4:])
	if r.err != nil || length > frameBytes {
		r.fail("a frame is too long")
		return
	}
	r.unread = r.read(int(length))
	r.checksum = crc32.Update(r.checksum, castagnoli, r.unread)
	if r.err != nil || r.checksum != checksum {
		r.fail("a frame's checksum is wrong")
	}
}

// fill reports whether there is an unread byte.
func (r *frameReader) fill() bool {
	if len(r.unread) == 0 {
		r.nextFrame()
		if len(r.unread) == 0 {
			r.fail("it ends too early")
		}
	}
	return r.err == nil
}

// ReadByte lets encoding/binary read varints.
func (r *frameReader) ReadByte() (next byte, err error) {
	if r.fill() {
		next, r.unread = r.unread[0], r.unread[1:]
	}
	return next, r.err
}

func (r *frameReader) Uint() uint64 {
	if value, width := binary.Uvarint(r.unread); width > 0 { // it does not straddle frames
		r.unread = r.unread[width:]
		return value
	}
	value, err := binary.ReadUvarint(r)
	if err != nil {
		r.fail("a number is too long")
		return 0
	}
	return value
}

// readString reuses buffer. It grows only as bytes arrive, so a false length costs nothing.
func (r *frameReader) readString(buffer []byte) []byte {
	buffer = buffer[:0]
	for left := r.Uint(); left > 0 && r.fill(); {
		part := min(left, uint64(len(r.unread)))
		buffer, r.unread, left = append(buffer, r.unread[:part]...), r.unread[part:], left-part
	}
	return buffer
}

func (r *frameReader) finish() error {
	if len(r.unread) == 0 {
		r.nextFrame()
	}
	if len(r.unread) > 0 {
		r.fail("there is data after its end")
	}
	return r.err
}
