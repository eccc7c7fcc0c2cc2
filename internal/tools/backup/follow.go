package backup

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// pollInterval is how often each node is asked for entries. One that has more is asked again at once.
	pollInterval = 250 * time.Millisecond
	mapInterval  = time.Second
)

// A follower fills the open spools with committed entries. It asks every replica's node, so it need not know
// which one leads, and the log is kept on whichever comes to. A node that fails holds up only its own partitions.
type follower struct {
	cluster *cluster
	reader  uint64
	spools  []spool
}

// run follows the cluster until ctx ends, or the local disk fails.
func (f *follower) run(ctx context.Context) error {
	nodes, ctx := errgroup.WithContext(ctx)
	for followed := map[clustermap.NodeID]bool{}; ctx.Err() == nil; {
		for _, node := range f.cluster.currentMap().Nodes {
			if !followed[node.ID] {
				followed[node.ID] = true
				nodes.Go(func() error { return f.followNode(ctx, node.ID) })
			}
		}
		if since := time.Now(); sleep(ctx, mapInterval) {
			_ = f.cluster.refresh(ctx, since) // without controllers the old map is the best guess
		}
	}
	return nodes.Wait()
}

func (f *follower) followNode(ctx context.Context, id clustermap.NodeID) error {
	link := primaryClient{cluster: f.cluster}
	defer link.close()
	for began := time.Now(); ctx.Err() == nil; began = time.Now() {
		m := f.cluster.currentMap()
		if after := f.wanted(m, id); len(after) > 0 {
			request := transfer.Request{Verb: transfer.VerbEntries, Reader: f.reader, After: after}
			if _, err := link.exchange(ctx, m.Cluster, m.Node(id).PeerAddr, request, f.receive); isFinal(err) {
				return err
			} else if err != nil {
				link.close() // the patience is for partitions, which other nodes may take over
			}
		}
		sleep(ctx, pollInterval-time.Since(began))
	}
	return nil
}

// wanted returns the ends of the spools whose partitions a node holds. It shuffles them, since a node stops when its time is up.
func (f *follower) wanted(m *clustermap.Map, id clustermap.NodeID) (after []clustermap.LogPosition) {
	for _, p := range m.Partitions {
		if _, held := p.Replica(id); !held {
			continue
		}
		if end, open := f.spools[p.ID].end(); open {
			after = append(after, clustermap.LogPosition{Partition: p.ID, Position: end})
		}
	}
	rand.Shuffle(len(after), func(i, j int) { after[i], after[j] = after[j], after[i] })
	return after
}

func (f *follower) receive(stream io.Reader) error {
	var plain, frame []byte
	for {
		chunk, err := transfer.ReadChunk(stream)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case int(chunk.After.Partition) >= len(f.spools):
			return errors.New("it sent entries of an unknown partition")
		}
		plain = chunk.Append(plain[:0])
		frame = chunkCompressor().EncodeAll(plain, frame[:0])
		if err := f.spools[chunk.After.Partition].add(chunk, frame); err != nil {
			return finalError{err}
		}
	}
}
