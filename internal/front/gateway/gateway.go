// Package gateway makes a cluster look like one plain Redis server.
//
// It keeps no state of its own, only copies of hot sorted sets (copies.go). Package conn serves its clients, and hands each command to handler.Run (handler.go). That
// forwards it on the connection's [driver.Client.Stream], which routes it, keeps its order and retries it under a request ID.
// The reply comes back through relay.Receive. It passes through as the node encoded it, so the gateway has one set of
// driver clients for RESP2 and another for RESP3.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/keeper"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/sys/wait"
)

// DefaultRequestTimeout ends before the 5 s after which go-redis hangs up.
const DefaultRequestTimeout = 4 * time.Second

// Config holds a gateway's settings.
type Config struct {
	// Cluster says how to reach the nodes. Its Timeout defaults to DefaultRequestTimeout.
	Cluster driver.Options
	// Clients says how to serve the gateway's own clients. BufferBytes defaults to 1 GiB here, and PlainWriteTimeout to a Cluster.Timeout that is set.
	Clients conn.Config
	// Sockets, if set, bounds the connections of clients and those to nodes together.
	Sockets int
	// Name, if set, is the gateway's in `tallow top`. Without one it sends no reports, and is never ready.
	Name string
	// HTTP, if set, serves health checks and metrics to at most HTTPConnections at once.
	HTTP            net.Listener
	HTTPConnections int
	// Copies says how to keep copies of hot sorted sets, except for its Cluster and Logger. CopyKeys are copied from the start, however cold.
	Copies   keeper.Config
	CopyKeys []string
}

const (
	// A node's reply can't be made to wait, so a connection may have less under way than at a node.
	maxPipeline      = 1024
	maxPipelineBytes = 4 << 20
	// callBytes is many times what a request under way takes. So the default budget admits no more requests
	// than return well within their timeout, and the rest wait in the clients' sockets, where none is in doubt.
	callBytes = 16 << 10
	// socketsForLoop lets a loop reach 200 nodes in both protocols, and still leaves most sockets to clients.
	socketsForLoop = 2000
	// shutdownGrace is how long clients get to finish their pipelines when the gateway stops. Writes that have begun may take longer.
	shutdownGrace = 2 * time.Second
)

// A gateway is what its connections share.
type gateway struct {
	server     *conn.Server
	model      *driver.Client // serves scripts and pub/sub, and the others are made like it
	unsent     driver.UnsentAccount
	probes     probes
	scripts    *library.Library
	users      *userFollower
	copies     *copier
	copyKeys   []string
	census     census
	surveySlot atomic.Uint32
	// standbyVotes is the number of linked nodes that call the cluster a standby, less those that don't.
	standbyVotes atomic.Int32
	// heardAt is when a node last took a report.
	heardAt atomic.Pointer[time.Time]

	mu sync.Mutex
	// Each event loop has clients of its own, and drives their sockets. So a request stays on one thread.
	shards map[transport.Loop]shard
}

// A shard has a client for each protocol. One that is never used never connects.
type shard struct {
	clients   map[resp.Protocol]*driver.Client
	admission *admission
	interpret coordinator.Interpreter
}

// Serve answers the listener's connections until ctx ends, and closes it.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	g, err := newGateway(config)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	if config.Name != "" {
		go g.reportTraffic(ctx, config.Name)
	}
	if config.HTTP == nil {
		return g.serve(ctx, listener)
	}
	// The checks go on while the gateway drains, so that nothing restarts it then.
	tasks, stopping := errgroup.WithContext(ctx)
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	tasks.Go(func() error { return g.serveHTTP(life, stopping, config.HTTP, config.HTTPConnections) })
	tasks.Go(func() error { defer end(); return g.serve(stopping, listener) })
	return tasks.Wait()
}

func (g *gateway) serve(ctx context.Context, listener net.Listener) error {
	defer g.closeClients()
	following, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	go g.users.run(following)
	g.users.awaitFirstTry()
	return g.server.Serve(ctx, listener)
}

func newGateway(config Config) (*gateway, error) {
	config.Clients.PlainWriteTimeout = cmp.Or(config.Clients.PlainWriteTimeout, config.Cluster.Timeout)
	config.Cluster.Timeout = cmp.Or(config.Cluster.Timeout, DefaultRequestTimeout)
	model, err := driver.New(config.Cluster)
	if err != nil {
		return nil, err
	}
	g := &gateway{model: model, shards: make(map[transport.Loop]shard)}
	if g.users, err = newUserFollower(g, config); err != nil {
		return nil, err
	}
	clients := config.Clients
	clients.Users, clients.RequestTimeout = g.users.directory, model.Timeout()
	clients.BufferBytes = cmp.Or(clients.BufferBytes, 1<<30)
	sockets := cmp.Or(config.Sockets, math.MaxInt32)
	clients.Loops = cmp.Or(clients.Loops, min(defaultLoops(runtime.GOMAXPROCS(0)), max(sockets/socketsForLoop, 1)))
	wait.MakeRoom(clients.Loops)
	clients.MaxPipeline, clients.MaxPipelineBytes, clients.ShutdownGrace = maxPipeline, maxPipelineBytes, shutdownGrace
	clients.StartedCallBytes = callBytes
	clients.Scripts = newLibrary(model)
	g.scripts = clients.Scripts
	clients.Relay, clients.Survey = model.Relay(), g.survey
	g.census.ask = g.survey
	g.pickSurveyor()
	g.server = conn.NewServer(clients, conn.Service{
		Open:      g.newHandler,
		Info:      g.info,
		IsStandby: func() bool { return g.standbyVotes.Load() > 0 },
		// One client always gets in, or a gateway with too few sockets could not even say so.
		MostConnections: func() int { return max(sockets-clients.Loops*g.socketsOfShard(), 1) },
	})
	g.unsent.Budget = g.server.Budget()
	g.keepCopies(config)
	return g, nil
}

// defaultLoops leaves half of a large machine alone, since more loops make smaller batches and more connections to each node.
func defaultLoops(cores int) int { return max(min(cores, 4), min(cores/2, 8)) }

func (g *gateway) shardOf(loop transport.Loop) shard {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, made := g.shards[loop]; !made {
		g.shards[loop] = shard{
			clients:   map[resp.Protocol]*driver.Client{resp.RESP2: g.model.SiblingOn(loop, false), resp.RESP3: g.model.SiblingOn(loop, true)},
			admission: newAdmission(),
			interpret: g.interpret,
		}
		for _, c := range g.shards[loop].clients {
			c.ChargeUnsentTo(&g.unsent)
			c.TellOfOverloads(&g.shards[loop].admission.nodeRefused)
		}
	}
	return g.shards[loop]
}

func (g *gateway) clients(yield func(*driver.Client) bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, shard := range g.shards {
		for _, c := range shard.clients {
			if !yield(c) {
				return
			}
		}
	}
}

// socketsOfShard returns how many connections one loop may need: in each protocol, three to each node, and one more to each and one besides for news.
func (g *gateway) socketsOfShard() int {
	const protocols = 2
	nodes := 0
	for c := range g.clients {
		nodes = max(nodes, c.Nodes())
	}
	return protocols * (4*nodes + 1)
}

func (g *gateway) closeClients() {
	g.copies.Close()
	for c := range g.clients {
		_ = c.Close()
	}
	_ = g.model.Close()
}
