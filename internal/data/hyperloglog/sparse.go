package hyperloglog

import "slices"

// Sparse registers are runs. Each number is stored less one.
//
//	00 length(6)             zeros
//	01 length(14)            zeros
//	1  value(5) length(2)
const (
	longZerosMark, valueMark        = 0x40, 0x80
	mostShortZeros, mostEqualValues = 64, 4
	highestSparseValue              = 32
	// mostSparseBytes is Valkey's default. A sketch that would outgrow it becomes dense.
	mostSparseBytes = 3000
)

type run struct {
	value  uint8
	length int
}

// A place is the start of a run: its offset after the header, and its first register.
type place struct{ offset, index int }

func (r run) appendTo(dst []byte) []byte {
	switch stored := r.length - 1; {
	case r.length == 0:
		return dst
	case r.value > 0:
		return append(dst, valueMark|(r.value-1)<<2|byte(stored))
	case r.length > mostShortZeros:
		return append(dst, longZerosMark|byte(stored>>8), byte(stored))
	default:
		return append(dst, byte(stored))
	}
}

// firstRun returns a size of 0 if there is none.
func firstRun(runs []byte) (_ run, size int) {
	switch {
	case len(runs) == 0:
	case runs[0] >= valueMark:
		return run{runs[0]>>2&31 + 1, int(runs[0]&3) + 1}, 1
	case runs[0] < longZerosMark:
		return run{0, int(runs[0]) + 1}, 1
	case len(runs) > 1:
		return run{0, int(runs[0]-longZerosMark)<<8 + int(runs[1]) + 1}, 2
	}
	return run{}, 0
}

// eachSparse visits the registers that are not zero.
func (s *Sketch) eachSparse(visit func(index int, value uint8)) {
	index, rest := 0, s.Bytes[headerBytes:]
	for r, size := firstRun(rest); size > 0 && index+r.length <= registerCount; r, size = firstRun(rest) {
		for i := 0; r.value > 0 && i < r.length; i++ {
			visit(index+i, r.value)
		}
		index, rest = index+r.length, rest[size:]
	}
	s.Corrupt = s.Corrupt || index != registerCount || len(rest) > 0
}

// MakeDense changes the encoding to the one that is quicker to add to.
func (s *Sketch) MakeDense() {
	if s.IsDense() {
		return
	}
	made := Sketch{Bytes: make([]byte, DenseBytes)}
	copy(made.Bytes, s.Bytes[:headerBytes])
	made.Bytes[encodingAt] = dense
	s.eachSparse(func(index int, value uint8) { made.raiseDense(index, value) })
	s.Bytes = made.Bytes
}

// Check finds out whether the sketch is Corrupt.
func (s *Sketch) Check() {
	if !s.IsDense() {
		s.eachSparse(func(int, uint8) {})
	}
}

// seek returns the places of the run that holds a register, and of the one before it if there is one.
func (s *Sketch) seek(index int) (before, at place) {
	if index <= s.lastRaised {
		s.resume = place{}
	}
	earlier, runs := s.resume, s.Bytes[headerBytes:]
	for before, at = earlier, earlier; ; {
		r, size := firstRun(runs[at.offset:])
		if size == 0 || at.index+r.length > index {
			s.resume, s.lastRaised = earlier, index
			return before, at
		}
		earlier, before, at = before, at, place{at.offset + size, at.index + r.length}
	}
}

func (s *Sketch) raiseSparse(index int, value uint8) (changed bool) {
	before, at := s.seek(index)
	start := headerBytes + at.offset
	old, size := firstRun(s.Bytes[start:])
	if s.Corrupt = s.Corrupt || size == 0; s.Corrupt || old.value >= value {
		return false
	}
	parts := run{old.value, index - at.index}.appendTo(make([]byte, 0, 5))
	parts = run{value, 1}.appendTo(parts)
	parts = run{old.value, at.index + old.length - index - 1}.appendTo(parts)
	if growth := len(parts) - size; value > highestSparseValue || growth > 0 && len(s.Bytes)+growth > mostSparseBytes {
		s.MakeDense()
		return s.raiseDense(index, value)
	}
	s.Bytes = slices.Replace(s.Bytes, start, start+size, parts...)
	s.joinRuns(headerBytes + before.offset)
	return true
}

// joinRuns looks only as far as Valkey does, or the bytes would differ.
func (s *Sketch) joinRuns(start int) {
	const steps = 5
	for range steps {
		first, size := firstRun(s.Bytes[start:])
		second, _ := firstRun(s.Bytes[start+size:])
		joined := run{first.value, first.length + second.length}
		if first.value > 0 && first.value == second.value && joined.length <= mostEqualValues {
			s.Bytes = append(joined.appendTo(s.Bytes[:start]), s.Bytes[start+2:]...)
		} else {
			start += size
		}
	}
}
