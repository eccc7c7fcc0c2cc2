// Package glob matches Redis's patterns.
package glob

import (
	"bytes"
	"math"
)

// comparedPerVisit is how many bytes of a pattern cost as much as a look at one element.
const comparedPerVisit = 128

// Match reports whether text matches a pattern of Redis's dialect: * and ?,
// classes such as [^a-c], and backslash escapes, all on bytes. path.Match will
// not do, since it gives '/' a meaning and refuses unfinished classes.
//
// Only the latest star is ever retried, so no pattern takes exponential time.
// Visit, unless it is nil, is told of the work as it is done.
func Match(pattern, text []byte, visit func(count int)) bool {
	matched, _ := match(pattern, text, visit, math.MaxInt)
	return matched
}

// MatchWithin is Match that counts its comparisons, and gives up once they are more than most.
func MatchWithin(pattern, text []byte, most int) (matched bool, compared int) {
	return match(pattern, text, nil, most)
}

// match returns the comparisons that visit has not been told of.
func match(pattern, text []byte, visit func(count int), most int) (matched bool, compared int) {
	var afterStar, retryText []byte
	starred := false
	for ; len(text) > 0 && compared <= most; compared++ {
		if compared >= comparedPerVisit && visit != nil {
			visit(compared / comparedPerVisit)
			compared = 0
		}
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, retryText, starred = pattern, text, true
			continue
		}
		rest, ok := matchByte(pattern, text[0])
		if rest != nil {
			compared += len(pattern) - len(rest)
		}
		if ok {
			pattern, text = rest, text[1:]
			continue
		}
		if !starred {
			return false, compared
		}
		retryText = retryText[1:]
		pattern, text = afterStar, retryText
	}
	if compared > most {
		return false, compared
	}
	rest := bytes.TrimLeft(pattern, "*")
	if visit != nil {
		visit((len(pattern) - len(rest)) / comparedPerVisit)
	}
	return len(rest) == 0, compared + len(pattern) - len(rest)
}

// matchByte matches the pattern's first item, which is not a star, against one byte.
func matchByte(pattern []byte, letter byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], letter)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == letter
	default:
		return pattern[1:], pattern[0] == letter
	}
}

func matchClass(class []byte, letter byte) (rest []byte, ok bool) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		low, high, size := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, size = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, size = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		ok = ok || (low <= letter && letter <= high)
		class = class[size:]
	}
	return class[min(1, len(class)):], ok != negated
}
