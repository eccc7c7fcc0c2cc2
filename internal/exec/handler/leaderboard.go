package handler

import (
	"math"

	"lanternfall.example/tallow/internal/data/values"
)

// leaderboardHandlers are the operations that Redis lacks; see docs/leaderboards.md.
func init() {
	bind(handlers{
		"zaround":    func(c *run) { around(c, false) },
		"zrevaround": func(c *run) { around(c, true) },
		"zmrank":     func(c *run) { ranksOf(c, false) },
		"zmrevrank":  func(c *run) { ranksOf(c, true) },
		"zincrtie":   addPointsWithTieBreak,
		"freeze":     func(c *run) { setFrozen(c, true) },
		"thaw":       func(c *run) { setFrozen(c, false) },
		"frozen":     func(c *run) { c.boolean(c.Tx.Key(c.args[1]).Frozen()) },
	})
}

// around replies with a member's rank, the rank of the window's first member,
// and the window: up to radius neighbours on each side, with their scores.
func around(c *run, reverse bool) {
	radius := c.atLeast(3, 0, errNegative)
	key, ok := c.key(1, values.TypeSortedSet)
	if !ok {
		return
	}
	rank, _, present := rankIn(key.SortedSet(), c.args[2], reverse)
	if !present {
		c.NullArray()
		return
	}
	window := span{rank - atMost(radius, rank), rank + 1 + atMost(radius, key.Len()-1-rank)}
	c.Array(3)
	c.count(rank)
	c.count(window.start)
	if reverse {
		window = window.mirrored(key.Len())
	}
	c.replyRanks(key, window, reverse, scoreTuples)
}

func ranksOf(c *run, reverse bool) {
	if board, ok := c.sortedSet(1); ok {
		c.Array(len(c.args) - 2)
		for _, member := range c.args[2:] {
			c.replyRankAndScore(rankIn(board, member, reverse))
		}
	}
}

// maxPoints keeps whole points, and the sum of two, exact in a double.
const maxPoints = 1 << 52

// addPointsWithTieBreak treats a score as whole points plus a fraction. It adds
// to the points, and keeps the smaller fraction, so that the order of arrival does not matter.
func addPointsWithTieBreak(c *run) {
	increment, member, tieBreak := c.integer(2), c.args[3], c.double(4)
	c.require(0 <= tieBreak && tieBreak < 1, "ERR the tie-break must be at least 0 and less than 1")
	board, ok := c.sortedSet(1)
	if !ok {
		return
	}
	old, _ := board.Score(member)
	points := math.Floor(old) + float64(increment)
	if !c.require(math.Abs(old) <= maxPoints && math.Abs(points) <= maxPoints, errOverflow) {
		return
	}
	if kept := old - math.Floor(old); kept > 0 && !c.isOld() {
		tieBreak = min(tieBreak, kept)
	}
	// Rounding must turn a fraction neither into none, nor into another point.
	score := points + tieBreak
	if tieBreak > 0 && c.Level() >= sinceTieBreaksLast {
		score = max(score, math.Nextafter(points, math.Inf(1)))
	}
	score = min(score, math.Nextafter(points+1, points))
	putScore(board, member, score)
	c.score(score)
}

// setFrozen refuses to freeze an absent key, which would let the next write in unnoticed.
func setFrozen(c *run, frozen bool) {
	key, _ := c.key(1, anyType)
	if !c.require(exists(key) || !frozen, errNoSuchKey) {
		return
	}
	changes := key.Frozen() != frozen
	if changes {
		key.SetFrozen(frozen)
	}
	c.boolean(changes)
}
