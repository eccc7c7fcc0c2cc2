// Package placement decides where partitions should live. Its functions are
// pure: they turn a map into targets, and package failover makes the map follow.
package placement

import (
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Target lists the nodes that should hold a partition, in the order in which
// they should lead it. A Target is never changed in place.
type Target []clustermap.NodeID

// Preferred returns the node that should be the primary.
func (t Target) Preferred() clustermap.NodeID { return t[0] }

// Check refuses a target that names too few nodes, unknown ones, or two on a machine.
func (t Target) Check(m *clustermap.Map) error { return t.CheckAfter(m, nil) }

// CheckAfter is Check for a target that follows old. It lets two of old's nodes go on
// sharing a machine, so that a partition can be mended one replica at a time.
func (t Target) CheckAfter(m *clustermap.Map, old Target) error {
	if len(t) < clustermap.LeastCopies || len(t) > clustermap.MostCopies || len(t) > m.Copies() && m.Level < clustermap.Level4 {
		return fmt.Errorf("a partition needs %d nodes, not %d", m.Copies(), len(t))
	}
	for i, id := range t {
		node := m.Node(id)
		if node == nil || node.Removed {
			return fmt.Errorf("there is no node with ID %d", id)
		}
		for _, other := range t[:i] {
			sharedBefore := other != id && slices.Contains(old, id) && slices.Contains(old, other)
			if m.Node(other).Machine == node.Machine && !sharedBefore {
				return fmt.Errorf("two replicas would share machine %q", node.Machine)
			}
		}
	}
	return nil
}

func (t Target) onMachine(m *clustermap.Map, machine string) bool {
	return slices.ContainsFunc(t, func(id clustermap.NodeID) bool { return m.Node(id).Machine == machine })
}

// LedBy returns t with node as its preferred primary. A newcomer takes the place
// of the replica on its machine, or else of one that is down, or else of the one
// in its zone, or else of the preferred primary.
func (t Target) LedBy(m *clustermap.Map, node *clustermap.Node) Target {
	displaced := 0
	for _, matches := range []func(*clustermap.Node) bool{
		func(other *clustermap.Node) bool { return other.ID == node.ID },
		func(other *clustermap.Node) bool { return other.Machine == node.Machine },
		func(other *clustermap.Node) bool { return other.Down },
		func(other *clustermap.Node) bool { return other.Zone == node.Zone },
	} {
		if i := slices.IndexFunc(t, func(id clustermap.NodeID) bool { return matches(m.Node(id)) }); i >= 0 {
			displaced = i
			break
		}
	}
	return slices.Concat(Target{node.ID}, t[:displaced], t[displaced+1:])
}

// ErrNoRoom means that no working node is on a machine that a partition doesn't use already.
var ErrNoRoom = errors.New("no working node on another machine can take a replica")

// Replace returns t without one of the nodes missing, and with one of the candidates at its end.
// It prefers the widest spread over zones, then the node with the least load. load counts
// replicas by node, and is updated.
func (t Target) Replace(m *clustermap.Map, missing []clustermap.NodeID, candidates []*clustermap.Node, load map[clustermap.NodeID]int) (Target, error) {
	var best Target
	var bestCost []int
	for _, lost := range missing {
		kept := Target(t.Newcomers(Target{lost}))
		for _, node := range candidates {
			if node.ID == lost || kept.onMachine(m, node.Machine) {
				continue
			}
			next := slices.Concat(kept, Target{node.ID})
			cost := []int{-next.Spread(m), load[node.ID]}
			if best == nil || slices.Compare(cost, bestCost) < 0 {
				best, bestCost = next, cost
			}
		}
	}
	if best == nil {
		return nil, ErrNoRoom
	}
	load[t.Newcomers(best)[0]]--
	load[best[len(best)-1]]++
	return best, nil
}

// Usable reports whether node may be given new replicas.
func Usable(node *clustermap.Node) bool {
	return !node.Down && !node.Stopping && !node.Draining && !node.Removed
}

// Load counts the replicas that targets give to each node.
func Load(targets []Target) map[clustermap.NodeID]int {
	load := make(map[clustermap.NodeID]int)
	for _, target := range targets {
		for _, id := range target {
			load[id]++
		}
	}
	return load
}

// Newcomers returns the nodes of t that old lacks.
func (t Target) Newcomers(old Target) []clustermap.NodeID {
	return slices.DeleteFunc(slices.Clone(t), func(id clustermap.NodeID) bool { return slices.Contains(old, id) })
}
