package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/sys/openfiles"
)

// acceptPause is the wait after a failed accept, which usually means that descriptors ran out.
const acceptPause = 50 * time.Millisecond

// ListenGuarded opens a TCP port. Unless the port is guarded, it refuses any
// address beyond loopback, with an error that names the setting to supply.
func ListenGuarded(address string, guarded bool, setting string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, err)
	}
	if !guarded && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("refusing to listen on %q, which is beyond loopback, without %s", address, setting)
	}
	return net.Listen("tcp", resolved.String())
}

// Listener accepts links from other members of the cluster.
type Listener struct {
	socket      net.Listener
	credentials Credentials
	handshakes  *openfiles.Lobby
	links       *semaphore.Weighted
	complaints  rate.Sometimes
}

// Listen opens a port for links. It refuses to go beyond loopback without a secret.
// It keeps to the shares of descriptors for handshakes and links.
func Listen(address string, credentials Credentials, files openfiles.Shares) (*Listener, error) {
	socket, err := ListenGuarded(address, credentials.Secret != "", "TALLOW_CLUSTER_SECRET")
	if err != nil {
		return nil, err
	}
	return &Listener{
		socket: socket, credentials: credentials, complaints: rate.Sometimes{Interval: time.Second},
		handshakes: openfiles.NewLobby(files.Handshakes), links: semaphore.NewWeighted(int64(files.Links)),
	}, nil
}

// Addr returns the address that the listener is bound to.
func (l *Listener) Addr() net.Addr { return l.socket.Addr() }

// Close stops accepting, which also ends Serve.
func (l *Listener) Close() error { return l.socket.Close() }

// Serve calls handle, on a goroutine of its own, for each link that passes the
// handshake, and closes the link when handle returns. It calls hello for each
// handshake, since a process may learn its cluster's ID after it starts.
//
// When ctx ends or the listener is closed, Serve closes the listener and every
// link, and returns once all handlers have.
func (l *Listener) Serve(ctx context.Context, hello func() Hello, handle func(*Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })

	for {
		socket, err := l.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			l.complain("cannot accept links", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		conn := newConn(socket, l.credentials.Current().TLS, tls.Server)
		l.handshakes.Enter(conn, func() bool { return conn.BytesRead() > 0 })
		handlers.Go(func() { l.serveConn(ctx, conn, hello, handle) })
	}
}

func (l *Listener) serveConn(ctx context.Context, conn *Conn, hello func() Hello, handle func(*Conn)) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err := conn.handshake(ctx, func(c *Conn) error { return c.answer(l.credentials.Current().proofKeys(), hello()) })
	l.handshakes.Leave(conn)
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, errSilent) && !errors.Is(err, errWrongReceiver) {
			l.complain("refused a link", "from", conn.RemoteAddr(), "error", err)
		}
		return
	}
	if !l.links.TryAcquire(1) {
		l.complain("refused a link, for lack of descriptors: raise the limit on open files", "from", conn.RemoteAddr())
		return
	}
	defer l.links.Release(1)
	conn.endWithAdmission(l.credentials)
	handle(conn)
}

// complain logs at a bounded rate, so that strangers cannot fill the disk.
func (l *Listener) complain(message string, attributes ...any) {
	l.complaints.Do(func() { slog.Warn(message, attributes...) })
}

// Dial connects to a member and shakes hands. ctx bounds only that, not the link's life.
func Dial(ctx context.Context, address string, credentials Credentials, hello Hello) (conn *Conn, err error) {
	current := credentials.Current()
	for _, key := range current.proofKeys() {
		if conn, err = dialWith(ctx, address, current.TLS, key, hello); !errors.Is(err, ErrWrongSecret) {
			break
		}
	}
	if err == nil {
		conn.endWithAdmission(credentials)
	}
	return conn, err
}

func dialWith(ctx context.Context, address string, config *tls.Config, key string, hello Hello) (*Conn, error) {
	dialer := net.Dialer{Timeout: handshakeTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if config != nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	conn := newConn(socket, config, tls.Client)
	if err := conn.handshake(ctx, func(c *Conn) error { return c.call(key, hello) }); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return conn, nil
}
