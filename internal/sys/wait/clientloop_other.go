//go:build !linux

package wait

import (
	"errors"
	"io"
	"net"
)

// A ClientLoop exists only on Linux.
type ClientLoop struct{ clientLoop }

type clientLoop interface {
	Post(task func())
	Attach(socket *net.TCPConn, readable func() (owed bool), writable func()) (io.ReadWriteCloser, error)
	Serve()
	Close()
}

// StartClientLoop fails here.
func StartClientLoop() (*ClientLoop, error) { return nil, errors.ErrUnsupported }
