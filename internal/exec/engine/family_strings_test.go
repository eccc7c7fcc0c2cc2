package engine_test

import "strconv"

func init() {
	addType(typeCases{
		name: "string", group: "string", keys: words("{t}s1", "{t}s2", "{t}s3"), read: words("get"),
		refill:  func(g *generator, key string) []string { return words("set", key, g.number(integers)) },
		command: (*commandMaker).onString,
		fill: func(n *node, s *subject) {
			n.call(s.expand("MSET SETTINGS {t}text TEXT {t}word ten_xbytes")...)
		},
	})
	addCostliest(map[string]string{
		"get":         "{t}text",
		"set":         "{t}text TEXT GET | {t}new HUGE",
		"setnx":       "{t}new TEXT",
		"setex":       "{t}text 100 TEXT",
		"psetex":      "{t}text 100 TEXT",
		"getset":      "{t}text TEXT",
		"getdel":      "{t}text",
		"getex":       "{t}text EX 100",
		"delifeq":     "{t}text TEXT",
		"mget":        "KEYS",
		"mset":        "SETTINGS",
		"msetnx":      "SETTINGS",
		"msetex":      "SIZE SETTINGS EX 100",
		"append":      "{t}text TEXT",
		"strlen":      "{t}text",
		"getrange":    "{t}text 0 -1",
		"substr":      "{t}text 0 -1",
		"setrange":    "{t}new SIZE00 x",
		"incr":        "{t}text",
		"decr":        "{t}text",
		"incrby":      "{t}text 1",
		"decrby":      "{t}text 1",
		"incrbyfloat": "{t}text 1",
		"lcs":         "{t}text {t}word",
	})
}

func (g *commandMaker) onString() []string {
	k := g.key("s")
	switch g.IntN(10) {
	case 0:
		return words("set", k, g.text())
	case 1:
		return words("set", k, g.text(), "keepttl", "get")
	case 2, 3:
		return words("append", k, g.text())
	case 4:
		return words("setrange", k, strconv.Itoa(g.IntN([]int{100, 9000, 40000, 700000}[g.IntN(4)])), g.text())
	case 5:
		return words("getrange", k, strconv.Itoa(g.IntN(20000)), strconv.Itoa(g.IntN(40000)-10000))
	case 6:
		return words("set", "{t}x"+g.member(), g.value(), "px", strconv.Itoa(1+g.IntN(20000)))
	case 7:
		return g.repeat(words("mset"), func() string { return "{t}x" + g.member() }, g.member)
	case 8:
		return g.repeat(words(g.pick("mget", "del", "exists")), func() string { return "{t}x" + g.member() })
	default:
		return words("get", k)
	}
}
