// Package stock imitates the plain Redis clients that game servers use, at a cost that lets one
// process play thousands. It sends each request once, so its caller decides what to send again.
package stock

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// ErrNoReply means that a request's connection ended first. The request may have run.
var ErrNoReply = errors.New("the connection went silent or was lost")

// A Cluster is what the clients of one store share.
type Cluster struct {
	User, Password string
	TLS            *tls.Config
	// Patience is how long a connection may owe replies in silence before the client hangs up.
	Patience time.Duration

	addresses []string
	routes    [clustermap.SlotCount]atomic.Pointer[string]
}

// Route sends a slot's requests to an address. Every slot needs one before the first request.
func (c *Cluster) Route(slot clustermap.Slot, address string) {
	c.routes[slot].Store(&address)
	if !slices.Contains(c.addresses, address) {
		c.addresses = append(c.addresses, address)
	}
}

// learn corrects a slot's route after an error. Any node can redirect the clients of one that is gone.
func (c *Cluster) learn(slot clustermap.Slot, err error) {
	reply, isReply := err.(client.Error) //nolint:errorlint // Replies are never wrapped.
	switch {
	case !isReply && errors.As(err, new(*net.OpError)):
		c.routes[slot].Store(&c.addresses[rand.N(len(c.addresses))])
	case reply.Code() == "MOVED":
		address := string(reply[strings.LastIndexByte(string(reply), ' ')+1:])
		c.routes[slot].Store(&address)
	}
}

// A Client has one pipelined connection to each address. It is safe for concurrent use.
type Client struct {
	cluster *Cluster
	mutex   sync.Mutex // guards the connections too
	conns   map[string]*conn
}

// NewClient returns a client that connects when it is first used.
func (c *Cluster) NewClient() *Client { return &Client{cluster: c, conns: map[string]*conn{}} }

// Primary returns the address to which a key's requests go.
func (c *Client) Primary(key string) string {
	return *c.cluster.routes[clustermap.SlotOf(key)].Load()
}

// Connect opens a connection to every address.
func (c *Client) Connect(context.Context) (err error) {
	outcomes := make(chan error, len(c.cluster.addresses))
	for _, address := range c.cluster.addresses {
		c.sendTo(address, resp.AppendCommand(nil, "PING"), request{done: func(_ client.Reply, err error) { outcomes <- err }})
	}
	for range c.cluster.addresses {
		err = errors.Join(err, <-outcomes)
	}
	return err
}

// Send starts a command in wire form, whose first key is given.
func (c *Client) Send(key string, wire []byte, done client.Callback) {
	slot := clustermap.SlotOf(key)
	c.sendTo(*c.cluster.routes[slot].Load(), wire, request{slot, done})
}

func (c *Client) sendTo(address string, wire []byte, r request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connTo(address).send(wire, r)
}

func (c *Client) connTo(address string) *conn {
	if c.conns[address] == nil {
		c.conns[address] = newConn(c, address)
	}
	return c.conns[address]
}

// Close ends the connections. No request may be under way.
func (c *Client) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, conn := range c.conns {
		conn.hangUp()
	}
	return nil
}
