package failover

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

func (s *script) nameZones(zoneOf func(clustermap.NodeID) string) {
	for _, node := range s.state.Map.Nodes {
		node.Zone = zoneOf(node.ID)
	}
}

func (s *script) orderHome(zones ...string) error {
	return s.apply(&Command{Order: &Order{Home: &HomeOrder{Zones: zones}}}).OrderErr
}

func TestAHomeThatCannotBeKeptIsRefused(t *testing.T) {
	s := newScript(t)
	s.nameZones(func(node clustermap.NodeID) string { return string(rune('a' + node - 1)) })
	s.state.Map.Level = clustermap.Level5
	if err := s.orderHome("a"); !errors.Is(err, ErrHomeNeedsLevel) {
		t.Errorf("at level 5: %v", err)
	}
	s.apply(&Command{Level: clustermap.Level6})
	for zone, want := range map[string]string{"x": `no node is in zone "x"; the zones are ["a" "b" "c" "d"]`, "d": "2 of 2 partitions have no replica"} {
		if err := s.orderHome(zone); err == nil || !strings.Contains(err.Error(), want) || s.state.Map.Home != nil {
			t.Errorf("home %s: %v; want %s", zone, err, want)
		}
	}
	if err := s.orderHome("d", "b", "d"); err != nil || !slices.Equal(s.state.Map.Home, []string{"b", "d"}) {
		t.Errorf("the home is %q: %v", s.state.Map.Home, err)
	}
	if err := s.orderHome(); err != nil || s.state.Map.Home != nil {
		t.Errorf("the home is %q: %v", s.state.Map.Home, err)
	}
}

func TestEdgesGoHome(t *testing.T) {
	e := newEvent(t, 12)
	e.orderEdges(3)
	first := e.open()
	e.nameZones(func(node clustermap.NodeID) string {
		if slices.Contains(first, node) {
			return "away"
		}
		return "home"
	})
	if err := e.orderHome("home"); err != nil {
		t.Fatal(err)
	}
	e.run(10 * time.Second)
	e.expectEdges(3, 3)
	if slices.ContainsFunc(e.open(), e.state.Map.IsAway) {
		t.Errorf("the edges were %v, and are %v", first, e.open())
	}
}

func TestAHotPartitionDoesNotSettleAway(t *testing.T) {
	s := newFleet(t, 3, 16)
	s.apply(&Command{Level: clustermap.Level6})
	s.nameZones(func(node clustermap.NodeID) string { return fmt.Sprint(node) })
	s.director.reviewStandings()
	target := s.state.Goals[0].Target
	s.partition().Leader = s.member(target[1])
	s.director.sizes[0].ops = 100_000
	if len(s.director.settleHot()) != 1 {
		t.Fatal("without a home, it does not settle where a failover has left it")
	}
	if err := s.orderHome(fmt.Sprint(target[0])); err != nil {
		t.Fatal(err)
	}
	if settled := s.director.settleHot(); len(settled) > 0 {
		t.Errorf("it settles: %+v", settled)
	}
}
