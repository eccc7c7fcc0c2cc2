package bench

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/wait"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/stock"
)

const connectWorkers = 32

// gameServer is one of Lanternfall's servers.
type gameServer struct {
	mutex sync.Mutex // guards the pointer below while a run lasts
	*connection
	loop           *wait.ClientLoop // drives its clients, unless it is nil
	earlierResends uint64           // by the clients that it has replaced
}

// connection is a client, with its own sockets and routes, and a count of the requests that need it.
type connection struct {
	sender
	inUse sync.WaitGroup
}

// connectServers gives each game server its own client, connected to every
// primary. They stay connected for later runs of the same size.
func (s *Session) connectServers(ctx context.Context, plan Plan) error {
	count, habits := plan.ownServers(), plan.Habits
	patient := plan.Patient || plan.Pipeline > 0 // a closed loop bounds its own load, as a bulk job does
	if len(s.servers) == count && len(s.loops) == plan.loops() && s.habits == habits && s.options.Patient == patient {
		return nil
	}
	s.disconnectServers()
	s.options.Patient = patient
	s.adopt(habits)
	began := time.Now()
	if err := s.makeServers(count, plan.loops()); err != nil {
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

func (s *Session) makeServers(count, loops int) error {
	for range loops {
		loop, err := wait.StartClientLoop()
		if err != nil {
			return err
		}
		s.loops = append(s.loops, loop)
	}
	for number := range count {
		server := new(gameServer)
		if loops > 0 {
			server.loop = s.loops[number%loops]
		}
		fresh, err := s.newSender(server.loop)
		if err != nil {
			return err
		}
		server.connection = &connection{sender: fresh}
		s.servers = append(s.servers, server)
	}
	return nil
}

// serversOf returns the game servers of one of so many lanes, which are also those of its loop.
func (s *Session) serversOf(lane, lanes int) (own []*gameServer) {
	for number := lane; number < len(s.servers); number += lanes {
		own = append(own, s.servers[number])
	}
	return own
}

// adopt sets up what game servers with these habits share.
func (s *Session) adopt(habits Habits) {
	s.habits, s.stock = habits, nil
	if !habits.resend() || s.target == Tallow {
		return
	}
	s.stock = &stock.Cluster{User: s.options.User, Password: s.options.Password, TLS: s.options.TLS, Patience: cmp.Or(habits.GiveUpAfter, s.options.Timeout, time.Minute)}
	// Numbers soon reach every slot.
	var routed [clustermap.SlotCount]bool
	for number, left := 0, len(routed); left > 0; number++ {
		key := strconv.Itoa(number)
		if slot := clustermap.SlotOf(key); !routed[slot] {
			s.stock.Route(slot, cmp.Or(habits.Gateway, s.store.Primary(key)))
			routed[slot] = true
			left--
		}
	}
}

func (s *Session) newSender(loop *wait.ClientLoop) (sender, error) {
	if s.stock != nil {
		return &resender{sender: stockSender{s.stock.NewClient()}, afterRefusals: true}, nil
	}
	options := s.options
	options.Timeout = cmp.Or(s.habits.GiveUpAfter, options.Timeout)
	own, err := client.New(options)
	if err == nil && loop != nil {
		own = own.SiblingOn(loop, options.RESP3) // the first has no connections to close
	}
	if s.habits.resend() {
		return &resender{sender: goSender{own}}, err
	}
	return goSender{own}, err
}

// reconnectAt replaces every game server's client at the given time. The new ones
// fetch routes and connect as their requests need it. Call finish when all have replies.
func (s *Session) reconnectAt(when time.Time) (finish func()) {
	var replacing sync.WaitGroup
	replacing.Add(1)
	timer := time.AfterFunc(time.Until(when), func() {
		defer replacing.Done()
		for _, server := range s.servers {
			fresh, _ := s.newSender(server.loop) // connectServers has had these options accepted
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
	g.earlierResends += old.resends()
	_ = old.Close()
}

func (s *Session) disconnectServers() {
	for _, server := range s.servers {
		_ = server.Close()
	}
	for _, loop := range s.loops {
		loop.Close()
	}
	s.servers, s.loops = nil, nil
}

func (s *Session) resends() (total uint64) {
	for _, server := range s.servers {
		total += server.earlierResends + server.resends()
	}
	return total
}
