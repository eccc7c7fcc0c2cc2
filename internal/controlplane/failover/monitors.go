package failover

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Complaints about a link would end when its nodes cease to share a partition, and only giving them one again
// would show whether it is mended. So its ends are told to go on monitoring each other, which moves no data.

// reviewMonitors leaves out short outages, such as the one that two nodes report when they stop monitoring at different moments.
func (d *Director) reviewMonitors() {
	d.monitors = make(map[clustermap.Member][]clustermap.Member)
	for l, o := range d.outages {
		if d.lasting(o) {
			d.monitors[l[0]], d.monitors[l[1]] = append(d.monitors[l[0]], l[1]), append(d.monitors[l[1]], l[0])
		}
	}
	for _, members := range d.monitors {
		slices.SortFunc(members, func(a, b clustermap.Member) int { return cmp.Compare(a.Node, b.Node) })
	}
}

// MonitoredBy returns the nodes that member should keep as peers. The result may be handed out.
func (d *Director) MonitoredBy(member clustermap.Member) []clustermap.Member {
	return d.monitors[member]
}

// mayInherit reports whether a new leader has found an outage at an empty node that the last one had it monitor.
// That has had its grace period, and another would only fill the node in order to empty it again.
func (d *Director) mayInherit(l link) bool {
	return d.now.Sub(d.since) < 2*d.Policy.Settle && slices.ContainsFunc(l[:], func(end clustermap.Member) bool {
		return d.nodes[end.Node-1].monitoring && replicasOn(d.state.Map, end.Node) == 0
	})
}
