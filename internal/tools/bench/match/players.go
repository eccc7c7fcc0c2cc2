package match

import (
	"math"
	"math/rand/v2"
	"slices"

	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// A popularity has, for each player, the weight of that one and all before.
type popularity []float64

// newPopularity follows Zipf's law, with the exponent that puts the first player in some percent of all matches.
func newPopularity(players int, percent float64) popularity {
	sums, wanted := make(popularity, players), 1-math.Pow(1-percent/100, 1.0/playersInMatch)
	for low, high := 0.0, 4.0; high-low > 0.001; {
		exponent, sum := (low+high)/2, 0.0
		for i := range sums {
			sum += math.Pow(float64(i+1), -exponent)
			sums[i] = sum
		}
		if 1/sum < wanted {
			low = exponent
		} else {
			high = exponent
		}
	}
	return sums
}

// draw fills a list with different players.
func (p popularity) draw(players []workload.ID) {
	for filled := 0; filled < len(players); {
		drawn, _ := slices.BinarySearch(p, rand.Float64()*p[len(p)-1])
		if players[filled] = workload.ID(drawn); !slices.Contains(players[:filled], players[filled]) {
			filled++
		}
	}
}
