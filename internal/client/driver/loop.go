package driver

import (
	"io"
	"net"
)

// A Loop drives a client's sockets in place of its own goroutines. Package client describes the methods.
type Loop interface {
	Post(task func())
	Attach(socket *net.TCPConn, readable func() (owed bool), writable func()) (io.ReadWriteCloser, error)
}

// maxReadsInTurn lets a connection that many share keep up with them, and still lets them have their turn.
const maxReadsInTurn = 16

// A loopDriver does for a connection on a Loop what readLoop and writeLoop do for another. It belongs to the loop.
type loopDriver struct {
	conn *conn
	// postedWrite is write, bound once so that posting it allocates nothing.
	postedWrite func()

	batch *buffer // what is being written
	sent  int     // of batch
	input input
}

// useSocket gives a connection its socket. The client's Loop, if it has one, takes a plain one over.
func (c *conn) useSocket(socket net.Conn) error {
	tcp, plain := socket.(*net.TCPConn)
	if c.client.loop == nil || !plain {
		c.socket = socket
		return nil
	}
	d := &loopDriver{conn: c}
	d.postedWrite = d.write
	attached, err := c.client.loop.Attach(tcp, d.read, d.write)
	if err == nil {
		c.socket, c.driver = attached, d
	}
	return err
}

func (d *loopDriver) write() {
	for {
		if d.batch == nil {
			d.batch, d.sent = d.conn.nextBatch(), 0
		}
		if d.batch == nil {
			return
		}
		size, err := d.conn.socket.Write(d.batch.bytes[d.sent:])
		d.sent += size
		if err != nil {
			d.conn.lockAndFail(err)
		} else if d.sent < len(d.batch.bytes) {
			return
		}
		d.batch.release()
		d.batch = nil
	}
}

func (d *loopDriver) read() (owed bool) {
	for range maxReadsInTurn {
		filled, owed := d.conn.read(&d.input)
		if !filled || !owed {
			return owed
		}
	}
	return true
}
