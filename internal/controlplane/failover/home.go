package failover

import (
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The home is a list of zones in the map. The steward orders each target by it (placement/home.go).

// A HomeOrder names the zones in which primaries are to stay. No zones means anywhere.
type HomeOrder struct {
	Zones []string `cbor:",omitempty"`
}

// ErrHomeNeedsLevel refuses a home during an upgrade.
var ErrHomeNeedsLevel = errors.New("a home needs feature level 6; finish the upgrade first")

func (e *edit) setHome(order *HomeOrder) error {
	zones := slices.Compact(slices.Sorted(slices.Values(order.Zones)))
	if err := e.checkHome(zones); err != nil {
		return err
	}
	if !slices.Equal(zones, e.Map.Home) {
		e.changeMap().Home = zones
	}
	return nil
}

func (s *State) checkHome(zones []string) error {
	switch {
	case !s.Map.Created():
		return errors.New("a home can be set only after `tallow init`")
	case s.Map.Level < clustermap.Level6:
		return ErrHomeNeedsLevel
	}
	var known []string
	for _, node := range s.Map.Nodes {
		if !node.Removed && node.Zone != "" {
			known = append(known, node.Zone)
		}
	}
	slices.Sort(known)
	known = slices.Compact(known)
	for _, zone := range zones {
		if len(known) == 0 {
			return errors.New("no node has a --zone")
		} else if !slices.Contains(known, zone) {
			return fmt.Errorf("no node is in zone %q; the zones are %q", zone, known)
		}
	}
	homeless := 0
	for _, goal := range s.Goals {
		homeless += demerit(!slices.ContainsFunc(goal.Target, func(node clustermap.NodeID) bool { return !clustermap.IsAway(zones, s.Map.Node(node)) }))
	}
	if homeless > 0 {
		return fmt.Errorf("%d of %d partitions have no replica in %q, and a home moves no data; name more zones, or add nodes there", homeless, len(s.Goals), zones)
	}
	return nil
}

// standsInForHome reports whether a leader that is away has a partition only until its preferred node, at home, can take it.
func (d *Director) standsInForHome(leader, preferred clustermap.NodeID) bool {
	return d.state.Map.IsAway(leader) && !d.state.Map.IsAway(preferred) && !d.standings[preferred-1].givenUp()
}
