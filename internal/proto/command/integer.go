package command

import (
	"bytes"
	"math"
)

// ParseInteger accepts only the one way in which a 64-bit integer prints: no
// plus sign, no spaces and no leading zeros.
func ParseInteger(text []byte) (int64, bool) {
	digits, negative := bytes.CutPrefix(text, []byte("-"))
	if len(digits) == 0 || len(digits) > 19 || digits[0] < '1' {
		return 0, string(text) == "0"
	}
	var magnitude uint64 // 19 digits fit
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		magnitude = magnitude*10 + uint64(digit-'0')
	}
	if negative {
		return -int64(magnitude), magnitude <= -math.MinInt64
	}
	return int64(magnitude), magnitude <= math.MaxInt64
}
