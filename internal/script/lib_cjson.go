package script

import (
	"fmt"
	"math"

	lua "github.com/yuin/gopher-lua"
)

// jsonSettings last for one script. In Valkey they outlive it, which replicas could not agree on.
type jsonSettings struct {
	encodeDepth, decodeDepth, precision, sparseRatio, sparseSafe int
	convertsSparse, encodesInvalid, decodesInvalid, keepsBuffer  bool
}

var defaultJSON = jsonSettings{
	encodeDepth: maxJSONDepth, decodeDepth: maxJSONDepth, precision: numberDigits, sparseRatio: 2, sparseSafe: 10,
	decodesInvalid: true, keepsBuffer: true,
}

// maxJSONDepth holds whatever the settings say.
const maxJSONDepth = 1000

func (m *machine) jsonLibrary(s *jsonSettings) *table {
	return m.library(builtins{
		"encode": func(m *machine) int {
			m.check(m.L.GetTop() == 1, 1, "expected 1 argument")
			return m.give(m.finish(jsonEncoder{m, s}.append(nil, m.arg(1), 1)))
		},
		"decode": func(m *machine) int {
			m.check(m.L.GetTop() == 1, 1, "expected 1 argument")
			return m.give(m.decodeJSON(m.textArg(1), s))
		},
		"new": func(m *machine) int {
			const libraryBytes = 8 << 10
			m.allocate(libraryBytes)
			library := m.jsonLibrary(new(defaultJSON))
			library.readOnly = false
			return m.give(library.value())
		},
		"encode_sparse_array": func(m *machine) int {
			return m.give(m.switchOption(1, &s.convertsSparse), m.countOption(2, &s.sparseRatio, 0, math.MaxInt32), m.countOption(3, &s.sparseSafe, 0, math.MaxInt32))
		},
		"encode_max_depth":        func(m *machine) int { return m.give(m.countOption(1, &s.encodeDepth, 1, math.MaxInt32)) },
		"decode_max_depth":        func(m *machine) int { return m.give(m.countOption(1, &s.decodeDepth, 1, math.MaxInt32)) },
		"encode_number_precision": func(m *machine) int { return m.give(m.countOption(1, &s.precision, 1, numberDigits)) },
		"encode_invalid_numbers":  func(m *machine) int { return m.give(m.switchOption(1, &s.encodesInvalid)) },
		"decode_invalid_numbers":  func(m *machine) int { return m.give(m.switchOption(1, &s.decodesInvalid)) },
		"encode_keep_buffer":      func(m *machine) int { return m.give(m.switchOption(1, &s.keepsBuffer)) },
	}, map[string]value{"null": m.null, "_NAME": text("cjson"), "_VERSION": text("2.1.0")})
}

// countOption sets a setting from an argument, if that is there, and returns it.
func (m *machine) countOption(i int, setting *int, least, most int) value {
	n := m.intArgOr(i, *setting)
	if n < least || n > most {
		m.check(false, 1, fmt.Sprintf("expected integer between %d and %d", least, most))
	}
	*setting = n
	return number(n)
}

func (m *machine) switchOption(i int, setting *bool) value {
	switch m.arg(i) {
	case lua.LNil:
	case lua.LTrue, text("on"):
		*setting = true
	case lua.LFalse, text("off"):
		*setting = false
	default:
		m.check(false, i, "invalid option '"+brief(m.textArg(i))+"'")
	}
	return lua.LBool(*setting)
}

var jsonEscapes = func() [256]string {
	escapes := [256]string{'"': `\"`, '\\': `\\`, '/': `\/`, '\b': `\b`, '\f': `\f`, '\n': `\n`, '\r': `\r`, '\t': `\t`}
	for b, escape := range escapes {
		if escape == "" && inClass(byte(b), 'c') {
			escapes[b] = fmt.Sprintf(`\u%04x`, b)
		}
	}
	return escapes
}()

type jsonEncoder struct {
	m *machine
	*jsonSettings
}

func (e jsonEncoder) append(buffer []byte, v value, depth int) []byte {
	m := e.m
	m.spend(builtinCost)
	switch v := v.(type) {
	case text:
		return m.appendQuoted(buffer, string(v), &jsonEscapes)
	case number:
		return write(m, buffer, e.number(float64(v)))
	case lua.LBool:
		return write(m, buffer, v.String())
	}
	t := asTable(v)
	switch {
	case v == lua.LNil || v == m.null:
		return write(m, buffer, "null")
	case t == nil:
		m.fail("Cannot serialise %s: type not supported", typeName(v))
	case depth > min(e.encodeDepth, maxJSONDepth):
		m.fail("Cannot serialise, excessive nesting (%d)", depth)
	}
	length := e.arrayLength(t)
	if length <= 0 {
		return e.appendObject(buffer, t, depth)
	}
	for i, separator := 1, "["; i <= length; i, separator = i+1, "," {
		buffer = e.append(write(m, buffer, separator), t.at(i), depth+1)
	}
	return write(m, buffer, "]")
}

func (e jsonEncoder) number(n float64) string {
	if !isFinite(n) && !e.encodesInvalid {
		e.m.fail("Cannot serialise number: must not be NaN or Inf")
	}
	e.m.spend(2 * builtinCost)
	return formatNumber(n, e.precision)
}

// arrayLength is not positive for a table that is encoded as an object.
func (e jsonEncoder) arrayLength(t *table) int {
	count, highest := e.m.shape(t)
	if isSparse := e.sparseRatio > 0 && highest > count*e.sparseRatio && highest > e.sparseSafe; !isSparse {
		return highest
	}
	if !e.convertsSparse {
		e.m.fail("Cannot serialise table: excessively sparse array")
	}
	return 0
}

func (e jsonEncoder) appendObject(buffer []byte, t *table, depth int) []byte {
	m, separator := e.m, ""
	buffer = write(m, buffer, "{")
	for key, v := range m.all(t) {
		name, isText := key.(text)
		if n, isNumber := key.(number); isNumber {
			name = text(e.number(float64(n)))
		} else if !isText {
			m.fail("Cannot serialise %s: table key must be a number or string", typeName(key))
		}
		buffer = m.appendQuoted(write(m, buffer, separator), string(name), &jsonEscapes)
		buffer, separator = e.append(write(m, buffer, ":"), v, depth+1), ","
	}
	return write(m, buffer, "}")
}
