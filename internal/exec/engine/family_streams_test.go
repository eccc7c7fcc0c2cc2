package engine_test

import (
	"fmt"
	"slices"
	"strconv"

	"lanternfall.example/tallow/internal/proto/resp"
)

func init() {
	addType(typeCases{
		name: "stream", group: "stream", keys: words("{t}x1", "{t}x2"), read: words("xrange", "-", "+"),
		refill: func(g *generator, key string) []string {
			if g.chance(60) {
				return words("xgroup", "CREATE", key, "g1", "0", "MKSTREAM")
			}
			return words("xadd", key, "1-1", g.member(), g.member())
		},
		command: (*commandMaker).onStream,
		fill: func(n *node, s *subject) {
			n.fill("XLOAD", "{t}stream", s.size, func(i int) []string {
				id := strconv.Itoa(i + 1)
				return words("ENTRY", id, "1", "player", playerName(i), "PENDING", "g", "c", id, "1", "1", "CONSUMER", "crowd", playerName(i), "1", "1")
			})
			n.call(s.expand("XADD {t}hugestream 1 f HUGE")...)
		},
	})
	addCostliest(map[string]string{
		"xadd":       "{t}stream * PAIRS | {t}new * f HUGE | {t}stream MAXLEN 1 * f v",
		"xtrim":      "{t}stream MINID HALF | {t}hugestream MAXLEN 0",
		"xdel":       "{t}stream NUMBERS | {t}hugestream 1",
		"xlen":       "{t}stream",
		"xrange":     "{t}stream - + | {t}hugestream - +",
		"xrevrange":  "{t}stream + -",
		"xread":      "STREAMS {t}stream 0 | STREAMS ABSENT NUMBERS",
		"xreadgroup": "GROUP crowd c STREAMS {t}stream > | GROUP g c STREAMS {t}stream 0",
		"xack":       "{t}stream g NUMBERS",
		"xpending":   "{t}stream g - + SIZE c | {t}stream g IDLE 9000000000000 - + 1",
		"xclaim":     "{t}stream g other 0 NUMBERS",
		"xautoclaim": "{t}stream g other 0 - COUNT SIZE",
		"xgroup":     "DESTROY {t}stream g | DESTROY {t}stream crowd | DELCONSUMER {t}stream g c",
		"xinfo":      "STREAM {t}stream FULL COUNT 0 | CONSUMERS {t}stream crowd",
		"xsetid":     "{t}stream 9000000000",
		"xload":      "{t}new ENTRY 1 SIZE PAIRS",
	})

	id := (*generator).streamID
	among := func(others ...string) func(*generator, []string) string {
		return func(g *generator, _ []string) string { return g.oneOf(others) }
	}
	idOr := func(others ...string) func(*generator, []string) string {
		return func(g *generator, _ []string) string { return g.oneOf(append(words(id(g, nil)), others...)) }
	}
	bound := func(end string) func(*generator, []string) string {
		return func(g *generator, _ []string) string { return idOr(end, end, "("+id(g, nil))(g, nil) }
	}
	// Times are far apart, so that no outcome depends on the millisecond in which a command runs.
	for word, fill := range map[string]func(*generator, []string) string{
		"id": id, "threshold": idOr("0", "2"), "new-id": id, "*": among("3-*", "5-*", "8-*", "9-*"), "start": bound("-"), "end": bound("+"),
		"after": idOr("0", ">", ">", ">", "$", "+"), "$": among("$"), "~": among("="), "=": among("="), "pairs": among("1"),
		"group": among("g1", "g1", "g1", "g2"), "consumer": among("ann", "bob", ""),
		"min-idle-time": among("0", "0", "-1", "500000000", "soon"), "idle-time": among("0", "900000000"), "delivery-time": among("1", "-1"),
	} {
		placeholders[groupWord{"stream", word}] = fill
	}
}

func (g *generator) streamID([]string) string {
	if g.chance(8) {
		return g.oneOf(words("0", "0-0", "-", "+", "1-", "-1", "1-2-3", "01-+2", " 1", "x", "", "18446744073709551615-18446744073709551615",
			"3-18446744073709551615", "18446744073709551616"))
	}
	return strconv.Itoa(1+g.IntN(9)) + g.oneOf(words("", "-0", "-1"))
}

func (g *commandMaker) onStream() []string {
	k, group, consumer := g.key("t"), g.pick("g1", "g2"), g.pick("ann", "bob", "cy")
	id := func() string { return fmt.Sprint("1-", g.IntN(1+g.many())) }
	switch g.IntN(24) {
	case 0:
		return words("xgroup", "create", k, group, "0", "mkstream")
	case 1:
		return words("xgroup", g.pick("createconsumer", "delconsumer"), k, group, consumer)
	case 2, 3, 4:
		return words("xreadgroup", "group", group, consumer, "count", g.pick("1", "5", "50"), "streams", k, g.pick(">", ">", "0"))
	case 5:
		return g.repeat(words("xack", k, group), id)
	case 6:
		return words("xdel", k, id(), id())
	case 7:
		return words("xautoclaim", k, group, consumer, "0", id())
	case 8:
		return words("xclaim", k, group, consumer, "0", id(), id(), "force")
	case 9:
		return words("xtrim", k, "maxlen", strconv.Itoa(20+g.IntN(200)))
	case 10:
		return words("xinfo", "stream", k, "full", "count", "0")
	case 11:
		return words("xrevrange", k, id(), "-", "count", "20")
	default:
		return words("xadd", k, "1-*", g.member(), g.value())
	}
}

// withoutStreamTimes blanks what depends on the clock, or on the layout, in a reply of XINFO or XPENDING.
func withoutStreamTimes(reply resp.Value) resp.Value {
	parts := slices.Clone(reply.Elements)
	for i := range parts {
		isNamedTime := i > 0 && slices.Contains(words("idle", "inactive", "seen-time", "active-time", "radix-tree-keys", "radix-tree-nodes"), parts[i-1].Text())
		isDeliveryTime := i == len(parts)-2 && parts[i+1].Kind == resp.Int
		if parts[i] = withoutStreamTimes(parts[i]); parts[i].Kind == resp.Int && (isNamedTime || isDeliveryTime) {
			parts[i] = resp.Value{Kind: resp.Int, Int: min(parts[i].Int, 0)}
		}
	}
	reply.Elements = parts
	return reply
}
