package engine_test

import (
	"fmt"
	"strconv"
)

func init() {
	addType(typeCases{
		name: "zset", group: "sorted-set", keys: words("{t}z1", "{t}z2", "{t}z3"), read: words("zrange", "0", "-1", "WITHSCORES"),
		refill: func(g *generator, key string) []string {
			return g.withElements(words("zadd", key), func(plain bool) []string {
				if plain { // equal scores suit BYLEX
					return words("0", g.member())
				}
				return words(g.oneOf(integers), g.member())
			})
		},
		command: (*commandMaker).onSortedSet,
		fill: func(n *node, s *subject) {
			n.fill("ZADD", "{t}board", s.size, func(i int) []string { return words(fmt.Sprint(i%1000), playerName(i)) })
		},
	})
	placeholders[groupWord{"sorted-set", "increment"}] = func(g *generator, _ []string) string { return g.number(decimals) }
	addCostliest(map[string]string{
		"zadd":             "{t}board PAIRS | {t}new PAIRS",
		"zincrby":          "{t}board 1 x",
		"zrem":             "{t}board NAMES",
		"zcard":            "{t}board",
		"zscore":           "{t}board x",
		"zmscore":          "{t}board NAMES",
		"zrank":            "{t}board x",
		"zrevrank":         "{t}board x",
		"zcount":           "{t}board -inf +inf",
		"zlexcount":        "{t}board - +",
		"zrange":           "{t}board 0 -1",
		"zrangestore":      "{t}new {t}board 1 -1",
		"zrevrange":        "{t}board 0 -1",
		"zrangebyscore":    "{t}board -inf +inf",
		"zrevrangebyscore": "{t}board +inf -inf",
		"zrangebylex":      "{t}board - +",
		"zrevrangebylex":   "{t}board + -",
		"zremrangebyrank":  "{t}board 1 HALF",
		"zremrangebyscore": "{t}board 10 +inf",
		"zremrangebylex":   "{t}board - [player:00003",
		"zpopmin":          "{t}board HALF",
		"zpopmax":          "{t}board SIZE",
		"zmpop":            "1 {t}board MAX COUNT HALF",
		"zrandmember":      "{t}board SIZE WITHSCORES",
		"zscan":            "{t}board 0 COUNT SIZE",
		"zunion":           "2 {t}board {t}other WITHSCORES",
		"zinter":           "2 {t}board {t}set",
		"zdiff":            "2 {t}board {t}other",
		"zintercard":       "2 {t}board {t}set",
		"zunionstore":      "{t}new 2 {t}board {t}other | {t}new SIZE ABSENT",
		"zinterstore":      "{t}new 2 {t}board {t}set",
		"zdiffstore":       "{t}new 2 {t}board {t}other",
		"zaround":          "{t}board player:000000001 SIZE",
		"zrevaround":       "{t}board player:000000001 SIZE",
		"zmrank":           "{t}board NAMES",
		"zmrevrank":        "{t}board NAMES",
		"zincrtie":         "{t}board 1 x 0.5",
		"zchanges":         "{t}board 1 0",
		"zpage":            "{t}board \x03\x00 \x03\xfe\x7f 0 SIZE 1 | {t}board \x03\x00 \x03\xfe\x7f 0 SIZE 2",
	})
}

func (g *commandMaker) onSortedSet() []string {
	k := g.key("z")
	switch g.IntN(16) {
	case 0, 1, 2:
		return g.repeat(words("zadd", k), g.score, g.member)
	case 3, 4:
		return g.repeat(words("zrem", k), g.member)
	case 5:
		return words("zincrby", k, g.score(), g.member())
	case 6:
		return words(g.pick("zpopmin", "zpopmax"), k, g.count())
	case 7:
		return words("zremrangebyrank", k, g.index(), g.index())
	case 8:
		return words(g.pick("zunionstore", "zinterstore", "zunionstore"), k, "2", g.key("z"), g.key(g.pick("z", "e")), "weights", "-1", "0.5")
	case 9:
		return words("zrangestore", k, g.key("z"), g.index(), g.index())
	case 10:
		return words("zremrangebylex", k, "["+g.member(), "("+g.member())
	case 11:
		return words("zscan", k, strconv.Itoa(g.IntN(2)*g.IntN(1<<32)), "count", g.count())
	case 12:
		return words("zrevaround", k, g.member(), g.count())
	case 13:
		return words("zincrtie", k, g.score(), g.member(), "0.25")
	default:
		return words(g.pick("zrange", "zrevrange"), k, "0", "-1", "withscores")
	}
}
