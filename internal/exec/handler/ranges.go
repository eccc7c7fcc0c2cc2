package handler

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// rangeHandlers are the sorted-set commands that name a range. Each turns its
// range into ranks in O(log N), whatever the bounds and the offset.
func init() {
	bind(handlers{
		"zrange":           func(c *run) { readRange(c, rangeQuery{open: true}) },
		"zrevrange":        func(c *run) { readRange(c, rangeQuery{reverse: true}) },
		"zrangebyscore":    func(c *run) { readRange(c, rangeQuery{by: byScore}) },
		"zrevrangebyscore": func(c *run) { readRange(c, rangeQuery{by: byScore, reverse: true}) },
		"zrangebylex":      func(c *run) { readRange(c, rangeQuery{by: byName}) },
		"zrevrangebylex":   func(c *run) { readRange(c, rangeQuery{by: byName, reverse: true}) },
		"zrangestore":      storeRange,
		"zcount":           func(c *run) { countRange(c, byScore) },
		"zlexcount":        func(c *run) { countRange(c, byName) },
		"zremrangebyrank":  func(c *run) { removeRange(c, byRank) },
		"zremrangebyscore": func(c *run) { removeRange(c, byScore) },
		"zremrangebylex":   func(c *run) { removeRange(c, byName) },
	})
	bindForecasts(forecasts{
		"zrangestore":      (*forecaster).storedRange,
		"zremrangebyrank":  func(f *forecaster) Forecast { return f.removal(byRank) },
		"zremrangebyscore": func(f *forecaster) Forecast { return f.removal(byScore) },
		"zremrangebylex":   func(f *forecaster) Forecast { return f.removal(byName) },
	})
}

// measure is what a range's bounds are given in.
type measure uint8

const (
	byRank measure = iota
	byScore
	byName
)

// bound is one end of a range. Which field counts depends on the measure.
type bound struct {
	rank      int64
	score     float64
	name      []byte
	exclusive bool
	// belowAll and aboveAll are the names "-" and "+".
	belowAll, aboveAll bool
}

// rangeQuery is a parsed ZRANGE, or one of its relatives.
type rangeQuery struct {
	by      measure
	reverse bool
	// open says that options may choose the measure and the direction.
	open       bool
	withScores bool
	low, high  bound
	// limit is negative if there is none.
	offset, limit int64
}

// parse reads two bounds at position i and the options after them.
func (q *rangeQuery) parse(c *run, i int) {
	q.parseOptions(c, i+2)
	c.require(q.limit == -1 || q.by != byRank,
		"ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	c.require(!q.withScores || q.by != byName, "ERR syntax error, WITHSCORES not supported in combination with BYLEX")
	q.low, q.high = c.parseBound(i, q.by), c.parseBound(i+1, q.by)
	if q.reverse && q.by != byRank {
		q.low, q.high = q.high, q.low
	}
}

func (q *rangeQuery) parseOptions(c *run, i int) {
	q.limit = -1
	for ; i < len(c.args); i++ {
		switch {
		case !c.writes && c.is(i, "withscores"):
			q.withScores = true
		case c.isOption(i, "limit", 2):
			q.offset, q.limit = c.integer(i+1), c.integer(i+2)
			i += 2
		case q.open && !q.reverse && c.is(i, "rev"):
			q.reverse = true
		case q.open && q.by == byRank && c.is(i, "byscore"):
			q.by = byScore
		case q.open && q.by == byRank && c.is(i, "bylex"):
			q.by = byName
		default:
			c.fail(errSyntax)
		}
	}
}

func (c *run) parseBound(i int, by measure) (end bound) {
	if by == byRank {
		return bound{rank: c.integer(i)}
	}
	text, exclusive := bytes.CutPrefix(c.args[i], []byte("("))
	if by == byScore {
		// A bound too large for a double is an infinity, where a score would be an error.
		score, err := strconv.ParseFloat(string(text), 64)
		c.require((err == nil || math.IsInf(score, 0)) && !math.IsNaN(score) && !bytes.ContainsRune(text, '_') && !c.refusesHexadecimal(text),
			"ERR min or max is not a float")
		return bound{score: score, exclusive: exclusive}
	}
	switch {
	case exclusive:
		end.name, end.exclusive = text, true
	case bytes.HasPrefix(text, []byte("[")):
		end.name = text[1:]
	default:
		end.belowAll, end.aboveAll = string(text) == "-", string(text) == "+"
		c.require(end.belowAll || end.aboveAll, "ERR min or max not valid string range item")
	}
	return end
}

// countBelow counts the members before a bound, and those at it too if orEqual.
func (q *rangeQuery) countBelow(board values.SortedSet, end bound, orEqual bool) int {
	switch {
	case end.belowAll:
		return 0
	case end.aboveAll:
		return board.Len()
	case q.by == byScore:
		return board.CountBelowScore(end.score, orEqual)
	default:
		return board.CountBelowMember(end.name, orEqual)
	}
}

// ranks returns the ascending ranks that the query selects.
func (q *rangeQuery) ranks(board values.SortedSet) span {
	if q.by == byRank {
		ranks := clampSpan(q.low.rank, q.high.rank, board.Len())
		if q.reverse {
			return ranks.mirrored(board.Len())
		}
		return ranks
	}
	start, stop := q.countBelow(board, q.low, q.low.exclusive), q.countBelow(board, q.high, !q.high.exclusive)
	if q.offset < 0 || q.offset >= int64(stop-start) {
		return span{}
	}
	count := stop - start - int(q.offset)
	if q.limit >= 0 {
		count = atMost(q.limit, count)
	}
	if q.reverse {
		return span{stop - int(q.offset) - count, stop - int(q.offset)}
	}
	return span{start + int(q.offset), start + int(q.offset) + count}
}

// selectRanks runs a query whose key is the first argument.
func (c *run) selectRanks(query *rangeQuery) (*values.Key, span, bool) {
	query.parse(c, 2)
	key, ok := c.key(1, values.TypeSortedSet)
	if !ok {
		return nil, span{}, false
	}
	return key, query.ranks(key.SortedSet()), true
}

func readRange(c *run, query rangeQuery) {
	if key, ranks, ok := c.selectRanks(&query); ok {
		c.replyRanks(key, ranks, query.reverse, shapeWithScores(query.withScores))
	}
}

func countRange(c *run, by measure) {
	if _, ranks, ok := c.selectRanks(&rangeQuery{by: by}); ok {
		c.count(ranks.len())
	}
}

var errHugeRemoval = command.Error(fmt.Sprintf(
	"ERR one command can remove %d members at most, or keep that many at most; remove the range in pieces", MaxBuiltElements))

// removeRange has a limit only in entries of release 0.1.
func removeRange(c *run, by measure) {
	key, ranks, ok := c.selectRanks(&rangeQuery{by: by})
	if ok && c.require(!c.isOld() || min(ranks.len(), key.Len()-ranks.len()) <= MaxBuiltElements, errHugeRemoval) {
		removeRanks(key, ranks)
		c.count(ranks.len())
	}
}

func storeRange(c *run) {
	query := rangeQuery{open: true}
	query.parse(c, 3)
	source, _ := c.source(2, values.TypeSortedSet)
	destination, ok := c.key(1, anyType)
	if !ok {
		return
	}
	ranks := query.ranks(source.SortedSet())
	if c.streams(source.Size().Part(ranks.len())) {
		source.SortedSet().StreamRange(ranks.start, ranks.stop, destination)
		c.count(ranks.len())
		return
	}
	if !c.canBuild(ranks.len()) {
		return
	}
	selected := make([]values.Element, 0, ranks.len())
	for member, score := range source.SortedSet().Range(ranks.start, ranks.stop, false) {
		if selected = append(selected, c.detach(values.Element{Member: member, Score: score})); !c.ok() {
			return
		}
	}
	c.replaceWith(destination, values.TypeSortedSet, selected)
}

// replyRanks replies with the members at ascending ranks, the last first if reverse.
func (c *run) replyRanks(key *values.Key, ranks span, reverse bool, form shape) {
	c.header(form, ranks.len())
	view := func() *values.View { return key.SortedSet().View(ranks.start, ranks.stop, reverse) }
	c.elementRange(form, key, ranks.len(), view, func() { c.appendRanks(key.SortedSet(), ranks, reverse, form) })
}

func (c *run) appendRanks(board values.SortedSet, ranks span, reverse bool, form shape) {
	for member, score := range board.Range(ranks.start, ranks.stop, reverse) {
		if !c.element(form, values.Element{Member: member, Score: score}) {
			break
		}
	}
}
