package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/internal/sys/wait"
)

// readSize bounds what one connection can bring in one turn.
const readSize = 64 << 10

// loopCarrier shares the connections among a few event loops.
type loopCarrier struct {
	server  *Server
	loops   []*loop
	running sync.WaitGroup
	adopted atomic.Uint64
}

func newNativeCarrier(server *Server) (carrier, error) {
	t := &loopCarrier{server: server}
	for i := range server.config.Loops {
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
		l := &loop{marker: marker, poller: poller, sockets: make(map[int32]*loopSocket), input: make([]byte, readSize)}
		l.worker = server.config.NewWorker(Thread{Index: i, Loop: l, Wake: poller.Wake, AllowNaps: l.allowNaps, ScratchBytes: 4 * WriteSize})
		l.upstreams = wait.NewUpstreams(poller, l.Post)
		l.subloop = wait.NewSubloop(poller, l.handle, l.worker.Turn)
		t.loops = append(t.loops, l)
		t.running.Go(func() {
			defer poller.Close()
			defer marker.close()
			l.subloop.Run(server.config.Host)
		})
	}
	return t, nil
}

func (t *loopCarrier) adopt(ctx context.Context, accepted net.Conn) error {
	l := t.loops[t.adopted.Add(1)%uint64(len(t.loops))]
	s := &loopSocket{place: place{server: t.server, worker: l.worker}, loop: l, interest: unix.EPOLLIN | unix.EPOLLRDHUP}
	var err error
	if t.server.config.TLS != nil {
		if s.tls, err = newTLSLayer(ctx, t.server, accepted); err != nil {
			return err
		}
	}
	if s.fd, err = wait.TakeDescriptor(accepted, 0); err != nil {
		return err
	}
	l.worker.Post(func() { l.register(s, accepted.RemoteAddr(), accepted.LocalAddr()) })
	return nil
}

func (t *loopCarrier) stop() {
	for _, l := range t.loops {
		l.worker.Post(l.stop)
	}
	t.running.Wait()
}

// A loop waits on many sockets and runs their worker, on the host's goroutine or on its own.
type loop struct {
	worker    Worker
	poller    *wait.Poller
	marker    *marker
	sockets   map[int32]*loopSocket
	upstreams *wait.Upstreams
	input     []byte
	plaintext []byte // made when the first TLS connection needs it
	subloop   *wait.Subloop
}

func (l *loop) Post(task func()) { l.worker.Post(task) }

func (l *loop) Attach(socket *net.TCPConn, readable func() (owed bool), writable func()) (io.ReadWriteCloser, error) {
	return l.upstreams.Attach(socket, readable, writable)
}

func (l *loop) IsInline() bool { return l.subloop.IsInline() }

func (l *loop) allowNaps() { l.subloop.AllowNaps() }

func (l *loop) handle(events []unix.EpollEvent) {
	queue := l.marker.observe(l.poller, events, l.worker.BeginInput())
	l.worker.NoteQueue(queue)
	if queue.Wait >= time.Millisecond { // other servers' replies must not wait their turn behind thousands of clients
		l.upstreams.ReadOwed()
	}
	for _, event := range events {
		if s := l.sockets[event.Fd]; s != nil {
			s.handle(event.Events)
		} else {
			l.upstreams.Handle(event)
		}
	}
	l.worker.EndInput()
}

func (l *loop) register(s *loopSocket, remote, local net.Addr) {
	l.sockets[s.fd] = s
	s.outlet.Open(l.subloop, s.fd, func() { l.worker.Post(func() { s.resume(false) }) })
	s.open(s, remote, local)
	if err := l.poller.Control(unix.EPOLL_CTL_ADD, s.fd, s.interest); err != nil {
		s.client.Evict(err.Error())
	} else if s.tls != nil {
		s.decrypt(nil) // the handshake may have read past its own end
	}
}

func (l *loop) stop() {
	l.subloop.Stop()
	for _, s := range l.sockets {
		s.client.Abort()
	}
	l.upstreams.CloseAll()
}
