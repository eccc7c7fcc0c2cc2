package gateway

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/script"
)

// An Edge is a gateway inside a node, for the commands that the node hands it. The node has the connections, the users and the scripts.
type Edge struct {
	gateway *gateway
	// kept belongs to the caller of Keep.
	kept map[string]string

	mu sync.Mutex
	// All connections use the shard of the first one's loop, since each link costs the primary packets.
	loop    transport.Loop
	hasLoop bool
	gaps    map[string]time.Duration
	layout  *clustermap.Map
	self    clustermap.NodeID
}

// EdgeConfig is what an Edge needs of its node.
type EdgeConfig struct {
	Server  *conn.Server
	Scripts *library.Library
	// Address is the node's own for clients. Dial returns a connection that has logged in at such an address.
	Address string
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	// CopyRoom and CopyBytes are the Memory and InUse of a keeper.Config.
	CopyRoom  func() int64
	CopyBytes *atomic.Int64
	Logger    *slog.Logger
}

// An EdgeHandler serves one connection.
type EdgeHandler = interface {
	conn.Handler
	calls.Forwarder
	RunOnPartition(op *conn.Call, id clustermap.PartitionID, parsed *command.Command)
}

// NewEdge returns one that connects when it is first used.
func NewEdge(config EdgeConfig) (*Edge, error) {
	model, err := driver.New(driver.Options{Seeds: []string{config.Address}, Dial: config.Dial, Timeout: DefaultRequestTimeout})
	if err != nil {
		return nil, err
	}
	g := &gateway{server: config.Server, scripts: config.Scripts, model: model, shards: make(map[transport.Loop]shard)}
	g.unsent.Budget = g.server.Budget()
	e := &Edge{gateway: g}
	g.keepCopies(Config{Copies: keeper.Config{Memory: config.CopyRoom, InUse: config.CopyBytes, Peers: e.peers}, Clients: conn.Config{Logger: config.Logger}})
	return e, nil
}

// peers returns the addresses of a key's other edges, but for those that rest.
func (e *Edge) peers(key string) (addresses []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.layout == nil {
		return nil
	}
	for _, hot := range e.layout.Hot {
		for _, edge := range hot.Edges {
			if hot.Slot == clustermap.SlotOf(key) && edge.Node != e.self && edge.Stage != clustermap.EdgeResting {
				addresses = append(addresses, e.layout.Node(edge.Node).ClientAddr)
			}
		}
	}
	return addresses
}

// Open returns the handler of one of the node's connections.
func (e *Edge) Open(c *conn.Conn) EdgeHandler {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.hasLoop {
		e.loop, e.hasLoop = c.Loop(), true
		e.applyGaps()
	}
	return e.gateway.openHandler(c, e.loop)
}

// applyGaps is for the holder of the mutex.
func (e *Edge) applyGaps() {
	if e.hasLoop {
		for _, c := range e.gateway.shardOf(e.loop).clients {
			c.SpaceBatches(e.gaps)
		}
	}
}

// batchGaps shares out, among the edges that each primary has, the packets that its machine has for them.
func batchGaps(layout *clustermap.Map) map[string]time.Duration {
	const edgesShare = 2.0 / 3 // the rest is for its backups and the pulls
	gaps := map[string]time.Duration{}
	for _, hot := range layout.Hot {
		primary := layout.Node(layout.PartitionOf(hot.Slot).Primary().Node)
		batches := edgesShare * float64(clustermap.ComfortablePackets(primary.Cores)) / clustermap.PacketsOfExchange
		gaps[primary.ClientAddr] += time.Duration(float64(len(hot.Edges)) * float64(time.Second) / batches)
	}
	return gaps
}

// Keep has the edge keep copies of just these keys, each by pulls from the edge at some address, or with "" from its primary.
// It returns the state of each. The edge also copies keys that it finds hot.
func (e *Edge) Keep(sources map[string]string) map[string]keeper.Status {
	copies, states := e.gateway.copies, map[string]keeper.Status{}
	for key := range e.kept {
		if _, stays := sources[key]; !stays {
			copies.Drop(key)
		}
	}
	for key, source := range sources {
		copies.Keep(key, keeper.Wish{Source: source})
	}
	e.kept = sources
	for _, status := range copies.Status() {
		states[status.Key] = status
	}
	return states
}

// Info and Counts describe its copies.
func (e *Edge) Info() session.Section  { return e.gateway.copies.info() }
func (e *Edge) Counts() []keeper.Count { return e.gateway.copies.Counts() }

// NoteMap is given each of the node's maps, so that the edge need not ask who leads a partition.
func (e *Edge) NoteMap(layout *clustermap.Map, self clustermap.NodeID) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.gaps, e.layout, e.self = batchGaps(layout), layout, self
	e.applyGaps()
	return e.gateway.model.TakeRoutes(func(have clustermap.Version) []byte { return layout.AppendRoutes(nil, have, self) })
}

// Reaches reports whether the node at an address answers before ctx ends.
func (e *Edge) Reaches(ctx context.Context, address string) bool {
	return e.gateway.model.Ping(ctx, address) == nil
}

// Reads reports whether the edge at an address answers a client's read of a key before ctx ends.
func (e *Edge) Reads(ctx context.Context, address, key string) bool {
	return driver.IsAnswer(e.gateway.model.ReadAtEdge(ctx, address, key))
}

// Close ends the edge's own connections.
func (e *Edge) Close() { e.gateway.closeClients() }

// unpackScript undoes what a node's library has done to a command for its own core's sake. It leaves a gateway's commands alone.
func (g *gateway) unpackScript(cmd *command.Command) {
	if !cmd.Spec.Is(command.NamesScript) || len(cmd.Args[1]) <= len(command.Digest{}) {
		return
	}
	if cmd.CameByDigest {
		cmd.Args[1] = cmd.Args[1][:len(command.Digest{})]
		return
	}
	source := g.scripts.Cache.ByDigest(cmd.ScriptDigest())
	if source == nil {
		source = script.Unpack(cmd.Args[1])
	}
	cmd.SetScript(source.TextBytes(), false)
}
