// Command turns divides the seconds of benchmarks between conditions that took turns, and prints each condition's waits.
//
//	turns TURNS RESULT.json...
//
// Each line of TURNS has the Unix millisecond at which a turn began, and its condition.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/tools/bench/measure"
)

// settling is the start of each turn, which is left out.
const settling = 500 * time.Millisecond

type turn struct {
	began     time.Time
	condition string
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: turns TURNS RESULT.json...")
	}
	var turns []turn
	for line := range strings.Lines(string(read(os.Args[1]))) {
		var began int64
		var condition string
		if _, err := fmt.Sscan(line, &began, &condition); err != nil {
			log.Fatal(err)
		}
		turns = append(turns, turn{time.UnixMilli(began), condition})
	}
	for _, path := range os.Args[2:] {
		var result struct{ Figures measure.Figures }
		if err := json.Unmarshal(read(path), &result); err != nil {
			log.Fatal(err)
		}
		seconds, name := divide(&result.Figures, turns), strings.TrimSuffix(filepath.Base(path), ".json")
		for _, condition := range slices.Sorted(maps.Keys(seconds)) {
			report(name+" others "+condition, seconds[condition], func(s *measure.Second) *measure.Histogram { return &s.Others })
			report(name+" updates "+condition, seconds[condition], func(s *measure.Second) *measure.Histogram { return &s.ScoreUpdates })
		}
	}
}

func read(path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	return data
}

// divide keeps the seconds that lie wholly within one settled turn.
func divide(figures *measure.Figures, turns []turn) map[string][]*measure.Second {
	seconds := map[string][]*measure.Second{}
	for i, second := range figures.Timeline[:int(figures.Seconds)] {
		from := figures.Start.Add(time.Duration(i) * time.Second)
		next := slices.IndexFunc(turns, func(t turn) bool { return t.began.Add(settling).After(from) })
		if next > 0 && turns[next].began.After(from.Add(time.Second)) {
			seconds[turns[next-1].condition] = append(seconds[turns[next-1].condition], second)
		}
	}
	return seconds
}

// report gives the median second's p99 too, which one stall of the machine can't move.
func report(title string, seconds []*measure.Second, of func(*measure.Second) *measure.Histogram) {
	var all measure.Histogram
	var p99s []time.Duration
	for _, second := range seconds {
		all.Add(of(second))
		p99s = append(p99s, of(second).Percentile(99))
	}
	if slices.Sort(p99s); all.Count() > 0 {
		fmt.Printf("%-23s %2d s: p50 %v, p99 %v, p99.9 %v; the median second's p99 %v\n",
			title, len(seconds), all.Percentile(50), all.Percentile(99), all.Percentile(99.9), p99s[len(p99s)/2])
	}
}
