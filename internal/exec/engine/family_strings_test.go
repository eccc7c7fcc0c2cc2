package engine_test

import (
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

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
		"delex":       "{t}text IFEQ TEXT",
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

// The Valkey that the other tests compare with lacks IFNE and DELEX. These are the replies of Valkey 9.2.
func TestComparisonsOfValkey92(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.Level6)
	for _, step := range [][2]string{
		{"DELEX k IFEQ a", ":0"}, {"DELEX k IFNE a", ":0"},
		{"SET k a IFNE a", "+OK"}, {"SET k b IFNE a", "_"}, {"SET k b IFNE a GET", "\"a\""}, {"GET k", "\"a\""},
		{"SET k b IFNE aa GET EX 100", "\"a\""}, {"TTL k", ":100"}, {"SET k c ifne GET KEEPTTL", "+OK"}, {"TTL k", ":100"},
		{"DELEX k IFEQ a", ":0"}, {"DELEX k IFNE c", ":0"}, {"DELEX k ifeq c", ":1"}, {"EXISTS k", ":0"},
		{"SET k a", "+OK"}, {"DELEX k IFNE b", ":1"}, {"EXISTS k", ":0"},
		{"SET k a IFNE b NX", "-ERR syntax"}, {"SET k a XX IFNE b", "-ERR syntax"}, {"SET k a IFEQ b IFNE b", "-ERR syntax"},
		{"SET k a IFNE b IFNE b", "-ERR syntax"}, {"SET k a IFNE", "-ERR syntax"}, {"DELEX k NX a", "-ERR syntax"},
		{"RPUSH k a", ":1"}, {"SET k a IFNE b", "-WRONGTYPE"}, {"DELEX k IFNE b", "-WRONGTYPE"}, {"LLEN k", ":1"},
	} {
		n.expectOf(step[1], strings.Fields(step[0])...)
	}
}
