package handler

import (
	"bytes"
	"math"
	"math/big"
	"regexp"

	"lanternfall.example/tallow/internal/proto/command"
)

// Valkey adds in x86 extended precision and prints 17 decimals, which is why 0.1
// and 0.2 make 0.3. A big.Float of that precision gives the same digits on any processor.
const (
	extendedMantissaBits = 64
	extendedMaxExponent  = 16384
	extendedMinExponent  = -16444
	extendedDecimals     = 17
	extendedMaxTextBytes = 5 << 10
	// A number below two to the power of invisibleExponent prints as 0.
	invisibleExponent = -64
)

// extendedUnderflow is the largest number that rounds to zero.
var extendedUnderflow = new(big.Float).SetMantExp(big.NewFloat(1), extendedMinExponent-2)

// extended parses text as a number in extended precision. After a failure it returns zero.
func (c *run) extended(text []byte, notFloat command.Error) *big.Float {
	if len(text) < extendedMaxTextBytes {
		if double, ok := parseDouble(text); ok && math.IsInf(double, 0) {
			return big.NewFloat(double)
		}
		parse := parseExtended
		if c.Level() < sinceHexIncrements {
			parse = parseOldExtended
		}
		if value, ok := parse(text); ok {
			return value
		}
	}
	c.fail(notFloat)
	return new(big.Float)
}

// zeroText matches a zero with any exponent, even one that is beyond big.Float.
var zeroText = regexp.MustCompile(`^[+-]?(0[xX](0+\.?0*|\.0+)([pP][+-]?\d+)?|(0+\.?0*|\.0+)([eE][+-]?\d+)?)$`)

// parseExtended takes the finite numbers that C's strtold does, decimal or hexadecimal, unless they overflow or round to zero.
func parseExtended(text []byte) (*big.Float, bool) {
	base, foreign := 10, "_pP" // which Go takes, and C does not
	if bytes.ContainsAny(text, "xX") {
		base, foreign = 0, "_"
	}
	value, _, err := big.ParseFloat(string(text), base, extendedMantissaBits, big.ToNearestEven)
	if err != nil || value.Sign() == 0 {
		return new(big.Float), zeroText.Match(text)
	}
	inRange := !value.IsInf() && value.MantExp(nil) <= extendedMaxExponent && new(big.Float).Abs(value).Cmp(extendedUnderflow) > 0
	return value, inRange && !bytes.ContainsAny(text, foreign)
}

// addFloat replies with old plus increment, and returns the sum as text.
func (c *run) addFloat(old []byte, present bool, increment *big.Float, notFloat command.Error) ([]byte, bool) {
	const errInfinite = "ERR increment would produce NaN or Infinity"
	sum := new(big.Float)
	if present {
		sum = c.extended(old, notFloat)
	}
	if !c.require(!sum.IsInf() && !increment.IsInf(), errInfinite) {
		return nil, false
	}
	sum.SetPrec(extendedMantissaBits).Add(sum, increment)
	if !c.require(sum.MantExp(nil) <= extendedMaxExponent, errInfinite) {
		return nil, false
	}
	if sum.MantExp(nil) < invisibleExponent {
		sum.SetInt64(0) // Append would first work out all its thousands of decimals
	}
	c.scratch = sum.Append(c.scratch[:0], 'f', extendedDecimals)
	text := bytes.TrimSuffix(bytes.TrimRight(c.scratch, "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	c.bulk(text)
	return text, true
}
