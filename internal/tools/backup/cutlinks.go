package backup

import (
	"context"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// cutTimeout is longer than a node waits to be confirmed.
const cutTimeout = 2 * time.Second

// A cutLink is a cutNode that is reached over the network.
type cutLink struct {
	primaryClient
	node *clustermap.Node
}

func (l *cutLink) ends(ctx context.Context, hold time.Duration) ([]clustermap.LogPosition, error) {
	return l.ask(ctx, transfer.Request{Verb: transfer.VerbEnds, Hold: hold})
}

func (l *cutLink) release(ctx context.Context) ([]clustermap.LogPosition, error) {
	return l.ask(ctx, transfer.Request{Verb: transfer.VerbRelease})
}

func (l *cutLink) ask(ctx context.Context, request transfer.Request) ([]clustermap.LogPosition, error) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	reply, err := l.exchange(ctx, l.cluster.currentMap().Cluster, l.node.PeerAddr, request, nil)
	if err == nil {
		err = ctx.Err() // which has closed the link
	}
	if err != nil {
		l.close()
		return nil, fmt.Errorf("%s: %w", l.node.Name, err)
	}
	return reply.Ends, nil
}

// cutLinks stay open between cuts, so that no hold waits for a handshake.
type cutLinks map[clustermap.NodeID]*cutLink

// current returns the nodes that may lead a partition. The map can be out of date, so that is all but those that are down and lead none.
func (links cutLinks) current(c *cluster) (nodes []cutNode) {
	m := c.currentMap()
	leads := map[clustermap.NodeID]bool{}
	for _, p := range m.Partitions {
		leads[p.Leader.Node] = true
	}
	for _, node := range m.Nodes {
		if node.Removed || node.Down && !leads[node.ID] {
			continue
		}
		if links[node.ID] == nil {
			links[node.ID] = &cutLink{primaryClient: primaryClient{cluster: c}}
		}
		links[node.ID].node = node
		nodes = append(nodes, links[node.ID])
	}
	return nodes
}

func (links cutLinks) close() {
	for _, link := range links {
		link.close()
	}
}
