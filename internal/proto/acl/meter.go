package acl

import "lanternfall.example/tallow/internal/base/glob"

// A check runs on a thread that serves other connections, and a pattern may be compared with a name once for each of its bytes.
// So one request may take mostComparisons, and for each name what a pattern that is a prefix would take.
const mostComparisons, comparisonsPerName = 1 << 25, 32

// A Meter counts the comparisons of one request's checks. The zero value is ready for use.
type Meter struct {
	// visit, if set, belongs to a caller with a limit of its own.
	visit               func(count int)
	compared, allowance int
}

// Compared returns the count so far.
func (m *Meter) Compared() int { return m.compared }

func (m *Meter) allowFor(name []byte) { m.allowance += comparisonsPerName + 2*len(name) }

func (m *Meter) left() int { return mostComparisons + m.allowance - m.compared }

// matches reports false once the meter has run out.
func (m *Meter) matches(pattern, name []byte) bool {
	if m.visit != nil {
		return glob.Match(pattern, name, m.visit)
	}
	matched, compared := glob.MatchWithin(pattern, name, m.left())
	m.compared += 1 + compared
	return matched
}
