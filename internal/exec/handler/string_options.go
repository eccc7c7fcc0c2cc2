package handler

import (
	"slices"

	"lanternfall.example/tallow/internal/data/values"
)

// stringOptions holds the options that SET, GETEX, MSETEX, HSETEX and HGETEX draw from.
type stringOptions struct {
	ifAbsent, ifPresent, get, keepExpiry, persist bool
	// ifDifferent says that the comparison is IFNE.
	ifDifferent bool
	// expectedAt and momentAt are the positions of the values of IFEQ or IFNE and of EX or its like, or 0.
	expectedAt, momentAt int
	unit                 timeUnit
	// onFields is "fnx", "fxx" or empty.
	onFields string
}

// newExpiry is what a write does to a key's expiry. The zero value clears it.
type newExpiry struct {
	moment int64
	keep   bool
}

// parseStringOptions parses the arguments from position i on. The four ways to
// give an expiry are always allowed. An option may repeat, but not meet a rival.
func (c *run) parseStringOptions(i int, allowed ...string) (options stringOptions) {
	var condition, lifetime string
	choose := func(slot *string, word string) {
		c.require(*slot == "" || *slot == word, errSyntax)
		*slot = word
	}
	for ; i < len(c.args) && c.ok(); i++ {
		if word, unit := c.timeOption(i); word != "" {
			choose(&lifetime, word)
			i++
			options.momentAt, options.unit = i, unit
			continue
		}
		found := slices.IndexFunc(allowed, func(word string) bool { return c.is(i, word) })
		if !c.require(found >= 0, errSyntax) {
			break
		}
		switch word := allowed[found]; word {
		case "get":
			options.get = true
		case "keepttl", "persist":
			choose(&lifetime, word)
		case "fnx", "fxx":
			choose(&options.onFields, word)
		case "ifeq", "ifne":
			i++
			options.ifDifferent = word == "ifne"
			c.require(i < len(c.args) && condition == "" && (!options.ifDifferent || c.Level() >= sinceIfDifferent), errSyntax)
			condition, options.expectedAt = word, i
		default:
			choose(&condition, word)
		}
	}
	options.ifAbsent, options.ifPresent = condition == "nx", condition == "xx"
	options.keepExpiry, options.persist = lifetime == "keepttl", lifetime == "persist"
	return options
}

// timeOption recognizes EX, PX, EXAT or PXAT, followed by a value, at position i.
func (c *run) timeOption(i int) (string, timeUnit) {
	switch {
	case c.isOption(i, "ex", 1):
		return "ex", inSeconds
	case c.isOption(i, "px", 1):
		return "px", inMilliseconds
	case c.isOption(i, "exat", 1):
		return "exat", atSecond
	case c.isOption(i, "pxat", 1):
		return "pxat", atMillisecond
	}
	return "", timeUnit{}
}

func (c *run) expiryOf(options stringOptions) newExpiry {
	if options.momentAt == 0 {
		return newExpiry{keep: options.keepExpiry}
	}
	return newExpiry{moment: c.moment(options.momentAt, options.unit, 1)}
}

// allows applies NX and XX.
func (o stringOptions) allows(key *values.Key) bool {
	if exists(key) {
		return !o.ifAbsent
	}
	return !o.ifPresent
}
