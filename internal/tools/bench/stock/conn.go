package stock

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

const readBufferBytes = 4 << 10

type request struct {
	slot clustermap.Slot
	done client.Callback
}

// A conn has a goroutine that reads for as long as it lasts, and one that writes while there is output.
type conn struct {
	client  *Client
	address string
	hangUp  context.CancelFunc
	socket  net.Conn

	// The rest is guarded by Client.mutex.
	out     []byte
	writing bool
	owed    []request
	heard   time.Time // when a reply last came, or began to be owed
}

func newConn(owner *Client, address string) *conn {
	life, hangUp := context.WithCancel(context.Background())
	c := &conn{client: owner, address: address, hangUp: hangUp, writing: true}
	if user, password := owner.cluster.User, owner.cluster.Password; user != "" || password != "" {
		c.send(resp.AppendCommand(nil, "AUTH", cmp.Or(user, "default"), password), request{done: func(client.Reply, error) {}})
	}
	go c.run(life)
	return c
}

func (c *conn) send(wire []byte, r request) {
	if len(c.owed) == 0 {
		c.heard = time.Now()
	}
	c.out, c.owed = append(c.out, wire...), append(c.owed, r)
	if !c.writing {
		c.writing = true
		go c.write()
	}
}

func (c *conn) run(life context.Context) {
	defer c.hangUp()
	cluster := c.client.cluster
	dialer := &net.Dialer{Timeout: cluster.Patience}
	dial := dialer.DialContext
	if cluster.TLS != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: cluster.TLS}).DialContext
	}
	socket, err := dial(life, "tcp", c.address)
	if err != nil {
		c.fail(fmt.Errorf("%w: %w", ErrNoReply, err))
		return
	}
	context.AfterFunc(life, func() { _ = socket.Close() })
	c.socket = socket
	go c.write()
	c.readReplies()
	c.hangUp()
	c.fail(ErrNoReply)
}

func (c *conn) write() {
	var batch []byte
	for {
		c.client.mutex.Lock()
		batch, c.out = c.out, batch[:0]
		c.writing = len(batch) > 0
		if !c.writing {
			c.out = batch
		}
		c.client.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		if _, err := c.socket.Write(batch); err != nil {
			c.hangUp()
			return
		}
	}
}

// Read reads from the socket, until it has owed replies in silence for too long.
func (c *conn) Read(buffer []byte) (int, error) {
	for {
		size, err := c.socket.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) || !c.extendDeadline() {
			return size, err
		}
	}
}

// extendDeadline reports whether the client has patience left. Moving the deadline only when it passes saves CPU.
func (c *conn) extendDeadline() bool {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	now := time.Now()
	if len(c.owed) == 0 {
		c.heard = now
	}
	deadline := c.heard.Add(c.client.cluster.Patience)
	return deadline.After(now) && c.socket.SetReadDeadline(deadline) == nil
}

func (c *conn) readReplies() {
	_ = c.socket.SetReadDeadline(time.Now().Add(c.client.cluster.Patience)) // if this fails, so does the read
	replies := resp.NewReaderSize(c, readBufferBytes)
	for {
		reply, err := replies.ReadRaw()
		if err != nil {
			return
		}
		r, owed := c.takeOldest()
		if !owed {
			return
		}
		c.answer(r, reply, client.Reply(reply).Err())
	}
}

func (c *conn) takeOldest() (r request, owed bool) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if len(c.owed) == 0 {
		return r, false
	}
	r, c.owed[0] = c.owed[0], request{}
	c.owed, c.heard = c.owed[1:], time.Now()
	return r, true
}

func (c *conn) answer(r request, reply client.Reply, err error) {
	if err != nil {
		c.client.cluster.learn(r.slot, err)
		reply = nil
	}
	r.done(reply, err)
}

// fail ends all that is owed. The client's next request opens another connection.
func (c *conn) fail(cause error) {
	c.client.mutex.Lock()
	delete(c.client.conns, c.address)
	owed := c.owed
	c.owed, c.out = nil, nil
	c.client.mutex.Unlock()
	for _, r := range owed {
		c.answer(r, nil, cause)
	}
}
