package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
)

const (
	maxRecordBytes = 16 << 10
	// maxIdleCiphertext is the largest output buffer that a TLS connection keeps.
	maxIdleCiphertext = 1 << 10
)

// A tlsLayer lets an event loop use crypto/tls, by being the net.Conn beneath it.
// A handshake cannot be suspended, so it runs over the real connection, on a
// goroutine of its own. After that, records pass through memory and the loop
// does the I/O.
type tlsLayer struct {
	net.Conn
	secured  *tls.Conn
	inMemory bool
	received []byte
	unsent   []byte
}

func newTLSLayer(ctx context.Context, server *Server, accepted net.Conn) (*tlsLayer, error) {
	layer := &tlsLayer{Conn: accepted}
	var err error
	if layer.secured, err = server.secure(ctx, layer); err != nil {
		return nil, err
	}
	layer.inMemory = true
	return layer, nil
}

// decrypt passes each record that ciphertext completes to receive, by way of scratch.
func (t *tlsLayer) decrypt(ciphertext, scratch []byte, receive func([]byte)) error {
	t.received = ciphertext
	for {
		n, err := t.secured.Read(scratch)
		if n > 0 {
			receive(scratch[:n])
		}
		if errors.Is(err, syscall.EAGAIN) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// encrypt adds records to unsent.
func (t *tlsLayer) encrypt(plaintext []byte) error {
	_, err := t.secured.Write(plaintext)
	return err
}

// consume drops bytes from the front of unsent.
func (t *tlsLayer) consume(sent int) {
	if sent == len(t.unsent) {
		t.unsent = buffers.Reuse(t.unsent, maxIdleCiphertext)
	} else {
		t.unsent = append(t.unsent[:0], t.unsent[sent:]...)
	}
}

// Read runs dry with EAGAIN. That error counts as temporary, so crypto/tls keeps
// a half-read record and carries on at the next call.
func (t *tlsLayer) Read(p []byte) (int, error) {
	if !t.inMemory {
		return t.Conn.Read(p)
	}
	if len(t.received) == 0 {
		return 0, syscall.EAGAIN
	}
	n := copy(p, t.received)
	t.received = t.received[n:]
	return n, nil
}

func (t *tlsLayer) Write(p []byte) (int, error) {
	if !t.inMemory {
		return t.Conn.Write(p)
	}
	t.unsent = append(t.unsent, p...)
	return len(p), nil
}

// SetWriteDeadline does nothing: crypto/tls calls it only to bound a write, and these never block.
func (t *tlsLayer) SetWriteDeadline(time.Time) error { return nil }
