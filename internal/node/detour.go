package node

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

// A sweep must reach a primary even if the link to it is cut, or keys stay locked while both partitions serve. So a third
// node may pass its frames on. The first frame of such a link has the primary's node ID, and is sent back once that is reached.
const (
	purposeSweepDetour peer.Purpose = "sweep-detour"
	// The direct way has a headStart on mostDetours others.
	headStart   = 100 * time.Millisecond
	mostDetours = 2
)

// dialForSweeps returns the first link to a primary that opens.
func (n *Node) dialForSweeps(primary clustermap.Member) (*peer.Conn, error) {
	ctx, cancel := context.WithTimeout(n.life, dialTimeout)
	defer cancel()
	ways := append([]clustermap.Member{primary}, n.detoursTo(primary)...)
	opened, failed := make(chan *peer.Conn), make(chan error, len(ways))
	for _, way := range ways {
		n.tasks.Go(func() {
			conn, err := n.dialBy(ctx, way, primary)
			if err == nil {
				select {
				case opened <- conn:
					return
				case <-ctx.Done():
					err = errors.Join(ctx.Err(), conn.Close())
				}
			}
			failed <- err
		})
	}
	var failures error
	for range ways {
		select {
		case conn := <-opened:
			return conn, nil
		case err := <-failed:
			failures = errors.Join(failures, err)
		}
	}
	return nil, failures
}

// detoursTo picks among the primary's own backups, which it is known to reach.
func (n *Node) detoursTo(primary clustermap.Member) (ways []clustermap.Member) {
	m := n.Map()
	known := map[clustermap.Member]bool{n.self: true}
	for _, p := range m.Partitions {
		for _, backup := range p.Backups() {
			if p.Leader == primary && !known[backup] {
				known[backup], ways = true, append(ways, backup)
			}
		}
	}
	rand.Shuffle(len(ways), func(i, j int) { ways[i], ways[j] = ways[j], ways[i] })
	return ways[:min(len(ways), mostDetours)]
}

func (n *Node) dialBy(ctx context.Context, way, primary clustermap.Member) (*peer.Conn, error) {
	if way == primary {
		return n.dial(ctx, primary, purposeSweep)
	}
	select {
	case <-time.After(headStart):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	conn, err := n.dial(ctx, way, purposeSweepDetour)
	if err != nil {
		return nil, err
	}
	if _, err := exchangeOn(conn, wire.AppendUint(nil, uint64(primary.Node))); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func (n *Node) serveDetour(conn *peer.Conn) error {
	var onward *peer.Conn
	err := n.serveExchanges(conn, func(frame []byte) (_ []byte, err error) {
		if onward != nil {
			return exchangeOn(onward, frame)
		}
		in := wire.NewReader(frame)
		primary := n.Map().Node(clustermap.NodeID(in.Uint()))
		if primary == nil {
			return nil, io.EOF // the maps differ, and the sweep will come again
		}
		onward, err = n.dial(n.life, primary.Member(), purposeSweep)
		return frame, err
	})
	if onward != nil {
		err = errors.Join(err, onward.Close())
	}
	return err
}
