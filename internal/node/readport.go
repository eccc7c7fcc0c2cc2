package node

import (
	"errors"
	"net"
	"sync"
)

// clientListener returns what accepts the connections of both of the node's ports for clients.
func (n *Node) clientListener() net.Listener {
	if n.config.Readers == nil {
		return n.config.Clients
	}
	l := &jointListener{Listener: n.config.Clients, second: n.config.Readers, accepted: make(chan acceptance), closed: make(chan struct{})}
	go l.relay(l.Listener)
	go l.relay(l.second)
	return l
}

// A jointListener accepts the connections of two listeners, and has the address of the first.
type jointListener struct {
	net.Listener
	second   net.Listener
	accepted chan acceptance
	closed   chan struct{}
	closing  sync.Once
}

type acceptance struct {
	socket net.Conn
	err    error
}

func (l *jointListener) relay(from net.Listener) {
	for {
		socket, err := from.Accept()
		select {
		case l.accepted <- acceptance{socket, err}:
		case <-l.closed:
			if err == nil {
				_ = socket.Close()
			}
			return
		}
	}
}

func (l *jointListener) Accept() (net.Conn, error) {
	select {
	case next := <-l.accepted:
		return next.socket, next.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *jointListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return errors.Join(l.Listener.Close(), l.second.Close())
}

// readPort returns the number of the port for readers, or zero if there is none.
func (c *Config) readPort() uint16 {
	if c.Readers == nil {
		return 0
	}
	return c.Readers.Addr().(*net.TCPAddr).AddrPort().Port()
}
