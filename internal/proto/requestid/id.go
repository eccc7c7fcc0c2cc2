// Package requestid parses and makes request IDs. An ID carries the time of its event,
// which stays the same on every retry, or else how long it is to be kept.
package requestid

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"unicode"
)

// MaxLength is the longest ID, in bytes.
const MaxLength = 128

// ErrMalformed shows the accepted forms. It never quotes the ID, so it is safe in any reply.
// A logged DROPREPLY can store it, so a change to its text needs a feature level.
var ErrMalformed = errors.New("invalid request ID: use <unix-milliseconds>-<any text> (128 bytes at most), a UUIDv7 or a ULID")

// ID is a parsed request ID. Two IDs are the same only if their text is, but the
// specifications of UUIDs and ULIDs disregard case, and libraries differ in it.
type ID struct {
	Text []byte
	Time int64 // of the event, in Unix milliseconds
	Keep int64 // in seconds, for a kept ID, which has no Time
}

// AppendCanonical appends a byte for the length and then the text, with a UUID in lower case,
// a ULID in upper case, and a kept ID without its seconds.
func (id ID) AppendCanonical(dst []byte) []byte {
	if id.Keep > 0 {
		_, name := cutKept(id.Text)
		return append(append(append(dst, byte(len(keptPrefix)+len(name))), keptPrefix...), name...)
	}
	switch dst = append(dst, byte(len(id.Text))); {
	case hasUUIDDashes(id.Text):
		return appendInCase(dst, id.Text, unicode.ToLower)
	case len(id.Text) == ulidLength && bytes.IndexByte(id.Text, '-') < 0:
		return appendInCase(dst, id.Text, unicode.ToUpper)
	}
	return append(dst, id.Text...)
}

func appendInCase(dst, ascii []byte, convert func(rune) rune) []byte {
	for _, character := range ascii {
		dst = append(dst, byte(convert(rune(character))))
	}
	return dst
}

const (
	// maxTimeDigits keeps the time within an int64. A time in microseconds still parses, so
	// that its sender is told about the clock.
	maxTimeDigits = 18

	uuidShape      = "tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx" // time, any digit, variant
	hexDigits      = "0123456789ABCDEF"
	ulidLength     = 26
	ulidTimeDigits = 10
	ulidDigits     = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
)

// Parse finds the time in an ID. The result aliases text.
func Parse(text []byte) (id ID, err error) {
	err = id.Set(text)
	return id, err
}

// Set is Parse in place.
func (id *ID) Set(text []byte) (err error) {
	if IsKept(text) {
		*id, err = parseKept(text)
		return err
	}
	// The UUID goes first, because one may begin with eight decimal digits and a dash.
	time, ok := uuidTime(text)
	if !ok {
		time, ok = decimalTime(text)
	}
	if !ok {
		time, ok = ulidTime(text)
	}
	if !ok || len(text) > MaxLength {
		*id = ID{}
		return ErrMalformed
	}
	id.Text, id.Time, id.Keep = text, time, 0
	return nil
}

func decimalTime(text []byte) (time int64, ok bool) {
	i := 0
	if len(text) >= 8 {
		time, i = leadingEight(binary.LittleEndian.Uint64(text))
	}
	for end := min(len(text), maxTimeDigits+1); i < end; i++ {
		digit := text[i] - '0'
		if digit > 9 {
			return time, text[i] == '-' && i > 0 && i < len(text)-1 && !hasUUIDDashes(text)
		}
		time = time*10 + int64(digit)
	}
	return 0, false
}

// leadingEight returns the value of eight characters, and 8, if all are decimal digits. It joins them in pairs, three times.
func leadingEight(word uint64) (value int64, digits int) {
	const ones = 0x0101010101010101
	word ^= '0' * ones
	if (word|(word+6*ones))&(0xf0*ones) != 0 {
		return 0, 0
	}
	word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
	word = (word*100 + word>>16) & 0x0000ffff0000ffff
	return int64(uint32(word*10000 + word>>32)), 8
}

// hasUUIDDashes also catches other UUID versions, which must not pass for a time in 1970.
func hasUUIDDashes(text []byte) bool {
	return len(text) == len(uuidShape) && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-'
}

func uuidTime(text []byte) (time int64, ok bool) {
	if !hasUUIDDashes(text) {
		return 0, false
	}
	for i, character := range text {
		value, shape := int64(hexValues[character]), uuidShape[i]
		switch {
		case shape == '-':
		case value < 0, shape == '7' && value != 7, shape == 'v' && value>>2 != 0b10:
			return 0, false
		case shape == 't':
			time = time<<4 | value
		}
	}
	return time, true
}

func ulidTime(text []byte) (time int64, ok bool) {
	if len(text) != ulidLength || text[0] > '7' {
		return 0, false
	}
	for i, character := range text {
		value := int64(ulidValues[character])
		if value < 0 {
			return 0, false
		}
		if i < ulidTimeDigits {
			time = time<<5 | value
		}
	}
	return time, true
}

// digitValues has the value of each of some digits in either case, and -1 for other characters.
func digitValues(digits string) (values [256]int8) {
	for character := range values {
		values[character] = int8(strings.IndexRune(digits, unicode.ToUpper(rune(character))))
	}
	return values
}

var hexValues, ulidValues = digitValues(hexDigits), digitValues(ulidDigits)
