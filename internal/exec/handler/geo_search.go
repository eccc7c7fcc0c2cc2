package handler

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/data/geo"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	bind(handlers{
		"geosearch":            func(c *run) { searchArea(c, 1) },
		"geosearchstore":       func(c *run) { searchArea(c, 2) },
		"georadius":            searchAroundPoint,
		"georadius_ro":         searchAroundPoint,
		"georadiusbymember":    searchAroundMember,
		"georadiusbymember_ro": searchAroundMember,
	})
}

// A geoSearch is one run of GEOSEARCH or a relative.
type geoSearch struct {
	*run
	places *values.Key
	area   geo.Area
	// from and by are the options that have given the area its centre and its shape.
	from, by string
	corners  int
	unit     float64
	// order is 1 for the nearest first, -1 for the farthest, and 0 for that of the scores.
	order                                   int
	limit                                   int64
	takesAny                                bool
	withDistance, withHash, withCoordinates bool
	// destinationAt is a position among the arguments, or 0.
	destinationAt   int
	storesDistances bool
}

func newGeoSearch(c *run, sourceAt int) *geoSearch {
	places, _ := c.source(sourceAt, values.TypeSortedSet)
	return &geoSearch{run: c, places: places, unit: 1, destinationAt: sourceAt - 1}
}

func searchAroundPoint(c *run) {
	s := newGeoSearch(c, 1)
	s.area.Centre = c.point(2)
	s.parseRadius(4)
	s.searchCircle(6)
}

func searchAroundMember(c *run) {
	s := newGeoSearch(c, 1)
	if s.centreOn(2); exists(s.places) {
		s.parseRadius(3)
	}
	s.searchCircle(5)
}

func (s *geoSearch) searchCircle(optionsAt int) {
	s.parseOptions(optionsAt, func(i int) (taken int) {
		s.storesDistances, s.destinationAt = s.isOption(i, "storedist", 1), i+1
		s.require(s.writes && (s.storesDistances || s.isOption(i, "store", 1)), errSyntax)
		return 1
	})
	s.requirePlainIfStoring("STORE option in GEORADIUS")
	s.search()
}

func searchArea(c *run, sourceAt int) {
	s := newGeoSearch(c, sourceAt)
	s.parseOptions(sourceAt+1, s.parseAreaOption)
	s.requirePlainIfStoring("GEOSEARCHSTORE")
	if s.from == "" {
		c.fail(command.Error("ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for " + c.spec.Name))
	} else if s.by == "" {
		c.fail(command.Error("ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for " + c.spec.Name))
	}
	s.search()
}

// parseOptions leaves those that it does not know to other, which returns how many values one has taken.
func (s *geoSearch) parseOptions(i int, other func(i int) (taken int)) {
	for ; i < len(s.args) && s.ok(); i++ {
		switch {
		case s.is(i, "withdist"):
			s.withDistance = true
		case s.is(i, "withhash"):
			s.withHash = true
		case s.is(i, "withcoord"):
			s.withCoordinates = true
		case s.is(i, "any"):
			s.takesAny = true
		case s.is(i, "asc"):
			s.order = 1
		case s.is(i, "desc"):
			s.order = -1
		case s.isOption(i, "count", 1):
			i++
			s.limit = s.integer(i)
			s.require(s.limit > 0, "ERR COUNT must be > 0")
		default:
			i += other(i)
		}
	}
}

func (s *geoSearch) parseAreaOption(i int) (taken int) {
	// An option may repeat, but not meet a rival.
	chooses := func(slot *string, word string, count int) bool {
		matches := s.isOption(i, word, count) && (*slot == "" || *slot == word)
		if matches {
			*slot, taken = word, count
		}
		return matches
	}
	switch {
	case s.writes && s.is(i, "storedist"):
		s.storesDistances = true
	case chooses(&s.from, "frommember", 1):
		s.centreOn(i + 1)
	case chooses(&s.from, "fromlonlat", 2):
		s.area.Centre = s.point(i + 1)
	case chooses(&s.by, "byradius", 2):
		s.parseRadius(i + 1)
	case chooses(&s.by, "bybox", 3):
		width, height := s.length(i+1, "ERR need numeric width"), s.length(i+2, "ERR need numeric height")
		s.require(width >= 0 && height >= 0, "ERR height or width cannot be negative")
		s.unit = s.metresIn(i + 3)
		s.area.HalfWidth, s.area.HalfHeight, s.area.IsBox = width*s.unit/2, height*s.unit/2, true
	case chooses(&s.by, "bypolygon", 2) && chooses(&s.from, "bypolygon", 2):
		s.parsePolygon(i + 1)
		return 1 + 2*s.corners
	default:
		s.fail(errSyntax)
	}
	return taken
}

func (s *geoSearch) length(i int, notNumber command.Error) float64 {
	length, ok := s.parseScore(s.args[i])
	s.require(ok, notNumber)
	return length
}

func (s *geoSearch) parseRadius(i int) {
	radius := s.length(i, "ERR need numeric radius")
	s.require(radius >= 0, "ERR radius cannot be negative")
	s.unit = s.metresIn(i + 1)
	s.area.HalfWidth, s.area.HalfHeight = radius*s.unit, radius*s.unit
}

func (s *geoSearch) parsePolygon(i int) {
	count, isNumber := parseInteger(s.args[i])
	s.require(isNumber, "ERR invalid number of vertices")
	if !s.require(count >= 3 && count <= int64(len(s.args)-i-1)/2, "ERR GEOSEARCH BYPOLYGON must have at least 3 vertices") || !s.canBuild(int(count)) {
		return
	}
	corners := values.Grow[geo.Point](s.Tx, nil, int(count))
	for s.corners = int(count); len(corners) < s.corners; {
		corners = append(corners, s.point(i+1+2*len(corners)))
	}
	s.Tx.Compute(s.corners, func() { s.area = geo.Polygon(corners) })
}

// centreOn takes the member at position i, unless the key is absent.
func (s *geoSearch) centreOn(i int) {
	if !s.ok() || !exists(s.places) {
		return
	}
	score, present := s.places.SortedSet().Score(s.args[i])
	if s.area.Centre = geo.At(score); !present {
		quoted := command.Quote(s.args[i])
		s.fail(command.Error("ERR member " + quoted[1:len(quoted)-1] + " does not exist"))
	}
}

func (s *geoSearch) details() int {
	return oneIf(s.withDistance) + oneIf(s.withHash) + oneIf(s.withCoordinates)
}

func (s *geoSearch) requirePlainIfStoring(what command.Error) {
	if s.destinationAt != 0 && s.details() > 0 {
		s.fail("ERR " + what + " is not compatible with WITHDIST, WITHHASH and WITHCOORD options")
	}
}

// A geoMatch is a member in the area. Its name is looked up by its rank, if it is among the result.
type geoMatch struct {
	rank     int
	distance float64
}

func (s *geoSearch) search() {
	if !s.require(!s.takesAny || s.limit > 0, "ERR the ANY argument requires COUNT argument") {
		return
	}
	if s.destinationAt == 0 {
		s.reply(s.arrange(s.find()))
	} else if destination, ok := s.key(s.destinationAt, anyType); ok {
		s.store(destination, s.arrange(s.find()))
	}
}

func (s *geoSearch) find() (matches []geoMatch) {
	places := s.places.SortedSet()
	for _, scores := range s.area.Cover() {
		rank := places.CountBelowScore(scores.Start, false)
		for _, score := range places.Range(rank, places.CountBelowScore(scores.Stop, false), false) {
			distance, inside := s.locate(geo.At(score))
			match := geoMatch{rank, distance}
			if rank++; inside && s.canBuild(len(matches)+1) {
				matches = append(values.Grow(s.Tx, matches, 1), match)
			}
			if s.takesAny && int64(len(matches)) == s.limit {
				return matches
			}
		}
	}
	return matches
}

func (s *geoSearch) locate(p geo.Point) (distance float64, inside bool) {
	const cornersPerVisit = 64
	visits := 1 + s.corners/cornersPerVisit
	if s.Tx.Visit(visits); visits > 1 {
		return s.locateSlowly(p, visits)
	}
	return s.area.Locate(p)
}

// locateSlowly is for a polygon with so many corners that one point may take too long for the core.
func (s *geoSearch) locateSlowly(p geo.Point, steps int) (distance float64, inside bool) {
	s.Tx.Compute(steps, func() { distance, inside = s.area.Locate(p) })
	return distance, inside
}

func (s *geoSearch) arrange(matches []geoMatch) []geoMatch {
	if order := cmp.Or(s.order, oneIf(s.limit > 0 && !s.takesAny)); order != 0 {
		s.Tx.Compute(len(matches)/4, func() {
			slices.SortFunc(matches, func(a, b geoMatch) int { return cmp.Or(order*cmp.Compare(a.distance, b.distance), a.rank-b.rank) })
		})
	}
	if s.limit > 0 {
		return matches[:atMost(s.limit, len(matches))]
	}
	return matches
}

// withElement passes on a match's member and score.
func (s *geoSearch) withElement(match geoMatch, use func(values.Element)) {
	s.places.VisitRanks([]int{match.rank}, func(_ int, element values.Element) {
		s.Tx.VisitOne(len(element.Member))
		use(element)
	})
}

func (s *geoSearch) store(destination *values.Key, matches []geoMatch) {
	elements := values.Grow[values.Element](s.Tx, nil, len(matches))
	for _, match := range matches {
		s.withElement(match, func(element values.Element) {
			if s.storesDistances {
				element.Score = match.distance / s.unit
			}
			elements = append(elements, s.detach(element))
		})
	}
	s.replaceWith(destination, values.TypeSortedSet, elements)
}

func (s *geoSearch) reply(matches []geoMatch) {
	s.Array(len(matches))
	for _, match := range matches {
		if s.details() > 0 {
			s.Array(1 + s.details())
		}
		s.withElement(match, func(element values.Element) {
			if s.bulk(element.Member); s.withDistance {
				s.distance(match.distance / s.unit)
			}
			if s.withHash {
				s.number(int64(element.Score))
			}
			if s.withCoordinates {
				s.coordinates(geo.At(element.Score))
			}
		})
	}
}
