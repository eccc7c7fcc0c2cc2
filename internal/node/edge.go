package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/gateway"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/topology"
)

const (
	// edgeReviewInterval is how often an edge tries its slots' primaries, and looks at its copies.
	edgeReviewInterval = 100 * time.Millisecond
	// cutOffAfter is how long a primary that the map calls active may go unreached. It outlasts the start of a failover.
	cutOffAfter = 2 * time.Second
	// keepDelistedFor is how long an edge keeps its copies while the slot is short of edges. One that was only paused is listed again.
	keepDelistedFor = 30 * time.Second
)

// An edge is the node's work for the hot slots that list it: a gateway of its own, and what it tells the controllers of that.
type edge struct {
	node    *Node
	gateway *gateway.Edge
	reports atomic.Pointer[[]control.EdgeReport]
	hasMap  chan struct{}
	// inUse says that the gateway has routes, and is told of each map.
	inUse atomic.Bool
	// room is the memory that the node's own data leaves for copies, which take copyBytes. It has none while it has no duty.
	room, copyBytes atomic.Int64
	hasDuty         atomic.Bool
	// duties belongs to review, and so does listedAt, which says when the map last had each key that is kept.
	listedAt map[string]time.Time
	duties   map[clustermap.Slot]*edgeDuty
	// So does others, which has the other edges while the controllers are not heard.
	others map[clustermap.NodeID]*watched
}

// An edgeDuty is one slot of which the node is an edge.
type edgeDuty struct {
	epoch clustermap.Epoch
	// The primary of that epoch is watched.
	watched
	// gauge times the reads of gauged, until stopGauge is called.
	gauge     *waitGauge
	gauged    string
	stopGauge context.CancelFunc
}

// A watched is a node that is probed again and again.
type watched struct {
	// owedSince is when it last answered, or was first known.
	owedSince time.Time
	// probe brings the outcome of the one that is under way, if any.
	probe                chan bool
	hasReached, isCutOff bool
}

func (n *Node) newEdge() (*edge, error) {
	e := &edge{node: n, hasMap: make(chan struct{}, 1), duties: map[clustermap.Slot]*edgeDuty{}, listedAt: map[string]time.Time{}}
	e.reports.Store(new([]control.EdgeReport))
	e.noteSortedSets(0)
	var err error
	e.gateway, err = gateway.NewEdge(gateway.EdgeConfig{
		Server: n.server.Server, Scripts: &n.librarian.Library, Address: n.config.ClientAddr, Dial: n.dialAsEdge,
		CopyRoom: e.copyRoom, CopyBytes: &e.copyBytes, Logger: n.logger,
	})
	return e, err
}

// noteSortedSets is told what the node's own take. Those come before any copy, and so does a share for its other data and its clients.
func (e *edge) noteSortedSets(bytes int64) {
	const othersShare = 10
	limit := e.node.heapLimit()
	e.room.Store(max(limit-garbageRoom(limit)-bytes-e.node.budget.total/othersShare, 0))
}

func (e *edge) copyRoom() int64 {
	if !e.hasDuty.Load() {
		return 0
	}
	return e.room.Load()
}

// OpenEdge implements server.Backend.
func (n *Node) OpenEdge(c *conn.Conn) server.EdgeHandler {
	n.edge.use()
	return n.edge.gateway.Open(c)
}

// use returns once the gateway has routes.
func (e *edge) use() {
	if !e.inUse.Load() {
		e.noteMap()
		e.inUse.Store(true)
		raise(e.hasMap) // one may have come in between
	}
}

func (e *edge) noteMap() {
	if err := e.gateway.NoteMap(e.node.Map(), e.node.self.Node); err != nil {
		e.node.logger.Warn("the edge cannot use the map", "error", err)
	}
}

// run takes no time while no slot is hot.
func (e *edge) run(ctx context.Context) {
	defer e.gateway.Close()
	for {
		var due <-chan time.Time
		if e.review(ctx); len(e.node.Map().Hot) > 0 {
			due = time.After(edgeReviewInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-due:
		case <-e.hasMap:
			if e.inUse.Load() {
				e.noteMap()
			}
		}
	}
}

// review follows the map, and finds out what the node has to report.
func (e *edge) review(ctx context.Context) {
	layout, duties := e.node.Map(), map[clustermap.Slot]*edgeDuty{}
	copies := e.keepCopies(layout)
	var reports []control.EdgeReport
	var cutOff []clustermap.Slot
	for _, hot := range layout.Hot {
		if _, isListed := hot.Edge(e.node.self.Node); !isListed {
			continue
		}
		duty := e.duties[hot.Slot]
		if duty == nil {
			duty = &edgeDuty{gauge: new(waitGauge), stopGauge: func() {}}
		}
		duties[hot.Slot] = duty
		partition := layout.PartitionOf(hot.Slot)
		duty.watch(partition, e.probeOf(ctx, layout.Node(partition.Primary().Node)))
		if duty.isCutOff {
			cutOff = append(cutOff, hot.Slot)
		}
		if e.gaugeWaits(ctx, duty, hot, layout); duty.hasReached || duty.isCutOff {
			reports = append(reports, duty.describe(hot, layout.Version, copies))
		}
	}
	for slot, duty := range e.duties {
		if duties[slot] == nil {
			duty.stopGauge()
		}
	}
	e.duties = duties
	isMapStale := !e.node.heardControllersWithin(staleMap)
	e.node.server.NoteReach(server.Reach{CutOff: cutOff, IsMapStale: isMapStale, Silent: e.silentEdges(ctx, layout, isMapStale)})
	e.reports.Store(&reports)
}

// gaugeWaits keeps a gauge on the slot's newest key, while there are other edges with which to compare it.
func (e *edge) gaugeWaits(ctx context.Context, duty *edgeDuty, hot *clustermap.HotSlot, layout *clustermap.Map) {
	var key string
	if layout.Level >= clustermap.Level7 && len(hot.Keys) > 0 && len(hot.Edges) > 1 {
		key = string(hot.Keys[len(hot.Keys)-1])
	}
	if key == duty.gauged {
		return
	}
	duty.stopGauge()
	gauge := new(waitGauge)
	if duty.gauge, duty.gauged = gauge, key; key != "" {
		ctx, duty.stopGauge = context.WithCancel(ctx)
		go gauge.run(ctx, func() bool { return e.gateway.Reads(ctx, e.node.config.ClientAddr, key) })
	}
}

func (e *edge) probeOf(ctx context.Context, node *clustermap.Node) func() bool {
	return func() bool {
		ctx, cancel := context.WithTimeout(ctx, cutOffAfter)
		defer cancel()
		return e.gateway.Reaches(ctx, node.ClientAddr)
	}
}

// silentEdges returns the open edges that the controllers would have closed, if they were heard.
func (e *edge) silentEdges(ctx context.Context, layout *clustermap.Map, isMapStale bool) (silent []clustermap.NodeID) {
	earlier := e.others
	if e.others = nil; !isMapStale {
		return nil
	}
	e.others = map[clustermap.NodeID]*watched{}
	for _, hot := range layout.Hot {
		for _, id := range topology.OpenEdges(layout, hot, e.node.self.Node) {
			if id == e.node.self.Node || e.others[id] != nil {
				continue
			}
			other := cmp.Or(earlier[id], &watched{owedSince: time.Now()})
			if e.others[id] = other; other.takeOutcome() && time.Since(other.owedSince) >= cutOffAfter/2 { // or each node would cost each edge many packets
				other.begin(e.probeOf(ctx, layout.Node(id)))
			}
			if other.isCutOff {
				silent = append(silent, id)
			}
		}
	}
	return silent
}

// keepCopies has the gateway keep those that the map asks of it, and returns their states.
func (e *edge) keepCopies(layout *clustermap.Map) map[string]keeper.Status {
	sources, hasDuty, now := map[string]string{}, false, time.Now()
	for _, hot := range layout.Hot {
		own, isListed := hot.Edge(e.node.self.Node)
		if isListed {
			e.use()
			hasDuty = true
		}
		mayReturn := e.hasPlaceAt(hot, layout.PartitionOf(hot.Slot))
		for _, key := range hot.Keys {
			if isListed {
				e.listedAt[string(key)] = now
			} else if !mayReturn || now.Sub(e.listedAt[string(key)]) >= keepDelistedFor {
				continue
			}
			if sources[string(key)] = ""; own.Source != 0 {
				sources[string(key)] = layout.Node(own.Source).ClientAddr
			}
		}
	}
	maps.DeleteFunc(e.listedAt, func(key string, _ time.Time) bool { _, isKept := sources[key]; return !isKept })
	e.hasDuty.Store(hasDuty || len(sources) > 0)
	return e.gateway.Keep(sources)
}

// hasPlaceAt reports whether a slot lacks an edge, or makes do with a replica, where this node could be one.
func (e *edge) hasPlaceAt(hot *clustermap.HotSlot, partition *clustermap.Partition) bool {
	isMakeshift := func(edge clustermap.Edge) bool { _, isReplica := partition.Replica(edge.Node); return isReplica }
	return partition.Primary().Node != e.node.self.Node && (len(hot.Edges) < hot.Wanted || slices.ContainsFunc(hot.Edges, isMakeshift))
}

func (d *edgeDuty) describe(hot *clustermap.HotSlot, asOf clustermap.Version, copies map[string]keeper.Status) control.EdgeReport {
	report := control.EdgeReport{Slot: hot.Slot, AsOf: asOf, CutOff: d.isCutOff, Wait: d.gauge.wait(time.Now())}
	for _, key := range hot.Keys {
		switch status := copies[string(key)]; {
		case status.Ready, errors.Is(status.Obstacle, keeper.ErrNoSortedSet):
		case status.Obstacle != nil:
			report.NoCopy = status.Obstacle.Error()
		default:
			report.Filling = true
		}
	}
	return report
}

// watch keeps one probe under way. A failover is no fault of the edge's, so its time does not count.
func (d *edgeDuty) watch(partition *clustermap.Partition, reaches func() bool) {
	if partition.Epoch != d.epoch || partition.Phase != clustermap.Active {
		d.epoch, d.owedSince, d.probe = partition.Epoch, time.Now(), nil
	}
	if d.takeOutcome() && partition.Phase == clustermap.Active {
		d.begin(reaches)
	}
}

// takeOutcome reports whether no probe is under way.
func (d *watched) takeOutcome() (isIdle bool) {
	select {
	case hasReached := <-d.probe:
		if d.probe = nil; hasReached {
			d.owedSince, d.hasReached, d.isCutOff = time.Now(), true, false
		}
	default:
	}
	d.isCutOff = d.isCutOff || time.Since(d.owedSince) >= cutOffAfter
	return d.probe == nil
}

func (d *watched) begin(reaches func() bool) {
	outcome := make(chan bool, 1)
	d.probe = outcome
	go func() { outcome <- reaches() }()
}
