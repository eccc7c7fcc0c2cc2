package hyperloglog

import (
	"encoding/binary"
	"math"
)

// This is the estimator of Ertl's "New cardinality estimation algorithms for HyperLogLog sketches" (2017).
// Replicas must agree, and a conversion to float64 keeps the compiler from fusing a product with a sum.

// A histogram counts the registers that have each value.
type histogram [registerMask + 1]uint16

// Count estimates how many distinct elements have been added.
func (s *Sketch) Count() int64 {
	if stored := int64(binary.LittleEndian.Uint64(s.Bytes[countAt:])); stored >= 0 {
		return stored
	}
	const m, alpha = registerCount, 1 / (2 * math.Ln2)
	counts := s.histogram()
	sum := float64(m * tau(1-float64(counts[rankBits+1])/m))
	for value := rankBits; value > 0; value-- {
		sum = float64((sum + float64(counts[value])) / 2)
	}
	sum += float64(m * sigma(float64(counts[0])/m))
	if estimate := math.Round(alpha * m * m / sum); estimate < math.MaxInt64 {
		return int64(estimate)
	}
	return math.MaxInt64
}

func (s *Sketch) histogram() (counts histogram) {
	if !s.IsDense() {
		counts[0] = registerCount
		s.eachSparse(func(_ int, value uint8) { counts[0], counts[value] = counts[0]-1, counts[value]+1 })
		return counts
	}
	var parts [groupRegisters / 2]histogram // so that neighbours, which are often equal, need not wait for one counter
	for rest := s.Bytes[headerBytes:]; len(rest) >= groupBytes; rest = rest[groupBytes:] {
		group := readGroup(rest)
		parts[0][group&registerMask]++
		parts[1][group>>6&registerMask]++
		parts[2][group>>12&registerMask]++
		parts[3][group>>18&registerMask]++
		parts[0][group>>24&registerMask]++
		parts[1][group>>30&registerMask]++
		parts[2][group>>36&registerMask]++
		parts[3][group>>42&registerMask]++
	}
	for value := range counts {
		counts[value] = parts[0][value] + parts[1][value] + parts[2][value] + parts[3][value]
	}
	return counts
}

// sigma corrects for the share x of registers that are zero.
func sigma(x float64) float64 {
	if x == 1 {
		return math.Inf(1)
	}
	sum, last := x, -1.0
	for weight := 1.0; sum != last; weight *= 2 {
		x *= x
		sum, last = sum+float64(x*weight), sum
	}
	return sum
}

// tau corrects for the share 1-x of registers that are full.
func tau(x float64) float64 {
	if x == 0 {
		return 0
	}
	sum, last := 1-x, -1.0
	for weight := 0.5; sum != last; weight /= 2 {
		x = math.Sqrt(x)
		sum, last = sum-float64((1-x)*(1-x)*weight), sum
	}
	return sum / 3
}
