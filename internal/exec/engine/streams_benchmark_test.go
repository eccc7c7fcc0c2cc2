package engine_test

import (
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
)

// BenchmarkStream times each stage in the life of 100,000 entries, which are in memory.
func BenchmarkStream(b *testing.B) {
	const length = 100_000
	n := newNode(b, engine.Options{Store: records.Options{Memory: 1 << 30}})
	id := func(i int) []string { return words(strconv.Itoa(i + 1)) }
	stages := []struct {
		name string
		run  func()
	}{
		{"load", func() {
			n.do("DEL s")
			n.do("XLOAD s GROUP g 0 0")
			n.fill("XLOAD", "s", length, func(i int) []string { return words("ENTRY", id(i)[0], "1", "f", strings.Repeat("v", 40)) })
		}},
		{"deliver", func() {
			for range length / 1000 {
				n.do("XREADGROUP GROUP g c COUNT 1000 STREAMS s >")
			}
		}},
		{"acknowledge", func() {
			for first := 0; first < length; first += 1000 {
				args := words("XACK", "s", "g")
				for i := range 1000 {
					args = append(args, id(first+i)...)
				}
				n.call(args...)
			}
		}},
		{"trim", func() { n.do("XTRIM s MAXLEN 1") }},
	}
	for _, timed := range stages {
		b.Run(timed.name, func(b *testing.B) {
			for range b.N {
				for _, stage := range stages {
					if b.StopTimer(); stage.name == timed.name {
						b.StartTimer()
					}
					stage.run()
				}
			}
		})
	}
}
