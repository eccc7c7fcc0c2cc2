package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// An event says what a socket is ready for.
type event struct {
	fd                 int
	readable, writable bool
}

// openSocket dials, and returns a non-blocking descriptor that the Go runtime knows nothing of. It may take long.
func (f *Fleet) openSocket(source netip.Addr, address string) (fd int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), f.patience())
	defer cancel()
	dial := f.options.Dial
	if dial == nil {
		dialer := new(net.Dialer)
		if source.IsValid() {
			dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
		}
		dial = dialer.DialContext
	}
	conn, err := dial(ctx, "tcp", address)
	if err != nil {
		return noSocket, err
	}
	if f.options.TLS != nil {
		config := f.options.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // it has been dialled
		}
		secure := tls.Client(conn, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			return noSocket, errors.Join(err, conn.Close())
		}
		conn = secure
	}
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return relayed(conn)
	}
	defer func() { _ = tcp.Close() }()
	socket, err := tcp.SyscallConn()
	if err != nil {
		return noSocket, err
	}
	fd = noSocket
	controlErr := socket.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(controlErr, err)
}

// relayed gives a descriptor to a connection that has none, such as one with TLS. Two goroutines carry its bytes.
func relayed(conn net.Conn) (fd int, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return noSocket, errors.Join(err, conn.Close())
	}
	for _, end := range pair {
		unix.CloseOnExec(end)
		_ = unix.SetNonblock(end, true) // fails only on a bad descriptor
	}
	far := os.NewFile(uintptr(pair[1]), "relay")
	carry := func(to io.Writer, from io.Reader) {
		_, _ = io.Copy(to, from) // however it ends, the fleet sees a lost connection
		_, _ = far.Close(), conn.Close()
	}
	go carry(far, conn)
	go carry(conn, far)
	return pair[0], nil
}
