package geo

import (
	"cmp"
	"math"
	"slices"
)

// An Area is what a search covers. Lengths are in metres.
type Area struct {
	// Centre is what distances are measured from.
	Centre Point
	// A circle has its radius as both of these.
	HalfWidth, HalfHeight float64
	IsBox                 bool
	corners               []Point
}

// Polygon returns the area within some corners, with edges that are straight on a grid of degrees.
func Polygon(corners []Point) Area {
	var x, y, z float64
	for _, p := range corners {
		reach := cosine(p.Latitude)
		x += math.Copysign(reach*cosine(p.Longitude), 90-math.Abs(p.Longitude))
		y += math.Copysign(reach*sine(p.Longitude), p.Longitude)
		z += math.Copysign(sine(p.Latitude), p.Latitude)
	}
	longitude, reach := polar(x, y)
	latitude, _ := polar(reach, z)
	return Area{Centre: Point{longitude, latitude}, corners: corners}
}

func polar(x, y float64) (degrees, length float64) {
	if length = math.Sqrt(float64(x*x) + float64(y*y)); length == 0 {
		return 0, 0
	}
	degrees = arcsine(min(math.Abs(x), math.Abs(y))/length) / radiansPerDegree
	if math.Abs(y) > math.Abs(x) {
		degrees = 90 - degrees
	}
	if x < 0 {
		degrees = 180 - degrees
	}
	return math.Copysign(degrees, y), length
}

// Locate reports whether a point is in the area, and if so how far from the centre.
func (a *Area) Locate(p Point) (distance float64, inside bool) {
	isCircle := false
	switch {
	case a.corners != nil:
		inside = a.encloses(p)
	case math.Abs(p.Latitude-a.Centre.Latitude)*radiansPerDegree*earthRadius > a.HalfHeight:
	case a.IsBox:
		inside = p.DistanceTo(Point{a.Centre.Longitude, p.Latitude}) <= a.HalfWidth
	default:
		isCircle = true
	}
	if !inside && !isCircle {
		return 0, false
	}
	distance = a.Centre.DistanceTo(p)
	return distance, inside || distance <= a.HalfWidth
}

// encloses counts the edges that pass east of a point.
func (a *Area) encloses(p Point) (odd bool) {
	from := a.corners[len(a.corners)-1]
	for _, to := range a.corners {
		if (from.Latitude > p.Latitude) != (to.Latitude > p.Latitude) {
			crossing := to.Longitude + (from.Longitude-to.Longitude)*(p.Latitude-to.Latitude)/(from.Latitude-to.Latitude)
			odd = odd != (p.Longitude < crossing)
		}
		from = to
	}
	return odd
}

// bounds returns two corners of a rectangle around the area, which may reach beyond the map.
func (a *Area) bounds() (low, high Point) {
	if a.corners != nil {
		low, high = a.corners[0], a.corners[0]
		for _, p := range a.corners {
			low = Point{min(low.Longitude, p.Longitude), min(low.Latitude, p.Latitude)}
			high = Point{max(high.Longitude, p.Longitude), max(high.Latitude, p.Latitude)}
		}
		return low, high
	}
	const rounding = 1e-6
	north := a.HalfHeight/earthRadius/radiansPerDegree + rounding
	narrowest := cosine(min(math.Abs(a.Centre.Latitude)+north, MostLatitude))
	halfAngle := min(a.HalfWidth/earthRadius/radiansPerDegree/2, 90)
	east := 2*arcsine(sine(halfAngle)/narrowest)/radiansPerDegree + rounding
	return Point{a.Centre.Longitude - east, a.Centre.Latitude - north}, Point{a.Centre.Longitude + east, a.Centre.Latitude + north}
}

// Scores are those from Start up to, but not including, Stop.
type Scores struct{ Start, Stop float64 }

// Cover returns a few ascending ranges that hold every point of the area.
func (a *Area) Cover() []Scores {
	low, high := a.bounds()
	var squares []Scores
	for _, turn := range [...]float64{-2 * MostLongitude, 0, 2 * MostLongitude} {
		if west, east := low.Longitude+turn, high.Longitude+turn; west <= MostLongitude && east >= -MostLongitude {
			squares = appendSquares(squares, Point{west, low.Latitude}, Point{east, high.Latitude})
		}
	}
	slices.SortFunc(squares, func(a, b Scores) int { return cmp.Compare(a.Start, b.Start) })
	joined := squares[:1]
	for _, square := range squares[1:] {
		if last := &joined[len(joined)-1]; square.Start <= last.Stop {
			last.Stop = max(last.Stop, square.Stop)
		} else {
			joined = append(joined, square)
		}
	}
	return joined
}

// appendSquares covers a rectangle with aligned squares of cells, each of which has consecutive scores.
func appendSquares(squares []Scores, low, high Point) []Scores {
	const mostAcross = 4
	west, east := cellOf(low.Longitude, MostLongitude), cellOf(high.Longitude, MostLongitude)
	south, north := cellOf(low.Latitude, MostLatitude), cellOf(high.Latitude, MostLatitude)
	cells := uint64(1)
	for ; max(east-west, north-south) >= mostAcross; cells *= 4 {
		west, east, south, north = west/2, east/2, south/2, north/2
	}
	for column := west; column <= east; column++ {
		for row := south; row <= north; row++ {
			start := interleave(column, row) * cells
			// At the map's very edge scores are rounded, and may reach the square's end.
			squares = append(squares, Scores{float64(start), math.Nextafter(float64(start+cells), math.Inf(1))})
		}
	}
	return squares
}
