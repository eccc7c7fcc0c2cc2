// Package tap reads a running cluster from outside: it takes cuts, and follows the partitions' committed entries.
// Backups, archives and a standby's nodes all use it. Package transfer has the messages.
package tap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

const (
	// DialTimeout bounds the opening of a link.
	DialTimeout = 2 * time.Second
	// SilenceTimeout is a little longer than a node holds a request.
	SilenceTimeout = 10 * time.Second
)

// A Cluster is what a reader knows of the one that it reads. Any goroutine may use it.
type Cluster interface {
	// Map returns the latest that the reader has, without waiting.
	Map() *clustermap.Map
	// KeepUp fetches the map, unless that has been done since the given time. An error ends the reading.
	KeepUp(ctx context.Context, since time.Time) error
	// Caller returns what the reader calls itself, and what admits it to the nodes' peer ports.
	Caller() (name string, credentials peer.Credentials)
}

type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// Final marks err as a failure that trying again would not cure.
func Final(err error) error { return finalError{err} }

// IsFinal reports whether err has been marked by Final.
func IsFinal(err error) bool { return errors.As(err, new(finalError)) }

// LacksRoom reports whether a request was refused for want of memory or disk.
func LacksRoom(reply transfer.Reply) bool {
	return reply.Outcome == transfer.Refused && strings.HasPrefix(reply.Reason, "OOM ")
}

// mostLinks is how many a worker keeps open. Most partitions are so small that a handshake costs about as much as their data.
const mostLinks = 8

// Links carry one worker's requests to the nodes of one cluster. The zero value is ready for use.
type Links struct {
	// links are in the order of their last use.
	links []nodeLink
}

type nodeLink struct {
	address string
	*peer.Conn
}

// Close closes them all. A later request opens its own again.
func (c *Links) Close() { c.closeOldest(len(c.links)) }

func (c *Links) closeOldest(count int) {
	for _, link := range c.links[:count] {
		_ = link.Close()
	}
	c.links = slices.Delete(c.links, 0, count)
}

// Exchange sends a request, and gives receive the stream that follows the reply. After an error the caller must Close.
func (c *Links) Exchange(ctx context.Context, cluster Cluster, address string, request transfer.Request, receive func(io.Reader) error) (reply transfer.Reply, err error) {
	if isUnconfirmed(cluster.Map(), address) {
		return reply, ErrUnconfirmed
	}
	link, err := c.connect(ctx, cluster, address)
	if err != nil {
		return reply, err
	}
	defer context.AfterFunc(ctx, func() { _ = link.Close() })()
	if err := errors.Join(link.SetDeadline(time.Now().Add(SilenceTimeout)), link.WriteFrame(request.Encode())); err != nil {
		return reply, err
	}
	frame, err := link.ReadFrame()
	if err == nil {
		reply, err = transfer.DecodeReply(frame)
	}
	switch {
	case err != nil:
		return reply, err
	case reply.Outcome == transfer.Again, reply.Outcome == transfer.Busy, LacksRoom(reply):
		return reply, errors.New(reply.Reason)
	case reply.Outcome != transfer.Done:
		return reply, finalError{errors.New(reply.Reason)}
	case receive == nil:
		return reply, nil
	}
	return reply, receive(readerFunc(func(buffer []byte) (int, error) {
		if err := link.SetReadDeadline(time.Now().Add(SilenceTimeout)); err != nil {
			return 0, err
		}
		return link.Read(buffer)
	}))
}

func (c *Links) connect(ctx context.Context, cluster Cluster, address string) (*peer.Conn, error) {
	if at := slices.IndexFunc(c.links, func(link nodeLink) bool { return link.address == address }); at >= 0 {
		link := c.links[at]
		c.links = append(slices.Delete(c.links, at, at+1), link)
		return link.Conn, nil
	}
	c.closeOldest(max(len(c.links)+1-mostLinks, 0))
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	known := cluster.Map().Stamp()
	name, credentials := cluster.Caller()
	hello := peer.Hello{
		Purpose: transfer.Purpose, Cluster: fmt.Sprintf("%016x", uint64(cluster.Map().Cluster)), Sender: name,
		Era: uint64(known.Era), Version: uint64(known.Version),
	}
	conn, err := peer.Dial(ctx, address, credentials, hello)
	if err == nil {
		c.links = append(c.links, nodeLink{address, conn})
	}
	return conn, err
}

// ErrUnconfirmed keeps a request from an address that may be another cluster's.
var ErrUnconfirmed = errors.New("the controllers have not heard it since they all started")

// isUnconfirmed reports whether an address may be that of another cluster, from whose folders this one was copied.
func isUnconfirmed(m *clustermap.Map, address string) bool {
	return len(m.RollCall.Absent) > 0 && !slices.ContainsFunc(m.Nodes, func(node *clustermap.Node) bool {
		_, absent := m.RollCall.Find(node.ID)
		return node.PeerAddr == address && !absent
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }
