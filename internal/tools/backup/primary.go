package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

const (
	dialTimeout = 2 * time.Second
	// silenceTimeout is a little longer than a node holds a request.
	silenceTimeout = 10 * time.Second
	retryPause     = 100 * time.Millisecond
	// roomPatience is long enough for a full disk to get back the space of deleted keys, or of a compaction.
	roomPatience = 30 * time.Second
	// maxBrokenStreams is how often a stream may break before its time counts as failing. Without
	// a bound, one that always breaks at the same place would be read for ever.
	maxBrokenStreams = 20
)

// finalError is a failure that trying again would not cure.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

func isFinal(err error) bool { return errors.As(err, new(finalError)) }

func lacksRoom(reply transfer.Reply) bool {
	return reply.Outcome == transfer.Refused && strings.HasPrefix(reply.Reason, "OOM ")
}

// mostLinks is how many a worker keeps open. Most partitions are so small that a handshake costs about as much as their data.
const mostLinks = 8

// A primaryClient takes one worker's requests to primaries.
type primaryClient struct {
	cluster *cluster
	// links are in the order of their last use.
	links []nodeLink
}

type nodeLink struct {
	address string
	*peer.Conn
}

func (c *primaryClient) close() { c.closeOldest(len(c.links)) }

func (c *primaryClient) closeOldest(count int) {
	for _, link := range c.links[:count] {
		_ = link.Close()
	}
	c.links = slices.Delete(c.links, 0, count)
}

// askEach delivers one request to every partition. heard is called from several goroutines.
func (c *cluster) askEach(ctx context.Context, request transfer.Request, heard func(p int, reply transfer.Reply)) error {
	return c.inParallel(ctx, rand.Perm(len(c.currentMap().Partitions)), func(ctx context.Context, jobs <-chan int) error {
		primaries, request := primaryClient{cluster: c}, request
		defer primaries.close()
		for job := range jobs {
			request.Partition = clustermap.PartitionID(job)
			reply, err := primaries.deliver(ctx, request, nil)
			if err != nil {
				return err
			}
			heard(job, reply)
		}
		return nil
	})
}

// deliver repeats a request until the partition's primary has carried it out and
// receive, if there is one, has taken the stream that follows the reply.
func (c *primaryClient) deliver(ctx context.Context, request transfer.Request, receive func(io.Reader) error) (transfer.Reply, error) {
	var failingSince time.Time
	var brokenStreams int
	for {
		m := c.cluster.currentMap()
		if m.Restore.UnderWay() {
			request.Map = m.Version // a node that has not heard of this restore still takes clients' writes
		}
		node := m.Node(m.Partitions[request.Partition].Primary().Node)
		reply, err := c.exchange(ctx, m.Cluster, node.PeerAddr, request, receive)
		if err == nil || ctx.Err() != nil {
			return reply, ctx.Err()
		}
		if reply.Outcome == transfer.Busy {
			failingSince = time.Time{}
			continue
		}
		c.close()
		err = fmt.Errorf("partition %d on %s: %w", request.Partition, node.Name, err)
		failed := time.Now()
		streamed := reply.Outcome == transfer.Done
		if streamed {
			brokenStreams++
		}
		if failingSince.IsZero() || streamed && brokenStreams <= maxBrokenStreams {
			failingSince = failed
		}
		patience := c.cluster.Patience
		if lacksRoom(reply) {
			patience = min(patience, roomPatience)
		}
		if isFinal(err) || failed.Sub(failingSince) >= patience {
			return reply, finalError{err}
		}
		if failed.Sub(failingSince) >= time.Second {
			c.cluster.complain(err)
		}
		if sleep(ctx, retryPause) {
			if err := c.cluster.keepUp(ctx, failed); err != nil {
				return reply, finalError{err}
			}
		}
	}
}

func (c *primaryClient) exchange(ctx context.Context, id clustermap.ClusterID, address string, request transfer.Request, receive func(io.Reader) error) (reply transfer.Reply, err error) {
	if isUnconfirmed(c.cluster.currentMap(), address) {
		return reply, errUnconfirmed
	}
	link, err := c.connect(ctx, id, address)
	if err != nil {
		return reply, err
	}
	defer context.AfterFunc(ctx, func() { _ = link.Close() })()
	if err := errors.Join(link.SetDeadline(time.Now().Add(silenceTimeout)), link.WriteFrame(request.Encode())); err != nil {
		return reply, err
	}
	frame, err := link.ReadFrame()
	if err == nil {
		reply, err = transfer.DecodeReply(frame)
	}
	switch {
	case err != nil:
		return reply, err
	case reply.Outcome == transfer.Again, reply.Outcome == transfer.Busy, lacksRoom(reply):
		return reply, errors.New(reply.Reason)
	case reply.Outcome != transfer.Done:
		return reply, finalError{errors.New(reply.Reason)}
	case receive == nil:
		return reply, nil
	}
	return reply, receive(readerFunc(func(buffer []byte) (int, error) {
		if err := link.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
			return 0, err
		}
		return link.Read(buffer)
	}))
}

func (c *primaryClient) connect(ctx context.Context, id clustermap.ClusterID, address string) (*peer.Conn, error) {
	if at := slices.IndexFunc(c.links, func(link nodeLink) bool { return link.address == address }); at >= 0 {
		link := c.links[at]
		c.links = append(slices.Delete(c.links, at, at+1), link)
		return link.Conn, nil
	}
	c.closeOldest(max(len(c.links)+1-mostLinks, 0))
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	known := c.cluster.currentMap().Stamp()
	hello := peer.Hello{
		Purpose: transfer.Purpose, Cluster: fmt.Sprintf("%016x", uint64(id)), Sender: "backup or restore",
		Era: uint64(known.Era), Version: uint64(known.Version),
	}
	conn, err := peer.Dial(ctx, address, c.cluster.Credentials, hello)
	if err == nil {
		c.links = append(c.links, nodeLink{address, conn})
	}
	return conn, err
}

var errUnconfirmed = errors.New("the controllers have not heard it since they all started")

// isUnconfirmed reports whether an address may be that of another cluster, from whose folders this one was copied.
func isUnconfirmed(m *clustermap.Map, address string) bool {
	return len(m.RollCall.Absent) > 0 && !slices.ContainsFunc(m.Nodes, func(node *clustermap.Node) bool {
		_, absent := m.RollCall.Find(node.ID)
		return node.PeerAddr == address && !absent
	})
}
