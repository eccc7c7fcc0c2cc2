package backup

import (
	"context"
	"fmt"
	"strings"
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
	// released is the node's last answer to a release, until that is collected.
	released transfer.Reply
}

func (l *cutLink) ends(ctx context.Context, hold time.Duration) ([]clustermap.LogPosition, error) {
	reply, err := l.ask(ctx, transfer.Request{Verb: transfer.VerbEnds, Hold: hold})
	return reply.Ends, err
}

func (l *cutLink) release(ctx context.Context) ([]clustermap.LogPosition, error) {
	reply, err := l.ask(ctx, transfer.Request{Verb: transfer.VerbRelease})
	l.released = reply
	return reply.Ends, err
}

func (l *cutLink) ask(ctx context.Context, request transfer.Request) (transfer.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	reply, err := l.exchange(ctx, l.cluster.currentMap().Cluster, l.node.PeerAddr, request, nil)
	if err == nil {
		err = ctx.Err() // which has closed the link
	}
	if err != nil {
		l.close()
		return transfer.Reply{}, fmt.Errorf("%s: %w", l.node.Name, err)
	}
	return reply, nil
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

// collectDelivered follows a cut. It returns nil if some node is too old to tell.
func (links cutLinks) collectDelivered() *deliveredPops {
	delivered, isKnown := new(deliveredPops), true
	for _, link := range links {
		if reply := link.released; reply.Outcome == transfer.Done {
			delivered.Names = append(delivered.Names, strings.Fields(reply.Reason)...)
			isKnown = isKnown && reply.Number == transfer.NamesPops
		}
		link.released = transfer.Reply{}
	}
	if !isKnown {
		return nil
	}
	return delivered
}

func (links cutLinks) close() {
	for _, link := range links {
		link.close()
	}
}
