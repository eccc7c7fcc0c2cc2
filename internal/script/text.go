package script

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"unsafe"

	"lanternfall.example/tallow/internal/proto/resp"
)

// pieceBytes is the most that is copied or scanned without a chance to pause.
const pieceBytes = 64 << 10

// write is append that pays for the memory first, and may pause.
func write[T resp.Text](m *machine, buffer []byte, s T) []byte {
	m.allocate(len(s))
	return appendInPieces(m, grown(m, buffer, len(s)), s)
}

func appendInPieces[T resp.Text](m *machine, buffer []byte, s T) []byte {
	for ; len(s) > pieceBytes; s = s[pieceBytes:] {
		buffer = append(buffer, s[:pieceBytes]...)
		m.spendOn(pieceBytes / 4)
	}
	return append(buffer, s...)
}

// finish makes a string of a buffer that has been paid for, and that nothing else will use.
func (m *machine) finish(buffer []byte) value {
	m.spend(2)
	m.allocate(textBytes)
	return text(unsafe.String(unsafe.SliceData(buffer), len(buffer)))
}

func (m *machine) textOf(bytes []byte) value {
	return m.join(unsafe.String(unsafe.SliceData(bytes), len(bytes)))
}

// join returns a new string. Even a part of another is copied, or it would keep the whole.
func (m *machine) join(parts ...string) value {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	buffer := m.reserve(size)
	for _, part := range parts {
		buffer = appendInPieces(m, buffer, part)
	}
	return m.finish(buffer)
}

func (m *machine) reserve(size int) []byte {
	m.allocate(size)
	if size > pieceBytes {
		return grown[byte](m, nil, size)
	}
	return make([]byte, 0, size)
}

func (m *machine) toText(v value) (string, bool) {
	switch v := v.(type) {
	case text:
		return string(v), true
	case number:
		m.spend(2 * builtinCost)
		return formatNumber(float64(v), numberDigits), true
	}
	return "", false
}

func (m *machine) toNumber(v value) (float64, bool) {
	switch v := v.(type) {
	case number:
		return float64(v), true
	case text:
		return m.parseNumber(string(v))
	}
	return 0, false
}

// parseNumber pays for many digits or a large exponent, which may take strconv off its fast path.
func (m *machine) parseNumber(s string) (float64, bool) {
	const shortDigits, slowCost = 19, 2000
	m.spend(builtinCost + len(s)/2)
	n, ok := parseNumber(s)
	isTiny := math.Abs(n) < 1e-300 && strings.ContainsAny(s, "eE")
	if ok && (len(s) > shortDigits+len("-.e+00") || isTiny || math.Abs(n) > 1e300) {
		m.spend(slowCost)
	} else if ok && len(s) > shortDigits && countDigits(s) > shortDigits && (math.Abs(n) < 1e-30 || math.Abs(n) > 1e30) {
		m.spendFrom(sinceFullPrices, slowCost)
	}
	return n, ok
}

// countDigits counts those before the exponent.
func countDigits(s string) (count int) {
	for i := 0; i < len(s) && s[i]|0x20 != 'e'; i++ {
		if isDigit(s[i]) {
			count++
		}
	}
	return count
}

// cut is strings.Cut at one byte, for a caller that goes on to pay for the first part.
func (m *machine) cut(s, separator string) (before, after string, found bool) {
	if at := strings.Index(s[:min(len(s), pieceBytes)], separator); at >= 0 {
		return s[:at], s[at+1:], true
	}
	m.expectWork(len(s) / bytesPerStep)
	return strings.Cut(s, separator)
}

const spaces = " \t\n\v\f\r"

// parseNumber takes what C's strtod does.
func parseNumber(s string) (float64, bool) {
	s = strings.Trim(s, spaces)
	unsigned := strings.TrimLeft(s, "+-")
	switch {
	case strings.Contains(s, "_"):
		return 0, false
	case len(s) == len("-nan") && strings.EqualFold(unsigned, "nan"):
		return math.NaN(), true
	case len(unsigned) > 2 && strings.EqualFold(unsigned[:2], "0x") && !strings.ContainsAny(s, "pP"):
		s += "p0"
	}
	n, err := strconv.ParseFloat(s, 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// numberDigits is the precision with which Lua shows a number.
const numberDigits = 14

// formatNumber is C's %g. It shows no sign for NaN, since processors differ in that.
func formatNumber(n float64, digits int) string {
	switch {
	case digits == numberDigits && n == math.Trunc(n) && math.Abs(n) < 1e14 && n != 0:
		return strconv.FormatInt(int64(n), 10)
	case !isFinite(n):
		return string(resp.FormatDouble(nil, n))
	}
	return strconv.FormatFloat(n, 'g', digits, 64)
}

func isFinite(n float64) bool { return math.Abs(n) <= math.MaxFloat64 }

// truncate converts as amd64 does. Go leaves the result for a number out of range to the processor.
func truncate(n float64) int64 {
	if math.Abs(n) < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

// unsigned is truncate for the whole range of 64 bits.
func unsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(truncate(n-(1<<63))) ^ 1<<63
	}
	return uint64(truncate(n))
}

// bytesOf shares the string's memory, so the result must not be changed. It is never nil.
func bytesOf(s string) []byte {
	if s == "" {
		return []byte{}
	}
	return unsafe.Slice(unsafe.StringData(s), len(s))
}
