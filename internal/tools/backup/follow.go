package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// pollInterval is how often each node is asked for entries. One that has more is asked again at once.
	pollInterval = 250 * time.Millisecond
	mapInterval  = time.Second
	reachPoll    = 10 * time.Millisecond
)

// A follower fills the open sinks with committed entries. It asks every replica's node, so it need not know
// which one leads, and the log is kept on whichever comes to. A node that fails holds up only its own partitions.
type follower struct {
	cluster *cluster
	reader  uint64
	// lease, if set, is how long the nodes keep their logs after the last request.
	lease time.Duration
	sink  func(p int) sink
	// full says that the sinks can take no more for now.
	full func() bool
	// goal, if set, is the latest cut. Partitions that stand exactly there are not asked about, so something else must keep their logs.
	goal atomic.Pointer[cut]
	// hurry is closed, and replaced, to have every node asked at once.
	hurry atomic.Pointer[chan struct{}]
}

func (c *cluster) newFollower(sinkOf func(p int) sink) *follower {
	f := &follower{cluster: c, reader: rand.Uint64(), sink: sinkOf, full: func() bool { return false }}
	f.hurry.Store(new(make(chan struct{})))
	return f
}

// run follows the cluster until ctx ends, or the local disk fails.
func (f *follower) run(ctx context.Context) error { return f.cluster.withEveryNode(ctx, f.followNode) }

// withEveryNode runs work for each node, those that join too, and keeps the map fresh until ctx ends or one fails.
func (c *cluster) withEveryNode(ctx context.Context, work func(context.Context, clustermap.NodeID, *primaryClient) error) error {
	nodes, ctx := errgroup.WithContext(ctx)
	for begun := map[clustermap.NodeID]bool{}; ctx.Err() == nil; {
		for _, node := range c.currentMap().Nodes {
			if !begun[node.ID] {
				begun[node.ID] = true
				nodes.Go(func() error {
					link := primaryClient{cluster: c}
					defer link.close()
					return work(ctx, node.ID, &link)
				})
			}
		}
		if since := time.Now(); sleep(ctx, mapInterval) {
			if err := c.keepUp(ctx, since); err != nil {
				nodes.Go(func() error { return err }) // which ends the others
			}
		}
	}
	return nodes.Wait()
}

func (f *follower) followNode(ctx context.Context, id clustermap.NodeID, link *primaryClient) error {
	receive := func(stream io.Reader) error { return f.receive(ctx, stream) }
	for ctx.Err() == nil {
		m, due, hurry := f.cluster.currentMap(), time.After(pollInterval), *f.hurry.Load()
		if after := positionsOn(m, id, f.wanted); len(after) > 0 {
			first := rand.N(len(after)) // a node stops when its time is up
			after = slices.Concat(after[first:], after[:first])
			request := transfer.Request{Verb: transfer.VerbEntries, Reader: f.reader, Hold: f.lease, After: after}
			if _, err := link.exchange(ctx, m.Cluster, m.Node(id).PeerAddr, request, receive); isFinal(err) {
				return err
			} else if err != nil {
				link.close() // the patience is for partitions, which other nodes may take over
			}
		}
		select {
		case <-ctx.Done():
		case <-due:
		case <-hurry:
		}
	}
	return nil
}

func (f *follower) wanted(p int) (after clustermap.Position, is bool) {
	end, open := f.sink(p).end()
	goal := f.goal.Load()
	return end, open && (goal == nil || (*goal)[p] != end)
}

// positionsOn returns those of the partitions that a node holds, as far as they have one.
func positionsOn(m *clustermap.Map, id clustermap.NodeID, position func(p int) (clustermap.Position, bool)) (positions []clustermap.LogPosition) {
	for _, p := range m.Partitions {
		if _, held := p.Replica(id); !held {
			continue
		}
		if at, has := position(int(p.ID)); has {
			positions = append(positions, clustermap.LogPosition{Partition: p.ID, Position: at})
		}
	}
	return positions
}

func (f *follower) receive(ctx context.Context, stream io.Reader) error {
	partitions := len(f.cluster.currentMap().Partitions)
	for {
		for f.full() {
			if !sleep(ctx, reachPoll) {
				return ctx.Err()
			}
		}
		chunk, err := transfer.ReadChunk(stream)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case int(chunk.After.Partition) >= partitions:
			return errors.New("it sent entries of an unknown partition")
		}
		if err := f.sink(int(chunk.After.Partition)).add(chunk); err != nil {
			return finalError{err}
		}
	}
}

var errEndLost = errors.New("the cut cannot be reached")

// await returns when every sink holds its end of a cut, unless that is zero. The patience is for a partition whose entries have stopped coming.
func (f *follower) await(ctx context.Context, ends cut, patience time.Duration) error {
	var hurriedAt time.Time
	for p, end := range ends {
		var last clustermap.Position
		for movedAt := time.Now(); end != (clustermap.Position{}); {
			reached, never := f.sink(p).reach(end)
			if reached {
				break
			}
			if at, _ := f.sink(p).end(); at != last {
				last, movedAt = at, time.Now()
			}
			if time.Since(hurriedAt) >= retryPause {
				close(*f.hurry.Swap(new(make(chan struct{}))))
				hurriedAt = time.Now()
			}
			switch {
			case never:
				return fmt.Errorf("partition %d has lost entry %s, so %w", p, end, errEndLost)
			case f.full():
				return errors.New("it has yet to catch up with the cluster's writes")
			case time.Since(movedAt) >= patience:
				return fmt.Errorf("partition %d has no primary that sends its entries", p)
			case !sleep(ctx, reachPoll):
				return ctx.Err()
			}
		}
	}
	return nil
}
