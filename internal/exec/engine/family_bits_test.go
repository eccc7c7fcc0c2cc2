package engine_test

import (
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	addCostliest(map[string]string{
		"setbit":      "{t}text 0 1 | {t}new SIZE000 1",
		"getbit":      "{t}text SIZE",
		"bitcount":    "{t}text",
		"bitpos":      "{t}text 1",
		"bitop":       "XOR {t}new {t}text {t}word {t}text | OR {t}new KEYS",
		"bitfield":    "{t}text SET i64 SIZE 1 INCRBY u5 0 1",
		"bitfield_ro": "{t}text GET i64 SIZE",
	})
	stringKey := func(g *generator) string { return g.keyAmong("{t}b1", "{t}b2", "{t}b3") }
	addPlaceholders("bitmap", map[string]func(*generator) string{
		"key": stringKey, "destination": stringKey,
		"bit":  func(g *generator) string { return g.number(words("0", "1")) },
		"mode": func(g *generator) string { return g.oneOf(words("WRAP", "SAT", "SAT", "FAIL")) },
		"encoding": func(g *generator) string {
			return g.oneOf(strings.Fields("u1 u2 u5 u8 u17 u63 i1 i2 i5 i8 i17 i63 i64 i64 u64"))
		},
		"offset": func(g *generator) string {
			if g.chance(10) {
				return g.oneOf(words("#0", "#3", "#40", "-1"))
			}
			return strconv.Itoa([]int{0, 0, 0, 32768 - 70, 65536 - 70}[g.IntN(5)] + g.IntN(100)) // or near the end of a chunk
		},
	})
}

// compareGroup runs more of one family's random commands than the test of all does.
func compareGroup(t *testing.T, group string) {
	inEveryMode(t, func(p *pair, seed uint64, population int) {
		g := newGenerator(seed, population, func(spec *command.Spec) bool { return spec.Group == group })
		for range *stepsFlag / 6 {
			if args := g.command(); g.chance(5) {
				p.step(words("del", g.fill("key", nil)))
			} else {
				p.step(args)
			}
		}
	})
}

func TestBitCommandsMatchValkey(t *testing.T) { compareGroup(t, "bitmap") }

func TestBitsBeyondTheLongestStringCanOnlyBeRead(t *testing.T) {
	n, beyond := newNode(t, engine.Options{}), strconv.Itoa(8*command.MaxValueBytes)
	n.expect("SETBIT b "+beyond+" 1", "-ERR string exceeds")
	n.expect("BITFIELD b SET u1 0 1 SET u1 "+beyond+" 1", "-ERR string exceeds")
	n.expect("GETBIT b "+beyond+"; EXISTS b", "*[:0 :0]")
}
