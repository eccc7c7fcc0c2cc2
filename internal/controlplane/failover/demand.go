package failover

import (
	"maps"
	"math"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file decides how many edges a slot has where no operator has said. journal/edges.md has the figures.

const (
	// These leave room for a peak of twice as much. More than mostUsefulCores add no requests for one slot.
	opsPerCore, mostUsefulCores = 15_000, 8
	// A slot with fewer than leastExchanges brings under a fifth of the packets that a small machine is comfortable with.
	leastExchanges = 4_000
	// Fewer than leastEdges would take no more clients than the primary and its backups can, and would add a hop.
	leastEdges = 3
	// leastIdle is the cores that a node must have to spare.
	leastIdle = 0.5
)

func comfortableOps(node *clustermap.Node) int64 {
	return opsPerCore * int64(min(max(node.Cores, 1), mostUsefulCores))
}

// slotLoads adds up what the nodes have reported.
func (d *Director) slotLoads() map[clustermap.Slot]control.SlotUsage {
	loads := map[clustermap.Slot]control.SlotUsage{}
	for i, w := range d.nodes {
		if w.usage == nil || d.silent(clustermap.NodeID(i+1)) {
			continue
		}
		for _, usage := range w.usage.Slots {
			sum := loads[usage.Slot]
			sum.Reads, sum.Exchanges = sum.Reads+usage.Reads, sum.Exchanges+usage.Exchanges
			if usage.OpsPerSecond > sum.OpsPerSecond {
				sum.Key = usage.Key
			}
			sum.OpsPerSecond += usage.OpsPerSecond
			loads[usage.Slot] = sum
		}
	}
	return loads
}

// watchSlots returns, in order, the slots that are hot or may have to become so, and forgets the others.
func (d *Director) watchSlots(loads map[clustermap.Slot]control.SlotUsage) (slots []clustermap.Slot) {
	m := d.state.Map
	for _, hot := range m.Hot {
		slots = append(slots, hot.Slot)
	}
	for slot, load := range loads {
		if slot < clustermap.SlotCount && load.OpsPerSecond > leastExchanges && m.HotSlot(slot) == nil && checkRoomForHot(m, slot) == nil {
			slots = append(slots, slot)
		}
	}
	maps.DeleteFunc(d.slots, func(slot clustermap.Slot, _ *slotWatch) bool { return !slices.Contains(slots, slot) })
	for _, slot := range slots {
		if d.slots[slot] == nil {
			d.slots[slot] = new(slotWatch)
		}
	}
	slices.Sort(slots)
	return slots
}

// wouldHelp reports whether a node would bring a machine with CPU to spare, which has no part in the slot yet.
// It needs no memory for that: an edge without room for a copy still takes its clients' packets.
func (p *edgePlan) wouldHelp(node *clustermap.Node) bool {
	m := p.state.Map
	besideEdge := slices.ContainsFunc(p.edges, func(edge clustermap.Edge) bool { return m.Node(edge.Node).Machine == node.Machine })
	hasCPU := !node.Bar.IsLimp() && p.nodes[node.ID-1].cpu.Idle >= leastIdle
	return !besideEdge && !p.besideReplica(node) && hasCPU
}

// callsForEdges reports whether a slot's clients take too much of its primary's CPU or packets. Edges take its
// reads and its packets, so writes in deep pipelines, such as those that fill a board, don't count.
func (p *edgePlan) callsForEdges(load control.SlotUsage) bool {
	primary := p.state.Map.Node(p.partition.Primary().Node)
	spared := max(load.Reads, load.Exchanges)
	if p.hot.Wanted > 0 { // half will do, so that edges don't come and go. They have relieved the machine, so that says nothing
		return spared > comfortableOps(primary)/2 || load.Exchanges > leastExchanges/2
	}
	return spared > comfortableOps(primary) || load.Exchanges > leastExchanges && p.isShortOfPackets(primary)
}

func (d *Director) isShortOfPackets(node *clustermap.Node) bool {
	usage := d.nodes[node.ID-1].usage
	return usage != nil && usage.Packets > clustermap.ComfortablePackets(node.Cores)
}

// edgesFor returns how many edges some load calls for, with one to spare, as far as the cluster has machines for them.
func (p *edgePlan) edgesFor(load control.SlotUsage) int {
	if !p.callsForEdges(load) {
		return 0
	}
	nodes := p.candidates()
	for _, edge := range p.edges {
		if node := p.state.Map.Node(edge.Node); edge.Stage != clustermap.EdgeClosing && !p.besideReplica(node) {
			nodes = append(nodes, node)
		}
	}
	machines, need := map[string]bool{}, 0.0
	for _, node := range nodes { // clients are spread evenly, so the weakest sets the number
		machines[node.Machine] = true
		need = max(need, float64(load.OpsPerSecond)/float64(comfortableOps(node)), float64(load.Exchanges)*clustermap.PacketsOfExchange/float64(clustermap.ComfortablePackets(node.Cores)))
	}
	if len(machines) < leastEdges {
		return min(len(machines), p.hot.Wanted)
	}
	return min(max(int(math.Ceil(need))+1, leastEdges), len(machines), clustermap.MostEdges)
}

// A demand follows the number of edges that a slot's load calls for. It rises within seconds, and falls only after long.
type demand struct {
	// The need has been above what is wanted since aboveSince, or below it since belowSince, and in that time at most peak.
	aboveSince, belowSince time.Time
	peak                   int
}

// follow returns how many edges are wanted from now on.
func (d *demand) follow(now time.Time, wanted, need int, keepFor time.Duration) int {
	switch {
	case need == wanted:
		*d = demand{}
	case need > wanted && d.aboveSince.IsZero():
		*d = demand{aboveSince: now}
	case need > wanted && now.Sub(d.aboveSince) >= steadyAfter:
		*d = demand{}
		return need
	case need < wanted && d.belowSince.IsZero():
		*d = demand{belowSince: now, peak: need}
	case need < wanted:
		if d.peak = max(d.peak, need); now.Sub(d.belowSince) >= keepFor {
			wanted, *d = d.peak, demand{}
		}
	}
	return wanted
}
