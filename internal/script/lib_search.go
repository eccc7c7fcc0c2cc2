package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// find returns the first match from an offset on. Its end is noMatch if there is none.
func (x *matcher) find(from int, anchored bool) (start, end int) {
	for start = from; start <= len(x.subject); start++ {
		if end = x.matchAt(start); end != noMatch || anchored {
			return start, end
		}
	}
	return from, noMatch
}

// search is string.find, or without positions string.match.
func (m *machine) search(positions bool) int {
	subject, pattern := m.textArg(1), m.textArg(2)
	from := min(max(fromStart(m.intArgOr(3, 1), len(subject))-1, 0), len(subject))
	m.spend(len(pattern) / 8)
	if positions && (lua.LVAsBool(m.arg(4)) || !strings.ContainsAny(pattern, "^$*+?.([%-")) {
		return m.searchPlainly(subject, pattern, from)
	}
	pattern, anchored := strings.CutPrefix(pattern, "^")
	x := matcher{m: m, subject: subject, pattern: pattern}
	start, end := x.find(from, anchored)
	switch {
	case end == noMatch:
		return m.give(lua.LNil)
	case !positions:
		return m.give(x.results(subject[start:end])...)
	case x.count == 0:
		return m.give(number(start+1), number(end))
	}
	return m.give(number(start+1), number(end)) + m.give(x.results("")...)
}

func (m *machine) searchPlainly(subject, wanted string, from int) int {
	for piece := max(pieceBytes, len(wanted)); from+len(wanted) <= len(subject); from += piece {
		window := subject[from:min(from+piece+len(wanted), len(subject))]
		m.expectWork(len(window) / 4)
		if i, _ := indexText(window, wanted); i >= 0 {
			m.spend(i / 8)
			return m.give(number(from+i+1), number(from+i+len(wanted)))
		}
		m.spend(len(window) / 8)
	}
	return m.give(lua.LNil)
}

// matches is string.gmatch.
func (m *machine) matches() int {
	m.allocate(2 * (closureBytes + upvalueBytes))
	subject, pattern, from := m.textArg(1), m.textArg(2), 0
	return m.give(m.function("gmatch", func(m *machine) int {
		x := matcher{m: m, subject: subject, pattern: pattern}
		start, end := x.find(from, false)
		if end == noMatch {
			return 0
		}
		from = max(end, start+1)
		return m.give(x.results(subject[start:end])...)
	}, text(subject), text(pattern)))
}

// substitute is string.gsub.
func (m *machine) substitute() int {
	subject, with := m.textArg(1), m.arg(3)
	pattern, anchored := strings.CutPrefix(m.textArg(2), "^")
	most := m.intArgOr(4, len(subject)+1)
	m.check(lua.LVCanConvToString(with) || with.Type() == lua.LTFunction || asTable(with) != nil, 3, "string/function/table expected")
	if anchored {
		most = min(most, 1)
	}
	x := matcher{m: m, subject: subject, pattern: pattern}
	var buffer []byte
	var count, copied int
	for from := 0; count < most; count++ {
		start, end := x.find(from, anchored)
		if end == noMatch {
			break
		}
		buffer = x.appendReplacement(write(m, buffer, subject[copied:start]), subject[start:end], with)
		copied, from = end, max(end, start+1)
	}
	return m.give(m.finish(write(m, buffer, subject[copied:])), number(count))
}

func (x *matcher) appendReplacement(buffer []byte, whole string, with value) []byte {
	m := x.m
	m.spend(builtinCost)
	if template, ok := m.toText(with); ok {
		return x.expand(buffer, whole, template)
	}
	var result value
	if asTable(with) != nil {
		m.pinned += len(buffer)
		result = m.index(with, x.capture(0, whole))
		m.pinned -= len(buffer)
	} else {
		result = m.callHolding(buffer, with, x.results(whole)...)
	}
	if lua.LVIsFalse(result) {
		return write(m, buffer, whole)
	}
	replacement, ok := m.toText(result)
	if !ok {
		m.fail("invalid replacement value (a %s)", typeName(result))
	}
	return write(m, buffer, replacement)
}

func (x *matcher) expand(buffer []byte, whole, template string) []byte {
	for {
		plain, rest, found := x.m.cut(template, "%")
		buffer = write(x.m, buffer, plain)
		x.m.spend(2)
		switch {
		case !found:
			return buffer
		case rest == "":
			return write(x.m, buffer, "\x00") // Lua reads the end of its C string
		case rest[0] == '0':
			buffer = write(x.m, buffer, whole)
		case isDigit(rest[0]):
			capture, _ := x.m.toText(x.capture(int(rest[0]-'1'), whole))
			buffer = write(x.m, buffer, capture)
		default:
			buffer = write(x.m, buffer, rest[:1])
		}
		template = rest[1:]
	}
}
