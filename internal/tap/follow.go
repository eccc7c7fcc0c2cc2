package tap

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

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// pollInterval is how often each node is asked for entries. One that has more is asked again at once.
	pollInterval = 250 * time.Millisecond
	mapInterval  = time.Second
	roomPoll     = 10 * time.Millisecond
)

// A Sink takes the committed entries of one partition. Any goroutine may use it.
type Sink interface {
	// Add must ignore a chunk that does not follow its end. One without entries says that no later ones can be had.
	Add(chunk transfer.Chunk) error
	// Last returns its end, and whether it wants the entries after that.
	Last() (at clustermap.Position, open bool)
}

// A Follower fills the open sinks with committed entries. It asks every replica's node, so it need not know
// which one leads, and the log is kept on whichever comes to. A node that fails holds up only its own partitions.
// Set its fields before Run.
type Follower struct {
	cluster Cluster
	sink    func(p int) Sink
	// Reader is the name under which the nodes keep their logs.
	Reader uint64
	// Lease, if set, is how long they do so after the last request.
	Lease time.Duration
	// Renewal, if set, is how often a node is asked about the partitions of which the map has it as a backup.
	Renewal time.Duration
	// Full says that the sinks can take no more for now.
	Full func() bool
	// Trouble is told of each failure after which it tries again.
	Trouble func(error)

	goal atomic.Pointer[Cut]
	// hurry is closed, and replaced, to have every node asked at once.
	hurry atomic.Pointer[chan struct{}]
}

// NewFollower returns one with a random Reader, and sinks that are never full.
func NewFollower(cluster Cluster, sinkOf func(p int) Sink) *Follower {
	f := &Follower{cluster: cluster, Reader: rand.Uint64(), sink: sinkOf, Full: func() bool { return false }, Trouble: func(error) {}}
	f.hurry.Store(new(make(chan struct{})))
	return f
}

// SetGoal names the latest cut, or none. Partitions that stand exactly there are not asked about, so something else must keep their logs.
func (f *Follower) SetGoal(goal Cut) { f.goal.Store(&goal) }

// Hurry has every node asked at once.
func (f *Follower) Hurry() { close(*f.hurry.Swap(new(make(chan struct{})))) }

// Run follows the cluster until ctx ends, or a sink fails.
func (f *Follower) Run(ctx context.Context) error { return WithEveryNode(ctx, f.cluster, f.followNode) }

// WithEveryNode runs work for each node, those that join too, and keeps the map fresh until ctx ends or one fails.
func WithEveryNode(ctx context.Context, c Cluster, work func(context.Context, clustermap.NodeID, *Links) error) error {
	nodes, ctx := errgroup.WithContext(ctx)
	for begun := map[clustermap.NodeID]bool{}; ctx.Err() == nil; {
		for _, node := range c.Map().Nodes {
			if !begun[node.ID] {
				begun[node.ID] = true
				nodes.Go(func() error {
					var link Links
					defer link.Close()
					return work(ctx, node.ID, &link)
				})
			}
		}
		if since := time.Now(); sleep.For(ctx, mapInterval) {
			if err := c.KeepUp(ctx, since); err != nil {
				nodes.Go(func() error { return err }) // which ends the others
			}
		}
	}
	return nodes.Wait()
}

func (f *Follower) followNode(ctx context.Context, id clustermap.NodeID, link *Links) error {
	var renewedAt time.Time
	for renewed := 0; ctx.Err() == nil; {
		m, due, hurry := f.cluster.Map(), time.After(pollInterval), *f.hurry.Load()
		after := PositionsOn(m, id, f.wanted)
		if time.Since(renewedAt) >= f.Renewal || len(after) != renewed { // a sink that has opened needs its leases at once
			renewedAt, renewed = time.Now(), len(after)
		} else {
			after = slices.DeleteFunc(after, func(at clustermap.LogPosition) bool { return m.Partitions[at.Partition].Leader.Node != id })
		}
		lost, err := f.ask(ctx, link, m.Node(id), transfer.VerbEntries, after)
		if err == nil && len(lost) > 0 {
			err = f.askBackups(ctx, link, id, lost)
		}
		if IsFinal(err) {
			return err
		} else if err != nil && ctx.Err() == nil {
			f.Trouble(fmt.Errorf("%s: %w", m.Node(id).PeerAddr, err))
			renewed = 0
		}
		select {
		case <-ctx.Done():
		case <-due:
		case <-hurry:
		}
	}
	return nil
}

// askBackups looks for the entries that a primary has lost, and closes each sink that no other replica can help.
func (f *Follower) askBackups(ctx context.Context, link *Links, primary clustermap.NodeID, lost []clustermap.LogPosition) error {
	m := f.cluster.Map()
	for _, node := range m.Nodes {
		if node.ID == primary || node.Down || m.Level < clustermap.Level6 {
			continue
		}
		var held, others []clustermap.LogPosition
		for _, at := range lost {
			if _, is := m.Partitions[at.Partition].Replica(node.ID); is {
				held = append(held, at)
			} else {
				others = append(others, at)
			}
		}
		if stillLost, err := f.ask(ctx, link, node, transfer.VerbOldEntries, held); IsFinal(err) {
			return err
		} else if err == nil {
			lost = append(others, stillLost...)
		}
	}
	for _, at := range lost {
		if ctx.Err() != nil { // the backups may not have been asked
			break
		}
		if err := f.sink(int(at.Partition)).Add(transfer.Chunk{After: at}); err != nil {
			return Final(err)
		}
	}
	return nil
}

// ask gives the sinks one node's entries, and returns the positions from which it can't go on.
func (f *Follower) ask(ctx context.Context, link *Links, node *clustermap.Node, verb transfer.Verb, after []clustermap.LogPosition) (lost []clustermap.LogPosition, err error) {
	if len(after) == 0 {
		return nil, nil
	}
	first := rand.N(len(after)) // a node stops when its time is up
	request := transfer.Request{Verb: verb, Reader: f.Reader, Hold: f.Lease, After: slices.Concat(after[first:], after[:first])}
	_, err = link.Exchange(ctx, f.cluster, node.PeerAddr, request, func(stream io.Reader) (err error) {
		lost, err = f.receive(ctx, stream)
		return err
	})
	if err != nil {
		link.Close()
	}
	return lost, err
}

func (f *Follower) wanted(p int) (after clustermap.Position, is bool) {
	end, open := f.sink(p).Last()
	goal := f.goal.Load()
	return end, open && (goal == nil || *goal == nil || (*goal)[p] != end)
}

// PositionsOn returns those of the partitions that a node holds, as far as they have one.
func PositionsOn(m *clustermap.Map, id clustermap.NodeID, position func(p int) (clustermap.Position, bool)) (positions []clustermap.LogPosition) {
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

func (f *Follower) receive(ctx context.Context, stream io.Reader) (lost []clustermap.LogPosition, _ error) {
	partitions := len(f.cluster.Map().Partitions)
	for {
		for f.Full() {
			if !sleep.For(ctx, roomPoll) {
				return nil, ctx.Err()
			}
		}
		chunk, err := transfer.ReadChunk(stream)
		switch {
		case errors.Is(err, io.EOF):
			return lost, nil
		case err != nil:
			return nil, err
		case int(chunk.After.Partition) >= partitions:
			return nil, errors.New("it sent entries of an unknown partition")
		case len(chunk.Entries) == 0:
			lost = append(lost, chunk.After)
		default:
			if err := f.sink(int(chunk.After.Partition)).Add(chunk); err != nil {
				return nil, Final(err)
			}
		}
	}
}
