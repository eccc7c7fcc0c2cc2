package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"unicode/utf8"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A Record is what a reader learns of one change. A stream holds it packed, in half the bytes of its fields:
//
//	| RecordTag | op | version | id: bytes | key: bytes | reply: bytes | 1 + arguments, or 0 | argument ... |
//
// An argument is 0 if it is the key, or else its length plus one, and its bytes.
type Record struct {
	Op      Op
	Version uint64
	ID, Key []byte
	// Args follow the command's name, and Reply is neutral. Each is left out if it is nil, or has over MaxFieldBytes.
	Args  [][]byte
	Reply []byte
}

// RecordTag starts no neutral reply, so it tells a record from any other entry of a stream.
const RecordTag = 1

// MaxFieldBytes bounds a record's arguments, and also its reply.
const MaxFieldBytes = 256 << 10

// An Op is a command's opcode, or one of these.
type Op uint64

// An expiry's Reply is its value, if that is a short string. A gap's one argument is its cause.
const (
	Expired Op = 1<<16 + iota
	Gap
)

func (op Op) String() string {
	switch spec := command.ByOpcode(uint64(op)); {
	case op == Expired:
		return "expired"
	case spec == command.FillKey:
		return "restore"
	case spec != nil:
		return spec.Name
	}
	return "gap"
}

// A Cause says why there is a gap.
type Cause string

// Reset is that of F4, and Trimmed that of F5.
const (
	Flushed   Cause = "flushall"
	Restored  Cause = "restore"
	Recovered Cause = "recovery"
	Overflown Cause = "overflow"
	Reset     Cause = "reset"
	Trimmed   Cause = "trimmed"
)

// Record returns the gap.
func (c Cause) Record() *Record {
	return &Record{Op: Gap, Args: [][]byte{[]byte(c)}, Reply: resp.AppendNull(nil)}
}

// Start is the packed record with which each partition starts to feed a feed (F6).
var Start = Reset.Record().Append(nil)

// Append packs the record.
func (r *Record) Append(dst []byte) []byte {
	dst = wire.AppendUint(append(dst, RecordTag), uint64(r.Op), r.Version)
	dst = wire.AppendBytes(wire.AppendBytes(dst, r.ID), r.Key)
	if len(r.Reply) > MaxFieldBytes {
		dst = append(dst, 0)
	} else {
		dst = wire.AppendBytes(dst, r.Reply)
	}
	if r.Args == nil {
		return append(dst, 0)
	}
	start := len(dst)
	dst = binary.AppendUvarint(dst, uint64(1+len(r.Args)))
	for _, arg := range r.Args {
		switch {
		case len(dst)-start+len(arg) > MaxFieldBytes:
			return append(dst[:start], 0)
		case bytes.Equal(arg, r.Key):
			dst = append(dst, 0)
		default:
			dst = append(binary.AppendUvarint(dst, uint64(1+len(arg))), arg...)
		}
	}
	return dst
}

// Size is about the most that the record takes, packed, and is known before that has been made.
func (r *Record) Size() int {
	const numberBytes, lengthBytes = 32, 2
	size, args := numberBytes+len(r.ID)+len(r.Key), 0
	for _, arg := range r.Args {
		if args += lengthBytes + len(arg); args > MaxFieldBytes {
			break
		}
	}
	return size + min(args, MaxFieldBytes) + min(len(r.Reply), MaxFieldBytes)
}

// Peek returns the op and the key of a packed record.
func Peek(packed []byte) (Op, []byte) {
	in := wire.NewReader(packed[1:])
	op, _, _, key := in.Uint(), in.Uint(), in.Bytes(), in.Bytes()
	return Op(op), key
}

// IsExpiry reports whether some bytes are a whole packed record of one.
func IsExpiry(packed []byte) bool {
	if len(packed) == 0 || len(packed) > MaxFieldBytes {
		return false
	}
	in := wire.NewReader(packed[1:])
	r := Record{Op: Op(in.Uint()), Version: in.Uint(), ID: in.Bytes(), Key: in.Bytes(), Reply: in.Bytes()}
	r.Args = [][]byte{r.Key}
	_, err := resp.Decode(r.Reply, resp.RESP2)
	return r.Op == Expired && err == nil && bytes.Equal(r.Append(nil), packed)
}

// AppendFields appends a packed record as a reader gets it, in a neutral reply. Its arguments and its reply are in JSON.
func AppendFields(dst, packed []byte) []byte {
	in := wire.NewReader(packed[1:])
	op, version, id, key, reply, count := Op(in.Uint()), in.Uint(), in.Bytes(), in.Bytes(), in.Bytes(), in.Uint()
	var memory [256]byte
	text := memory[:0]
	if count > 0 {
		text = appendArguments(text, packed[len(packed)-in.Len():], key)
	}
	field := func(name string, value []byte) { dst = resp.AppendBulk(resp.AppendBulk(dst, name), value) }
	dst = resp.AppendArray(dst, 12)
	field("key", key)
	field("op", []byte(op.String()))
	field("args", text)
	if text = text[:0]; len(reply) > 0 {
		text, _ = appendReply(text, reply)
	}
	field("reply", text)
	field("version", strconv.AppendUint(text[:0], version, 10))
	field("id", id)
	return dst
}

func appendArguments(dst, packed, key []byte) []byte {
	dst = append(dst, '[')
	for len(packed) > 0 {
		size, width := binary.Uvarint(packed)
		arg := key
		if packed = packed[width:]; size > 0 {
			arg, packed = packed[:size-1], packed[size-1:]
		}
		if dst = appendString(dst, arg); len(packed) > 0 {
			dst = append(dst, ',')
		}
	}
	return append(dst, ']')
}

// appendReply shows the first value of a neutral reply as a client of RESP2 would have it.
func appendReply(dst, reply []byte) (_, rest []byte) {
	item, rest := resp.CutNeutral(reply, resp.RESP2)
	switch item.Kind {
	case resp.Null:
		return append(dst, "null"...), rest
	case resp.Int:
		return strconv.AppendInt(dst, item.Int, 10), rest
	case resp.Double:
		return append(resp.FormatDouble(append(dst, '"'), item.Float), '"'), rest
	case resp.Array:
		dst = append(dst, '[')
		for i := range item.Children {
			if i > 0 {
				dst = append(dst, ',')
			}
			dst, rest = appendReply(dst, rest)
		}
		return append(dst, ']'), rest
	default:
		return appendString(dst, item.Bytes), rest
	}
}

// appendString loses nothing, unlike package json: a byte that is not UTF-8 becomes a lone surrogate, as in Python's surrogateescape.
func appendString(dst, text []byte) []byte {
	dst = append(dst, '"')
	for len(text) > 0 {
		letter, size := utf8.DecodeRune(text)
		switch {
		case letter == '"' || letter == '\\':
			dst = append(dst, '\\', text[0])
		case letter < ' ':
			dst = fmt.Appendf(dst, `\u%04x`, letter)
		case letter == utf8.RuneError && size == 1:
			dst = fmt.Appendf(dst, `\udc%02x`, text[0])
		default:
			dst = append(dst, text[:size]...)
		}
		text = text[size:]
	}
	return append(dst, '"')
}
