package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/resp"
)

func init() {
	addCostliest(map[string]string{
		"pfadd":   "{t}new NAMES | {t}new HUGE",
		"pfcount": "ABSENT",
		"pfmerge": "{t}new ABSENT",
	})
	sketchKey := func(g *generator) string { return g.keyAmong("{t}p1", "{t}p2", "{t}p3") }
	addPlaceholders("hyperloglog", map[string]func(*generator) string{"key": sketchKey, "destination": sketchKey})
}

func TestHyperLogLogsOfEverySizeMatchValkey(t *testing.T) {
	p := &pair{T: t, valkey: startValkey(t, resp.RESP3), tallow: newNode(t, engine.Options{}), pinned: "1"}
	random := rand.New(rand.NewPCG(*seedFlag, 3))
	for _, size := range []int{1, 30, 120, 120, 400, 20_000} {
		p.step(words("del", "{t}a", "{t}b", "{t}both"))
		for i := range 24 {
			key := words("{t}a", "{t}b")[i%2]
			args := words("pfadd", key)
			for range random.IntN(2 * size) {
				args = append(args, fmt.Sprint(random.Uint64()>>random.IntN(64)))
			}
			p.step(args)
			p.step(words("pfcount", "{t}a", "{t}b"))
			p.step(words("pfmerge", "{t}both", "{t}a", "{t}b"))
			p.both("copy", key, "{t}counted", "replace")
			p.compare(words("pfcount", key), p.tallow.call("pfcount", "{t}counted"), p.valkey.call("pfcount", "{t}counted"))
			p.tallow.call("set", "{t}counted", p.valkey.call("get", "{t}counted").Text()) // with the count that Valkey has stored
			p.step(words("pfadd", "{t}counted", "one more"))
		}
	}
}

func TestDamagedHyperLogLogsAreRefusedOrCounted(t *testing.T) {
	n, random, refused := newNode(t, engine.Options{}), rand.New(rand.NewPCG(*seedFlag, 4)), 0
	n.fill("PFADD", "{t}sound", 50, func(i int) []string { return words(playerName(i)) })
	sound := n.do("GET {t}sound").Text()
	for range 500 {
		damaged := []byte(sound[:len(sound)-random.IntN(3)])
		damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		for _, line := range words("PFCOUNT {t}p", "PFCOUNT {t}sound {t}p", "PFMERGE {t}p {t}sound", "PFADD {t}p a b c d") {
			n.call("SET", "{t}p", string(damaged))
			if reply := n.do(line); reply.Kind == resp.Error {
				refused++
				if code := reply.Text()[:9]; code != "INVALIDOB" && code != "WRONGTYPE" || n.do("GET {t}p").Text() != string(damaged) {
					t.Fatalf("%s on %q gave %s", line, damaged, reply)
				}
			}
		}
	}
	if refused == 0 {
		t.Error("no damage was noticed")
	}
}

func TestAMergeOfADamagedHyperLogLogChangesNothing(t *testing.T) {
	for _, elements := range []int{5, 5000} { // sparse and dense
		n := newNode(t, engine.Options{})
		n.fill("PFADD", "{t}into", elements, func(i int) []string { return words(playerName(i)) })
		n.do("PFADD {t}damaged a b c d e f g h")
		n.do("APPEND {t}damaged hello")
		before := n.do("GET {t}into").Text()
		for _, sources := range words("{t}damaged", "{t}damaged {t}absent") {
			reply := n.do("PFMERGE {t}into " + sources)
			if !strings.HasPrefix(reply.Text(), "INVALIDOBJ") || n.do("GET {t}into").Text() != before {
				t.Fatalf("a merge of %s into %d elements gave %s", sources, elements, reply)
			}
		}
	}
}
