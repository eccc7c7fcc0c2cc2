package engine_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"lanternfall.example/tallow/internal/data/zset"
)

// A commandMaker makes valid commands on a few keys whose values grow large.
type commandMaker struct {
	*rand.Rand
	population int  // how many different members there are
	padding    int  // the most bytes by which a member is lengthened
	awkward    bool // take the members from awkwardNames
}

// commandFamilies has the makers for each type, and last the one for keys of any type.
var commandFamilies = []func(*commandMaker) []string{(*commandMaker).onKey}

func (g *commandMaker) percent(n int) bool { return g.IntN(100) < n }
func (g *commandMaker) key(kind string) string {
	if g.percent(3) {
		kind = []string{"s", "h", "e", "l", "z"}[g.IntN(5)]
	}
	return "{t}" + kind + strconv.Itoa(g.IntN(3))
}

func (g *commandMaker) member() string {
	n := g.IntN(g.population)
	s := "m" + strconv.Itoa(n)
	if g.awkward {
		return awkwardNames()[n]
	}
	if g.padding > 0 && n%7 == 0 {
		s += strings.Repeat("x", n*31%g.padding)
	}
	return s
}

func (g *commandMaker) value() string {
	switch {
	case g.percent(2):
		return g.member() + strings.Repeat("v", g.IntN(9000))
	case g.percent(2):
		return ""
	}
	return g.member()
}

func (g *commandMaker) text() string {
	return strings.Repeat(string(rune('a'+g.IntN(26))), []int{g.IntN(10), g.IntN(5000), 4096, 8192, g.IntN(30000), 32768, g.IntN(100_000)}[g.IntN(7)])
}

func (g *commandMaker) many() int {
	return 1 + []int{0, 0, g.IntN(4), g.IntN(20), g.IntN(200), g.IntN(g.population)}[g.IntN(6)]
}

func (g *commandMaker) index() string {
	return strconv.Itoa([]int{0, -1, g.IntN(12), -g.IntN(12), g.IntN(200), -g.IntN(200), g.IntN(g.population), -g.IntN(g.population)}[g.IntN(8)])
}

func (g *commandMaker) count() string { return strconv.Itoa(g.many()) }
func (g *commandMaker) score() string { return strconv.Itoa(g.IntN(50) - 10) }
func (g *commandMaker) repeat(head []string, fs ...func() string) []string {
	for range g.many() {
		for _, f := range fs {
			head = append(head, f())
		}
	}
	return head
}

func (g *commandMaker) pick(s ...string) string { return s[g.IntN(len(s))] }
func words(s ...string) []string                { return s }

// awkwardNames are empty, prefixes of each other, full of zeros, or share a 32-bit cursor in pairs.
var awkwardNames = sync.OnceValue(func() []string {
	names := []string{"", "\x00", "\x00\x00", "m1", "m1\x00", "m1\x00\x00", "\xff", "\xff\xff\xff\xff\xff",
		strings.Repeat("p", 64), strings.Repeat("p", 65), strings.Repeat("p", 254), strings.Repeat("p", 255), strings.Repeat("p", 256), strings.Repeat("p", 300) + "\x00"}
	seen := map[uint32]int32{}
	for i := int32(0); len(names) < 2500; i++ {
		name := "c" + strconv.Itoa(int(i))
		hash := zset.HashName([]byte(name))
		if other, clash := seen[hash]; clash {
			names = append(names, name, "c"+strconv.Itoa(int(other)))
		}
		seen[hash] = i
	}
	return names
})
