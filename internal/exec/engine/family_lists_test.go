package engine_test

import "strconv"

func init() {
	addType(typeCases{
		name: "list", group: "list", keys: words("{t}l1", "{t}l2"), read: words("lrange", "0", "-1"),
		refill: func(g *generator, key string) []string {
			return g.withElements(words("rpush", key), g.sortable)
		},
		command: (*commandMaker).onList,
		fill: func(n *node, s *subject) {
			n.fill("RPUSH", "{t}list", s.size/2, func(i int) []string { return words(playerName(i), "same") })
			n.call(s.expand("RPUSH {t}hugelist HUGE short")...)
		},
	})
	addCostliest(map[string]string{
		"lpush":     "{t}list NAMES",
		"rpush":     "{t}new NAMES | {t}new HUGE | {t}list HUGE",
		"lpushx":    "{t}list NAMES",
		"rpushx":    "{t}list NAMES",
		"lpop":      "{t}list HALF | {t}hugelist",
		"rpop":      "{t}list HALF",
		"lmpop":     "1 {t}list RIGHT COUNT SIZE | SIZE ABSENT LEFT",
		"lmove":     "{t}list {t}list LEFT RIGHT | {t}hugelist {t}new LEFT RIGHT",
		"rpoplpush": "{t}list {t}new",
		"llen":      "{t}list",
		"lindex":    "{t}list HALF | {t}hugelist 0",
		"lrange":    "{t}list 0 -1 | {t}hugelist 0 -1",
		"lpos":      "{t}list same COUNT 0 RANK -1 | {t}hugelist x RANK -1",
		"lset":      "{t}list HALF x | {t}list HALF HUGE",
		"linsert":   "{t}list BEFORE absent x | {t}list AFTER same HUGE",
		"lrem":      "{t}list 0 same",
		"ltrim":     "{t}list HALF -1",
	})
}

func (g *commandMaker) onList() []string {
	k := g.key("l")
	switch g.IntN(24) {
	case 0, 1, 2:
		return g.repeat(words(g.pick("lpush", "rpush"), k), g.value)
	case 3:
		return words(g.pick("lpop", "rpop"), k, strconv.Itoa(g.IntN(1+g.many())))
	case 4:
		return words("ltrim", k, strconv.Itoa(g.IntN(g.many())), strconv.Itoa(-1-g.IntN(g.many())))
	case 5, 6, 7, 8, 9:
		return words("linsert", k, g.pick("before", "after"), g.member(), g.value())
	case 10:
		return words("linsert", k, g.pick("before", "after"), "m1", g.pick("m1", g.value()))
	case 11, 12, 13:
		return words("lrem", k, strconv.Itoa(g.IntN(7)-3), g.member())
	case 14:
		return words("lset", k, g.index(), g.value())
	case 15:
		return words("lmove", k, g.key("l"), g.pick("left", "right"), g.pick("left", "right"))
	case 16, 17:
		return words("lrange", k, "0", "-1")
	case 18:
		return words("lrange", k, g.index(), g.index())
	case 19:
		return words("lindex", k, g.index())
	case 20:
		return words("lpos", k, g.member(), "rank", g.pick("1", "-1", "2"), "count", "0")
	case 21:
		return words("sort", g.key(g.pick("l", "e", "z")), "alpha", "store", k)
	case 22:
		return words("sort", g.key(g.pick("l", "e")), "by", "{t}x*", "get", "#", "get", "{t}x*", "alpha", "limit", "0", g.count(), "store", k)
	default:
		return words(g.pick("lpop", "rpop"), k)
	}
}
