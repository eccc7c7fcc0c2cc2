package engine_test

import (
	"fmt"
	"strconv"
)

func init() {
	addType(typeCases{
		name: "set", group: "set", keys: words("{t}e1", "{t}e2", "{t}e3"), read: words("smembers"),
		refill: func(g *generator, key string) []string {
			return g.withElements(words("sadd", key), g.sortable)
		},
		command: (*commandMaker).onSet,
		fill: func(n *node, s *subject) {
			name := func(i int) []string { return words(playerName(i)) }
			n.fill("SADD", "{t}set", s.size, name)
			n.fill("SADD", "{t}other", s.size, func(i int) []string { return name(i + s.size/2) })
			for guild := range guildCount {
				n.fill("SADD", fmt.Sprint("{t}guild", guild), s.size/guildCount/2, func(i int) []string { return name(i*guildCount + guild) })
			}
		},
	})
	addCostliest(map[string]string{
		"sadd":        "{t}new NAMES",
		"srem":        "{t}set NAMES",
		"smove":       "{t}set {t}other x",
		"spop":        "{t}set HALF | {t}set SIZE",
		"scard":       "{t}set",
		"sismember":   "{t}set x",
		"smismember":  "{t}set NAMES",
		"smembers":    "{t}set",
		"srandmember": "{t}set -SIZE | {t}set FEW",
		"sscan":       "{t}set 0 COUNT SIZE",
		"sunion":      "{t}set {t}other | ABSENT",
		"sinter":      "{t}set {t}other",
		"sdiff":       "{t}set GUILDS",
		"sintercard":  "2 {t}set {t}other",
		"sunionstore": "{t}new {t}set {t}other | {t}new {t}set ABSENT",
		"sinterstore": "{t}new {t}set {t}other",
		"sdiffstore":  "{t}new {t}set GUILDS",
	})
}

func (g *commandMaker) onSet() []string {
	k := g.key("e")
	switch g.IntN(12) {
	case 0, 1, 2:
		return g.repeat(words("sadd", k), g.member)
	case 3:
		return g.repeat(words("srem", k), g.member)
	case 4:
		return g.repeat(words("smismember", k), g.member)
	case 5:
		return words("spop", k, g.pick("1", "5", "30", "1", "1", "2", "3", "100000"))
	case 6:
		return words("smove", k, g.key("e"), g.member())
	case 7:
		return words(g.pick("sunionstore", "sinterstore", "sdiffstore", "sunionstore"), k, g.key("e"), g.key("e"))
	case 8:
		return words(g.pick("sunion", "sinter", "sdiff"), k, g.key("e"))
	case 10:
		return words("srandmember", k, g.pick("", "-")+g.count())
	case 9:
		return words("sscan", k, strconv.Itoa(g.IntN(2)*g.IntN(1<<32)), "count", g.count())
	default:
		return words("smembers", k)
	}
}
