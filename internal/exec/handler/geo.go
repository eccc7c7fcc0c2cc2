package handler

import (
	"fmt"
	"strconv"

	"lanternfall.example/tallow/internal/data/geo"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	bind(handlers{
		"geoadd":  addPlaces,
		"geodist": distanceBetween,
		"geopos":  func(c *run) { describePlaces(c, c.coordinates, c.NullArray) },
		"geohash": func(c *run) { describePlaces(c, c.geohash, c.null) },
	})
}

// point parses a longitude at position i, and the latitude after it.
func (c *run) point(i int) geo.Point {
	p := geo.Point{Longitude: c.double(i), Latitude: c.double(i + 1)}
	if !p.OnMap() {
		c.fail(command.Error(fmt.Sprintf("ERR invalid longitude,latitude pair %f,%f", p.Longitude, p.Latitude)))
	}
	return p
}

// metresIn parses a unit.
func (c *run) metresIn(i int) float64 {
	switch {
	case c.is(i, "km"):
		return 1000
	case c.is(i, "ft"):
		return 0.3048
	case c.is(i, "mi"):
		return 1609.34
	}
	c.require(c.is(i, "m"), "ERR unsupported unit provided. please use M, KM, FT, MI")
	return 1
}

func (c *run) coordinates(p geo.Point) {
	c.Array(2)
	c.score(p.Longitude)
	c.score(p.Latitude)
}

func (c *run) geohash(p geo.Point) {
	c.scratch = p.AppendHash(c.scratch[:0])
	c.bulk(c.scratch)
}

func (c *run) distance(length float64) {
	c.scratch = strconv.AppendFloat(c.scratch[:0], length, 'f', 4, 64)
	c.bulk(c.scratch)
}

func addPlaces(c *run) {
	options, first := parseScoreFlags(c)
	hasOtherFlags := options.ifGreater || options.ifLess || options.increment || options.ifAbsent && options.ifPresent
	c.require(!hasOtherFlags && first < len(c.args) && (len(c.args)-first)%3 == 0, errSyntax)
	for i := first; i < len(c.args) && c.ok(); i += 3 {
		c.point(i)
	}
	places, ok := c.sortedSet(1)
	counted := 0
	for i := first; i < len(c.args) && ok; i += 3 {
		counted += oneIf(options.put(places, c.args[i+2], c.point(i).Score()))
	}
	c.count(counted)
}

func describePlaces(c *run, describe func(geo.Point), absent func()) {
	places, ok := c.sortedSet(1)
	if !ok {
		return
	}
	c.Array(len(c.args) - 2)
	for _, member := range c.args[2:] {
		c.Tx.Step(1)
		if score, present := places.Score(member); present {
			describe(geo.At(score))
		} else {
			absent()
		}
	}
}

func distanceBetween(c *run) {
	unit := 1.0
	if c.require(len(c.args) <= 5, errSyntax) && len(c.args) == 5 {
		unit = c.metresIn(4)
	}
	places, ok := c.sortedSet(1)
	if !ok {
		return
	}
	from, hasFirst := places.Score(c.args[2])
	if to, hasSecond := places.Score(c.args[3]); hasFirst && hasSecond {
		c.distance(geo.At(from).DistanceTo(geo.At(to)) / unit)
	} else {
		c.null()
	}
}
