// Package geo turns places into the scores of a sorted set, as Valkey does, and areas into ranges of those.
package geo

import "math"

const (
	// MostLongitude and MostLatitude bound the map, in degrees.
	MostLongitude, MostLatitude = 180, 85.05112878
	// A score interleaves so many bits of each coordinate.
	axisBits = 26
	// earthRadius is in metres.
	earthRadius      = 6372797.560856
	radiansPerDegree = math.Pi / 180
)

// Point is a place, in degrees.
type Point struct{ Longitude, Latitude float64 }

// OnMap reports whether the point has a score.
func (p Point) OnMap() bool {
	return math.Abs(p.Longitude) <= MostLongitude && math.Abs(p.Latitude) <= MostLatitude
}

// cellOf numbers the places of an axis. The axis's very end has a cell of its own.
func cellOf(degrees, most float64) uint64 {
	return uint64((min(max(degrees, -most), most) + most) / (2 * most) * (1 << axisBits))
}

func middleOf(cell uint64, most float64) float64 {
	edge := func(cell uint64) float64 { return float64(float64(cell)/(1<<axisBits)*(2*most)) - most }
	return min((edge(cell)+edge(cell+1))/2, most)
}

var spreadMasks = [...]uint64{0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f, 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0xffffffff}

// toEvenBits moves each bit to twice its position.
func toEvenBits(bits uint64) uint64 {
	for i := len(spreadMasks) - 2; i >= 0; i-- {
		bits = (bits | bits<<(1<<i)) & spreadMasks[i]
	}
	return bits
}

func fromEvenBits(bits uint64) uint64 {
	bits &= spreadMasks[0]
	for i, mask := range spreadMasks[1:] {
		bits = (bits | bits>>(1<<i)) & mask
	}
	return bits
}

func interleave(column, row uint64) uint64 { return toEvenBits(column)<<1 | toEvenBits(row) }

// Score keeps the point to within a metre.
func (p Point) Score() float64 {
	return float64(interleave(cellOf(p.Longitude, MostLongitude), cellOf(p.Latitude, MostLatitude)))
}

// At returns the point of any score.
func At(score float64) Point {
	bits := uint64(min(max(score, 0), 1<<62)) // processors differ on what lies beyond an integer's range
	return Point{middleOf(fromEvenBits(bits>>1), MostLongitude), middleOf(fromEvenBits(bits), MostLatitude)}
}

// AppendHash appends the standard geohash, whose map reaches the poles. Its eleventh digit is always 0.
func (p Point) AppendHash(dst []byte) []byte {
	const digits, digitBits = "0123456789bcdefghjkmnpqrstuvwxyz", 5
	bits := interleave(cellOf(p.Longitude, MostLongitude), cellOf(p.Latitude, 90))
	for shift := 2*axisBits - digitBits; shift >= 0; shift -= digitBits {
		dst = append(dst, digits[bits>>shift%(1<<digitBits)])
	}
	return append(dst, '0')
}

// DistanceTo is in metres, along a sphere.
func (p Point) DistanceTo(q Point) float64 {
	north, east := sine((q.Latitude-p.Latitude)/2), sine((q.Longitude-p.Longitude)/2)
	haversine := float64(north*north) + float64(cosine(p.Latitude)*cosine(q.Latitude)*east*east)
	return 2 * earthRadius * arcsine(math.Sqrt(haversine))
}
