package script

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

// A jsonDecoder reads what cjson does, which encoding/json does not: any bytes in a string, and numbers such as 0x10 and inf.
type jsonDecoder struct {
	m *machine
	*jsonSettings
	input string
	// The current token lies from start to offset. Its kind is cjson's name for it, or else describes a mistake.
	start, offset int
	kind          string
	scalar        value
}

const (
	objectBegin, objectEnd = "T_OBJ_BEGIN", "T_OBJ_END"
	arrayBegin, arrayEnd   = "T_ARR_BEGIN", "T_ARR_END"
	colon, comma           = "T_COLON", "T_COMMA"
	quoted, endOfInput     = "T_STRING", "T_END"
)

var (
	punctuation   = [256]string{'{': objectBegin, '}': objectEnd, '[': arrayBegin, ']': arrayEnd, ':': colon, ',': comma, 0: endOfInput}
	jsonUnescapes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}
)

func (m *machine) decodeJSON(input string, s *jsonSettings) value {
	if len(input) >= 2 && (input[0] == 0 || input[1] == 0) {
		m.fail("JSON parser does not support UTF-16 or UTF-32")
	}
	d := jsonDecoder{m: m, jsonSettings: s, input: input}
	d.scan()
	result := d.value(1)
	d.expect(d.scan() == endOfInput, "the end")
	return result
}

func (d *jsonDecoder) expect(found bool, wanted string) {
	if !found {
		d.m.fail("Expected %s but found %s at character %d", wanted, d.kind, d.start+1)
	}
}

// value reads the one that starts with the current token.
func (d *jsonDecoder) value(depth int) value {
	if d.kind != objectBegin && d.kind != arrayBegin {
		d.expect(d.scalar != nil, "value")
		return d.scalar
	}
	if depth > min(d.decodeDepth, maxJSONDepth) {
		d.m.fail("Found too many nested data structures (%d) at character %d", depth, d.offset)
	}
	t, end, wanted := d.m.newTable(0), arrayEnd, "comma or array end"
	if d.kind == objectBegin {
		end, wanted = objectEnd, "comma or object end"
	}
	if d.scan() == end {
		return t.value()
	}
	for ; ; d.scan() {
		if key := d.scalar; end == objectEnd {
			d.expect(d.kind == quoted, "object key string")
			d.expect(d.scan() == colon, "colon")
			d.scan()
			d.m.put(t, key, d.value(depth+1))
		} else {
			d.m.extend(t, d.value(depth+1))
		}
		if d.scan() == end {
			return t.value()
		}
		d.expect(d.kind == comma, wanted)
	}
}

// peek returns 0 at the end.
func (d *jsonDecoder) peek() byte {
	if d.offset%8 == 0 {
		d.m.spend(2)
	}
	if d.offset < len(d.input) {
		return d.input[d.offset]
	}
	return 0
}

func (d *jsonDecoder) skip(prefix string) bool {
	found := strings.HasPrefix(d.input[d.offset:], prefix)
	if found {
		d.offset += len(prefix)
	}
	return found
}

// scan moves to the next token, and returns its kind.
func (d *jsonDecoder) scan() string {
	d.m.spend(2)
	for strings.IndexByte(" \t\n\r", d.peek()) >= 0 {
		d.offset++
	}
	d.start, d.scalar = d.offset, nil
	switch first := d.peek(); {
	case punctuation[first] != "":
		d.kind, d.offset = punctuation[first], min(d.offset+1, len(d.input))
	case d.skip(`"`):
		if d.kind = d.scanString(); d.kind != quoted {
			d.start = d.offset
		}
	case d.skip("true"), d.skip("false"):
		d.kind, d.scalar = "T_BOOLEAN", lua.LBool(first == 't')
	case d.skip("null"):
		d.kind, d.scalar = "T_NULL", d.m.null
	default:
		d.kind = d.scanNumber()
	}
	return d.kind
}

func (d *jsonDecoder) scanNumber() (kind string) {
	for b := d.peek(); isDigit(b) || isLetter(b) || b == '+' || b == '-' || b == '.'; b = d.peek() {
		d.offset++
	}
	word := d.input[d.start:d.offset]
	n, ok := d.m.parseNumber(word)
	digits := strings.TrimPrefix(word, "-")
	hasPrefix := len(digits) > 1 && digits[0] == '0' && (isDigit(digits[1]) || digits[1]|0x20 == 'x')
	if ok && (d.decodesInvalid || isDigit(digits[0]) && !hasPrefix) {
		d.scalar = number(n)
		return "T_NUMBER"
	}
	if first := d.input[d.start]; first == '-' || isDigit(first) {
		return "invalid number"
	}
	return "invalid token"
}

func (d *jsonDecoder) scanString() (kind string) {
	var buffer []byte
	for {
		from := d.offset
		for b := d.peek(); b != '"' && b != '\\' && b != 0; b = d.peek() {
			d.offset++
		}
		d.m.spend(2)
		buffer = write(d.m, buffer, d.input[from:d.offset])
		switch rest := d.input[d.offset:]; {
		case d.skip(`"`):
			d.scalar = d.m.finish(buffer)
			return quoted
		case d.peek() == 0:
			return "unexpected end of string"
		case strings.HasPrefix(rest, `\u`):
			letter, size := unicodeEscape(rest)
			if size == 0 {
				return "invalid unicode escape code"
			}
			buffer, d.offset = write(d.m, buffer, string(letter)), d.offset+size
		case len(rest) < 2 || jsonUnescapes[rest[1]] == 0:
			return "invalid escape code"
		default:
			buffer, d.offset = write(d.m, buffer, jsonUnescapes[rest[1]:][:1]), d.offset+2
		}
	}
}

// unicodeEscape reads \uXXXX, or a surrogate pair of those. The size is 0 if that is malformed.
func unicodeEscape(s string) (letter rune, size int) {
	const escapeBytes = len(`\u0000`)
	unit := func(s string) (rune, bool) {
		if len(s) < escapeBytes || !strings.HasPrefix(s, `\u`) {
			return 0, false
		}
		code, err := strconv.ParseUint(s[2:escapeBytes], 16, 16)
		return rune(code), err == nil
	}
	first, ok := unit(s)
	if !ok {
		return 0, 0
	} else if !utf16.IsSurrogate(first) {
		return first, escapeBytes
	}
	second, _ := unit(s[escapeBytes:])
	if letter = utf16.DecodeRune(first, second); letter == utf8.RuneError {
		return 0, 0
	}
	return letter, 2 * escapeBytes
}
