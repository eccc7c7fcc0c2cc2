package script

import "strings"

const (
	maxCaptures = 32
	// maxPatternDepth bounds the choices that a match may have open.
	maxPatternDepth = 5000
	// noMatch stands for an offset. So do the other two, as the end of a capture.
	noMatch, unclosed, positionOnly = -1, -2, -3
)

// A matcher matches one of Lua's patterns by backtracking, and pays for each step.
type matcher struct {
	m                *machine
	subject, pattern string
	captures         [maxCaptures]struct{ start, end int }
	count, depth     int
}

func isDigit(b byte) bool  { return '0' <= b && b <= '9' }
func isLetter(b byte) bool { return 'a' <= b|0x20 && b|0x20 <= 'z' }

// inClass reports whether a byte matches what follows a percent sign.
func inClass(b, class byte) bool {
	var in bool
	switch swapCase(class, 'A', 'Z') {
	case 'a':
		in = isLetter(b)
	case 'c':
		in = b < ' ' || b == 0x7f
	case 'd':
		in = isDigit(b)
	case 'l':
		in = isLetter(b) && b >= 'a'
	case 'p':
		in = b > ' ' && b < 0x7f && !inClass(b, 'w')
	case 's':
		in = strings.IndexByte(spaces, b) >= 0
	case 'u':
		in = isLetter(b) && b < 'a'
	case 'w':
		in = isLetter(b) || isDigit(b)
	case 'x':
		in = strings.IndexByte("0123456789abcdefABCDEF", b) >= 0
	case 'z':
		in = b == 0
	default:
		return b == class
	}
	return in == (class >= 'a')
}

// inSet takes a set with its brackets.
func inSet(b byte, set string) bool {
	items, negated := strings.CutPrefix(set[1:len(set)-1], "^")
	for items != "" {
		var in bool
		switch {
		case items[0] == '%' && len(items) > 1:
			in, items = inClass(b, items[1]), items[2:]
		case len(items) > 2 && items[1] == '-':
			in, items = items[0] <= b && b <= items[2], items[3:]
		default:
			in, items = items[0] == b, items[1:]
		}
		if in {
			return !negated
		}
	}
	return negated
}

// item returns the start of a pattern that stands for one byte.
func (x *matcher) item(pattern string) string {
	switch pattern[0] {
	case '%':
		if len(pattern) == 1 {
			x.m.fail("malformed pattern (ends with '%%')")
		}
		return pattern[:2]
	case '[':
		first := len(pattern) - len(strings.TrimPrefix(pattern[1:], "^"))
		for i := first; i < len(pattern); i++ {
			x.m.spend(i & 1)
			if pattern[i] == ']' && i > first {
				return pattern[:i+1]
			} else if pattern[i] == '%' {
				x.m.spend(1)
				i++
			}
		}
		x.m.fail("malformed pattern (missing ']')")
	}
	return pattern[:1]
}

func (x *matcher) accepts(at int, item string) bool {
	x.m.spend(1 + len(item)/4)
	if at >= len(x.subject) {
		return false
	}
	switch b := x.subject[at]; item[0] {
	case '.':
		return true
	case '%':
		return inClass(b, item[1])
	case '[':
		return inSet(b, item)
	default:
		return b == item[0]
	}
}

// matchAt returns where a match that starts at an offset ends, or noMatch.
func (x *matcher) matchAt(at int) int {
	x.count, x.depth = 0, 0
	return x.match(at, x.pattern)
}

func (x *matcher) match(at int, pattern string) int {
	if x.depth++; x.depth > maxPatternDepth {
		x.m.fail("pattern too complex")
	}
	x.m.spend(1)
	for pattern != "" && at != noMatch {
		at, pattern = x.advance(at, pattern)
	}
	x.depth--
	return at
}

// advance matches the start of a pattern, or all of it if that involves a choice.
func (x *matcher) advance(at int, pattern string) (next int, rest string) {
	switch {
	case pattern[0] == '(':
		return x.open(at, pattern[1:]), ""
	case pattern[0] == ')':
		return x.close(at, pattern[1:]), ""
	case pattern == "$":
		return offsetIf(at == len(x.subject), at), ""
	case pattern[0] != '%' || len(pattern) == 1:
	case pattern[1] == 'b':
		return x.balanced(at, pattern[2:])
	case pattern[1] == 'f':
		return x.frontier(at, pattern[2:])
	case isDigit(pattern[1]):
		return x.repeated(at, int(pattern[1])-'1'), pattern[2:]
	}
	item := x.item(pattern)
	if rest = pattern[len(item):]; rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
		return x.quantified(at, item, rest[0], rest[1:]), ""
	}
	return offsetIf(x.accepts(at, item), at+1), rest
}

func offsetIf(matches bool, offset int) int {
	if matches {
		return offset
	}
	return noMatch
}

func (x *matcher) quantified(at int, item string, quantifier byte, rest string) int {
	if quantifier == '-' {
		for ; ; at++ {
			if end := x.match(at, rest); end != noMatch || !x.accepts(at, item) {
				return end
			}
		}
	}
	reach := at
	for (quantifier != '?' || reach == at) && x.accepts(reach, item) {
		reach++
	}
	if quantifier == '+' {
		at++
	}
	for ; reach >= at; reach-- {
		if end := x.match(reach, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (x *matcher) open(at int, rest string) int {
	if x.count == maxCaptures {
		x.m.fail("too many captures")
	}
	capture := &x.captures[x.count]
	capture.start, capture.end = at, unclosed
	if strings.HasPrefix(rest, ")") {
		capture.end, rest = positionOnly, rest[1:]
	}
	x.count++
	end := x.match(at, rest)
	if end == noMatch {
		x.count--
	}
	return end
}

func (x *matcher) close(at int, rest string) int {
	for i := x.count - 1; i >= 0; i-- {
		if capture := &x.captures[i]; capture.end == unclosed {
			capture.end = at
			end := x.match(at, rest)
			if end == noMatch {
				capture.end = unclosed
			}
			return end
		}
	}
	x.m.fail("invalid pattern capture")
	return noMatch
}

func (x *matcher) balanced(at int, pattern string) (next int, rest string) {
	if len(pattern) < 2 {
		x.m.fail("unbalanced pattern")
	}
	if at == len(x.subject) || x.subject[at] != pattern[0] {
		return noMatch, ""
	}
	for i, open := at+1, 1; i < len(x.subject); i++ {
		x.m.spend(1)
		switch x.subject[i] {
		case pattern[1]:
			if open--; open == 0 {
				return i + 1, pattern[2:]
			}
		case pattern[0]:
			open++
		}
	}
	return noMatch, ""
}

func (x *matcher) frontier(at int, pattern string) (next int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		x.m.fail("missing '[' after '%%f' in pattern")
	}
	set := x.item(pattern)
	var before, after byte
	if at > 0 {
		before = x.subject[at-1]
	}
	if at < len(x.subject) {
		after = x.subject[at]
	}
	return offsetIf(!inSet(before, set) && inSet(after, set), at), pattern[len(set):]
}

func (x *matcher) repeated(at, i int) int {
	if i < 0 || i >= x.count || x.captures[i].end == unclosed {
		x.m.fail("invalid capture index")
	}
	if x.captures[i].end == positionOnly {
		return noMatch
	}
	earlier := x.subject[x.captures[i].start:x.captures[i].end]
	x.m.spendOn(bytesPerStep + len(earlier))
	return offsetIf(strings.HasPrefix(x.subject[at:], earlier), at+len(earlier))
}

// capture returns one of a match's captures. A pattern without any captures the whole.
func (x *matcher) capture(i int, whole string) value {
	switch {
	case i == 0 && x.count == 0:
		return x.m.join(whole)
	case i >= x.count:
		x.m.fail("invalid capture index")
	case x.captures[i].end == unclosed:
		x.m.fail("unfinished capture")
	case x.captures[i].end == positionOnly:
		return number(x.captures[i].start + 1)
	}
	return x.m.join(x.subject[x.captures[i].start:x.captures[i].end])
}

func (x *matcher) results(whole string) []value {
	results := make([]value, max(x.count, 1))
	for i := range results {
		results[i] = x.capture(i, whole)
	}
	return results
}
