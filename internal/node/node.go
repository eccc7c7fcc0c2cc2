package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/front/slowlog"
	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/repl/wal"
	"lanternfall.example/tallow/internal/serve"
	"lanternfall.example/tallow/internal/sys/cpu"
	"lanternfall.example/tallow/internal/sys/diskqueue"
	"lanternfall.example/tallow/internal/sys/hugepages"
	"lanternfall.example/tallow/internal/sys/marks"
)

// ErrRemoved ends a node that an operator has removed.
var ErrRemoved = errors.New("this node has been removed from the cluster")

// Node is a running storage node.
type Node struct {
	config Config
	budget budget
	cpu    *cpu.Meter
	logger *slog.Logger

	meters meters

	folder  *folder
	saved   savedMap
	disk    diskqueue.Queue
	log     *wal.Log
	mark    *marks.Mark
	store   *values.Store
	engine  *engine.Engine
	server  *server.Server
	session *controller.Session
	copier  *copier
	auditor *auditor

	messenger *messenger
	librarian *librarian
	edge      *edge
	users     *users.Directory
	slowLog   *slowlog.Log
	surveys   *semaphore.Weighted
	pumped    pumpState

	syncTimes     prometheus.Histogram
	damagedStores atomic.Int64 // as of the last usage report
	busiest       atomic.Pointer[[]control.PartitionUsage]

	self        clustermap.Member
	admitted    clustermap.Stamp // the map of its welcome
	clusterMap  atomic.Pointer[clustermap.Map]
	updatedAt   atomic.Pointer[time.Time]          // when the controllers last spoke
	peerMarks   atomic.Pointer[[]control.PeerMark] // as of the last report, for an offer
	unstored    atomic.Int64                       // as of the last tick; see noteUnstored
	inTail      atomic.Int64                       // likewise
	openedStore atomic.Pointer[records.Store]      // for the log, which is opened first

	allLinks  atomic.Pointer[[]*link] // for use off the core
	timeSet   chan struct{}           // says that the Host has taken up a new epoch of the time
	knowsTime atomic.Bool             // as of the last tick
	// timeAtStart is what the Host's time was when core.started, by its present reckoning.
	timeAtStart atomic.Int64

	// life ends when the node stops, and tasks are what it then waits for.
	life   context.Context
	tasks  sync.WaitGroup
	failed chan error

	core
	// The rest belongs to the core.
	links    map[clustermap.NodeID]*link
	dialers  map[clustermap.Member]context.CancelFunc
	tickedAt time.Time
	slew     slewMeter
	// As they then said:
	absentControllers, controllersCanLose int
	hotKeys                               hotKeys
	scanLinks                             scanLinks
	sweeps                                sweeps
	archives                              archives
	puller                                *puller // nil unless the cluster follows a source
	pulledBytes, pulledBases              int64
}

// Run serves until ctx ends. After an error the node's goroutines may still be
// running, and the process must exit; after ErrDamaged or [controller.ErrDisowned] it should start again.
func Run(ctx context.Context, config Config) error {
	n := &Node{
		config: config, budget: divideMemory(config.Memory), cpu: cpu.NewMeter(), logger: config.Logger.With("node", config.Name),
		syncTimes: newSyncHistogram(), failed: make(chan error, 1), timeSet: make(chan struct{}, 1),
		links: map[clustermap.NodeID]*link{}, dialers: map[clustermap.Member]context.CancelFunc{}, archives: archives{},
	}
	var err error
	if n.folder, err = openFolder(config.Dir, config.Name); err != nil {
		return err
	}
	n.config.Name = n.folder.Name // as release 0.1 spelt it
	if err = n.startLoop(); err != nil {
		return err
	}
	if config.HTTP != nil {
		go n.serveHTTP(ctx)
	}
	go func() { n.fail(n.run(ctx)) }()
	return n.folder.explain(<-n.failed)
}

// fail ends Run. Only the first call counts.
func (n *Node) fail(err error) {
	select {
	case n.failed <- err:
	default:
	}
}

func (n *Node) run(ctx context.Context) error {
	if err := n.loadMap(); err != nil {
		return err
	}
	ended, err := n.judgePredecessor()
	if err != nil {
		return err
	}
	if err := n.openDisk(ctx); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	admitClients, admitReaders := turnAwayClients(n.config.Clients), turnAwayClients(n.config.Readers)
	first, err := n.register(ctx, ended)
	admitClients()
	admitReaders()
	if err != nil {
		if ctx.Err() != nil {
			return n.closeDisk()
		}
		return err
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	if err := n.start(life, first); err != nil {
		stop()
		return err
	}
	n.logger.Info("serving", "incarnation", n.self.Incarnation, "clients", n.config.ClientAddr, "read_port", n.config.readPort(), "peers", n.config.PeerAddr)

	<-ctx.Done()
	n.retire()
	n.OnCore(stop) // no task starts on the core after this
	n.tasks.Wait()
	n.session.Close()
	if err := n.saved.noteStop(n.Map()); err != nil {
		n.logger.Warn("cannot note the stop in the data folder", "error", err)
	}
	return n.closeDisk()
}

// register obtains an incarnation (R1) and the first map.
func (n *Node) register(ctx context.Context, ended clustermap.Incarnation) (*clustermap.Map, error) {
	c, saved, self := &n.config, n.saved.onDisk, n.saved.process
	cluster, recoveries := n.mark.Recoveries()
	n.saved.recoveries = clustermap.Recoveries{Cluster: clustermap.ClusterID(cluster), Count: recoveries}
	registration := control.Registration{
		Cluster: n.folder.Cluster, Boot: rand.Uint64(), Disk: n.folder.Disk, Durable: n.log.Durable(), Seen: n.log.NotedMap(),
		Level: clustermap.NewestLevel, Build: c.Server.Version,
		Name: c.Name, Machine: c.Machine, Zone: c.Zone, ClientAddr: c.ClientAddr, ReadPort: c.readPort(), PeerAddr: c.PeerAddr, Memory: c.Memory,
		Access: c.access(), Cores: n.cores, Ended: ended, GivenUp: n.wasGivenUp(), Stray: n.isStray(), Recoveries: n.saved.recoveries, Unmarked: !n.mark.Exact,
		PeerMarks: n.loadPeerMarks(),
		Process:   clustermap.Process{Boot: self.Boot, PIDSpace: self.PIDSpace, PID: self.PID, Started: self.Started},
	}
	registration.Recall(saved)
	session, welcome, err := controller.Register(ctx, controller.SessionConfig{
		Controllers: c.Controllers, Credentials: c.Credentials, Registration: registration, Holdings: n.holdings(), Logger: n.logger,
	})
	if refusal, ok := errors.AsType[*controller.Refusal](err); ok && refusal.GivenUp {
		return nil, n.abandonHistory()
	} else if err != nil {
		return nil, err
	}
	first, err := (&clustermap.Map{Cluster: registration.Cluster}).Apply(welcome.Map)
	if err != nil {
		return nil, err
	}
	if first.Version < registration.Seen {
		return nil, fmt.Errorf("the controllers have map version %d, older than the %d that this node has seen", first.Version, registration.Seen)
	}
	n.session, n.self, n.admitted = session, welcome.Member, first.Stamp()
	if err := n.checkCurrent(first); err != nil {
		return nil, err
	}
	n.mark.NoteAdmitted()
	n.countRecoveries(first)
	return first, errors.Join(n.folder.join(0, first.Level), n.store.RaiseFormat(), n.saved.saveIfVital(saved, first, n.self))
}

func (n *Node) start(life context.Context, first *clustermap.Map) error {
	n.life, n.copier = life, newCopier(n)
	n.auditor = newAuditor(n)
	n.store.Miscounted = n.auditor.recount
	serverConfig, tuning := n.config.Server, n.config.Tuning
	serverConfig.BufferBytes, serverConfig.Host = n.budget.clients, n.loop
	tuning.TailBytes, tuning.WindowBytes = int(n.budget.tail), int(n.budget.window)
	n.librarian = newLibrarian(n)
	serverConfig.Scripts = &n.librarian.Library
	serverConfig.Users = n.openUsers(first)
	n.messenger = newMessenger(n, first)
	serverConfig.Hub, serverConfig.Relay = n.messenger.hub, n.messenger.relay
	n.slowLog, n.surveys = slowlog.New(n.config.Name, n.config.SlowerThan, n.config.SlowLogLength), semaphore.NewWeighted(concurrentSurveys)
	serverConfig.SlowLog, serverConfig.Survey = n.slowLog, n.surveyCluster
	n.server = server.New(serverConfig, n)
	var err error
	if n.edge, err = n.newEdge(); err != nil {
		return err
	}
	note := n.loadTimeNote()

	n.OnCore(func() {
		ports := corePorts{n}
		n.config.Tuning = tuning
		n.started, n.tickedAt = time.Now(), time.Now()
		n.updatedAt.Store(new(time.Now()))
		n.peerMarks.Store(new([]control.PeerMark))
		n.host = serve.New(serve.Config{Self: n.self, Seed: rand.Uint64(), Tuning: tuning, Ports: serve.Ports{
			Log: n.log, Machine: n.auditor, Network: ports, Controllers: ports, Clients: ports, Copies: n.copier, Subscribers: n.messenger,
		}})
		n.engine.Now = n.host.Now
		n.host.NoteSleep(n.timeAsleep())
		n.recallTime(note)
		n.server.NoteRestart(n.saved.atStart, first, n.saved.lostAtStart)
		n.adoptMap(first)
		n.noteFlush(n.store.Found())
		n.tick()
	})
	n.tasks.Go(func() { n.keepTime(life) })
	n.tasks.Go(func() { n.correctClock(life) })
	n.tasks.Go(func() { n.keepTimeNoted(life) })
	n.tasks.Go(func() { n.examineSelf(life) })
	n.tasks.Go(func() { n.governMemory(life) })
	n.tasks.Go(func() { hugepages.KeepAhead(life) })
	n.tasks.Go(func() {
		if err := hugepages.Gather(life); err != nil {
			n.logger.Info("running without huge pages", "error", err)
		}
	})
	n.tasks.Go(func() { n.reportUsage(life) })
	n.tasks.Go(func() { n.auditor.start(life, n.config.AuditInterval) })
	n.tasks.Go(func() { n.auditor.auditOldHashes(life, n.config.AuditInterval) })
	n.tasks.Go(func() { n.followSlowLogSettings(life) })
	n.tasks.Go(func() { n.reapExpiries(life) })
	n.tasks.Go(func() { n.pumpFeeds(life) })
	n.tasks.Go(func() { n.tendStreams(life) })
	n.tasks.Go(func() { n.keepMapSaved(life) })
	n.tasks.Go(func() { n.keepPeerMarksSaved(life) })
	n.tasks.Go(func() { n.keepUsersCurrent(life) })
	n.tasks.Go(func() { n.reviewTickets(life) })
	n.tasks.Go(func() { n.freeSpaceAside(life) })
	n.tasks.Go(func() { n.edge.run(life) })
	n.tasks.Go(func() {
		if err := n.session.Run(life, n.update); err != nil {
			n.fail(err)
		}
	})
	n.tasks.Go(func() { n.config.Peers.Serve(life, func() peer.Hello { return n.hello("") }, n.servePeer) })
	n.tasks.Go(func() {
		if err := n.server.Serve(life, n.clientListener()); err != nil {
			n.fail(err)
		}
	})
	return nil
}

// update takes news from the controllers.
func (n *Node) update(update control.Update) {
	next := n.Map()
	if update.Map != nil {
		var err error
		if next, err = n.follow(update.Map); err != nil {
			n.fail(err)
			return
		}
	}
	n.adoptUsers(next)
	n.OnCore(func() {
		n.updatedAt.Store(new(time.Now()))
		n.absentControllers, n.controllersCanLose = update.AbsentControllers, update.ControllersCanLose
		if update.Map != nil {
			n.adoptMap(next)
		}
		n.noteTime(update.Time)
		if n.host.Monitor(update.Monitor) {
			n.updateDialers()
		}
		n.copier.probe(update.Monitor)
	})
}

// follow returns the map that delta leads to, once the node may act on it.
func (n *Node) follow(delta *clustermap.Delta) (*clustermap.Map, error) {
	previous := n.Map()
	next, err := previous.Apply(delta)
	if err != nil {
		return nil, err
	}
	if err := n.checkCurrent(next); err != nil {
		return nil, err
	}
	n.noteRecovery(previous, next)
	n.countRecoveries(next)
	return next, n.saved.saveIfVital(previous, next, n.self)
}

func (n *Node) adoptMap(next *clustermap.Map) {
	previous := n.clusterMap.Swap(next)
	n.server.NoteMap(previous, next)
	n.messenger.noteMap()
	raise(n.edge.hasMap)
	n.engine.SetIDRetention(next.IDRetention)
	n.engine.SetRestore(next.Restore)
	n.noteTakeovers(previous, next)
	n.host.SetMap(next)
	n.updateDialers()
	n.adjustPuller(next)
}

// checkCurrent explains why this process must stop, if the map no longer names it (R2), or has a level that it can't serve at.
func (n *Node) checkCurrent(m *clustermap.Map) error {
	switch self := m.Node(n.self.Node); {
	case m.CheckServable() != nil:
		return m.CheckServable()
	case self.Removed:
		return ErrRemoved
	case self.Member() != n.self && self.PeerAddr == n.config.PeerAddr && len(m.Eras) > 0 && m.Eras[0].From > n.admitted.Version:
		return controller.ErrDisowned // the map has been rebuilt from a history in which this process never started
	case self.Member() != n.self || clustermap.PlainName(self.Name) != clustermap.PlainName(n.config.Name):
		return fmt.Errorf("another process, at %s, has started under the name %q", self.PeerAddr, self.Name)
	}
	return nil
}

// Map implements server.Backend.
func (n *Node) Map() *clustermap.Map { return n.clusterMap.Load() }

// Self implements server.Backend.
func (n *Node) Self() clustermap.NodeID { return n.self.Node }
