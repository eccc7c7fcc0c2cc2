package engine_test

import "strconv"

func init() {
	addType(typeCases{
		name: "hash", group: "hash", keys: words("{t}h1", "{t}h2"), read: words("hgetall"),
		refill: func(g *generator, key string) []string {
			return g.withElements(words("hset", key), func(bool) []string { return words(g.member(), g.number(integers)) })
		},
		command: (*commandMaker).onHash,
		fill: func(n *node, s *subject) {
			n.fill("HSET", "{t}hash", s.size, func(i int) []string { return words(playerName(i), "1") })
			n.call(s.expand("HSET {t}hugehash f HUGE g short")...)
		},
	})
	addCostliest(map[string]string{
		"hset":         "{t}hash PAIRS | {t}new f HUGE | {t}hash f HUGE",
		"hmset":        "{t}new PAIRS",
		"hsetnx":       "{t}hash new 1",
		"hget":         "{t}hash new | {t}hugehash f",
		"hmget":        "{t}hash NAMES",
		"hgetdel":      "{t}hash FIELDS SIZE NAMES | {t}hugehash FIELDS 1 f",
		"hdel":         "{t}hash NAMES",
		"hexists":      "{t}hash new",
		"hlen":         "{t}hash",
		"hstrlen":      "{t}hash new",
		"hincrby":      "{t}hash new 1",
		"hincrbyfloat": "{t}hash new 1",
		"hgetall":      "{t}hash | {t}hugehash",
		"hkeys":        "{t}hash",
		"hvals":        "{t}hash",
		"hrandfield":   "{t}hash SIZE WITHVALUES | {t}hugehash 2 WITHVALUES",
		"hscan":        "{t}hash 0 COUNT SIZE",
	})
}

func (g *commandMaker) onHash() []string {
	k := g.key("h")
	switch g.IntN(10) {
	case 0, 1, 2:
		return g.repeat(words("hset", k), g.member, g.value)
	case 3:
		return g.repeat(words("hdel", k), g.member)
	case 4:
		return g.repeat(words("hmget", k), g.member)
	case 5:
		return words("hincrby", k, "c"+g.member(), "3")
	case 6:
		return words("hscan", k, strconv.Itoa(g.IntN(2)*g.IntN(1<<32)), "count", g.count())
	case 7:
		return words("hrandfield", k, g.pick("", "-")+strconv.Itoa(1+g.IntN(20)), "withvalues")
	case 8:
		return words("hsetnx", k, g.member(), g.value())
	default:
		return words("hgetall", k)
	}
}
