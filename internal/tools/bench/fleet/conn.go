package fleet

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/sys/raw"
)

const noSocket = -1

var errLost = errors.New("the connection went silent or was lost")

// A conn is one client's pipeline to one address. It takes requests from the moment that it is dialled.
type conn struct {
	client  *Client
	address string
	fd      int

	out     []byte
	owed    fifo.Queue[*request]
	heard   time.Duration // when a reply last came, or began to be owed
	framer  resp.Framer
	partial []byte // the start of a reply
	// uncovered says that Options.AfterWrites is due, and held has the answered writes that wait for it.
	uncovered bool
	held      []*request

	listedAsUnflushed, listedAsOwing, awaitsRoom, failed bool
}

func dial(owner *Client, address string) *conn {
	c := &conn{client: owner, address: address, fd: noSocket}
	f := owner.fleet
	if user, password := f.options.User, f.options.Password; user != "" || password != "" {
		c.ask(resp.AppendCommand(nil, "AUTH", cmp.Or(user, "default"), password), func(client.Reply, error) {}) // what follows shows a refusal
	}
	go func() {
		fd, err := f.openSocket(owner.Source, address)
		f.Post(func() { c.dialled(fd, err) })
	}()
	return c
}

func (c *conn) dialled(fd int, err error) {
	f := c.client.fleet
	if err == nil && !c.failed {
		err = f.poller.add(fd)
	}
	if err != nil || c.failed {
		_ = unix.Close(fd)
		c.fail(err)
		return
	}
	if fd >= len(f.conns) {
		f.conns = append(f.conns, make([]*conn, fd+1-len(f.conns))...)
	}
	c.fd, f.conns[fd] = fd, c
	c.flushSoon()
}

func (c *conn) ask(wire []byte, done client.Callback) {
	c.send(&request{Request: Request{Wire: wire, Done: done}, direct: true})
}

func (c *conn) send(r *request) {
	f := c.client.fleet
	if c.owed.Len() == 0 {
		c.heard = time.Since(f.began)
	}
	if !c.listedAsOwing {
		c.listedAsOwing, f.owing = true, append(f.owing, c)
	}
	c.owed.Push(r)
	c.out = append(c.out, r.Wire...)
	c.uncovered = c.uncovered || c.mustHold(r)
	c.flushSoon()
}

func (c *conn) mustHold(r *request) bool {
	return r.Effect != Read && c.client.fleet.options.AfterWrites != nil
}

func (c *conn) flushSoon() {
	if f := c.client.fleet; !c.listedAsUnflushed {
		c.listedAsUnflushed, f.unflushed = true, append(f.unflushed, c)
	}
}

func (c *conn) flush() {
	f := c.client.fleet
	if c.uncovered && !c.failed {
		c.uncovered = false
		c.ask(f.options.AfterWrites, c.release)
	}
	c.listedAsUnflushed = false
	if c.fd == noSocket || len(c.out) == 0 {
		return
	}
	sent, err := raw.Send(uintptr(c.fd), c.out)
	if errors.Is(err, unix.EAGAIN) {
		sent, err = 0, nil
	}
	if err == nil {
		c.out = c.out[:copy(c.out, c.out[sent:])]
		if full := len(c.out) > 0; full != c.awaitsRoom {
			c.awaitsRoom, err = full, f.poller.watchRoom(c.fd, full)
		}
	}
	if err != nil {
		c.fail(err)
	}
}

// release answers the writes that came before Options.AfterWrites.
func (c *conn) release(_ client.Reply, err error) {
	held := c.held
	c.held = c.held[:0]
	for _, r := range held {
		r.doubtful = true
		c.client.finish(r, r.held, err)
	}
}

func (c *conn) handle(e event) {
	if e.writable {
		c.flushSoon()
	}
	if e.readable {
		c.read()
	}
}

func (c *conn) read() {
	f := c.client.fleet
	size, err := raw.Receive(uintptr(c.fd), f.input)
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	if err != nil || size == 0 {
		c.fail(err)
		return
	}
	c.heard = f.now
	input := f.input[:size]
	if len(c.partial) > 0 {
		c.partial = append(c.partial, input...)
		input = c.partial
	}
	for len(input) > 0 {
		size, err := c.framer.Frame(input)
		if err != nil || c.owed.Len() == 0 {
			c.fail(err)
			return
		}
		if size == 0 {
			break
		}
		c.take(input[:size])
		input = input[size:]
	}
	if len(input) != len(c.partial) {
		c.partial = slices.Clone(input) // which frees the room of a large reply
	}
}

func (c *conn) take(reply client.Reply) {
	r := c.owed.Pop()
	switch {
	case reply[0] == '-':
		c.client.refused(r, client.Error(reply[1:len(reply)-len("\r\n")]))
	case c.mustHold(r):
		r.held, c.held = append(r.held, reply...), append(c.held, r)
	default:
		c.client.finish(r, reply, nil)
	}
}

// fail ends all that is owed. The client's next request to the address opens another connection.
func (c *conn) fail(cause error) {
	if c.failed {
		return
	}
	wasOpen := c.fd != noSocket
	if wasOpen || cause == nil {
		cause = errLost // one text, whatever the ports
	}
	c.failed = true
	c.closeSocket()
	c.client.conns = slices.DeleteFunc(c.client.conns, func(other *conn) bool { return other == c })
	for c.owed.Len() > 0 {
		c.client.lost(c.owed.Pop(), c.address, wasOpen, cause)
	}
}

func (c *conn) closeSocket() {
	if f := c.client.fleet; c.fd != noSocket {
		f.poller.remove(c.fd)
		_ = unix.Close(c.fd)
		f.conns[c.fd], c.fd = nil, noSocket
	}
}
