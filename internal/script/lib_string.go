package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

func (m *machine) stringLibrary() *table {
	return m.library(builtins{
		"byte": (*machine).codes, "char": (*machine).characters, "sub": (*machine).substring, "rep": (*machine).repeat,
		"format": (*machine).format, "gsub": (*machine).substitute, "gmatch": (*machine).matches, "gfind": (*machine).matches,
		"find":    func(m *machine) int { return m.search(true) },
		"match":   func(m *machine) int { return m.search(false) },
		"len":     func(m *machine) int { return m.give(number(len(m.textArg(1)))) },
		"dump":    func(m *machine) int { m.fail("unable to dump given function"); return 0 },
		"lower":   bytewise(func(s string, i int) byte { return swapCase(s[i], 'A', 'Z') }),
		"upper":   bytewise(func(s string, i int) byte { return swapCase(s[i], 'a', 'z') }),
		"reverse": bytewise(func(s string, i int) byte { return s[len(s)-1-i] }),
	}, nil)
}

func swapCase(letter, first, last byte) byte {
	if first <= letter && letter <= last {
		return letter ^ ('a' - 'A')
	}
	return letter
}

func bytewise(byteAt func(s string, i int) byte) builtin {
	return func(m *machine) int {
		s := m.textArg(1)
		buffer := m.reserve(len(s))
		for i := range len(s) {
			if i%256 == 255 {
				m.spend(64)
			}
			buffer = append(buffer, byteAt(s, i))
		}
		return m.give(m.finish(buffer))
	}
}

// fromStart turns a position that may count from the end into one that does not.
func fromStart(position, length int) int {
	if position < 0 {
		return max(position+length+1, 0)
	}
	return position
}

func between(s string, first, last int) string {
	end := min(fromStart(last, len(s)), len(s))
	return s[min(max(fromStart(first, len(s)), 1)-1, end):end]
}

func (m *machine) substring() int {
	return m.give(m.join(between(m.textArg(1), m.intArg(2), m.intArgOr(3, -1))))
}

func (m *machine) codes() int {
	s := m.textArg(1)
	first := fromStart(m.intArgOr(2, 1), len(s))
	part := between(s, first, m.intArgOr(3, first))
	if len(part) >= maxResults {
		m.fail("stack overflow (string slice too long)")
	}
	m.spend(2 * len(part))
	for i := range len(part) {
		m.L.Push(number(part[i]))
	}
	return len(part)
}

func (m *machine) characters() int {
	buffer := m.reserve(m.L.GetTop())
	for i := range m.L.GetTop() {
		m.spend(1)
		code := m.intArg(i + 1)
		m.check(code >= 0 && code <= math.MaxUint8, i+1, "invalid value")
		buffer = append(buffer, byte(code))
	}
	return m.give(m.finish(buffer))
}

func (m *machine) repeat() int {
	s := m.textArg(1)
	size := len(s) * min(max(m.intArg(2), 0), math.MaxInt32)
	buffer := appendInPieces(m, m.reserve(size), s[:min(len(s), size)])
	for len(buffer) < size {
		buffer = appendInPieces(m, buffer, buffer[:min(len(buffer), size-len(buffer))])
	}
	return m.give(m.finish(buffer))
}

// formatCost is the steps of one use of package fmt.
const formatCost = 24

func (m *machine) format() int {
	var buffer []byte
	for rest, argument := m.textArg(1), 1; ; {
		plain, after, found := m.cut(rest, "%")
		if buffer = write(m, buffer, plain); !found {
			return m.give(m.finish(buffer))
		}
		m.spend(formatCost)
		if rest, found = strings.CutPrefix(after, "%"); found {
			buffer = write(m, buffer, "%")
			continue
		}
		argument++
		m.check(argument <= m.L.GetTop(), argument, "no value")
		var d directive
		d, rest = m.cutDirective(rest)
		buffer = m.appendFormatted(buffer, d, argument)
	}
}

// A directive is one of C's printf. Its precision is -1 if it has none.
type directive struct {
	flags            string
	width, precision int
	verb             byte
}

func (m *machine) cutDirective(format string) (d directive, rest string) {
	const flags = "-+ #0"
	if len(format) > len(flags) && strings.TrimLeft(format[:len(flags)+1], flags) == "" {
		m.expectWork(len(format) / 8)
	}
	rest = strings.TrimLeft(format, flags)
	if d.flags = format[:len(format)-len(rest)]; len(d.flags) > len(flags) {
		m.spend(len(d.flags))
		m.fail("invalid format (repeated flags)")
	}
	digits := func() (n int) {
		for count := 0; rest != "" && isDigit(rest[0]); count++ {
			if count == 2 {
				m.fail("invalid format (width or precision too long)")
			}
			n, rest = 10*n+int(rest[0]-'0'), rest[1:]
		}
		return n
	}
	d.width, d.precision = digits(), -1
	if strings.HasPrefix(rest, ".") {
		rest = rest[1:]
		d.precision = digits()
	}
	if rest == "" {
		m.fail("invalid option '%%' to 'format'")
	}
	d.verb = rest[0]
	return d, rest[1:]
}

// apply formats a number by package fmt, without some flags.
func (d directive) apply(verb byte, without string, operand any) string {
	layout := "%" + strings.Map(func(flag rune) rune {
		if strings.ContainsRune(without, flag) {
			return -1
		}
		return flag
	}, d.flags)
	if d.width > 0 {
		layout += strconv.Itoa(d.width)
	}
	if d.precision >= 0 {
		layout += "." + strconv.Itoa(d.precision)
	}
	return fmt.Sprintf(layout+string(verb), operand)
}

func (m *machine) appendFormatted(buffer []byte, d directive, argument int) []byte {
	switch d.verb {
	case 'd', 'i':
		return write(m, buffer, d.apply('d', "#", truncate(m.numberArg(argument))))
	case 'u':
		return write(m, buffer, d.apply('d', "#+ ", unsigned(m.numberArg(argument))))
	case 'o', 'x', 'X':
		return write(m, buffer, d.apply(d.verb, "+ ", unsigned(m.numberArg(argument))))
	case 'e', 'E', 'f', 'g', 'G':
		return m.appendFloat(buffer, d, m.numberArg(argument))
	case 'c':
		return m.appendPadded(buffer, d, string([]byte{byte(m.intArg(argument))}))
	case 'q':
		return m.appendQuoted(buffer, m.textArg(argument), &luaEscapes)
	case 's':
		s := m.textArg(argument)
		if d.precision >= 0 {
			s = s[:min(len(s), d.precision)]
		}
		return m.appendPadded(buffer, d, s)
	}
	m.fail("invalid option '%%%c' to 'format'", d.verb)
	return nil
}

func (m *machine) appendFloat(buffer []byte, d directive, n float64) []byte {
	if !isFinite(n) {
		return m.appendPadded(buffer, d, formatNumber(n, numberDigits))
	}
	if d.precision < 0 {
		d.precision = 6
	}
	_, exponent := math.Frexp(n)
	m.spend(2 * max(exponent, -exponent))
	return write(m, buffer, d.apply(d.verb, "", n))
}

func (m *machine) appendPadded(buffer []byte, d directive, s string) []byte {
	padding := strings.Repeat(" ", max(d.width-len(s), 0))
	if strings.Contains(d.flags, "-") {
		return write(m, write(m, buffer, s), padding)
	}
	return write(m, write(m, buffer, padding), s)
}

var luaEscapes = [256]string{'"': `\"`, '\\': `\\`, '\n': "\\\n", '\r': `\r`, 0: `\000`}

func (m *machine) appendQuoted(buffer []byte, s string, escapes *[256]string) []byte {
	buffer = write(m, buffer, `"`)
	for s != "" {
		plain := 0
		for plain < min(len(s), pieceBytes) && escapes[s[plain]] == "" {
			plain++
		}
		m.spend(1 + plain/8)
		if plain == 0 {
			buffer, s = write(m, buffer, escapes[s[0]]), s[1:]
		} else {
			buffer, s = write(m, buffer, s[:plain]), s[plain:]
		}
	}
	return write(m, buffer, `"`)
}
