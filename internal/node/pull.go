package node

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/tap"
)

// Each node of a standby pulls for its own replicas, straight from the source's nodes, so no process carries the whole stream.
// repl/replica/standby.go has the replicas' part.

const (
	// reviewInterval is how often the puller asks the replicas what they need.
	reviewInterval = 100 * time.Millisecond
	// leaseRenewal is how often the source's backups are asked to keep their logs, in case one of them comes to lead.
	leaseRenewal = 2 * time.Second
	// mostBases are fetched at a time. Most are small, and cost only their round trips.
	mostBases = 16
	// basePause follows a base that failed.
	basePause = 500 * time.Millisecond
)

// A puller fills the node's replicas from one source.
type puller struct {
	node *Node
	peer clustermap.ClusterID
	stop context.CancelFunc
	// source is as much of the source's map as this cluster's has.
	source atomic.Pointer[clustermap.Map]
	routes *clustermap.Source // from which that was made

	follower *tap.Follower
	intakes  []intake
	// unsynced is the size of the entries that are on their way to the disk.
	unsynced atomic.Int64
	// wantBases queues the empty replicas that the source's logs can't fill.
	wantBases  chan clustermap.PartitionID
	complaints rate.Sometimes
}

// An intake is one replica's [tap.Sink].
type intake struct {
	puller *puller

	mutex sync.Mutex
	open  bool
	// end counts the chunks that are posted to the core, which checks that each continues the log.
	end         clustermap.Position
	posted      int
	fetchesBase bool
}

// adjustPuller starts or ends the pulling, as a map says. It runs on the core.
func (n *Node) adjustPuller(m *clustermap.Map) {
	standby := &m.Standby
	pulls := standby.Role == clustermap.Follows && standby.Source != nil
	if n.puller != nil && (!pulls || n.puller.peer != standby.Peer) {
		n.puller.stop()
		n.puller = nil
	}
	switch {
	case n.puller != nil:
		n.puller.route(standby.Source)
	case pulls && n.life.Err() == nil:
		n.puller = n.startPuller(m)
	}
}

func (n *Node) startPuller(m *clustermap.Map) *puller {
	ctx, stop := context.WithCancel(n.life)
	p := &puller{
		node: n, peer: m.Standby.Peer, stop: stop, intakes: make([]intake, len(m.Partitions)),
		wantBases: make(chan clustermap.PartitionID, len(m.Partitions)), complaints: rate.Sometimes{Interval: time.Minute},
	}
	for id := range p.intakes {
		p.intakes[id].puller = p
	}
	p.route(m.Standby.Source)
	p.follower = tap.NewFollower(p, func(id int) tap.Sink { return &p.intakes[id] })
	p.follower.Reader = uint64(m.Cluster) + uint64(n.self.Node) // so that a restart takes over its leases
	p.follower.Lease, p.follower.Renewal = archiveLease, leaseRenewal
	p.follower.Full = func() bool { return p.unsynced.Load() >= n.budget.tail/4 }
	p.follower.Trouble = func(err error) { p.warn("cannot pull from a node of the source", err) }
	n.tasks.Go(func() { p.pullEntries(ctx) })
	n.tasks.Go(func() { p.pullBases(ctx) })
	n.tasks.Go(func() { n.every(ctx, reviewInterval, func() { n.OnCore(p.review) }) })
	return p
}

// route adopts the source's layout.
func (p *puller) route(routes *clustermap.Source) {
	if p.routes != nil && p.routes.Version == routes.Version {
		return
	}
	m := &clustermap.Map{Cluster: p.peer, Level: clustermap.Level6}
	for i, address := range routes.PeerAddrs {
		m.Nodes = append(m.Nodes, &clustermap.Node{ID: clustermap.NodeID(i + 1), PeerAddr: address})
	}
	for id, holders := range routes.Holders {
		partition := &clustermap.Partition{ID: clustermap.PartitionID(id), Leader: clustermap.Member{Node: holders[0]}}
		for _, node := range holders {
			partition.Replicas = append(partition.Replicas, clustermap.Replica{Node: node})
		}
		m.Partitions = append(m.Partitions, partition)
	}
	p.routes = routes
	p.source.Store(m)
}

// Map implements [tap.Cluster].
func (p *puller) Map() *clustermap.Map { return p.source.Load() }

// KeepUp implements [tap.Cluster]. The standby's own controllers do that.
func (*puller) KeepUp(context.Context, time.Time) error { return nil }

// Caller implements [tap.Cluster].
func (p *puller) Caller() (string, peer.Credentials) {
	return "standby " + p.node.config.Name, p.node.config.Credentials
}

// review opens the intakes that want entries, and asks for bases. A cramped disk takes neither, and the source keeps them meanwhile.
func (p *puller) review() {
	host := p.node.host
	for id := range p.intakes {
		need, end := replica.NeedsNothing, clustermap.Position{}
		if r := host.Replica(clustermap.PartitionID(id)); r != nil && !host.IsCramped() {
			need, end = r.Need(), r.End()
		}
		in := &p.intakes[id]
		in.mutex.Lock()
		if in.open = need == replica.NeedsEntries; in.posted == 0 {
			in.end = end
		}
		if need == replica.NeedsBase && !in.fetchesBase {
			in.fetchesBase = true
			p.wantBases <- clustermap.PartitionID(id)
		}
		in.mutex.Unlock()
	}
}

func (p *puller) pullEntries(ctx context.Context) {
	for ctx.Err() == nil {
		if err := p.follower.Run(ctx); ctx.Err() == nil {
			p.complain(ctx, "the source refuses to send its entries", err)
		}
	}
}

func (p *puller) warn(what string, err error) {
	p.complaints.Do(func() { p.node.logger.Warn(what, "error", err) })
}

// complain also pauses, since the caller will try again.
func (p *puller) complain(ctx context.Context, what string, err error) {
	p.warn(what, err)
	select {
	case <-ctx.Done():
	case <-time.After(basePause):
	}
}

// Last implements [tap.Sink].
func (in *intake) Last() (clustermap.Position, bool) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	return in.end, in.open
}

// Add implements [tap.Sink]. It does not wait for the core, since one stream may have chunks of thousands of partitions.
func (in *intake) Add(chunk transfer.Chunk) error {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if !in.open || chunk.After.Position != in.end {
		return nil
	}
	var bytes int64
	for i := range chunk.Entries {
		in.end, bytes = chunk.Entries[i].Position, bytes+int64(chunk.Entries[i].Size())
	}
	p, n := in.puller, in.puller.node
	in.open, in.posted = len(chunk.Entries) > 0, in.posted+1
	p.unsynced.Add(bytes)
	n.Post(func() {
		if n.puller == p {
			n.host.TakePulled(chunk.After, chunk.Entries, func() { p.unsynced.Add(-bytes) })
			n.pulledBytes += bytes
		}
		in.mutex.Lock()
		defer in.mutex.Unlock()
		in.posted--
	})
	return nil
}

func (p *puller) pullBases(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range mostBases {
		workers.Go(func() {
			var links tap.Links
			defer links.Close()
			for {
				select {
				case <-ctx.Done():
					return
				case id := <-p.wantBases:
					p.pullBase(ctx, &links, id)
				}
			}
		})
	}
}

// pullBase makes one attempt. It does not wait for the installing, so that many small bases share a flush.
func (p *puller) pullBase(ctx context.Context, links *tap.Links, id clustermap.PartitionID) {
	n, m, in := p.node, p.Map(), &p.intakes[id]
	defer func() {
		in.mutex.Lock()
		defer in.mutex.Unlock()
		in.fetchesBase = false
	}()
	var staged *engine.Staged
	request := transfer.Request{Verb: transfer.VerbBase, Partition: id, Reader: p.follower.Reader, Hold: archiveLease}
	reply, err := links.Exchange(ctx, p, m.Node(m.Partitions[id].Leader.Node).PeerAddr, request, func(stream io.Reader) (err error) {
		staged, err = n.engine.Stage(id, stream)
		return err
	})
	if err == nil {
		err = p.offer(id, staged)
	}
	if err != nil && ctx.Err() == nil && reply.Outcome != transfer.Busy {
		links.Close()
		p.complain(ctx, "cannot copy a partition from the source", err)
	}
}

func (p *puller) offer(id clustermap.PartitionID, staged *engine.Staged) error {
	n, wanted := p.node, false
	n.OnCore(func() {
		wanted = n.puller == p && n.life.Err() == nil && n.host.TakeBase(id, staged, func() { n.pulledBases++ })
	})
	if !wanted {
		staged.Discard()
		return errUnexpectedSnapshot
	}
	return nil
}

func (n *Node) pullFigures() []figure {
	return []figure{
		{"standby_pulled_bytes_total", n.pulledBytes, "Size of the entries that this process has pulled from a source."},
		{"standby_bases_total", n.pulledBases, "Partitions that this process has copied whole from a source."},
	}
}
