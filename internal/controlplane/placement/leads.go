package placement

import (
	"cmp"
	"slices"
)

const (
	// Two nodes' pressures are even enough within leadTolerance of the mean. Unasked, the balancer acts only beyond unevenLeads.
	leadTolerance = 0.1
	unevenLeads   = 0.4
	// A machine with a hot replica is cleared if it could be relieved of reliefOps a second. Clearing idle primaries helps nobody.
	reliefOps = 500
	// Hot partitions reserve room beyond their own load, since every wait there is felt by so many. What they push
	// onto other machines for that is at most this part of the other partitions' load. One that is a small part
	// of an average node's load reserves only that part, or the other nodes would become the busiest.
	mostReserved = 0.25
)

// weighLoads gives each item its lead and its reserve.
func (l *layout) weighLoads() {
	var ops, hotOps int64
	count := int64(len(l.items))
	for _, it := range l.items {
		ops += it.OpsPerSecond
	}
	for _, it := range l.items {
		it.hot = Hot(it.OpsPerSecond, ops/count)
		if it.hot {
			hotOps += it.OpsPerSecond
		}
	}
	coldOps := ops - hotOps
	for _, it := range l.items {
		switch {
		case it.hot:
			it.lead = 2 * it.OpsPerSecond * count
			affordable := mostReserved * float64(coldOps) / float64(int64(len(it.holders))*hotOps)
			shareOfANode := float64(it.OpsPerSecond*int64(len(l.usable))) / float64(ops)
			it.reserve = int64(float64(it.lead) * min(1, affordable, shareOfANode))
		case coldOps >= quietOps: // half for the load that it has, and half for the load that it may get
			it.lead = it.OpsPerSecond*count + coldOps
		default:
			it.lead = 2 * quietOps
		}
	}
}

// bear adds an item's load to its holders and their machines, or takes it away.
func (it *item) bear(sign int64) {
	primary := it.holders[0]
	primary.lead += sign * it.lead
	primary.host.load += sign * it.lead
	if !it.hot {
		return
	}
	for _, h := range it.holders {
		h.reserved += sign * it.reserve
		h.host.load += sign * it.reserve
	}
	primary.hotPrimaries += int(sign)
	primary.host.hotPrimaries += int(sign)
	for _, backup := range it.holders[1:] {
		backup.host.hotBackups += int(sign)
	}
}

// passLead puts one of an item's holders first. The old primary is warm, so it comes second.
func (it *item) passLead(to *holder) {
	it.bear(-1)
	it.holders = it.holders.inOrderWithout(to).ledBy(to)
	it.bear(+1)
}

// noteHeirs counts the partitions that a failover has left beside a hot one as led from there, so that they are cleared too.
func (l *layout) noteHeirs() {
	for _, it := range l.items {
		if it.holders[0].mayLead() || it.Pinned || it.hot {
			continue
		}
		for _, h := range it.holders {
			if h.ID == it.Leader && h.mayLead() && h.host.hasHotReplica() {
				it.passLead(h)
			}
		}
	}
}

// spreadLeads passes primaries from the givers to their partitions' other
// replicas. A node's hottest partition stays, so its others are what goes.
func (l *layout) spreadLeads(givers []*holder) {
	tolerance := l.meanPressure() * leadTolerance
	givers = slices.Clone(givers)
	for passed := true; passed; {
		passed = false
		slices.SortFunc(givers, func(a, b *holder) int {
			return cmp.Or(cmp.Compare(b.pressure(), a.pressure()), cmp.Compare(a.ID, b.ID))
		})
		for _, from := range givers {
			passed = from.passLeads(tolerance) || passed
		}
	}
}

// passLeads gives a run of primaries to the least loaded peer that can take one.
func (h *holder) passLeads(tolerance float64) (passed bool) {
	peers := h.peersBelow(tolerance)
	if len(peers) == 0 {
		return false
	}
	movable := h.movableLeads()
	for _, to := range peers {
		// Those that it led before go first, which joins their slot ranges again.
		for place := 1; place < len(groupKey{}); place++ {
			for _, it := range movable {
				if it.holders[0] == h && slices.Index(it.holders, to) == place && it.worthPassing(to) {
					it.passLead(to)
					passed = true
				}
			}
		}
		if passed {
			return true
		}
	}
	return false
}

// peersBelow returns the peers whose pressure is lower by more than gap, lowest first.
func (h *holder) peersBelow(gap float64) (peers []*holder) {
	for _, p := range h.peers {
		if p.with.mayLead() && h.pressure()-p.with.pressure() > gap {
			peers = append(peers, p.with)
		}
	}
	slices.SortStableFunc(peers, func(a, b *holder) int { return cmp.Compare(a.pressure(), b.pressure()) })
	return peers
}

// worthPassing asks for more than a little gain from a hot partition, which feels a handover.
func (it *item) worthPassing(to *holder) bool {
	if it.hot {
		return it.holders[0].easedBy(it.lead*3/2, to)
	}
	return it.holders[0].easedBy(it.lead, to)
}

// movableLeads returns what h leads and could give up, with neighbours together.
func (h *holder) movableLeads() (items []*item) {
	var hottest *item
	for _, c := range h.copysets {
		for _, it := range c.items {
			if it.holders[0] != h {
				continue
			}
			if it.hot && (hottest == nil || !hottest.Pinned && (it.Pinned || it.lead > hottest.lead)) {
				hottest = it
			}
			items = append(items, it)
		}
	}
	return slices.DeleteFunc(items, func(it *item) bool { return it.Pinned || it == hottest })
}

// overloaded returns the nodes that should give up primaries because their machine has a hot replica.
func (l *layout) overloaded() (holders []*holder) {
	gap := unevenLeads * l.meanPressure()
	relief := make(map[*host]int64)
	for _, h := range l.usable {
		if !h.host.hasHotReplica() || len(h.peersBelow(gap)) == 0 {
			continue
		}
		holders = append(holders, h)
		for _, it := range h.movableLeads() {
			relief[h.host] += it.OpsPerSecond
		}
	}
	return slices.DeleteFunc(holders, func(h *holder) bool { return relief[h.host] < reliefOps })
}

// ordinary returns the usable nodes whose machines have no hot replica.
func (l *layout) ordinary() []*holder {
	return slices.DeleteFunc(slices.Clone(l.usable), func(h *holder) bool { return h.host.hasHotReplica() })
}

// leadsUneven reports whether an ordinary node could pass a primary to a peer with far less to do, as when the heat has gone from that.
func (l *layout) leadsUneven() bool {
	gap := unevenLeads * l.meanPressure()
	return slices.ContainsFunc(l.ordinary(), func(h *holder) bool {
		return slices.ContainsFunc(h.peersBelow(gap), func(to *holder) bool {
			return slices.ContainsFunc(h.movableLeads(), func(it *item) bool { return slices.Contains(it.holders, to) && h.easedBy(2*it.lead, to) })
		})
	})
}
