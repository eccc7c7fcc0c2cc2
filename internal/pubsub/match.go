package pubsub

import (
	"lanternfall.example/tallow/internal/base/glob"
	"lanternfall.example/tallow/internal/proto/command"
)

const errCostlyPattern command.Error = "ERR the pattern takes too long to match"

// spareVisits take about a tenth of a second. They are enough for any one pattern and name.
const spareVisits = 1 << 17

// A matcher bounds the time that one request spends on patterns. A match may always take time in proportion
// to the lengths of its pattern and name. What it takes beyond that comes out of spareVisits.
type matcher struct{ spent int }

// match fails if the pattern needs more than is left.
func (m *matcher) match(pattern, name []byte) (matches bool, err error) {
	const bytesPerFreeVisit = 8
	free := 8 + (len(pattern)+len(name))/bytesPerFreeVisit
	defer func() {
		if cause := recover(); cause == m {
			err = errCostlyPattern
		} else if cause != nil {
			panic(cause)
		}
	}()
	return glob.Match(pattern, name, func(visits int) {
		if free -= visits; free < 0 {
			if m.spent += visits; m.spent > spareVisits {
				panic(m)
			}
		}
	}), nil
}
