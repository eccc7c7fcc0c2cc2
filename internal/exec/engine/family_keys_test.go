package engine_test

import "strconv"

func init() {
	addCostliest(map[string]string{
		"copy":        "{t}list {t}new | {t}board {t}new | {t}text {t}new | {t}hugelist {t}new",
		"del":         "KEYS | {t}text {t}hash {t}board",
		"unlink":      "KEYS",
		"exists":      "KEYS",
		"touch":       "KEYS",
		"type":        "{t}text",
		"object":      "encoding {t}text",
		"memory":      "usage {t}board | usage {t}list | usage {t}hugelist",
		"rename":      "{t}text {t}board",
		"renamenx":    "{t}text {t}new",
		"expire":      "{t}text 100",
		"pexpire":     "{t}text 100",
		"expireat":    "{t}text 1",
		"pexpireat":   "{t}board 1",
		"persist":     "{t}text",
		"ttl":         "{t}text",
		"pttl":        "{t}text",
		"expiretime":  "{t}text",
		"pexpiretime": "{t}text",
		"sort":        "{t}list ALPHA STORE {t}new | {t}list BY {t}* GET {t}* | {t}hugelist ALPHA STORE {t}new",
		"sort_ro":     "{t}set ALPHA DESC",
		"scan":        "0 COUNT SIZE MATCH *1*1*x",
		"keys":        "*",
		"randomkey":   "",
		"dbsize":      "",
		"flushall":    "",
		"flushdb":     "",
		"flushids":    "",
		"version":     "{t}text",
		"freeze":      "{t}text",
		"thaw":        "{t}text",
		"frozen":      "{t}text",
	})
}

func (g *commandMaker) onKey() []string {
	kind := g.pick("s", "h", "e", "l", "z")
	k := g.key(kind)
	switch g.IntN(14) {
	case 0:
		return words("del", k)
	case 1, 2:
		return words(g.pick("rename", "renamenx"), k, g.key(kind))
	case 3, 4, 5:
		return words("copy", k, g.key(kind), "replace")
	case 6, 7:
		return words("pexpire", k, strconv.Itoa(g.IntN([]int{200, 5000, 100000}[g.IntN(3)])))
	case 8:
		return words("persist", k)
	case 9:
		return words("freeze", k)
	case 10:
		return words("version", k)
	default:
		return words("thaw", k)
	}
}
