// Package resp speaks the Redis serialization protocol, versions 2 and 3.
//
// A server parses requests with a [Parser], builds protocol-neutral replies
// with the Append functions, and turns those into either protocol with
// [Render]. A client writes requests with [AppendCommand] and reads replies
// with a [Reader], or with a [Framer] and [ParseValue] if it owns its buffers.
//
// # Neutral replies
//
// A reply that is stored under a request ID may be fetched again in the other
// protocol, so handlers write neither. They write a sequence of items:
//
//	'+' '-' '$' '=' | uvarint length | bytes    status, error, bulk, verbatim text
//	'('             | uvarint length | bytes    big number, from level 4
//	':' '#'         | zigzag varint             integer, and from level 4 boolean
//	','             | 8 bytes, little-endian    IEEE 754 double
//	'*' '~' '%' 'P' | uvarint count             header: array, set, map, pairs
//	'p'                                         start of one pair
//	'M'             | uvarint count             from level 4, header of named values
//	'm'                                         start of one of those
//	'_' 'N' 'K'                                 null, null array, the status OK
//
// This is version 1 of the format; those that store replies raise their own version
// when it changes. Each item renders by itself, so a long reply may be cut between
// any two items and rendered in chunks.
package resp

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	tagStatus    = '+'
	tagError     = '-'
	tagBulk      = '$'
	tagVerbatim  = '='
	tagInt       = ':'
	tagDouble    = ','
	tagBoolean   = '#'
	tagBigNumber = '('
	tagArray     = '*'
	tagSet       = '~'
	tagMap       = '%'
	tagPairs     = 'P'
	tagPair      = 'p'
	tagNamedList = 'M'
	tagNamed     = 'm'
	tagNull      = '_'
	tagNullArray = 'N'
	tagOK        = 'K'
	// tagWire has text that renders as it is. Only Pieces makes it, and it is never stored.
	tagWire = 'w'
)

// Text is a string in either of Go's representations.
type Text interface{ ~string | ~[]byte }

func appendCount(dst []byte, tag byte, count int) []byte {
	return binary.AppendUvarint(append(dst, tag), uint64(count))
}

func appendText[T Text](dst []byte, tag byte, text T) []byte {
	return append(appendCount(dst, tag, len(text)), text...)
}

// AppendOK appends the status OK.
func AppendOK(dst []byte) []byte { return append(dst, tagOK) }

// AppendStatus appends a simple string such as PONG.
func AppendStatus(dst []byte, status string) []byte { return appendText(dst, tagStatus, status) }

// AppendError appends an error. The message starts with its prefix, as in
// "ERR syntax error". Rendering replaces line breaks with spaces, so the
// message may hold a user's text.
func AppendError(dst []byte, message string) []byte { return appendText(dst, tagError, message) }

// AppendErrorf is AppendError with a formatted message.
func AppendErrorf(dst []byte, format string, args ...any) []byte {
	return AppendError(dst, fmt.Sprintf(format, args...))
}

// AppendBulk appends a binary-safe string.
func AppendBulk[T Text](dst []byte, text T) []byte { return appendText(dst, tagBulk, text) }

// StartBulk appends the start of a bulk string. The caller appends exactly length bytes next.
func StartBulk(dst []byte, length int) []byte {
	return appendCount(dst, tagBulk, length)
}

// AppendBulks appends several bulk strings, and no header.
func AppendBulks[T Text](dst []byte, texts ...T) []byte {
	for _, text := range texts {
		dst = AppendBulk(dst, text)
	}
	return dst
}

// AppendVerbatim appends text meant for people: a verbatim string in RESP3 and
// a bulk string in RESP2.
func AppendVerbatim[T Text](dst []byte, text T) []byte { return appendText(dst, tagVerbatim, text) }

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) []byte { return binary.AppendVarint(append(dst, tagInt), n) }

// AppendBoolean appends a boolean, which RESP2 shows as 1 or 0.
func AppendBoolean(dst []byte, truth bool) []byte {
	var n int64
	if truth {
		n = 1
	}
	return binary.AppendVarint(append(dst, tagBoolean), n)
}

// AppendBigNumber appends the digits of a number, which RESP2 shows as a bulk string.
func AppendBigNumber(dst []byte, digits string) []byte {
	return appendText(dst, tagBigNumber, lineBreaks.Replace(digits))
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

// AppendDouble appends a double, which RESP2 shows as a bulk string.
func AppendDouble(dst []byte, f float64) []byte {
	return binary.LittleEndian.AppendUint64(append(dst, tagDouble), math.Float64bits(f))
}

// AppendNull appends the null that RESP2 writes as $-1.
func AppendNull(dst []byte) []byte { return append(dst, tagNull) }

// AppendNullArray appends the null that RESP2 writes as *-1.
func AppendNullArray(dst []byte) []byte { return append(dst, tagNullArray) }

// AppendArray appends the header of an array of count elements.
func AppendArray(dst []byte, count int) []byte { return appendCount(dst, tagArray, count) }

// AppendSet appends the header of a set of count elements, an array in RESP2.
func AppendSet(dst []byte, count int) []byte { return appendCount(dst, tagSet, count) }

// AppendMap appends the header of a map. Count keys follow, each with its
// value. RESP2 shows them as one flat array.
func AppendMap(dst []byte, count int) []byte { return appendCount(dst, tagMap, count) }

// AppendPairs appends the header of count pairs, which are nested arrays in
// RESP3 and one flat array in RESP2. Write each pair with [AppendScoredPair],
// or with [AppendPair] and two elements.
func AppendPairs(dst []byte, count int) []byte { return appendCount(dst, tagPairs, count) }

// AppendPair starts one pair under an [AppendPairs] header.
func AppendPair(dst []byte) []byte { return append(dst, tagPair) }

// AppendScoredPair appends a member and its score under an [AppendPairs] header.
func AppendScoredPair[T Text](dst []byte, member T, score float64) []byte {
	return AppendDouble(AppendBulk(AppendPair(dst), member), score)
}

// AppendNamedList appends the header of count named values, which are a map in RESP3 and nested
// arrays in RESP2. Write each with [AppendNamed] and one element.
func AppendNamedList(dst []byte, count int) []byte { return appendCount(dst, tagNamedList, count) }

// AppendNamed starts one value under an [AppendNamedList] header.
func AppendNamed(dst, name []byte) []byte { return AppendBulk(append(dst, tagNamed), name) }

// wideCountBytes hold the count of any reply that is built at once.
const wideCountBytes = 4

// WidenCount follows the appending of a header with a count of 0. It makes room for [FillCount].
func WidenCount(reply []byte) []byte { return append(reply[:len(reply)-1], 0x80, 0x80, 0x80, 0) }

// FillCount is SetCount for such a header. It moves nothing, so it suits a long reply.
func FillCount(reply []byte, at, count int) {
	for i := range wideCountBytes {
		reply[at+1+i] |= byte(count>>(7*i)) & 0x7f
	}
}

// SetCount rewrites the count of the header that starts at reply[at], for a
// writer that learns the count only after writing the elements:
//
//	at := len(dst)
//	dst = AppendArray(dst, 0)
//	... append count elements ...
//	dst = SetCount(dst, at, count)
func SetCount(reply []byte, at, count int) []byte {
	var scratch [binary.MaxVarintLen64]byte
	encoded := binary.AppendUvarint(scratch[:0], uint64(count))
	_, oldSize := binary.Uvarint(reply[at+1:])
	return slices.Replace(reply, at+1, at+1+oldSize, encoded...)
}

// IsError reports whether a neutral reply is an error.
func IsError(reply []byte) bool { return len(reply) > 0 && reply[0] == tagError }

// IsInt reports whether a neutral reply is an integer.
func IsInt(reply []byte) bool { return len(reply) > 0 && reply[0] == tagInt }

// IsNull reports whether a neutral reply is either kind of null.
func IsNull(reply []byte) bool {
	return len(reply) == 1 && (reply[0] == tagNull || reply[0] == tagNullArray)
}

// ErrorMessage returns the message of a neutral error, or "" for any other reply.
func ErrorMessage(reply []byte) string {
	if !IsError(reply) {
		return ""
	}
	text, _, _ := cutText(reply[1:])
	return string(text)
}
