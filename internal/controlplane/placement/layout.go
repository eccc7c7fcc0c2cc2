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
	hosts    []*host
	items    []*item
	copysets map[groupKey]*copyset
	copies   int
	// machines counts those with a usable node, and pairs the pairs of them that share a partition.
	machines, pairs, mostPairs int
	// zones counts those of all nodes, and fullSpread is the spread that every partition should have.
	zones, fullSpread int
	// The weight and the number of replicas that each usable node would have if all were even.
	meanWeight, meanReplicas int64
}

// holder is a node with what it has been given so far.
type holder struct {
	Node
	zone int  // a node without one has a number of its own
	away bool // from home
	host *host
	disk *disk
	// weight is that of its replicas, plus a handicap if it is smaller than the mean.
	weight, replicas int64
	lead             int64 // of the items that it leads
	reserved         int64 // by the hot items that it holds
	hotPrimaries     int
	copysets         []*copyset
	peers            peerings[*holder]
	// wantedPeers is how many it may have free of charge.
	wantedPeers int
}

// peerings lists the others with which a node, or a machine, shares copysets.
type peerings[T comparable] []peering[T]

type peering[T comparable] struct {
	with     T
	copysets int
}

func (ps *peerings[T]) count(other T, change int) {
	i := slices.IndexFunc(*ps, func(p peering[T]) bool { return p.with == other })
	if i < 0 {
		i, *ps = len(*ps), append(*ps, peering[T]{with: other})
	}
	if (*ps)[i].copysets += change; (*ps)[i].copysets == 0 {
		*ps = slices.Delete(*ps, i, i+1)
	}
}

// shares returns how many copysets are shared with other.
func (ps peerings[T]) shares(other T) int {
	for _, p := range ps {
		if p.with == other {
			return p.copysets
		}
	}
	return 0
}

// item is a partition with its place so far.
type item struct {
	Partition
	id      clustermap.PartitionID
	holders group // in the order in which they should lead
	weight  int64
	// lead is the load on its primary, and reserve the room that a hot item keeps at each replica besides.
	lead, reserve int64
	hot, bulky    bool
	cause         Cause
}

// copyset is all the partitions that live on the same nodes.
type copyset struct {
	members group   // by ID
	items   []*item // by ID
	weight  int64
}

func newLayout(s Survey) *layout {
	l := &layout{copies: cmp.Or(s.Copies, clustermap.LeastCopies), copysets: make(map[groupKey]*copyset)}
	zones := make(map[string]int)
	var usable []*clustermap.Node
	for _, node := range s.Nodes {
		if zones[node.Zone] == 0 || node.Zone == "" {
			l.zones++
			zones[node.Zone] = l.zones
		}
		h := &holder{Node: node, zone: zones[node.Zone], wantedPeers: copysetsPerNode * (l.copies - 1)}
		l.holders = append(l.holders, h)
		if h.usable() {
			l.usable, usable = append(l.usable, h), append(usable, node.Node)
		}
	}
	l.markAway(s.Home)
	l.fullSpread = FullSpread(usable, l.copies)
	l.groupMachines()
	var bytes, weight int64
	for _, p := range s.Partitions {
		bytes += p.Bytes
	}
	count := int64(len(s.Partitions))
	for id, p := range s.Partitions {
		it := &item{Partition: p, id: clustermap.PartitionID(id), holders: l.groupOf(p.Target), weight: p.Bytes + max(leastWeight, bytes/count/16)}
		l.items, weight = append(l.items, it), weight+it.weight
	}
	l.weighLoads()
	l.groupDisks()
	l.fillDisksTo(balancedFill)
	for _, it := range l.items {
		l.attach(it)
	}
	nodes := int64(max(len(l.usable), 1))
	l.meanWeight, l.meanReplicas = max(weight*int64(l.copies)/nodes, 1), count*int64(l.copies)/nodes
	l.weighByMemory()
	slices.SortFunc(l.usable, lighter)
	l.boundPairs()
	return l
}

func lighter(a, b *holder) int {
	return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(a.ID, b.ID))
}

// share expresses a weight in fair shares of one node.
func (l *layout) share(weight int64) float64 { return float64(weight) / float64(l.meanWeight) }

// band is the weight of one copyset when every node is in copysetsPerNode of them.
func (l *layout) band() int64 { return l.meanWeight / copysetsPerNode }

func (h *holder) usable() bool { return !h.Lost && !h.Missing && Usable(h.Node.Node) }

func (h *holder) sound() bool { return h.usable() && h.Bar == clustermap.NoBar }

func (h *holder) mayLead() bool { return h.sound() && !h.away }

func (h *holder) largest() (weight int64) {
	for _, c := range h.copysets {
		for _, it := range c.items {
			weight = max(weight, it.weight)
		}
	}
	return weight
}

func (c *copyset) search(it *item) int {
	i, _ := slices.BinarySearchFunc(c.items, it, func(a, b *item) int { return cmp.Compare(a.id, b.id) })
	return i
}

// attach counts an item where its holders say that it is.
func (l *layout) attach(it *item) {
	key := it.holders.key()
	c := l.copysets[key]
	if c == nil {
		c = &copyset{members: slices.Clone(key[:len(it.holders)])}
		l.copysets[key] = c
		l.countPairs(c.members, +1)
		for _, h := range c.members {
			h.copysets = append(h.copysets, c)
			h.countPeers(c.members, +1)
		}
	}
	c.items = slices.Insert(c.items, c.search(it), it)
	c.count(it, +1)
}

func (l *layout) detach(it *item) {
	c := l.copysets[it.holders.key()]
	i := c.search(it)
	c.items = slices.Delete(c.items, i, i+1)
	if c.count(it, -1); len(c.items) > 0 {
		return
	}
	delete(l.copysets, c.members.key())
	l.countPairs(c.members, -1)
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

func (h *holder) countPeers(members group, change int) {
	for _, other := range members.without(h) {
		h.peers.count(other, change)
	}
}

func (h *holder) shares(other *holder) int { return h.peers.shares(other) }

// carryOut makes a shift. The newcomer takes over the leaver's place in line, which
// keeps primaries as even as bytes. But a partition that is hot, or has already
// failed over, is left to a replica that has it in memory.
func (l *layout) carryOut(s shift, cause Cause) {
	for _, it := range s.piece {
		stay := it.holders.inOrderWithout(s.from)
		place := slices.Index(it.holders, s.from)
		if s.from == nil || it.hot || s.from.Lost || s.from.Down {
			place = len(stay)
		}
		l.place(it, slices.Insert(stay, place, s.to), cause)
	}
}

// place gives an item other holders.
func (l *layout) place(it *item, next group, cause Cause) {
	var changed []*holder
	for _, h := range it.holders {
		if !slices.Contains(next, h) {
			changed = append(changed, h)
			h.expect(-it.weight)
		}
	}
	for _, h := range next {
		if !slices.Contains(it.holders, h) {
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
