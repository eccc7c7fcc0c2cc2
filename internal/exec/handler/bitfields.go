package handler

import (
	"bytes"
	"math"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// A bitField is an integer within a string, with its highest bit first.
type bitField struct {
	offset, width int
	signed        bool
}

// end is the length of the shortest string that holds the field.
func (f bitField) end() int { return (f.offset + f.width + 7) / 8 }

// window copies the bytes that the field lies in.
func (f bitField) window(key *values.Key) (window [wordBytes + 1]byte) {
	copied := 0
	for piece := range key.Pieces(min(f.offset/8, key.Len()), min(f.end(), key.Len())) {
		copied += copy(window[copied:], piece)
	}
	return window
}

func (f bitField) read(key *values.Key) (value int64) {
	window := f.window(key)
	for at := f.offset % 8; at < f.offset%8+f.width; at++ {
		value = value<<1 | int64(window[at/8]>>(7-at%8)&1)
	}
	return f.wrap(value)
}

// write leaves alone a string that has those bits already.
func (f bitField) write(key *values.Key, value int64) {
	old := f.window(key)
	window := old
	for at := f.offset%8 + f.width - 1; at >= f.offset%8; at, value = at-1, value>>1 {
		shift := 7 - at%8
		window[at/8] = window[at/8]&^(1<<shift) | byte(value&1)<<shift
	}
	if window != old || f.end() > key.Len() {
		key.Patch(f.offset/8, window[:f.end()-f.offset/8])
	}
}

// wrap drops the bits that the field has no room for.
func (f bitField) wrap(value int64) int64 {
	spare := 64 - f.width
	if f.signed {
		return value << spare >> spare
	}
	return int64(uint64(value) << spare >> spare)
}

// add returns the sum wrapped round, and whether it fitted. If not, limit is the nearest value that does.
func (f bitField) add(value, increment int64) (wrapped, limit int64, fits bool) {
	sum := value + increment
	limit = math.MaxInt64 >> (63 - f.width + oneIf(f.signed))
	if increment < 0 {
		limit = f.wrap(limit + 1)
	}
	return f.wrap(sum), limit, f.wrap(sum) == sum && (sum < value) == (increment < 0)
}

type overflowMode uint8

const (
	wrapOnOverflow overflowMode = iota
	saturateOnOverflow
	failOnOverflow
)

// A fieldAccess is one GET, SET or INCRBY of BITFIELD.
type fieldAccess struct {
	bitField
	sets, adds bool
	operand    int64
	overflow   overflowMode
}

func (c *run) parseBitField(i int) (f bitField) {
	digits, unsigned := bytes.CutPrefix(c.args[i], []byte("u"))
	if !unsigned {
		digits, f.signed = bytes.CutPrefix(digits, []byte("i"))
	}
	width, _ := parseInteger(digits)
	valid := (unsigned || f.signed) && width >= 1 && width <= int64(63+oneIf(f.signed))
	if !c.require(valid, "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.") {
		return f
	}
	f.width = int(width)
	if index, isIndex := bytes.CutPrefix(c.args[i+1], []byte("#")); isIndex {
		f.offset = c.bitOffset(index, f.width)
	} else {
		f.offset = c.bitOffset(index, 1)
	}
	return f
}

func (c *run) parseOverflow(i int) overflowMode {
	for mode, word := range [...]string{wrapOnOverflow: "wrap", saturateOnOverflow: "sat", failOnOverflow: "fail"} {
		if c.is(i, word) {
			return overflowMode(mode)
		}
	}
	c.fail("ERR Invalid OVERFLOW type specified")
	return wrapOnOverflow
}

// fieldAccesses parses them as it goes, and ends at a mistake.
func (c *run) fieldAccesses(yield func(fieldAccess) bool) {
	var a fieldAccess
	for i := 2; i < len(c.args) && c.ok(); {
		if c.isOption(i, "overflow", 1) {
			a.overflow = c.parseOverflow(i + 1)
			i += 2
			continue
		}
		a.sets, a.adds = c.isOption(i, "set", 3), c.isOption(i, "incrby", 3)
		if !c.require(a.writes() || c.isOption(i, "get", 2), errSyntax) {
			return
		}
		a.bitField = c.parseBitField(i + 1)
		if i += 3; a.writes() {
			a.operand = c.integer(i)
			i++
		}
		if !c.ok() || !yield(a) {
			return
		}
	}
}

func (a fieldAccess) writes() bool { return a.sets || a.adds }

func accessBitFields(c *run) {
	count, length := 0, 0
	for a := range c.fieldAccesses {
		if count++; a.writes() {
			length = max(length, a.end())
		}
	}
	c.require(c.writes || length == 0, "ERR BITFIELD_RO only supports the GET subcommand")
	c.require(length <= command.MaxValueBytes, command.ErrValueTooLong)
	key, ok := c.key(1, values.TypeString)
	if !ok {
		return
	}
	if length > key.Len() { // even for a write that fails
		key.Patch(length, nil)
	}
	c.Array(count)
	for a := range c.fieldAccesses {
		if reply, ok := a.run(key); ok {
			c.number(reply)
		} else {
			c.null()
		}
	}
}

func (a fieldAccess) run(key *values.Key) (reply int64, ok bool) {
	old := a.read(key)
	if !a.writes() {
		return old, true
	}
	value, limit, fits := a.add(old*int64(oneIf(a.adds)), a.operand)
	switch {
	case fits || a.overflow == wrapOnOverflow:
	case a.overflow == failOnOverflow:
		return 0, false
	case a.sets && !a.signed: // Valkey takes a negative number for a huge one
		value = a.wrap(-1)
	default:
		value = limit
	}
	a.write(key, value)
	if a.sets {
		return old, true
	}
	return value, true
}
