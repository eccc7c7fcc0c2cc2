package script

import (
	"fmt"
	"math"
)

func (m *machine) structLibrary() *table {
	return m.library(builtins{"pack": (*machine).packStruct, "unpack": (*machine).unpackStruct, "size": (*machine).structSize}, nil)
}

// A layout reads a format of the struct library.
type layout struct {
	m         *machine
	rest      string
	bigEndian bool
	alignment int
	// kind and size describe the current field.
	kind byte
	size int
}

func (m *machine) layoutArg() layout { return layout{m: m, rest: m.textArg(1), alignment: 1} }

func (l *layout) count(otherwise int) int {
	if l.rest == "" || !isDigit(l.rest[0]) {
		return otherwise
	}
	n := 0
	for ; l.rest != "" && isDigit(l.rest[0]); l.rest = l.rest[1:] {
		l.m.spend(1)
		if n = 10*n + int(l.rest[0]-'0'); n > math.MaxInt32 {
			l.m.fail("integral size overflow")
		}
	}
	return n
}

var fieldSizes = map[byte]int{'b': 1, 'B': 1, 'x': 1, 'h': 2, 'H': 2, 'f': 4, 'l': 8, 'L': 8, 'T': 8, 'd': 8, 's': 0}

// next moves to the next field, and reports whether there is one.
func (l *layout) next() bool {
	const longestInteger = 32
	for l.rest != "" {
		l.m.spend(builtinCost)
		switch l.kind, l.rest = l.rest[0], l.rest[1:]; l.kind {
		case ' ':
		case '<', '>':
			l.bigEndian = l.kind == '>'
		case '!':
			if l.alignment = l.count(8); l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
				l.m.fail("alignment %d is not a power of 2", l.alignment)
			}
		case 'c':
			l.size = l.count(1)
			return true
		case 'i', 'I':
			if l.size = l.count(4); l.size > longestInteger {
				l.m.fail("integral size %d is larger than limit of %d", l.size, longestInteger)
			}
			return true
		default:
			var known bool
			if l.size, known = fieldSizes[l.kind]; !known {
				l.m.check(false, 1, fmt.Sprintf("invalid format option '%c'", l.kind))
			}
			return true
		}
	}
	return false
}

// padding returns the bytes that precede the field, if the last one ended at an offset.
func (l *layout) padding(offset int) int {
	if l.size == 0 || l.kind == 'c' {
		return 0
	}
	unit := min(l.size, l.alignment)
	return (unit - offset&(unit-1)) & (unit - 1)
}

// shift returns the place in a number of the field's byte at some index.
func (l *layout) shift(i int) int {
	if l.bigEndian {
		return 8 * (l.size - 1 - i)
	}
	return 8 * i
}

// canonical gives every NaN the same bits.
func canonical(n float64) float64 {
	if math.IsNaN(n) {
		return math.Float64frombits(0xfff8 << 48)
	}
	return n
}

func (m *machine) packStruct() int {
	var buffer []byte
	for l, argument := m.layoutArg(), 2; l.next(); argument++ {
		buffer = write(m, buffer, make([]byte, l.padding(len(buffer))))
		switch l.kind {
		case 'x':
			buffer = write(m, buffer, "\x00")
			argument--
		case 's':
			buffer = write(m, write(m, buffer, m.textArg(argument)), "\x00")
		case 'c':
			s := m.textArg(argument)
			m.check(len(s) >= l.size, argument+1, "string too short")
			if l.size > 0 {
				s = s[:l.size]
			}
			buffer = write(m, buffer, s)
		default:
			buffer = l.appendNumber(buffer, canonical(m.numberArg(argument)))
		}
	}
	return m.give(m.finish(buffer))
}

func (l *layout) appendNumber(buffer []byte, n float64) []byte {
	bits := unsigned(n)
	switch l.kind {
	case 'f':
		bits = uint64(math.Float32bits(float32(n)))
	case 'd':
		bits = math.Float64bits(n)
	}
	l.m.allocate(l.size)
	for i := range l.size {
		buffer = append(buffer, byte(bits>>l.shift(i)))
	}
	return buffer
}

func (l *layout) number(field string) number {
	var bits uint64
	for i := range l.size {
		bits |= uint64(field[i]) << l.shift(i)
	}
	switch spare := 64 - 8*min(l.size, 8); {
	case l.kind == 'f':
		return number(math.Float32frombits(uint32(bits)))
	case l.kind == 'd':
		return number(math.Float64frombits(bits))
	case l.kind >= 'a':
		return number(int64(bits) << spare >> spare)
	}
	return number(bits)
}

func (m *machine) unpackStruct() int {
	l, data, offset := m.layoutArg(), m.textArg(2), m.intArgOr(3, 1)-1
	m.check(offset >= 0, 3, "offset must be 1 or greater")
	m.L.SetTop(2)
	for ; l.next(); offset += l.size {
		offset += l.padding(offset)
		if l.kind == 'c' && l.size == 0 {
			length, ok := m.toNumber(m.arg(-1))
			if !ok || m.L.GetTop() == 2 {
				m.fail("format 'c0' needs a previous size")
			}
			l.size = int(min(unsigned(length), math.MaxInt32))
			m.pop()
		}
		m.check(offset+l.size <= len(data), 2, "data string too short")
		switch l.kind {
		case 'x':
		case 'c':
			m.give(m.join(data[offset : offset+l.size]))
		case 's':
			s, _, ends := m.cut(data[offset:], "\x00")
			if m.give(m.join(s)); !ends {
				m.fail("unfinished string in data")
			}
			l.size = len(s) + 1
		default:
			m.give(l.number(data[offset:]))
		}
	}
	m.give(number(offset + 1))
	return m.L.GetTop() - 2
}

func (m *machine) structSize() int {
	size := 0
	for l := m.layoutArg(); l.next(); size += l.padding(size) + l.size {
		m.check(l.kind != 's', 1, "option 's' has no fixed size")
		m.check(l.kind != 'c' || l.size > 0, 1, "option 'c0' has no fixed size")
	}
	return m.give(number(size))
}
