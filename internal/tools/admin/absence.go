package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
)

const (
	// goneAfter is how long the controllers' leader must have missed a node before a recovery does without it.
	goneAfter = 8 * time.Second
	// doubtPatience is how long a recovery waits for nodes that are neither heard nor gone.
	doubtPatience = 20 * time.Second
)

// doubt says why it is too early to judge p. It returns "" once each replica is
// either heard or gone, and the failover has got as far as it can.
func (c *Cluster) doubt(p *clustermap.Partition) string {
	for _, replica := range p.Replicas {
		node := c.Node(replica.Node)
		if heard := c.Heard(node.ID); heard == node.Down || !heard && c.View.Attendance[node.ID-1].Silence < goneAfter {
			return "waiting to hear whether " + node.Name + " is down"
		}
	}
	switch {
	case p.Phase == clustermap.Sealing:
		if node, found := failover.Unanswered(c.Map, p, c.View.Failovers[p.ID]); found {
			return "waiting for " + node.Name + " to say what it holds"
		}
	case p.Phase == clustermap.Levelling && !c.Heard(p.Leader.Node) && !c.stuck(p):
		return "waiting for another candidate"
	}
	return ""
}

// stillRunning returns the nodes that the losses would do without, although their processes have not ended.
// Such a node may be paused, reading its log, or kept from the controllers by the network or by its settings.
func (c *Client) stillRunning(ctx context.Context, cluster *Cluster, losses []*loss) map[clustermap.NodeID]bool {
	var unheard []clustermap.NodeID
	for _, l := range losses {
		for _, node := range l.doneWithout() {
			if !l.harmless() && !cluster.Heard(node) && !slices.Contains(unheard, node) {
				unheard = append(unheard, node)
			}
		}
	}
	var probes sync.WaitGroup
	var mutex sync.Mutex
	running := make(map[clustermap.NodeID]bool)
	for _, node := range unheard {
		probes.Go(func() {
			answers := c.isAtItsAddress(ctx, cluster.Cluster, cluster.Node(node))
			mutex.Lock()
			defer mutex.Unlock()
			running[node] = answers
		})
	}
	probes.Wait()
	return running
}

// isAtItsAddress reports whether the node may be the process at its address: it shakes hands, says nothing, or has other settings.
func (c *Client) isAtItsAddress(ctx context.Context, cluster clustermap.ClusterID, node *clustermap.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	link, err := peer.Dial(ctx, node.PeerAddr, c.credentials, peer.Hello{Purpose: transfer.Purpose, Cluster: fmt.Sprintf("%016x", uint64(cluster))})
	if err != nil {
		failure, ofNetwork := errors.AsType[*net.OpError](err)
		connected := !ofNetwork || failure.Op != "dial"
		return connected && errors.Is(err, context.DeadlineExceeded) || controller.Hopeless(err)
	}
	defer link.Close()
	return strings.HasPrefix(link.Remote().Sender, fmt.Sprintf("node%d/", node.ID))
}
