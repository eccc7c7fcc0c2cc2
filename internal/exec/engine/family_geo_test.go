package engine_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func init() {
	addCostliest(map[string]string{
		"geoadd":               "{t}board 1 2 new",
		"geopos":               "{t}board NAMES",
		"geohash":              "{t}board NAMES",
		"geodist":              "{t}board a b",
		"geosearch":            "{t}board FROMLONLAT -180 -85 BYBOX 900 900 km DESC WITHDIST WITHCOORD WITHHASH",
		"geosearchstore":       "{t}new {t}board FROMLONLAT 0 0 BYRADIUS 30000 km STOREDIST",
		"georadius":            "{t}board 0 0 30000 km ASC STORE {t}new",
		"georadius_ro":         "{t}board 0 0 30000 km COUNT 1",
		"georadiusbymember":    "{t}board player:000000001 1 m",
		"georadiusbymember_ro": "{t}board player:000000001 1 m",
	})
	degrees := func(most float64) func(*generator) string {
		return func(g *generator) string {
			if g.chance(1) {
				return g.oneOf(words("200", "oops"))
			}
			anywhere := 2*g.Float64() - 1
			return fmt.Sprint(most * []float64{anywhere, 0.3 + anywhere/500, 0.995 + anywhere/200, -0.995 + anywhere/200}[g.IntN(4)])
		}
	}
	length := func(g *generator) string { return g.oneOf(strings.Fields("0 3 30 30 200 200 900 900 2500 -1 oops")) }
	// Other commands' scores all lie at one point, where distances tie.
	key := func(g *generator) string {
		return g.oneOf(strings.Fields("{t}g1 {t}g1 {t}g1 {t}g1 {t}g2 {t}g2 {t}g2 {t}g3"))
	}
	addPlaceholders("geo", map[string]func(*generator) string{
		"key": key, "source": key, "destination": func(*generator) string { return "{t}found" },
		"longitude": degrees(180), "latitude": degrees(85), "radius": length, "width": length, "height": length,
		"unit":    func(g *generator) string { return g.oneOf(words("m", "km", "km", "km", "mi", "mi", "ft", "yd")) },
		"corners": func(*generator) string { return "3" },
	})
}

// asPlaces drops what Valkey leaves undefined in a geo command's reply, and the last digits of its numbers.
func asPlaces(args []string, reply resp.Value) (texts []string) {
	if number, err := strconv.ParseFloat(reply.Text(), 64); err == nil && strings.Contains(reply.Text(), ".") {
		return words(fmt.Sprintf("%v %.12g", reply.Kind, number))
	}
	if len(reply.Elements) == 0 {
		return words(reply.String())
	}
	for _, element := range reply.Elements {
		texts = append(texts, fmt.Sprint(asPlaces(nil, element)))
	}
	switch {
	case hasWord(args, "any"):
		clear(texts)
	case args != nil && !isNamed(args, "geopos", "geohash") && !hasWord(args, "asc", "desc", "count"):
		slices.Sort(texts)
	}
	return texts
}

// settleFound follows a search that has stored arbitrary members, or distances whose last digits may differ.
func (p *pair) settleFound(args []string) {
	if !strings.HasPrefix(args[0], "geo") || !hasWord(args, "any", "storedist") {
		return
	}
	p.both("del", "{t}found")
	if cmd, _ := parse(args); cmd.KeyCount() > 1 && !cmd.Spec.Is(command.ReplacesFirstKey) {
		p.both("del", string(cmd.KeyAt(1)))
	}
}

func TestGeoCommandsMatchValkey(t *testing.T) { compareGroup(t, "geo") }

func TestSearchesOfEveryShapeMatchValkey(t *testing.T) {
	inEveryMode(t, func(p *pair, seed uint64, _ int) {
		g := newGenerator(seed, 1, func(spec *command.Spec) bool { return spec.Group == "geo" })
		fill := func(line string) []string {
			args := strings.Fields(line)
			for i, word := range args {
				if placeholders[groupWord{"geo", word}] != nil {
					args[i] = g.fill(word, nil)
				}
			}
			return args
		}
		for i := range 300 {
			p.both(fill("geoadd {t}g1 longitude latitude " + playerName(i))...)
		}
		for range *stepsFlag / 100 {
			p.step(fill("geosearch {t}g1 fromlonlat longitude latitude byradius radius unit asc withdist"))
			p.step(fill("geosearch {t}g1 fromlonlat longitude latitude bybox width height unit withhash"))
			polygon, west, south := "geosearch {t}g1 desc withdist bypolygon 4", g.IntN(300)-180, g.IntN(60)-60
			for range 4 { // Valkey misses members of one that is much larger
				polygon += fmt.Sprint(" ", west+g.IntN(60), south+g.IntN(60))
			}
			p.step(fill(polygon))
			p.both(fill("geosearchstore {t}found {t}g1 fromlonlat longitude latitude byradius 500 km storedist")...)
			p.step(words("zrange", "{t}found", "20", "400", "byscore"))
		}
	})
}
