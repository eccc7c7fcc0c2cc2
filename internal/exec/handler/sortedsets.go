package handler

import (
	"math"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/data/zset"
)

func init() {
	bind(handlers{
		"zadd":     addScores,
		"zincrby":  incrementScore,
		"zrem":     removeScored,
		"zcard":    lengthOf(values.TypeSortedSet),
		"zscore":   scoreOf,
		"zmscore":  scoresOf,
		"zrank":    func(c *run) { rankOf(c, false) },
		"zrevrank": func(c *run) { rankOf(c, true) },
		"zpopmin":  func(c *run) { popScored(c, false) },
		"zpopmax":  func(c *run) { popScored(c, true) },
		"zmpop":    popFirstSortedSet,
	})
	bindForecasts(forecasts{
		"zpopmin": func(f *forecaster) Forecast { return f.popRanks(1, f.integer(2)) },
		"zpopmax": func(f *forecaster) Forecast { return f.popRanks(1, f.integer(2)) },
		"zmpop":   (*forecaster).popFirstSortedSet,
	})
	bindPops(values.TypeSortedSet, "zpopmin", "zpopmax")
}

// putScore stores -0 as 0. The two compare equal but differ in their bits, and
// replicas must hold the same bits whichever encoding each one uses.
func putScore(board values.SortedSet, member []byte, score float64) (added bool) {
	if score == 0 {
		score = 0
	}
	return board.Put(member, score)
}

// scoreOptions holds the flags of ZADD.
type scoreOptions struct{ ifAbsent, ifPresent, ifGreater, ifLess, countChanged, increment bool }

// parseScoreFlags returns the flags of ZADD and the position of the first score.
func parseScoreFlags(c *run) (options scoreOptions, first int) {
	for first = 2; ; first++ {
		switch {
		case c.is(first, "nx"):
			options.ifAbsent = true
		case c.is(first, "xx"):
			options.ifPresent = true
		case c.is(first, "gt"):
			options.ifGreater = true
		case c.is(first, "lt"):
			options.ifLess = true
		case c.is(first, "ch"):
			options.countChanged = true
		case c.is(first, "incr"):
			options.increment = true
		default:
			return options, first
		}
	}
}

func (o scoreOptions) validate(c *run, rest int) {
	c.require(rest > 0 && rest%2 == 0, errSyntax)
	c.require(!o.ifAbsent || !o.ifPresent, "ERR XX and NX options at the same time are not compatible")
	rivals := (o.ifGreater && o.ifLess) || (o.ifAbsent && (o.ifGreater || o.ifLess))
	c.require(!rivals, "ERR GT, LT, and/or NX options at the same time are not compatible")
	c.require(!o.increment || rest == 2, "ERR INCR option supports a single increment-element pair")
}

// allows reports whether a member may go from old, if it is present, to score.
func (o scoreOptions) allows(old float64, present bool, score float64) bool {
	if !present {
		return !o.ifPresent
	}
	return !o.ifAbsent && (!o.ifGreater || score > old) && (!o.ifLess || score < old)
}

func addScores(c *run) {
	options, first := parseScoreFlags(c)
	options.validate(c, len(c.args)-first)
	for i := first; i < len(c.args) && c.ok(); i += 2 {
		c.double(i)
	}
	board, ok := c.sortedSet(1)
	switch {
	case !ok:
	case options.increment:
		c.addToScore(board, c.args[first+1], c.double(first), options)
	default:
		counted := 0
		for i := first; i < len(c.args); i += 2 {
			if (i-first)%(2*prefetchedMembers) == 0 && i+2 < len(c.args) {
				c.prefetchMembers(board, i)
			}
			if options.put(board, c.args[i+1], c.double(i)) {
				counted++
			}
		}
		c.count(counted)
	}
}

const prefetchedMembers = 32

// prefetchMembers readies the next few pairs of score and member. It guesses that the members are new.
func (c *run) prefetchMembers(board values.SortedSet, from int) {
	changes := c.increments[:0]
	for i := from; i < len(c.args) && len(changes) < prefetchedMembers; i += 2 {
		changes = append(changes, zset.Increment{Member: c.args[i+1], Amount: c.double(i)})
	}
	board.Prefetch(changes)
	clear(changes)
	c.increments = changes
}

// put sets a member's score if the flags allow, and reports whether the reply counts it.
func (o scoreOptions) put(board values.SortedSet, member []byte, score float64) bool {
	if o == (scoreOptions{}) {
		return putScore(board, member, score)
	}
	old, present := board.Score(member)
	if !o.allows(old, present, score) {
		return false
	}
	return putScore(board, member, score) || (o.countChanged && score != old)
}

func incrementScore(c *run) {
	increment := c.double(2)
	if board, ok := c.sortedSet(1); ok {
		if score, ok := board.Increment(c.args[3], increment); c.require(ok, errScoreNaN) {
			c.score(score)
		}
	}
}

func (c *run) addToScore(board values.SortedSet, member []byte, increment float64, options scoreOptions) {
	old, present := board.Score(member)
	score := increment
	if present {
		score += old
	}
	if !c.require(options.ifAbsent || !math.IsNaN(score), errScoreNaN) {
		return
	}
	applies := options.allows(old, present, score)
	if applies {
		putScore(board, member, score)
	}
	c.scoreOrNull(score, applies)
}

func removeScored(c *run) {
	if board, ok := c.sortedSet(1); ok {
		c.countWhere(c.args[2:], board.Remove)
	}
}

func scoreOf(c *run) {
	if board, ok := c.sortedSet(1); ok {
		c.scoreOrNull(board.Score(c.args[2]))
	}
}

func scoresOf(c *run) {
	if board, ok := c.sortedSet(1); ok {
		c.Array(len(c.args) - 2)
		for _, member := range c.args[2:] {
			c.scoreOrNull(board.Score(member))
		}
	}
}

// rankIn returns a member's rank, counted from the highest score if reverse.
func rankIn(board values.SortedSet, member []byte, reverse bool) (rank int, score float64, present bool) {
	rank, score, present = board.Rank(member)
	if reverse {
		rank = board.Len() - 1 - rank
	}
	return rank, score, present
}

func rankOf(c *run, reverse bool) {
	c.requireArity(len(c.args) <= 4)
	withScore := c.trailingFlag(3, "withscore")
	board, ok := c.sortedSet(1)
	if !ok {
		return
	}
	if withScore {
		c.replyRankAndScore(rankIn(board, c.args[2], reverse))
	} else if rank, _, present := rankIn(board, c.args[2], reverse); present {
		c.count(rank)
	} else {
		c.null()
	}
}

func (c *run) replyRankAndScore(rank int, score float64, present bool) {
	if !present {
		c.NullArray()
		return
	}
	c.Array(2)
	c.count(rank)
	c.score(score)
}

func popScored(c *run, highest bool) {
	count, form := int64(1), scoresInline
	if len(c.args) > 2 && c.require(len(c.args) == 3, errSyntax) {
		count, form = c.atLeast(2, 0, errNegative), scorePairs
	}
	if key, ok := c.key(1, values.TypeSortedSet); ok {
		c.popRanks(key, highest, count, form)
	}
}

func popFirstSortedSet(c *run) {
	request, ok := c.parseMultiPop("min", "max")
	for i := request.keys.start; ok && i < request.keys.stop; i++ {
		var key *values.Key
		key, ok = c.key(i, values.TypeSortedSet)
		if ok && exists(key) {
			c.Array(2)
			c.bulk(c.args[i])
			c.popRanks(key, request.fromEnd, request.count, scoreTuples)
			return
		}
	}
	c.NullArray()
}

func (c *run) popRanks(key *values.Key, highest bool, count int64, form shape) {
	ranks := span{0, atMost(count, key.Len())}
	if highest {
		ranks = ranks.mirrored(key.Len())
	}
	if !c.require(ranks.len() <= MaxBuiltElements || !c.isOld(), errTooMany) {
		return
	}
	c.header(form, ranks.len())
	c.appendRanks(key.SortedSet(), ranks, highest, form)
	removeRanks(key, ranks)
}

// removeRanks removes ascending ranks, in constant time if they are all there is.
func removeRanks(key *values.Key, ranks span) {
	switch ranks.len() {
	case 0:
	case key.Len():
		key.Delete()
	default:
		key.SortedSet().RemoveRange(ranks.start, ranks.stop)
	}
}
