package geo

import (
	"math"
	"slices"
)

// Replicas must agree on every distance, and the last bit of package math's results depends on the processor. So these sum series,
// in which a conversion to float64 keeps a product from being fused with a sum. They give up a few last bits, to be quick enough for each member of a search.

var sineTerms, arcsineTerms = terms(11, func(float64) float64 { return -1 }), terms(24, func(n float64) float64 { return n * n })

// terms returns the factors of the odd powers. Each has the last one's, times what numerator gives for that power, n, over (n+1)(n+2).
func terms(count int, numerator func(n float64) float64) []float64 {
	factors := []float64{1}
	for n := 1; len(factors) < count; n += 2 {
		factors = append(factors, factors[n/2]*numerator(float64(n))/float64((n+1)*(n+2)))
	}
	return factors
}

func sumOddPowers(factors []float64, x float64) (sum float64) {
	const smallAngle, enoughTerms = 0.01, 4
	if math.Abs(x) < smallAngle {
		factors = factors[:enoughTerms]
	}
	square := x * x
	for _, factor := range slices.Backward(factors) {
		sum = factor + float64(sum*square)
	}
	return sum * x
}

// sine takes up to 180 degrees either way, and drops the sign.
func sine(degrees float64) float64 {
	degrees = math.Abs(degrees)
	return sumOddPowers(sineTerms, min(degrees, 180-degrees)*radiansPerDegree)
}

// cosine takes up to 90.
func cosine(degrees float64) float64 { return sine(90 - math.Abs(degrees)) }

// arcsine returns radians, and takes anything above 1 for 1.
func arcsine(x float64) float64 {
	if x > 0.5 {
		return math.Pi/2 - float64(2*arcsine(math.Sqrt(max(1-x, 0)/2)))
	}
	return sumOddPowers(arcsineTerms, x)
}
