package client

import (
	"context"
	"io"
	"math"
	"net"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A Client is safe for concurrent use. Its commands are those of the embedded Caller.
type Client struct {
	Caller
	driver *driver.Client
}

func (o *Options) wrap(d *driver.Client, err error) (*Client, error) {
	if err != nil {
		return nil, err
	}
	return &Client{Caller{d.Caller, o.Hook}, d}, nil
}

// New returns a client that connects when it is first used.
func New(options Options) (*Client, error) { return options.wrap(driver.New(options.forDriver())) }

// Dial is New, but returns once the client has the cluster's routes.
func Dial(ctx context.Context, options Options) (*Client, error) {
	return options.wrap(driver.Dial(ctx, options.forDriver()))
}

// Sibling returns a client with the same options, except for RESP3, and with connections of its own.
// The two keep to one cluster, whichever of them is used first. Each must be closed.
func (c *Client) Sibling(resp3 bool) *Client { return c.SiblingOn(nil, resp3) }

// SiblingOn is Sibling for a client whose connections a loop drives, unless they use TLS or the loop is nil.
// Its callbacks mostly run on that loop, and nothing on the loop may wait for a reply.
func (c *Client) SiblingOn(loop Loop, resp3 bool) *Client {
	sibling := c.driver.SiblingOn(loop, resp3)
	return &Client{Caller{sibling.Caller, c.hook}, sibling}
}

// A Loop is an event loop that reads and writes a client's sockets in place of the client's own goroutines.
// A proxy that also sends from that loop is spared every change of thread, and each turn's requests leave in one write.
type Loop interface {
	// Post has the loop run a task soon. Any goroutine may call it, and it must not block.
	Post(task func())
	// Attach takes over a connection. Reads and writes of the result, which are made only on the loop, never block:
	// they move what they can, perhaps nothing. From the first write until Close, the loop calls
	// readable whenever there is input or an error, and writable once there is room after a short write.
	// While readable reports that replies are owed, the loop may call it without cause.
	Attach(socket *net.TCPConn, readable func() (owed bool), writable func()) (io.ReadWriteCloser, error)
}

// Connect opens a connection to every primary, so that no request has to wait for one.
func (c *Client) Connect(ctx context.Context) error { return c.driver.Connect(ctx) }

// Close fails the requests in flight and closes the connections. Pops that are under way first get a second for their replies.
func (c *Client) Close() error { return c.driver.Close() }

// Stream returns a Caller whose requests to one partition take effect strictly in order,
// as on a connection of their own: a write is held back until the reads before it have
// been answered, so that no retry of theirs can see it. A push, message or script likewise waits
// for the plain writes before it, and fails if a limit has stopped one. A stream costs nothing to drop.
func (c *Client) Stream() Caller { return Caller{c.driver.Stream(), c.hook} }

// Primary returns the address to which the key's requests go at present, or "" before the client has routes.
func (c *Client) Primary(key string) string { return c.driver.Primary(key) }

// Nodes returns how many nodes the client knows of, which is none before it has routes.
func (c *Client) Nodes() int { return c.driver.Nodes() }

// PartitionCount returns how many partitions the cluster has, which is none before the client or a sibling has routes.
func (c *Client) PartitionCount() int { return c.driver.PartitionCount() }

// Timeout returns Options.Timeout, or its default.
func (c *Client) Timeout() time.Duration { return c.driver.Timeout() }

// Now returns the client's estimate of the cluster's time, by which keys expire.
func (c *Client) Now() time.Time { return c.driver.Now() }

// Stats counts what a Client has done since it was made.
type Stats struct {
	Resends      uint64 // attempts after a request's first
	Redirects    uint64 // MOVED replies
	Overloads    uint64 // attempts that a node refused for overload
	Probes       uint64 // questions to a backup about a quiet primary
	RouteFetches uint64
	Dials        uint64
}

// Stats returns the client's counters.
func (c *Client) Stats() Stats { return Stats(c.driver.Stats()) }

// NewRequestID returns a request ID for an event that happened at the given time.
// The name must tell the event from all others on the same key.
func NewRequestID(event time.Time, name string) string {
	return strconv.FormatInt(event.UnixMilli(), 10) + "-" + name
}

// KeptRequestID returns a request ID for any text, such as a store's receipt, as ONCEKEY does with KEEP.
// It is remembered for keep from when its write runs, up to 366 days, and for the cluster's --id-retention at least.
// After that the same write would run again.
func KeptRequestID(text string, keep time.Duration) string {
	return string(requestid.Kept([]byte(text), int64(math.Ceil(keep.Seconds()))))
}
