package main

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestEveryCaseIsAValidCommand(t *testing.T) {
	cases := allCases()
	for _, bulk := range bulkCases {
		cases = append(cases, timedCase{data: bulk.data, commands: bulk.command + " " + bulk.each})
	}
	for _, timed := range cases {
		for _, template := range timed.templates() {
			var args [][]byte
			for _, word := range timed.data.expand(template, 1, 0) {
				args = append(args, []byte(word.(string)))
			}
			_, err := command.Parse(args)
			if spansSlots := strings.HasPrefix(fmt.Sprint(err), "CROSSSLOT"); spansSlots != (timed.family == acrossSlots) || err != nil && !spansSlots {
				t.Errorf("%v: %v", timed, err)
			}
		}
	}
}

// The command checks every rank that it reads, before and after it kills the primary.
func TestPositions(t *testing.T) {
	s := setting{Tallow: testcluster.Binary(t), Port: testcluster.Ports(t, 20), Dir: t.TempDir()}
	if err := (positionsCommand{Members: 10_000, Rounds: 3}).Run(t.Context(), s); err != nil {
		t.Fatal(err)
	}
}

func TestSummary(t *testing.T) {
	measured := func(family, commands string, rates ...float64) row {
		r := row{timed: timedCase{family: family, data: smallStrings, commands: commands}}
		for _, rate := range rates {
			r.figures = append(r.figures, figure{perSecond: rate})
		}
		return r
	}
	got := summary([]row{
		measured("strings", "GET $key", 100, 100, 90, 80, 70, 60),
		measured("bits", "BITCOUNT $key", 10, 10, 20, 20, 20, 20),
		measured("strings", "SET $key $value", 100, 20, 30, 20, 10, 40),
	})
	const want = `
| strings | 2 | 0.60 | 0.50 | 0.40 | 0.50 | 1.20 | 0.10: SET, 100 B |
| bits | 1 | 2.00 | 2.00 | 2.00 | 2.00 | 2.00 | 2.00: BITCOUNT, 100 B |
| all | 3 | 0.90 | 0.80 | 0.70 | 0.60 | 1.50 | 0.10: SET, 100 B |
`
	if !strings.HasSuffix(got, want) {
		t.Errorf("got\n%s\nwant it to end with%s", got, want)
	}
}
