package conn

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/wait"
)

const (
	// readSize bounds what one connection can bring in one turn.
	readSize = 64 << 10
)

// loopTransport shares the connections among a few event loops. A request costs
// one read and one write; the wait and the wake-up are shared
// by all the requests of a turn.
type loopTransport struct {
	server  *Server
	loops   []*loop
	running sync.WaitGroup
	adopted atomic.Uint64
}

func newNativeTransport(server *Server) (transport, error) {
	t := &loopTransport{server: server}
	for i := range server.counters {
		poller, err := wait.NewPoller()
		if err != nil {
			t.stop()
			return nil, fmt.Errorf("start an event loop: %w", err)
		}
		marker, err := newMarker(poller)
		if err != nil {
			poller.Close()
			t.stop()
			return nil, fmt.Errorf("start an event loop: %w", err)
		}
		l := &loop{
			marker:  marker,
			worker:  newWorker(server, &server.counters[i], 4*writeSize, poller.Wake),
			poller:  poller,
			sockets: make(map[int32]*loopSocket),
			input:   make([]byte, readSize),
		}
		l.worker.loop = l
		l.upstreams = wait.NewUpstreams(poller, l.Post)
		l.subloop = wait.NewSubloop(poller, l.handle, l.worker.turn)
		l.startDrafting()
		if server.config.Host != nil { // which may run all the loops on one thread
			l.worker.strain.splitBy = server.config.Loops / 2
		}
		t.loops = append(t.loops, l)
		t.running.Go(func() {
			defer poller.Close()
			defer marker.close()
			l.subloop.Run(server.config.Host)
		})
	}
	return t, nil
}

func (t *loopTransport) adopt(ctx context.Context, accepted net.Conn) error {
	l := t.loops[t.adopted.Add(1)%uint64(len(t.loops))]
	s := &loopSocket{loop: l, interest: unix.EPOLLIN | unix.EPOLLRDHUP}
	var err error
	if t.server.config.TLS != nil {
		if s.tls, err = newTLSLayer(ctx, t.server, accepted); err != nil {
			return err
		}
	}
	if s.fd, err = wait.TakeDescriptor(accepted, 0); err != nil {
		return err
	}
	l.worker.mailbox.post(func() { l.register(s, accepted.RemoteAddr(), accepted.LocalAddr()) })
	return nil
}

func (t *loopTransport) stop() {
	for _, l := range t.loops {
		l.worker.mailbox.post(l.stop)
	}
	t.running.Wait()
}

// A loop waits on many sockets and runs their worker, on the host's goroutine or on its own.
type loop struct {
	worker    *worker
	poller    *wait.Poller
	marker    *marker
	sockets   map[int32]*loopSocket
	upstreams *wait.Upstreams
	input     []byte
	plaintext []byte // made when the first TLS connection needs it
	subloop   *wait.Subloop
}

// startDrafting has the loop draft replies, except on the host's goroutine, where that would spare the host nothing.
func (l *loop) startDrafting() {
	newDrafter := l.worker.server.service.NewDrafter
	if newDrafter == nil {
		return
	}
	l.worker.mayDraft = func(partition clustermap.PartitionID) bool {
		return !l.subloop.IsInline() && l.worker.server.service.IsShared(partition)
	}
	draft := newDrafter()
	l.worker.draft = func(batch []*call.Request) {
		if !l.subloop.IsInline() {
			draft(batch)
		}
	}
}

func (l *loop) handle(events []unix.EpollEvent) {
	l.worker.readClock()
	l.worker.sockets = l.marker.observe(l.poller, events, l.worker.now)
	l.readUpstreamsFirst()
	for _, event := range events {
		if s := l.sockets[event.Fd]; s != nil {
			s.handle(event.Events)
		} else {
			l.upstreams.Handle(event)
		}
	}
	l.worker.submit()
}

func (l *loop) register(s *loopSocket, remote, local net.Addr) {
	l.sockets[s.fd] = s
	s.outlet.Open(l.subloop, s.fd, func() { l.worker.mailbox.post(func() { s.resume() }) })
	s.conn = l.worker.newConn(s, remote, local)
	if err := l.poller.Control(unix.EPOLL_CTL_ADD, s.fd, s.interest); err != nil {
		s.conn.evict(err.Error())
	} else if s.tls != nil {
		s.decrypt(nil) // the handshake may have read past its own end
	}
}

func (l *loop) stop() {
	l.subloop.Stop()
	for _, s := range l.sockets {
		s.conn.abort()
	}
	l.upstreams.CloseAll()
}
