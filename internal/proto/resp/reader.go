package resp

import (
	"bytes"
	"errors"
	"io"
)

// A Framer finds where each reply ends in a stream. Like a [Parser], it holds
// only its place in an unfinished reply. The zero value is ready.
type Framer struct {
	checked int // bytes of whole items so far
	owed    int // items that must still follow the next one
}

// Frame returns the size of the reply at the start of input. Zero means that
// the reply is unfinished: call again with the same bytes and more.
func (f *Framer) Frame(input []byte) (int, error) {
	for {
		if _, size := ShortBulk(input[f.checked:]); size > 0 {
			f.checked, f.owed = f.checked+size, f.owed-1
		} else if item, err := ParseItem(input[f.checked:]); item.Size > 0 {
			f.checked, f.owed = f.checked+item.Size, f.owed+item.Children-1
		} else {
			return 0, err
		}
		if f.owed < 0 {
			size := f.checked
			*f = Framer{}
			return size, nil
		}
	}
}

// A Reader reads replies from a connection. Its buffer grows to hold one whole
// reply and shrinks again afterwards. After a timeout it can be used again.
type Reader struct {
	source     io.Reader
	framer     Framer
	buffer     []byte // buffer[start:] has been received but not returned
	start      int
	normalSize int
}

// NewReader returns a Reader with a 16 KiB buffer.
func NewReader(source io.Reader) *Reader { return NewReaderSize(source, 16<<10) }

// NewReaderSize returns a Reader whose buffer normally has the given size.
func NewReaderSize(source io.Reader, size int) *Reader {
	return &Reader{source: source, normalSize: max(size, 16)}
}

// Buffered returns the number of bytes received but not yet returned.
func (r *Reader) Buffered() int { return len(r.buffer) - r.start }

// ReadRaw returns the wire form of the next reply, valid until the next read.
func (r *Reader) ReadRaw() ([]byte, error) {
	for {
		size, err := r.framer.Frame(r.buffer[r.start:])
		if err != nil {
			return nil, err
		}
		if size > 0 {
			r.start += size
			return r.buffer[r.start-size : r.start : r.start], nil
		}
		if err := r.fill(); err != nil {
			return nil, err
		}
	}
}

// ReadValue returns the next reply, which the caller may keep. An error reply
// is a Value of kind Error, not a Go error.
func (r *Reader) ReadValue() (Value, error) {
	raw, err := r.ReadRaw()
	if err != nil {
		return Value{}, err
	}
	return ParseValue(bytes.Clone(raw))
}

func (r *Reader) fill() error {
	r.makeRoom()
	n, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	r.buffer = r.buffer[:len(r.buffer)+n]
	switch {
	case n > 0:
		return nil
	case errors.Is(err, io.EOF) && len(r.buffer) > 0:
		return io.ErrUnexpectedEOF
	}
	return err
}

// makeRoom moves the unfinished reply to the front of a buffer with space after it.
func (r *Reader) makeRoom() {
	const maxIdleSize = 1 << 20
	unread := r.buffer[r.start:]
	size := max(2*len(unread), r.normalSize)
	switch {
	case len(unread) == cap(r.buffer) || cap(r.buffer) > max(2*size, maxIdleSize):
		r.buffer = append(make([]byte, 0, size), unread...)
	case r.start > 0:
		r.buffer = append(r.buffer[:0], unread...)
	}
	r.start = 0
}
