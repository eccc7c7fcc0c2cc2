// Package rdb reads the snapshots that Valkey, and Redis from version 7, send to a replica.
// It passes on one element at a time, so a collection of any size takes little memory.
package rdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"strconv"
	"strings"
)

// Opcodes come where a key's type would.
const (
	opSlotInfo  = 244
	opFunction  = 245
	opModuleAux = 247
	opIdle      = 248
	opFrequency = 249
	opAux       = 250
	opResize    = 251
	opExpiry    = 252
	opSelect    = 254
	opEnd       = 255
)

// maxStringBytes is the longest string that Valkey accepts by default.
const maxStringBytes = 512 << 20

var (
	errDamaged = errors.New("the snapshot is damaged")
	jones      = crc64.MakeTable(0x95AC9329AC4BC9B5)
)

// A Key is what a snapshot says ahead of a value.
type Key struct {
	Database int
	// Type is as the command TYPE names it.
	Name, Type string
	// ExpiresAt is in Unix milliseconds, or 0 for never.
	ExpiresAt int64
}

// A Reader reads one snapshot, and nothing beyond its end. Once it has failed, all reads return zeros.
type Reader struct {
	// Selected is the database of the commands that follow the snapshot, until they name another.
	Selected int

	in       io.Reader
	err      error
	checksum uint64
	scratch  [256]byte
	database int
	// isRedis matters for the encodings to which Redis and Valkey gave the same number.
	isRedis bool
	// value is the encoding of the key that Next returned, and visit takes its elements.
	value encoding
	visit func(element []string) error
	texts []string
}

// NewReader starts on a snapshot. The input should be buffered.
func NewReader(in io.Reader) *Reader {
	r := &Reader{in: in}
	magic := string(r.read(len("REDIS0011")))
	if r.isRedis = strings.HasPrefix(magic, "REDIS"); !r.isRedis && !strings.HasPrefix(magic, "VALKEY") {
		r.fail(errDamaged)
	}
	return r
}

// OpenDump starts on the value that a RESTORE carries, and returns its type. Call Elements next.
func OpenDump(payload string) (*Reader, string, error) {
	r := &Reader{in: strings.NewReader(payload)}
	r.chooseEncoding(r.byte())
	return r, r.value.typeName, r.err
}

// ReadPosition returns the replication ID and offset at which a snapshot was taken. It reads no further than those.
func ReadPosition(in io.Reader) (history string, offset int64, err error) {
	r := NewReader(in)
	for r.byte() == opAux {
		switch name, value := r.text(), r.text(); {
		case name == "repl-id":
			history = value
		case name == "repl-offset" && history != "" && r.err == nil:
			offset, err = strconv.ParseInt(value, 10, 64)
			return history, offset, err
		}
	}
	r.fail(errors.New("the snapshot does not say at which point of the replication it was taken"))
	return "", 0, r.err
}

// Next returns the next key, or io.EOF once the whole snapshot has passed its checksum. Call Elements before Next again.
func (r *Reader) Next() (Key, error) {
	var expiresAt int64
	for r.err == nil {
		switch code := r.byte(); code {
		case opExpiry:
			expiresAt = r.time()
		case opSelect:
			r.database = int(r.number())
		case opAux:
			if name, value := r.text(), r.text(); name == "repl-stream-db" {
				r.Selected, _ = strconv.Atoi(value)
			}
		case opFunction:
			r.text()
		case opSlotInfo:
			_, _, _ = r.number(), r.number(), r.number()
		case opResize:
			_, _ = r.number(), r.number()
		case opIdle:
			r.number()
		case opFrequency:
			r.byte()
		case opModuleAux:
			r.skipModuleData()
		case opEnd:
			r.end()
		default:
			name := r.text()
			if r.err != nil {
				break
			}
			if r.chooseEncoding(code); r.err != nil {
				return Key{}, fmt.Errorf("key %.80q: %w", name, r.err)
			}
			return Key{r.database, name, r.value.typeName, expiresAt}, nil
		}
	}
	return Key{}, r.err
}

// Elements passes on those of the current key. The slice is reused. An element is:
//
//   - of a string, the whole of it, and of a list or a set, one item
//   - of a sorted set, a member and its score
//   - of a hash, a field, its value and, if it has one, its expiry
//   - of a stream, one of the parts that XLOAD takes
func (r *Reader) Elements(visit func(element []string) error) error {
	r.visit = visit
	r.value.read(r)
	return r.err
}

func (r *Reader) emit(element ...string) {
	if r.err == nil {
		r.texts = append(r.texts[:0], element...)
		r.err = r.visit(r.texts)
	}
}

func (r *Reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *Reader) end() {
	const unchecked = 0
	computed := r.checksum
	if stored := binary.LittleEndian.Uint64(r.read(8)); stored != unchecked && stored != computed {
		r.fail(errDamaged)
	}
	r.fail(io.EOF)
}

// skipModuleData passes what a module stores outside of keys.
func (r *Reader) skipModuleData() {
	const end, signed, unsigned, single, double, text = 0, 1, 2, 3, 4, 5
	r.number() // names the module
	for kind := r.number(); kind != end; kind = r.number() {
		switch kind {
		case signed, unsigned:
			r.number()
		case single:
			r.read(4)
		case double:
			r.read(8)
		case text:
			r.text()
		default:
			r.fail(errDamaged)
		}
	}
}

// read returns bytes that are valid until the next read.
func (r *Reader) read(count int) []byte {
	data := r.scratch[:min(count, len(r.scratch))]
	if count > len(data) {
		data = make([]byte, count)
	}
	if r.err == nil {
		if _, r.err = io.ReadFull(r.in, data); errors.Is(r.err, io.EOF) {
			r.err = io.ErrUnexpectedEOF
		}
	}
	if r.err != nil {
		clear(data)
	}
	r.checksum = ^crc64.Update(^r.checksum, jones, data) // Redis inverts neither end
	return data
}

func (r *Reader) byte() byte { return r.read(1)[0] }

func (r *Reader) time() int64 { return int64(binary.LittleEndian.Uint64(r.read(8))) }

// length reads a number, or else the code of a string's special encoding.
func (r *Reader) length() (value uint64, special bool) {
	const sixBits, fourteenBits, encoded, fourBytes, eightBytes = 0, 1, 3, 0x80, 0x81
	first := r.byte()
	switch low := uint64(first & 0x3f); {
	case first>>6 == sixBits:
		return low, false
	case first>>6 == fourteenBits:
		return low<<8 | uint64(r.byte()), false
	case first>>6 == encoded:
		return low, true
	case first == fourBytes:
		return uint64(binary.BigEndian.Uint32(r.read(4))), false
	case first == eightBytes:
		return binary.BigEndian.Uint64(r.read(8)), false
	}
	r.fail(errDamaged)
	return 0, false
}

func (r *Reader) number() uint64 {
	value, special := r.length()
	if special {
		r.fail(errDamaged)
	}
	return value
}

// repeat reads a count, and then that many items.
func (r *Reader) repeat(readItem func()) {
	for left := r.number(); left > 0 && r.err == nil; left-- {
		readItem()
	}
}

func (r *Reader) size(length uint64) int {
	if length > maxStringBytes {
		r.fail(fmt.Errorf("the snapshot has a string of %d bytes", length))
		return 0
	}
	return int(length)
}

func (r *Reader) text() string {
	const compressed = 3
	length, special := r.length()
	switch {
	case !special:
		return string(r.read(r.size(length)))
	case length < compressed:
		return decimal(littleEndian(r.read(1 << length)))
	case length == compressed:
		packedSize, size := r.size(r.number()), r.size(r.number())
		if plain := expandLZF(r.read(packedSize), size); len(plain) == size {
			return string(plain)
		}
	}
	r.fail(errDamaged)
	return ""
}

// littleEndian decodes a signed number of up to 8 bytes.
func littleEndian[T string | []byte](data T) (value int64) {
	for i := range len(data) {
		value |= int64(data[i]) << (8 * i)
	}
	unused := 64 - 8*len(data)
	return value << unused >> unused
}

func decimal(value int64) string { return strconv.FormatInt(value, 10) }

// expandLZF returns nil for input that is not LZF.
func expandLZF(packed []byte, size int) []byte {
	const literal, longMatch = 0, 7
	plain := make([]byte, 0, size)
	for len(packed) > 1 && len(plain) < size {
		length, low := int(packed[0]>>5), int(packed[0]&31)
		packed = packed[1:]
		if length == literal {
			count := min(low+1, len(packed))
			plain, packed = append(plain, packed[:count]...), packed[count:]
			continue
		}
		if length == longMatch && len(packed) > 1 {
			length, packed = length+int(packed[0]), packed[1:]
		}
		from := len(plain) - 1 - (low<<8 | int(packed[0]))
		if packed = packed[1:]; from < 0 {
			return nil
		}
		for i := range length + 2 { // a match may overlap its own output
			plain = append(plain, plain[from+i])
		}
	}
	return plain
}
