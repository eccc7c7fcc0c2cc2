package handler

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"lanternfall.example/tallow/internal/base/popcount"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// Bit 0 is the highest of a string's first byte. Bits beyond its end are clear.

func init() {
	bind(handlers{
		"setbit":      setBit,
		"getbit":      getBit,
		"bitcount":    countBits,
		"bitpos":      findBit,
		"bitop":       combineBits,
		"bitfield":    accessBitFields,
		"bitfield_ro": accessBitFields,
	})
}

const wordBytes = 8

// bitOffset parses a number of units, each of so many bits. A read may go as far as in Valkey.
func (c *run) bitOffset(text []byte, unit int) int {
	offset, ok := parseInteger(text)
	c.require(ok && offset >= 0 && offset <= math.MaxUint32/int64(unit), "ERR bit offset is not an integer or out of range")
	return int(offset) * unit
}

func getBit(c *run) {
	field := bitField{offset: c.bitOffset(c.args[2], 1), width: 1}
	if key, ok := c.key(1, values.TypeString); ok {
		c.number(field.read(key))
	}
}

func setBit(c *run) {
	const errNotBit = "ERR bit is not an integer or out of range"
	field, bit := bitField{offset: c.bitOffset(c.args[2], 1), width: 1}, c.atLeast(3, 0, errNotBit)
	c.require(bit <= 1, errNotBit)
	c.require(field.end() <= command.MaxValueBytes, command.ErrValueTooLong)
	if key, ok := c.key(1, values.TypeString); ok {
		c.number(field.read(key))
		field.write(key, bit)
	}
}

// A bitRange holds the arguments "start end BYTE|BIT".
type bitRange struct {
	first, last int64
	unit        int
	hasEnd      bool
}

func (c *run) parseBitRange(i int) bitRange {
	r, count := bitRange{last: math.MaxInt64, unit: 8}, len(c.args)-i
	c.require(count <= 3, errSyntax)
	if count > 0 {
		r.first = c.integer(i)
	}
	if count > 2 && c.either(i+2, "byte", "bit") {
		r.unit = 1
	}
	if r.hasEnd = count > 1; r.hasEnd {
		r.last = c.integer(i + 1)
	}
	return r
}

// within returns positions of bits. As for GETRANGE, a range that ends before the start still holds the first unit.
func (r bitRange) within(key *values.Key) span {
	length := key.Len() * 8 / r.unit
	units := clampSpan(r.first, max(r.last, -int64(length)), length)
	return span{units.start * r.unit, units.stop * r.unit}
}

// splitBits divides some bits into those before the first whole byte, the whole bytes, and the bits after those.
func splitBits(all span) (head, wholeBytes, tail span) {
	start := min((all.start+7)&^7, all.stop)
	stop := max(all.stop&^7, start)
	return span{all.start, start}, span{start / 8, stop / 8}, span{stop, all.stop}
}

func countBits(c *run) {
	r := c.parseBitRange(2)
	key, ok := c.key(1, values.TypeString)
	if isReversed := r.first < 0 && r.last < r.first; !ok || isReversed {
		c.count(0)
		return
	}
	head, whole, tail := splitBits(r.within(key))
	c.Tx.VisitLong(whole.len())
	total := 0
	for _, edge := range [...]span{head, tail} {
		total += bits.OnesCount8(uint8(bitField{offset: edge.start, width: edge.len()}.read(key)))
	}
	for piece := range key.Pieces(whole.start, whole.stop) {
		total += popcount.Bytes(piece)
	}
	c.count(total)
}

func findBit(c *run) {
	bit := c.integer(2)
	c.require(bit == 0 || bit == 1, "ERR The bit argument must be 1 or 0.")
	r := c.parseBitRange(3)
	key, ok := c.key(1, values.TypeString)
	if !ok || !exists(key) {
		c.number(-bit)
		return
	}
	searched := r.within(key)
	found := firstBit(key, searched, bit)
	c.Tx.VisitLong((found - searched.start) / 8)
	if countsPadding := bit == 0 && !r.hasEnd && searched.len() > 0; found == searched.stop && !countsPadding {
		found = -1
	}
	c.count(found)
}

// firstBit returns the end of the span if that has no such bit.
func firstBit(key *values.Key, within span, bit int64) int {
	among := func(few span) int {
		for few.len() > 0 && (bitField{offset: few.start, width: 1}).read(key) != bit {
			few.start++
		}
		return few.start
	}
	head, whole, tail := splitBits(within)
	if found := among(head); found < head.stop {
		return found
	}
	at := whole.start
	for piece := range key.Pieces(whole.start, whole.stop) {
		skipped := leadingBytes(piece, byte(bit-1))
		if at += skipped; skipped < len(piece) {
			return among(span{8 * at, 8*at + 8})
		}
	}
	return among(tail)
}

func leadingBytes(piece []byte, value byte) (count int) {
	if bytes.Count(piece, []byte{value}) == len(piece) { // which is many times quicker than the loop
		return len(piece)
	}
	for piece[count] == value {
		count++
	}
	return count
}

// A bitOperation makes a&b&both ^ (a^b)&one of two words, which spares its loop a branch.
type bitOperation struct{ both, one uint64 }

func (o bitOperation) apply(into, piece []byte) {
	const blockBytes = 4 * wordBytes
	for ; len(piece) >= blockBytes && len(into) >= blockBytes; into, piece = into[blockBytes:], piece[blockBytes:] {
		o.applyToWord(into[:8], piece[:8])
		o.applyToWord(into[8:16], piece[8:16])
		o.applyToWord(into[16:24], piece[16:24])
		o.applyToWord(into[24:32], piece[24:32])
	}
	for i, b := range piece {
		into[i] = into[i]&b&byte(o.both) ^ (into[i]^b)&byte(o.one)
	}
}

func (o bitOperation) applyToWord(into, from []byte) {
	a, b := binary.LittleEndian.Uint64(into), binary.LittleEndian.Uint64(from)
	binary.LittleEndian.PutUint64(into, a&b&o.both^(a^b)&o.one)
}

func (c *run) parseBitOperation() bitOperation {
	const all = math.MaxUint64
	switch {
	case c.is(1, "and"):
		return bitOperation{both: all}
	case c.is(1, "or"):
		return bitOperation{all, all}
	case c.is(1, "not"):
		c.require(len(c.args) == 4, "ERR BITOP NOT must be called with a single source key.")
	default:
		c.require(c.is(1, "xor"), errSyntax)
	}
	return bitOperation{one: all}
}

// startBits returns the start of a result, and the sources that are still to be applied to it.
func (c *run) startBits(shortest, longest int) (result []byte, sources [][]byte) {
	result = values.Grow[byte](c.Tx, nil, longest)
	if c.is(1, "not") {
		return c.pad(result, longest, 0xff), c.args[3:]
	}
	first := c.Tx.Key(c.args[3])
	length := first.Len()
	if c.is(1, "and") {
		length = shortest
	}
	c.Tx.VisitLong(length)
	for piece := range first.Pieces(0, length) {
		result = c.Tx.Append(result, piece)
	}
	return c.pad(result, longest, 0), c.args[4:]
}

func combineBits(c *run) {
	operation := c.parseBitOperation()
	shortest, longest := math.MaxInt, 0
	for i := 3; i < len(c.args) && c.ok(); i++ {
		source, _ := c.source(i, values.TypeString)
		shortest, longest = min(shortest, source.Len()), max(longest, source.Len())
	}
	destination, ok := c.key(2, anyType)
	if !ok || !c.canHold(longest) {
		return
	}
	result, sources := c.startBits(shortest, longest)
	for _, name := range sources {
		source, rest := c.Tx.Key(name), result
		c.Tx.VisitLong(source.Len())
		for piece := range source.Pieces(0, source.Len()) {
			operation.apply(rest, piece)
			rest = rest[len(piece):]
		}
	}
	destination.Delete()
	if longest > 0 {
		destination.SetValue(result)
	}
	c.count(longest)
}

// pad lengthens a text that has the room, and may pause.
func (c *run) pad(text []byte, length int, value byte) []byte {
	for start := len(text); len(text) < length; {
		text = append(text, value)
		text = c.Tx.Append(text, text[start:][:min(len(text)-start, length-len(text))])
	}
	return text
}
