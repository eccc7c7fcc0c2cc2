package peer

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/sys/raw"
)

// ErrQueueFull means that a link was closed because its other end fell too far behind.
var ErrQueueFull = errors.New("send queue is full")

// Queue sends frames on a link without ever blocking, so it can be called on
// a node's core. It is safe for concurrent use, and needs no closing beyond the link's.
//
// While the other end keeps up, Send writes to the socket itself, which wakes no
// goroutine. What the socket will not take waits in memory, and a goroutine
// lives just long enough to drain it.
type Queue struct {
	conn    *Conn
	backlog *backlog
}

// NewQueue takes over the sending side of conn. Once limit bytes are waiting,
// the next Send closes the link; so a single frame may be larger than limit.
func NewQueue(conn *Conn, limit int) *Queue {
	b := &backlog{socket: conn.socket, limit: limit}
	b.tryWrite = b.writeAttempt
	conn.socket.backlog.Store(b)
	return &Queue{conn: conn, backlog: b}
}

// Send sends payload as one frame, and does not keep it. It costs a system call,
// so put a batch of messages in a frame. On any error the link is closed, which
// its reader notices; a caller may therefore ignore the error.
func (q *Queue) Send(payload []byte) error { return q.send(payload, q.conn.stream) }

// Give is Send for a payload that will never change, which then need not be copied while it waits.
func (q *Queue) Give(payload []byte) error {
	if q.conn.stream != net.Conn(q.conn.socket) { // what waits is its encryption
		return q.Send(payload)
	}
	return q.send(payload, uncopied{q.backlog})
}

func (q *Queue) send(payload []byte, pieces io.Writer) error {
	err := q.backlog.admit()
	if err == nil {
		err = q.conn.writeFrame(payload, pieces)
	}
	if err != nil {
		_ = q.conn.Close()
	}
	return err
}

// Pending returns how many bytes the socket has yet to take.
func (q *Queue) Pending() int { return int(q.backlog.pending.Load()) }

// backlogChunk keeps a large backlog in pieces, so that growing it copies nothing
// and draining it frees memory as it goes.
const backlogChunk = 256 << 10

// backlog holds the bytes that a socket would not take at once.
type backlog struct {
	socket *socket
	limit  int
	// pending counts waiting bytes and those being written. It changes only
	// under mutex, and a drain goroutine runs exactly while it is above zero.
	pending atomic.Int64

	mutex   sync.Mutex
	waiting [][]byte
	err     error
	// attempt passes bytes to tryWrite, and the remainder back, without allocating a closure.
	attempt  []byte
	tryWrite func(descriptor uintptr) bool
}

func (b *backlog) admit() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err == nil && b.pending.Load() > int64(b.limit) {
		b.err = ErrQueueFull
	}
	return b.err
}

// uncopied writes to a backlog that keeps the very bytes.
type uncopied struct{ *backlog }

func (u uncopied) Write(data []byte) (int, error) { return len(data), u.write(data, false) }

func (b *backlog) write(data []byte, copies bool) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err == nil && b.pending.Load() == 0 {
		b.attempt = data
		b.err = b.socket.raw.Write(b.tryWrite)
		data, b.attempt = b.attempt, nil
		if b.err == nil && len(data) > 0 {
			go b.drain()
		}
	}
	if b.err == nil {
		b.keep(data, copies)
	}
	return b.err
}

// writeAttempt writes once. It leaves errors for the drain goroutine to meet again.
func (b *backlog) writeAttempt(descriptor uintptr) (done bool) {
	if count, err := raw.Send(descriptor, b.attempt); err == nil {
		b.attempt = b.attempt[count:]
	}
	return true
}

func (b *backlog) keep(data []byte, copies bool) {
	b.pending.Add(int64(len(data)))
	if !copies {
		b.waiting = slices.AppendSeq(b.waiting, slices.Chunk(data, backlogChunk))
		return
	}
	for len(data) > 0 {
		if len(b.waiting) == 0 || len(b.waiting[len(b.waiting)-1]) == backlogChunk {
			b.waiting = append(b.waiting, nil)
		}
		last := &b.waiting[len(b.waiting)-1]
		count := min(len(data), backlogChunk-len(*last))
		*last, data = append(*last, data[:count]...), data[count:]
	}
}

func (b *backlog) drain() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.waiting) > 0 {
		chunk := b.waiting[0]
		b.waiting[0], b.waiting = nil, b.waiting[1:]
		b.mutex.Unlock()
		_, err := b.socket.writeAll(chunk)
		b.mutex.Lock()
		b.pending.Add(-int64(len(chunk)))
		if err != nil {
			_ = b.socket.Close()
			b.waiting = nil
			b.pending.Store(0)
			if b.err == nil {
				b.err = err
			}
		}
	}
}
