package placement

import (
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// A partition weighs its bytes and a little more, so that empty ones are spread too.
	leastWeight = 256
	// A partition is hot above hotOps a second, if that is hotFactor times the mean too.
	hotOps    = 1000
	hotFactor = 8
	// Below quietOps a second in the whole cluster, load is noise and primaries are only counted.
	quietOps = 1000
)

// Hot reports whether a partition is too busy to be moved just for balance. Both figures are operations a second.
func Hot(ops, mean int64) bool { return ops >= max(hotOps, hotFactor*mean) }

// layout is a survey while a plan rearranges it.
type layout struct {
	holders  []*holder // by node ID, from 1
	usable   []*holder // lightest first
	items    []*item
	copysets map[trio]*copyset
	// zones counts those of all nodes, and fullSpread those that every partition should span.
	zones, fullSpread int
	// The weight and the number of replicas that each usable node would have if all were even.
	meanWeight, meanReplicas int64
}

// holder is a node with what it has been given so far.
type holder struct {
	Node
	zone int // a node without one has a number of its own
	host *host
	disk *disk
	// weight is that of its replicas, plus a handicap if it is smaller than the mean.
	weight, replicas int64
	lead             int64 // of the items that it leads
	reserved         int64 // by the hot items that it holds
	hotPrimaries     int
	copysets         []*copyset
	peers            []peering
}

// peering counts the copysets that a holder shares with another.
type peering struct {
	with     *holder
	copysets int
}

// item is a partition with its place so far.
type item struct {
	Partition
	id      clustermap.PartitionID
	holders trio // in the order in which they should lead
	weight  int64
	// lead is the load on its primary, and reserve the room that a hot item keeps at each replica besides.
	lead, reserve int64
	hot, bulky    bool
	cause         Cause
}

type trio [clustermap.LeastCopies]*holder

// copyset is all the partitions that live on the same three nodes.
type copyset struct {
	members trio    // by ID
	items   []*item // by ID
	weight  int64
}

func newLayout(s Survey) *layout {
	l := &layout{copysets: make(map[trio]*copyset)}
	zones := make(map[string]int)
	var usable []*clustermap.Node
	for _, node := range s.Nodes {
		if zones[node.Zone] == 0 || node.Zone == "" {
			l.zones++
			zones[node.Zone] = l.zones
		}
		h := &holder{Node: node, zone: zones[node.Zone]}
		l.holders = append(l.holders, h)
		if h.usable() {
			l.usable, usable = append(l.usable, h), append(usable, node.Node)
		}
	}
	l.fullSpread = FullSpread(usable)
	l.groupMachines()
	var bytes, weight int64
	for _, p := range s.Partitions {
		bytes += p.Bytes
	}
	count := int64(len(s.Partitions))
	for id, p := range s.Partitions {
		it := &item{Partition: p, id: clustermap.PartitionID(id), holders: l.trioOf(p.Target), weight: p.Bytes + max(leastWeight, bytes/count/16)}
		l.items, weight = append(l.items, it), weight+it.weight
	}
	l.weighLoads()
	l.groupDisks()
	l.fillDisksTo(balancedFill)
	for _, it := range l.items {
		l.attach(it)
	}
	nodes := int64(max(len(l.usable), 1))
	l.meanWeight, l.meanReplicas = max(weight*clustermap.LeastCopies/nodes, 1), count*clustermap.LeastCopies/nodes
	l.weighByMemory()
	slices.SortFunc(l.usable, lighter)
	return l
}

func (l *layout) trioOf(target Target) (t trio) {
	for place, node := range target {
		t[place] = l.holders[node-1]
	}
	return t
}

func lighter(a, b *holder) int {
	return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(a.ID, b.ID))
}

// share expresses a weight in fair shares of one node.
func (l *layout) share(weight int64) float64 { return float64(weight) / float64(l.meanWeight) }

// band is the weight of one copyset when every node is in copysetsPerNode of them.
func (l *layout) band() int64 { return l.meanWeight / copysetsPerNode }

func (h *holder) usable() bool { return !h.Lost && !h.Missing && Usable(h.Node.Node) }

func (h *holder) mayLead() bool { return h.usable() && h.Bar == clustermap.NoBar }

func (h *holder) largest() (weight int64) {
	for _, c := range h.copysets {
		for _, it := range c.items {
			weight = max(weight, it.weight)
		}
	}
	return weight
}

func (it *item) target() Target { return Target{it.holders[0].ID, it.holders[1].ID, it.holders[2].ID} }

func (t trio) sorted() trio {
	slices.SortFunc(t[:], func(a, b *holder) int { return cmp.Compare(a.ID, b.ID) })
	return t
}

// without returns the two members other than h.
func (t trio) without(h *holder) [2]*holder {
	i := slices.Index(t[:], h)
	return [2]*holder{t[(i+1)%len(t)], t[(i+2)%len(t)]}
}

func (c *copyset) search(it *item) int {
	i, _ := slices.BinarySearchFunc(c.items, it, func(a, b *item) int { return cmp.Compare(a.id, b.id) })
	return i
}

// attach counts an item where its holders say that it is.
func (l *layout) attach(it *item) {
	members := it.holders.sorted()
	c := l.copysets[members]
	if c == nil {
		c = &copyset{members: members}
		l.copysets[members] = c
		for _, h := range members {
			h.copysets = append(h.copysets, c)
			h.countPeers(members, +1)
		}
	}
	c.items = slices.Insert(c.items, c.search(it), it)
	c.count(it, +1)
}

func (l *layout) detach(it *item) {
	c := l.copysets[it.holders.sorted()]
	i := c.search(it)
	c.items = slices.Delete(c.items, i, i+1)
	if c.count(it, -1); len(c.items) > 0 {
		return
	}
	delete(l.copysets, c.members)
	for _, h := range c.members {
		h.copysets = slices.DeleteFunc(h.copysets, func(other *copyset) bool { return other == c })
		h.countPeers(c.members, -1)
	}
}

func (c *copyset) count(it *item, sign int64) {
	c.weight += sign * it.weight
	it.bear(sign)
	for _, h := range c.members {
		h.weight, h.replicas = h.weight+sign*it.weight, h.replicas+sign
	}
}

func (h *holder) countPeers(members trio, change int) {
	for _, other := range members.without(h) {
		i := slices.IndexFunc(h.peers, func(p peering) bool { return p.with == other })
		if i < 0 {
			i, h.peers = len(h.peers), append(h.peers, peering{with: other})
		}
		if h.peers[i].copysets += change; h.peers[i].copysets == 0 {
			h.peers = slices.Delete(h.peers, i, i+1)
		}
	}
}

// shares returns how many copysets have both h and other.
func (h *holder) shares(other *holder) int {
	for _, p := range h.peers {
		if p.with == other {
			return p.copysets
		}
	}
	return 0
}

// carryOut makes a shift. The newcomer takes over the leaver's place in line, which
// keeps primaries as even as bytes. But a partition that is hot, or has already
// failed over, is left to a replica that has it in memory.
func (l *layout) carryOut(s shift, cause Cause) {
	for _, it := range s.piece {
		next := it.holders
		place := slices.Index(next[:], s.from)
		if it.hot || s.from.Lost || s.from.Down {
			copy(next[place:], next[place+1:])
			place = len(next) - 1
		}
		next[place] = s.to
		l.place(it, next, cause)
	}
}

// place gives an item other holders.
func (l *layout) place(it *item, next trio, cause Cause) {
	var changed []*holder
	for _, h := range it.holders {
		if !slices.Contains(next[:], h) {
			changed = append(changed, h)
			h.expect(-it.weight)
		}
	}
	for _, h := range next {
		if !slices.Contains(it.holders[:], h) {
			changed = append(changed, h)
			h.expect(it.weight)
		}
	}
	for _, h := range changed {
		l.unrank(h)
	}
	l.detach(it)
	it.holders, it.cause = next, max(it.cause, cause)
	l.attach(it)
	for _, h := range changed {
		l.rank(h)
	}
}

func (l *layout) unrank(h *holder) {
	if i, found := slices.BinarySearchFunc(l.usable, h, lighter); found {
		l.usable = slices.Delete(l.usable, i, i+1)
	}
}

func (l *layout) rank(h *holder) {
	if i, _ := slices.BinarySearchFunc(l.usable, h, lighter); h.usable() {
		l.usable = slices.Insert(l.usable, i, h)
	}
}
