package control

import (
	"reflect"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A rebuild starts from the newest map that a node has saved. So a node saves each map before it acts on it, unless the map
// differs only in what this file lists. A new field is therefore saved first until somebody shows that a rebuild can do without.

// MustSaveFirst reports whether a node must have next on its disk before it acts on it.
func MustSaveFirst(saved, next *clustermap.Map, self clustermap.Member) bool {
	if !next.Created() {
		return false
	}
	if saved.Stamp().Era != next.Stamp().Era || !saved.Current(self) || !agreeIn(vitalOfMap)(saved, next) ||
		!slices.EqualFunc(saved.Nodes, next.Nodes, agreeIn(vitalOfNode)) || !slices.EqualFunc(saved.Partitions, next.Partitions, agreeIn(vitalOfPartition)) {
		return true
	}
	// For as long as a saved set names a process that ran on another folder, a rebuild counts this one as empty.
	foreign := func(member clustermap.Member) bool {
		return member.Node == self.Node && member != self && !slices.Contains(next.Node(self.Node).Holds, member.Incarnation)
	}
	return slices.ContainsFunc(next.Partitions, func(p *clustermap.Partition) bool {
		return slices.ContainsFunc(saved.Partitions[p.ID].LastServed(), foreign) && !slices.ContainsFunc(p.LastServed(), foreign)
	})
}

// agreeIn returns a comparison of what vital leaves of two values.
func agreeIn[T any](vital func(T) T) func(a, b *T) bool {
	return func(a, b *T) bool { return a == b || reflect.DeepEqual(vital(*a), vital(*b)) }
}

func vitalOfMap(m clustermap.Map) clustermap.Map {
	m.Version, m.Eras, m.Controllers, m.RollCall = 0, nil, nil, clustermap.RollCall{} // a rebuild makes its own
	m.Nodes, m.Partitions = nil, nil                                                  // compared one by one
	var chosen []*clustermap.HotSlot                                                  // the controllers find the other hot slots, and all edges, again
	for _, hot := range m.Hot {
		if slot := *hot; slot.Manual {
			slot.Edges, slot.Opened = nil, 0
			chosen = append(chosen, &slot)
		}
	}
	m.Hot = chosen
	return m
}

func vitalOfNode(n clustermap.Node) clustermap.Node {
	// Its next offer or registration tells these.
	n.Changed, n.Incarnation, n.Disk, n.Holds, n.Processes, n.Admitted, n.LostDisk = 0, 0, 0, nil, nil, 0, 0
	n.Zone, n.ClientAddr, n.PeerAddr, n.ReadPort, n.Memory, n.Cores, n.Level, n.Build, n.Access = "", "", "", 0, 0, 0, 0, "", clustermap.Access{}
	// The controllers see these for themselves.
	n.Bar, n.Down, n.Stopping, n.Dormant = clustermap.NoBar, false, false, false
	n.Woke = broken.If("R18 nodes need not save that one has woken", 0, n.Woke)
	n.Machine = broken.If("R18 nodes need not save that one has changed machine", "", n.Machine)
	return n
}

// vitalOfPartition leaves little, since a rebuild seals each partition on every node that holds any of it.
func vitalOfPartition(p clustermap.Partition) clustermap.Partition {
	p.Changed, p.Phase, p.Leader, p.Successor, p.Dated = 0, 0, clustermap.Member{}, 0, 0
	p.InSync, p.Former, p.Replicas, p.ExtraQuorum = nil, nil, nil, 0
	p.Epoch, p.Resumed = clustermap.Epoch(p.Epoch.Generation()), clustermap.Position{}
	return p
}
