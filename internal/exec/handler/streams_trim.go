package handler

import (
	"math"

	"lanternfall.example/tallow/internal/data/stream"
)

// A trim with ~ removes entries in batches, of the size of Valkey's nodes, and no more than usualTrimLimit unless it is told to.
const trimBatchEntries, trimBatchBytes, usualTrimLimit = 100, 4096, 100 * trimBatchEntries

// trimOptions are those that XADD and XTRIM share.
type trimOptions struct {
	byLength, byID, roughly bool
	length                  int64
	lowest                  stream.ID
	// limit is 0 for none.
	limit        int64
	onlyIfExists bool
}

func trimStream(c *run) {
	options, _ := c.parseTrim(false)
	c.withStream(1, func(s *stream.Stream) {
		removed := 0
		if s != nil {
			removed = options.excess(s)
			s.Trim(removed)
		}
		c.count(removed)
	})
}

// parseTrim also returns the position after the options.
func (c *run) parseTrim(adds bool) (o trimOptions, i int) {
	hasLimit := false
options:
	for i = 2; i < len(c.args) && c.ok(); i++ {
		switch {
		case c.isOption(i, "maxlen", 1), c.isOption(i, "minid", 1):
			i = o.parseThreshold(c, i)
		case c.isOption(i, "limit", 1):
			i++
			o.limit, hasLimit = c.integer(i), true
			c.require(o.limit >= 0, "ERR The LIMIT argument must be >= 0.")
		case !adds:
			c.fail(errSyntax)
		case c.is(i, "nomkstream"):
			o.onlyIfExists = true
		default:
			c.parseNewID(i) // a mistake in it is reported before those below
			break options
		}
	}
	trims := o.byLength || o.byID
	c.require(trims || o.limit == 0, "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	c.require(trims || adds, "ERR syntax error, XTRIM must be called with a trimming strategy")
	c.require(o.roughly || !hasLimit, "ERR syntax error, LIMIT cannot be used without the special ~ option")
	if o.roughly && !hasLimit {
		o.limit = usualTrimLimit
	}
	return o, i
}

// parseThreshold reads MAXLEN or MINID at position i, and returns that of its last argument.
func (o *trimOptions) parseThreshold(c *run, i int) int {
	c.require(!o.byLength && !o.byID, "ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
	o.byLength, o.byID = c.is(i, "maxlen"), c.is(i, "minid")
	i++
	if o.roughly = c.isOption(i, "~", 1); o.roughly || c.isOption(i, "=", 1) {
		i++
	}
	if o.byID {
		o.lowest = c.strictID(i)
	} else {
		o.length = c.integer(i)
		c.require(o.length >= 0, "ERR The MAXLEN argument must be >= 0.")
	}
	return i
}

// excess returns how many of a stream's oldest entries are to go.
func (o *trimOptions) excess(s *stream.Stream) (count int) {
	most := math.MaxInt
	if o.limit > 0 {
		most = int(o.limit)
	}
	switch {
	case o.byLength:
		count = min(s.Len()-atMost(o.length, s.Len()), most)
	case o.byID && s.First().Before(o.lowest):
		count = s.Count(stream.Range{High: o.lowest.Previous()}, most)
	}
	if o.roughly && count < s.Len() {
		batch := min(max(trimBatchBytes/s.UsualEntryBytes(), 1), trimBatchEntries)
		goneAfterwards := uint64(s.Added) - uint64(s.Len()-count)
		count = max(count-int(goneAfterwards%uint64(batch)), 0)
	}
	return count
}
