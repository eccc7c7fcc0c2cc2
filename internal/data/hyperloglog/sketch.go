// Package hyperloglog counts distinct elements in a string of Valkey's format, with the same bytes and estimates.
//
//	"HYLL" encoding(1) unused(3) count(8, little-endian) registers
//
// The count's top bit says that it is stale. Dense registers take six bits each, lowest first. sparse.go has the other encoding.
package hyperloglog

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	magic                            = "HYLL"
	encodingAt, countAt, headerBytes = 4, 8, 16
	dense, sparse                    = 0, 1

	indexBits, registerBits = 14, 6
	registerCount           = 1 << indexBits
	registerMask            = 1<<registerBits - 1
	// rankBits are the rest of an element's hash. A register holds one more than the most trailing zeros that they have had.
	rankBits = 64 - indexBits

	// DenseBytes is the length of a sketch that has had many elements, and MostBytes of the longest that is sound.
	DenseBytes, MostBytes = headerBytes + registerCount*registerBits/8, headerBytes + 2*registerCount
)

// A Sketch is a HyperLogLog. Once it is Corrupt, its results mean nothing.
type Sketch struct {
	Bytes   []byte
	Corrupt bool
	// resume is a place among sparse registers that is two runs before lastRaised, so that ascending changes take one pass.
	resume     place
	lastRaised int
}

// New returns an empty sketch in a buffer's memory.
func New(buffer []byte) Sketch {
	header := [headerBytes]byte{encodingAt: sparse}
	copy(header[:], magic)
	s := Sketch{Bytes: run{length: registerCount}.appendTo(append(buffer[:0], header[:]...))}
	s.markStale()
	return s
}

// Open takes over a string, and reports whether it has the header of a sketch.
func Open(text []byte) (s Sketch, valid bool) {
	if len(text) < headerBytes || !bytes.HasPrefix(text, []byte(magic)) {
		return s, false
	}
	return Sketch{Bytes: text}, text[encodingAt] == sparse || text[encodingAt] == dense && len(text) == DenseBytes
}

// IsDense reports whether the sketch has the encoding whose bytes do not depend on the order of changes.
func (s *Sketch) IsDense() bool { return s.Bytes[encodingAt] == dense }

func (s *Sketch) markStale() { s.Bytes[headerBytes-1] |= 0x80 }

// Add reports whether an element has changed the sketch.
func (s *Sketch) Add(element []byte) (changed bool) {
	hash := murmur64A(element)
	return s.raise(int(hash%registerCount), uint8(1+min(bits.TrailingZeros64(hash>>indexBits), rankBits)))
}

func (s *Sketch) raise(index int, value uint8) (changed bool) {
	if s.IsDense() {
		changed = s.raiseDense(index, value)
	} else {
		changed = s.raiseSparse(index, value)
	}
	if changed {
		s.markStale()
	}
	return changed
}

// Eight dense registers make a group of six bytes.
const groupRegisters, groupBytes = 8, 6

func readGroup(from []byte) uint64 {
	return uint64(binary.LittleEndian.Uint16(from[4:groupBytes]))<<32 | uint64(binary.LittleEndian.Uint32(from[:4]))
}

func writeGroup(to []byte, group uint64) {
	binary.LittleEndian.PutUint16(to[4:groupBytes], uint16(group>>32))
	binary.LittleEndian.PutUint32(to[:4], uint32(group))
}

// higherRegisters compares all of two groups' registers at once. With its top bit set, none borrows from the next in a subtraction.
func higherRegisters(a, b uint64) uint64 {
	const topBits = 0o40_40_40_40_40_40_40_40
	byLowBits := (a | topBits) - b&^topBits
	isAtLeast := (a&^b | byLowBits&^(a^b)) & topBits
	fromA := isAtLeast<<1 - isAtLeast>>(registerBits-1)
	return b ^ (a^b)&fromA
}

func (s *Sketch) raiseDense(index int, value uint8) (changed bool) {
	stored, shift := s.Bytes[headerBytes+index/groupRegisters*groupBytes:], index%groupRegisters*registerBits
	group := readGroup(stored)
	if uint8(group>>shift&registerMask) >= value {
		return false
	}
	writeGroup(stored, group&^(registerMask<<shift)|uint64(value)<<shift)
	return true
}

// Merge adds all that another sketch has had.
func (s *Sketch) Merge(other *Sketch) {
	s.markStale()
	if !other.IsDense() {
		other.eachSparse(func(index int, value uint8) { s.raise(index, value) })
		s.Corrupt = s.Corrupt || other.Corrupt
		return
	}
	s.MakeDense()
	into, from := (*[DenseBytes]byte)(s.Bytes), (*[DenseBytes]byte)(other.Bytes)
	for at := headerBytes; at <= DenseBytes-groupBytes; at += groupBytes {
		group := into[at : at+groupBytes]
		writeGroup(group, higherRegisters(readGroup(group), readGroup(from[at:at+groupBytes])))
	}
}

// murmur64A is Appleby's MurmurHash64A, with the format's seed.
func murmur64A(data []byte) uint64 {
	const seed, multiplier, shift = 0xadc83b19, 0xc6a4a7935bd1e995, 47
	hash := seed ^ uint64(len(data))*multiplier
	for ; len(data) >= 8; data = data[8:] {
		word := binary.LittleEndian.Uint64(data) * multiplier
		hash = (hash ^ (word^word>>shift)*multiplier) * multiplier
	}
	if len(data) > 0 {
		var tail [8]byte
		copy(tail[:], data)
		hash = (hash ^ binary.LittleEndian.Uint64(tail[:])) * multiplier
	}
	hash = (hash ^ hash>>shift) * multiplier
	return hash ^ hash>>shift
}
