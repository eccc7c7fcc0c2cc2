package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/sys/wait"
	"lanternfall.example/tallow/internal/tools/bench/fleet"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
)

const connectWorkers = 32

// gameServer is one of Lanternfall's servers.
type gameServer struct {
	mutex sync.Mutex // guards the pointer below while a run lasts
	*connection
	loop           loop
	source         netip.Addr
	earlierResends uint64 // by the clients that it has replaced
}

// connection is a client, with its own sockets and routes, and a count of the requests that need it.
type connection struct {
	sender
	inUse sync.WaitGroup
}

// setup is what decides how game servers are made.
type setup struct {
	servers, lanes int
	onLoops        bool
	patient        bool // as a closed loop is, which bounds its own load
	Habits
}

// connectServers gives each game server its own client, connected to every
// primary. They stay connected for later runs of the same size.
func (s *Session) connectServers(ctx context.Context, plan Plan) error {
	count, wanted := plan.ownServers(), setup{plan.ownServers(), plan.lanes(), plan.onLoops, plan.Patient || plan.Pipeline > 0, plan.Habits}
	if s.setup == wanted {
		return nil
	}
	s.disconnectServers()
	s.setup = wanted
	began := time.Now()
	if err := s.makeServers(); err != nil {
		s.disconnectServers()
		return err
	}
	err := parallel.Whole.Batches(ctx, connectWorkers, count, 1, func(ctx context.Context, i, _ int) error {
		return s.servers[i].Connect(ctx)
	})
	if err != nil {
		s.disconnectServers()
		return fmt.Errorf("connecting %d game servers, each to every primary (see ulimit -n): %w", count, err)
	}
	measure.Printf(s.progress, "connected %d game servers in %.1f s\n", count, time.Since(began).Seconds())
	return nil
}

func (s *Session) makeServers() error {
	for number := range s.setup.lanes {
		loop, err := s.startLoop(number)
		if err != nil {
			return err
		}
		s.loops = append(s.loops, loop)
	}
	sources := s.sources()
	for number := range s.setup.servers {
		server := &gameServer{loop: s.loops[number%len(s.loops)], source: sources.next()}
		fresh, err := server.loop.newSender(server.source)
		if err != nil {
			return err
		}
		server.connection = &connection{sender: fresh}
		s.servers = append(s.servers, server)
	}
	return nil
}

func (s *Session) startLoop(number int) (_ loop, err error) {
	options, setup := s.options, s.setup
	if s.target == Tallow {
		options.Timeout, options.Patient = cmp.Or(setup.GiveUpAfter, options.Timeout), setup.patient
		l := &goLoop{options: options, impatient: setup.GiveUpAfter > 0, number: number, count: setup.lanes}
		if setup.onLoops {
			l.events, err = wait.StartClientLoop()
		}
		return l, err
	}
	stock := fleet.Options{
		Seeds: options.Seeds, User: options.User, Password: options.Password, TLS: options.TLS, Dial: options.Dial,
		Timeout: cmp.Or(options.Timeout, time.Minute), GiveUpAfter: setup.GiveUpAfter, Patient: setup.patient,
	}
	if setup.Gateways != "" {
		stock.Gateways = strings.Split(setup.Gateways, ",")
	}
	if s.target == ValkeyDurable {
		stock.AfterWrites = resp.AppendCommand(nil, "WAITAOF", "1", "1", "0")
	}
	started, err := fleet.Start(stock)
	return fleetLoop{started}, err
}

// serversOf returns the game servers of one of so many lanes, which are also those of its loop.
func (s *Session) serversOf(lane, lanes int) (own []*gameServer) {
	for number := lane; number < len(s.servers); number += lanes {
		own = append(own, s.servers[number])
	}
	return own
}

// reconnectAt replaces every game server's client at the given time. The new ones
// fetch routes and connect as their requests need it. Call finish when all have replies.
func (s *Session) reconnectAt(when time.Time) (finish func()) {
	var replacing sync.WaitGroup
	replacing.Add(1)
	timer := time.AfterFunc(time.Until(when), func() {
		defer replacing.Done()
		for _, server := range s.servers {
			fresh, _ := server.loop.newSender(server.source) // connectServers has had these options accepted
			replacing.Go(func() { server.replace(fresh) })
		}
	})
	return func() {
		if !timer.Stop() {
			replacing.Wait()
		}
	}
}

// borrow returns the present client, which stays open until its inUse is done.
func (g *gameServer) borrow() *connection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inUse.Add(1)
	return g.connection
}

// replace closes the old client only when it is idle, so that no write's outcome is lost with it.
func (g *gameServer) replace(fresh sender) {
	g.mutex.Lock()
	old := g.connection
	g.connection = &connection{sender: fresh}
	g.mutex.Unlock()
	old.inUse.Wait()
	g.earlierResends += old.Resends()
	_ = old.Close()
}

func (s *Session) disconnectServers() {
	for _, server := range s.servers {
		_ = server.Close()
	}
	for _, loop := range s.loops {
		loop.Close()
	}
	s.servers, s.loops, s.setup = nil, nil, setup{}
}

func (s *Session) resends() (total uint64) {
	for _, server := range s.servers {
		total += server.earlierResends + server.Resends()
	}
	return total
}
