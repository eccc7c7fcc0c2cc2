package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/tap"
)

const (
	retryPause = 100 * time.Millisecond
	// roomPatience is long enough for a full disk to get back the space of deleted keys, or of a compaction.
	roomPatience = 30 * time.Second
	// maxBrokenStreams is how often a stream may break before its time counts as failing. Without
	// a bound, one that always breaks at the same place would be read for ever.
	maxBrokenStreams = 20
)

// A primaryClient takes one worker's requests to primaries.
type primaryClient struct {
	cluster *cluster
	links   tap.Links
}

func (c *primaryClient) close() { c.links.Close() }

// askEach delivers one request to every partition. heard is called from several goroutines.
func (c *cluster) askEach(ctx context.Context, request transfer.Request, heard func(p int, reply transfer.Reply)) error {
	return c.inParallel(ctx, rand.Perm(len(c.Map().Partitions)), func(ctx context.Context, jobs <-chan int) error {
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
		m := c.cluster.Map()
		if m.Restore.UnderWay() {
			request.Map = m.Version // a node that has not heard of this restore still takes clients' writes
		}
		node := m.Node(m.Partitions[request.Partition].Primary().Node)
		reply, err := c.links.Exchange(ctx, c.cluster, node.PeerAddr, request, receive)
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
		if tap.LacksRoom(reply) {
			patience = min(patience, roomPatience)
		}
		if tap.IsFinal(err) || failed.Sub(failingSince) >= patience {
			return reply, tap.Final(err)
		}
		if failed.Sub(failingSince) >= time.Second {
			c.cluster.complain(err)
		}
		if sleep.For(ctx, retryPause) {
			if err := c.cluster.KeepUp(ctx, failed); err != nil {
				return reply, tap.Final(err)
			}
		}
	}
}
