// Package wire reads and writes the varints and length-prefixed strings that
// Tallow's binary formats are made of.
package wire

import (
	"encoding/binary"
	"errors"

	"lanternfall.example/tallow/internal/base/buffers"
)

// ErrMalformed reports input that ends early or holds an impossible value.
var ErrMalformed = errors.New("malformed or truncated data")

// AppendUint appends each value as an unsigned varint.
func AppendUint(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

// AppendBytes appends the length of b, then b.
func AppendBytes[T []byte | string](dst []byte, b T) []byte {
	if dst = binary.AppendUvarint(dst, uint64(len(b))); len(b) > buffers.PieceBytes {
		return buffers.Append(dst, b)
	}
	return append(dst, b...)
}

// CutUints fills values from the varints at the start of b, and returns the rest. It is
// faster than a Reader, whose place is kept in memory.
func CutUints(b []byte, values []uint64) (rest []byte, ok bool) {
	for i := range values {
		value, width := binary.Uvarint(b)
		if width <= 0 {
			return nil, false
		}
		values[i], b = value, b[width:]
	}
	return b, true
}

// Reader consumes a buffer. After the first error every method returns a zero
// value, so a decoder can read all its fields and check Err once.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader of b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Reset starts the Reader on other data.
func (r *Reader) Reset(b []byte) { r.rest, r.err = b, nil }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes, which is zero after an error.
func (r *Reader) Len() int { return len(r.rest) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.err = nil, ErrMalformed }

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Count reads the length of a sequence whose items take a byte or more each,
// so that a damaged count cannot cause a huge allocation.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads a length-prefixed string. The result shares the Reader's buffer.
func (r *Reader) Bytes() []byte {
	if len(r.rest) > 0 && r.rest[0] < 0x80 && int(r.rest[0]) < len(r.rest) {
		end := 1 + int(r.rest[0])
		b := r.rest[1:end:end]
		r.rest = r.rest[end:]
		return b
	}
	n := r.Count()
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// SplitBytes splits off the first string of data that this process has made or checked.
func SplitBytes(data []byte) (first, rest []byte) {
	length := 0
	for i, b := range data { // with binary.Uvarint it would be too long to inline
		length |= int(b&0x7f) << (7 * uint(i))
		if b < 0x80 {
			data = data[i+1:]
			break
		}
	}
	return data[:length:length], data[length:]
}
