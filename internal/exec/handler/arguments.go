package handler

import (
	"bytes"
	"math"
	"strconv"

	"lanternfall.example/tallow/internal/proto/command"
)

func parseInteger(text []byte) (int64, bool) { return command.ParseInteger(text) }

// GuessDouble returns a number as a command would read it, or else 0.
func GuessDouble(text []byte) float64 {
	value, _ := parseDouble(text)
	return value
}

// parseDouble accepts a decimal number or an infinity, but not NaN, nor a
// number too large or too small for a double.
func parseDouble(text []byte) (float64, bool) {
	if whole, ok := parseInteger(text); ok {
		return float64(whole), true // the common case, and rounded in the same way
	}
	value, err := strconv.ParseFloat(string(text), 64)
	if err != nil || math.IsNaN(value) || bytes.IndexByte(text, '_') >= 0 {
		return 0, false
	}
	if value == 0 {
		mantissa := text
		if end := bytes.IndexAny(text, "eEpP"); end >= 0 {
			mantissa = text[:end]
		}
		return value, !bytes.ContainsAny(mantissa, "123456789")
	}
	return value, true
}

// parseScore is parseDouble without hexadecimal numbers, which only entries of release 0.1 may have.
func (c *run) parseScore(text []byte) (float64, bool) {
	if whole, ok := parseInteger(text); ok {
		return float64(whole), true
	}
	value, ok := parseDouble(text)
	return value, ok && !c.refusesHexadecimal(text)
}

func (c *run) refusesHexadecimal(number []byte) bool {
	return (bytes.IndexByte(number, 'x') >= 0 || bytes.IndexByte(number, 'X') >= 0) && !c.isOld()
}

// is reports whether there is an argument i and it spells word.
func (c *run) is(i int, word string) bool {
	c.stepOverArgument()
	return i < len(c.args) && command.IsWord(c.args[i], word)
}

// isOption reports whether argument i spells word and has count arguments after it.
func (c *run) isOption(i int, word string, count int) bool {
	return i+count < len(c.args) && c.is(i, word)
}

// trailingFlag reports whether the arguments end with word at position i. They
// may instead end just before it.
func (c *run) trailingFlag(i int, word string) bool {
	present := len(c.args) > i
	c.require(!present || (len(c.args) == i+1 && c.is(i, word)), errSyntax)
	return present
}

// either reports whether argument i is the second of two words, and fails if it is neither.
func (c *run) either(i int, first, second string) bool {
	isSecond := c.is(i, second)
	c.require(isSecond || c.is(i, first), errSyntax)
	return isSecond
}

// requireArity fails as a wrong number of arguments does, unless condition holds.
func (c *run) requireArity(condition bool) bool {
	if !condition {
		c.fail(command.WrongArity(c.spec.Name))
	}
	return c.ok()
}

func (c *run) integer(i int) int64 { return c.atLeast(i, math.MinInt64, command.ErrNotInteger) }

// atLeast parses argument i as an integer no lower than least.
func (c *run) atLeast(i int, least int64, failure command.Error) int64 {
	value, ok := parseInteger(c.args[i])
	c.require(ok && value >= least, failure)
	return value
}

// negatable parses argument i as an integer whose sign can be flipped.
func (c *run) negatable(i int) int64 {
	value := c.integer(i)
	c.require(value != math.MinInt64,
		"ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807")
	return value
}

func (c *run) double(i int) float64 {
	c.stepOverArgument()
	value, ok := c.parseScore(c.args[i])
	c.require(ok, errNotFloat)
	return value
}

// span is the positions from start up to, but not including, stop.
type span struct{ start, stop int }

func (s span) len() int { return s.stop - s.start }

// mirrored returns the same positions counted from the other end of length items.
func (s span) mirrored(length int) span { return span{length - s.stop, length - s.start} }

// clampSpan turns two inclusive indexes, negative from the end, into a span within length items.
func clampSpan(first, last int64, length int) span {
	if first < 0 {
		first = max(first+int64(length), 0)
	}
	if last < 0 {
		last += int64(length)
	}
	last = min(last, int64(length)-1)
	if first > last {
		return span{}
	}
	return span{int(first), int(last) + 1}
}

// atMost returns the smaller of a client's count and a length.
func atMost(count int64, length int) int { return int(min(count, int64(length))) }

// multiPop holds the arguments of LMPOP and ZMPOP.
type multiPop struct {
	// keys are positions among the arguments.
	keys    span
	fromEnd bool
	count   int64
}

// parseMultiPop parses "numkeys key ... side [COUNT count]".
func (c *run) parseMultiPop(startSide, endSide string) (multiPop, bool) {
	keyCount := c.atLeast(1, 1, command.ErrNumKeys)
	if !c.require(keyCount < int64(len(c.args)-2), errSyntax) {
		return multiPop{}, false
	}
	side := 2 + int(keyCount)
	pop := multiPop{keys: span{2, side}, fromEnd: c.either(side, startSide, endSide), count: 1}
	next := side + 1
	if c.isOption(next, "count", 1) {
		pop.count = c.atLeast(next+1, 1, "ERR count should be greater than 0")
		next += 2
	}
	return pop, c.require(next == len(c.args), errSyntax)
}

// stepOverArgument lets the parsing of many arguments pause. A forecast parses them without a Tx.
func (c *run) stepOverArgument() {
	if c.Tx != nil {
		c.Tx.Step(1)
	}
}
