package server

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/topology"
)

// A node can't tell whether its turn begins a client's walk or ends it. So it takes the walk to have begun some time
// ago, when a partition that it has lost since was not yet at the nodes that the client has visited.
const (
	// longestScan is that time for SCAN, which may repeat keys, and so covers those partitions too.
	longestScan = 10 * time.Minute
	// longestRound is that time for KEYS, DBSIZE and FLUSHALL. They must cover each partition once, and so are refused.
	longestRound = 15 * time.Second
)

// A tenure follows the partitions that CLUSTER SLOTS assigns to a node.
type tenure struct {
	mu     sync.Mutex
	layout *clustermap.Map
	own    []clustermap.PartitionID
	// owners has every partition's. A change of any ends the cursors that carry tag, since this turn
	// may outlast the time for which the old owner covers that partition.
	owners    []clustermap.NodeID
	tag       uint64
	isTagUsed bool
	// isStarting holds from a restart until every partition has a leader.
	isStarting bool
	// steady is own, but for the stand-ins of that time. The times are those of its changes.
	steady    []clustermap.PartitionID
	changedAt time.Time
	lostAt    map[clustermap.PartitionID]time.Time
	// edgeUntil has the partitions of which the node has been an edge. The time is zero while it still is.
	edgeUntil map[clustermap.PartitionID]time.Time
}

// A portion is what a node answers for in a walk.
type portion struct {
	// own are its partitions, and lost those that it has had within longestScan. Both are in order.
	own, lost []clustermap.PartitionID
	tag       uint64
	// settled says that own has not changed for longestRound.
	settled bool
}

func newTenure() *tenure {
	// A cursor from before a restart is unlikely to match a random tag.
	return &tenure{tag: 1 + rand.N[uint64](mostTag), lostAt: map[clustermap.PartitionID]time.Time{}, edgeUntil: map[clustermap.PartitionID]time.Time{}}
}

// NoteRestart must be told of the map that the node's folder had, and of the first that it follows, before any other.
// lost has the Unix times, in milliseconds, at which the node had lost partitions until then.
func (s *Server) NoteRestart(saved, first *clustermap.Map, lost map[clustermap.PartitionID]int64) {
	t, self, now := s.tenure, s.backend.Self(), time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if saved.Cluster == first.Cluster && len(saved.Partitions) == len(first.Partitions) {
		t.follow(saved, self, now)
		for id, at := range lost {
			if t.lostAt[id] = now.Add(-max(now.Sub(time.UnixMilli(at)), 0)); t.lostAt[id].After(t.changedAt) {
				t.changedAt = t.lostAt[id]
			}
		}
	}
	if t.isStarting = len(t.own) > 0; t.isStarting {
		return
	}
	// It may have led any partition that it holds, and without its folder's map any at all.
	holds := func(p *clustermap.Partition) bool {
		_, found := p.Replica(self)
		return found
	}
	hasForgotten := t.layout == nil && slices.ContainsFunc(first.Partitions, holds)
	for _, p := range first.Partitions {
		if hasForgotten || holds(p) {
			t.lostAt[p.ID], t.changedAt = now, now
		}
	}
}

func (s *Server) updateTenure() {
	s.tenure.mu.Lock()
	defer s.tenure.mu.Unlock()
	s.tenure.follow(s.currentMap(), s.backend.Self(), time.Now())
}

func (t *tenure) follow(layout *clustermap.Map, self clustermap.NodeID, now time.Time) {
	if layout == t.layout || len(layout.Partitions) == 0 {
		return
	}
	own := topology.PartitionsOf(layout, self)
	steady := own
	if t.isStarting {
		if steady, t.isStarting = steadyPartitions(layout, self); !t.isStarting {
			steady = own
		}
	}
	owners := make([]clustermap.NodeID, len(layout.Partitions))
	for i, p := range layout.Partitions {
		owners[i] = topology.Owner(layout, p)
	}
	if t.isTagUsed && (!slices.Equal(own, t.own) || !slices.Equal(owners, t.owners)) {
		t.tag, t.isTagUsed = t.tag%mostTag+1, false // so that many changes between two pages can't bring it round
	}
	if t.layout != nil && !slices.Equal(steady, t.steady) {
		t.changedAt = now
	}
	for _, id := range slices.Concat(t.steady, steady) {
		_, isOwn := slices.BinarySearch(own, id)
		if _, stays := slices.BinarySearch(steady, id); !stays || !isOwn {
			t.lostAt[id] = now
		}
	}
	t.layout, t.own, t.owners, t.steady = layout, own, owners, steady
	t.followEdges(self, now)
}

func (t *tenure) followEdges(self clustermap.NodeID, now time.Time) {
	for id, until := range t.edgeUntil {
		if until.IsZero() {
			t.edgeUntil[id] = now
		}
	}
	for _, hot := range t.layout.Hot {
		if _, isEdge := hot.Edge(self); isEdge {
			t.edgeUntil[t.layout.PartitionOf(hot.Slot).ID] = time.Time{}
		}
	}
}

// standsFor reports whether a client may take the node for a partition's primary, because it is its edge or has been within longestScan.
func (t *tenure) standsFor(id clustermap.PartitionID, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	until, hasBeen := t.edgeUntil[id]
	return hasBeen && (until.IsZero() || now.Sub(until) < longestScan)
}

// steadyPartitions leaves a partition without a leader to its last primary. The backup that stands in for it answers
// for none of its keys. So a start of the whole cluster, whose primaries all come back, changes nothing.
func steadyPartitions(layout *clustermap.Map, self clustermap.NodeID) (steady []clustermap.PartitionID, lacksLeader bool) {
	for _, p := range layout.Partitions {
		owner := p.Leader.Node
		if p.Leader == (clustermap.Member{}) {
			owner, lacksLeader = p.Primary().Node, true
		}
		if owner == self {
			steady = append(steady, p.ID)
		}
	}
	return steady, lacksLeader
}

func (t *tenure) portionAt(now time.Time) portion {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isTagUsed = true
	p := portion{own: t.own, tag: t.tag, settled: now.Sub(t.changedAt) >= longestRound && slices.Equal(t.own, t.steady)}
	for id, at := range t.lostAt {
		if _, isBack := slices.BinarySearch(t.own, id); now.Sub(at) >= longestScan {
			delete(t.lostAt, id)
		} else if !isBack {
			p.lost = append(p.lost, id)
		}
	}
	slices.Sort(p.lost)
	return p
}
