package placement

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has what the planner knows of capacity. Memory decides a node's share of the bytes, and
// cores its share of the primaries.

const (
	// A node's share of the bytes follows its memory, from leastShare to mostShare of the mean.
	leastShare = 0.4
	mostShare  = 2.0
	// coresPerNode is about what one node can put to use.
	coresPerNode = 2
	// With ampleCores to spare, a hot partition gains nothing from more.
	ampleCores = 3.0
)

// host is a machine: the nodes that share some cores.
type host struct {
	index      int // in layout.hosts
	nodes      []*holder
	neighbours peerings[*host]
	// owedNeighbours is how many it may be given whatever the bound on pairs.
	owedNeighbours int
	// cores is zero if it is not known.
	cores int
	// load is in the unit of item.lead: what its nodes lead, and what hot partitions reserve.
	load int64
	// hotPrimaries and hotBackups count the replicas of hot partitions.
	hotPrimaries, hotBackups int
	// freeCores is what other programs leave, and usualCores what as many nodes use elsewhere. Neither depends on where hot partitions are.
	freeCores, usualCores float64
	// measured says that all its nodes have reported their use of the cores.
	measured bool
}

func (l *layout) groupMachines() {
	byName := make(map[string]*host)
	var used []float64
	for _, h := range l.holders {
		if byName[h.Machine] == nil {
			byName[h.Machine] = &host{index: len(l.hosts)}
			l.hosts = append(l.hosts, byName[h.Machine])
		}
		h.host = byName[h.Machine]
		h.host.cores = max(h.host.cores, h.Cores)
		if !h.Down && !h.Removed {
			h.host.nodes, used = append(h.host.nodes, h), append(used, h.CPU.Used)
		}
	}
	slices.Sort(used)
	for _, m := range byName {
		if len(m.nodes) > 0 {
			m.measured = !slices.ContainsFunc(m.nodes, func(h *holder) bool { return h.CPU.Used == 0 })
			m.freeCores, m.usualCores = m.coresLeftByOthers(), float64(len(m.nodes))*used[len(used)/2]
		}
	}
}

func (m *host) coresLeftByOthers() float64 {
	var idle, used float64
	for _, h := range m.nodes {
		idle, used = max(idle, h.CPU.Idle), used+h.CPU.Used+h.CPU.Spun
	}
	return min(idle+used, float64(m.cores))
}

// room returns the cores that are left for one more hot replica, if the machine's usual load grows by the given part.
func (m *host) room(growth float64) float64 {
	return min(m.freeCores-(1+growth)*m.usualCores-float64(m.hotPrimaries)-float64(m.hotBackups)/2, ampleCores)
}

// overlaps returns, for each machine, the part of m's partitions that have a replica there.
func (m *host) overlaps() map[*host]float64 {
	var replicas int64
	for _, h := range m.nodes {
		replicas += h.replicas
	}
	overlap := make(map[*host]float64)
	for _, h := range m.nodes {
		for _, c := range h.copysets {
			for _, member := range c.members {
				overlap[member.host] += float64(len(c.items)) / float64(replicas)
			}
		}
	}
	return overlap
}

func (m *host) hasHotReplica() bool { return m.hotPrimaries+m.hotBackups > 0 }

// contention is how much a node feels its machine's load, against its own.
func (m *host) contention() float64 {
	if m.cores == 0 {
		return 0
	}
	return coresPerNode / float64(m.cores)
}

// pressure is the load that a request meets at h: on the node's one thread, and on the cores that it shares.
func (h *holder) pressure() float64 {
	return float64(h.lead+h.reserved) + float64(h.host.load)*h.host.contention()
}

// easedBy reports whether passing so much load from h to another node brings their pressures closer.
// Each such step lowers a sum of squares, so a search made of them ends. A step that only
// swaps the two pressures gains nothing, and the margin keeps rounding from saying otherwise.
func (h *holder) easedBy(lead int64, to *holder) bool {
	const margin = 1e-9
	return float64(lead)*(1+(h.host.contention()+to.host.contention())/2) < h.pressure()*(1-margin)-to.pressure()
}

func (l *layout) meanPressure() (mean float64) {
	for _, h := range l.usable {
		mean += h.pressure() / float64(len(l.usable))
	}
	return mean
}

// weighByMemory gives each usable node a handicap, so that equal weights mean shares in proportion to memory.
func (l *layout) weighByMemory() {
	var memory, shares float64
	for _, h := range l.usable {
		memory += float64(h.Memory) / float64(len(l.usable))
	}
	if memory == 0 {
		return
	}
	share := func(h *holder) float64 { return min(max(float64(h.Memory)/memory, leastShare), mostShare) }
	for _, h := range l.usable {
		shares += share(h) / float64(len(l.usable))
	}
	for _, h := range l.usable {
		h.weight += int64(float64(l.meanWeight) * (1 - share(h)/shares))
	}
}

// DifferInMemory reports whether some nodes are enough larger than others to be given more.
func DifferInMemory(nodes []*clustermap.Node) bool {
	return slices.ContainsFunc(nodes, func(n *clustermap.Node) bool {
		return larger(n.Memory, nodes[0].Memory) || larger(nodes[0].Memory, n.Memory)
	})
}
