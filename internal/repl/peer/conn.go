package peer

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// streamChunk is the largest frame that [Conn.Write] makes.
const streamChunk = 256 << 10

// Conn is an authenticated link. One goroutine may read at a time; any number may write.
//
// It is also a net.Conn, for snapshots and stream encoders: Write cuts bytes
// into frames and Read joins them again, so their checks still apply.
type Conn struct {
	socket *socket
	stream net.Conn // socket, or TLS over it
	remote Hello

	admission   admission
	credentials Credentials
	// verifiedBy is the latest renewal that has been found to trust the other end.
	verifiedBy atomic.Pointer[tls.Config]
	review     atomic.Pointer[time.Timer]
	closed     atomic.Bool

	frames frameReader
	batch  [][]byte
	unread []byte // what Read has yet to return of the last frame

	writeMutex  sync.Mutex
	writeBuffer []byte
	writeCheck  check
}

func newConn(tcp net.Conn, config *tls.Config, secure func(net.Conn, *tls.Config) *tls.Conn) *Conn {
	conn := &Conn{socket: newSocket(tcp), admission: admission{tls: config, at: time.Now()}}
	conn.stream = conn.socket
	if config != nil {
		conn.stream = secure(conn.socket, config)
	}
	conn.frames.source = conn.stream
	return conn
}

// Remote returns the hello of the other end.
func (c *Conn) Remote() Hello { return c.remote }

// BytesRead counts what has come off the socket, which rises even in the middle of a large frame.
func (c *Conn) BytesRead() uint64 { return c.socket.read.Load() }

// ReadFrame waits for the next frame. The payload is valid until the next read.
func (c *Conn) ReadFrame() ([]byte, error) { return c.frames.next() }

// ReadFrames waits for a frame and returns it with every other that has already
// been read, so that the caller can take its lock once for all of them. The
// payloads, and the slice that holds them, are valid until the next read.
func (c *Conn) ReadFrames() ([][]byte, error) {
	clear(c.batch)
	payload, err := c.frames.next()
	if err != nil {
		return nil, err
	}
	c.batch = c.batch[:0]
	for ok := true; ok; payload, ok, _ = c.frames.buffered() { // the next read reports a fault
		c.batch = append(c.batch, payload)
	}
	return c.batch, nil
}

// WriteFrame sends one frame, and waits if the other end is slow. It does not keep payload.
func (c *Conn) WriteFrame(payload []byte) error { return c.writeFrame(payload, c.stream) }

// writeFrame gives pieces all of the payload that does not go with its header.
func (c *Conn) writeFrame(payload []byte, pieces io.Writer) error {
	if len(payload) > MaxFrameSize {
		return fmt.Errorf("%w: %d bytes, over %d", ErrFrameTooLarge, len(payload), MaxFrameSize)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	// A huge frame goes in pieces, so that the other end hears from this one while it is copied.
	first := min(len(payload), streamChunk)
	c.writeBuffer = append(c.writeCheck.appendHeader(c.writeBuffer[:0], payload), payload[:first]...)
	_, err := c.stream.Write(c.writeBuffer)
	for rest := payload[first:]; err == nil && len(rest) > 0; rest = rest[min(len(rest), streamChunk):] {
		_, err = pieces.Write(rest[:min(len(rest), streamChunk)])
	}
	return err
}

// Read implements io.Reader over the payloads of the incoming frames.
func (c *Conn) Read(buffer []byte) (count int, err error) {
	for len(c.unread) == 0 {
		if c.unread, err = c.ReadFrame(); err != nil {
			return 0, err
		}
	}
	count = copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// Write implements io.Writer. Each call sends at once, so buffer small writes.
func (c *Conn) Write(data []byte) (count int, err error) {
	for count < len(data) {
		chunk := data[count:min(count+streamChunk, len(data))]
		if err := c.WriteFrame(chunk); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

// Close ends the link and wakes its readers and writers. It never waits for the
// other end, so it skips TLS's closing alert, and drops what a [Queue] still holds.
func (c *Conn) Close() error {
	c.closed.Store(true)
	if review := c.review.Load(); review != nil {
		review.Stop()
	}
	return c.socket.Close()
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error { return c.socket.SetDeadline(t) }

// SetReadDeadline implements net.Conn. A read that timed out may be tried again.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.socket.SetReadDeadline(t) }

// SetWriteDeadline implements net.Conn. After a write times out, close the link.
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.socket.SetWriteDeadline(t) }
