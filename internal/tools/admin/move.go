package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Move makes a node the primary of a partition, and waits until it is and the
// copy that it displaces has been given up. The move goes on if ctx ends.
func (c *Client) Move(ctx context.Context, id clustermap.PartitionID, to string, progress Progress) (Location, error) {
	cluster, err := c.fetchOnceUnbarred(ctx, to, progress)
	if err != nil {
		return Location{}, err
	}
	node := cluster.NodeNamed(to)
	switch {
	case len(cluster.Partitions) == 0:
		return Location{}, cluster.CheckCreated()
	case cluster.Standby.Role == clustermap.Follows:
		return Location{}, errors.New("a standby has no primaries")
	case int(id) >= len(cluster.Partitions):
		return Location{}, fmt.Errorf("there is no partition %d; they run from 0 to %d", id, len(cluster.Partitions)-1)
	case node == nil:
		return Location{}, fmt.Errorf("there is no node named %q", to)
	case !placement.Usable(node), cluster.unreachable(node.ID):
		return Location{}, fmt.Errorf("node %q is %s", to, cluster.condition(node))
	}
	if err := cmp.Or(cluster.checkMemory(cluster.Partitions[id], node), cluster.checkDisk(cluster.Partitions[id], node)); err != nil {
		return Location{}, err
	}
	goal := failover.Goal{Target: cluster.View.Goals[id].Target.LedBy(cluster.Map, node), Prompt: true, Pinned: true, Cause: placement.Operator}
	if _, err := c.Submit(ctx, &failover.Order{Retargets: []failover.Retarget{{Partition: id, Goal: goal}}}); err != nil {
		return Location{}, err
	}
	var meter meter
	cluster, err = c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		if goals := cluster.View.Goals; goals != nil && goals[id].Target.Preferred() != node.ID {
			return "", fmt.Errorf("partition %d has since been sent to %q, and %q is %s",
				id, cluster.Node(goals[id].Target.Preferred()).Name, to, cluster.condition(cluster.Node(node.ID)))
		}
		if err := mayLead(cluster.Node(node.ID)); err != nil && cluster.Node(node.ID).Bar.IsLimp() {
			return err.Error() + "; waiting until it is well", nil
		} else if err != nil {
			return "", err
		}
		stage := cluster.moveStage(cluster.Partitions[id], node, &meter)
		if stage == "" || cluster.View.Outlook == nil {
			return stage, nil
		}
		isThis := func(p *clustermap.Partition, _ placement.Cause) bool { return p.ID == id }
		meter.note(time.Now(), cluster.backlog(isThis))
		return stage + cluster.hindrance(isThis), nil
	})
	if err != nil {
		return Location{}, err
	}
	return cluster.Locate(cluster.Partitions[id]), nil
}

// A node that has just been restarted with its settings put right is barred until it has registered.
const barPatience = 5 * time.Second

// fetchOnceUnbarred does not wait for a limping node, since the order to move ends its probation.
func (c *Client) fetchOnceUnbarred(ctx context.Context, name string, progress Progress) (*Cluster, error) {
	obstacle := func(cluster *Cluster) error {
		if node := cluster.NodeNamed(name); node != nil && !node.Bar.IsLimp() {
			return mayLead(node)
		}
		return nil
	}
	cluster, err := c.Fetch(ctx)
	if err != nil || obstacle(cluster) == nil {
		return cluster, err
	}
	deadline := time.Now().Add(barPatience)
	_, err = c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		err := obstacle(cluster)
		if err == nil || time.Now().After(deadline) {
			return "", err
		}
		return err.Error(), nil
	})
	if err != nil {
		return nil, err
	}
	return c.Fetch(ctx)
}

func (c *Cluster) checkDisk(p *clustermap.Partition, node *clustermap.Node) error {
	_, holds := p.Replica(node.ID)
	if holds || c.View.Outlook == nil || c.View.Health[node.ID-1].Usage == nil {
		return nil
	}
	if bytes, room := c.View.Outlook.Bytes[p.ID], c.View.Health[node.ID-1].Usage.Disk.Room; bytes > room {
		return fmt.Errorf("partition %d holds %s, and the disk of %q has room for %s more",
			p.ID, humanize.IBytes(uint64(bytes)), node.Name, humanize.IBytes(uint64(max(room, 0))))
	}
	return nil
}

func (c *Cluster) checkMemory(p *clustermap.Partition, node *clustermap.Node) error {
	if needed := c.View.Outlook.NeedsMemory[p.ID]; placement.TooSmall(node, needed, c.LeastMemory(p)) {
		return fmt.Errorf("partition %d has a sorted set that needs a node with --memory %s, and %q has %s",
			p.ID, humanize.IBytes(uint64(needed)), node.Name, humanize.IBytes(uint64(node.Memory)))
	}
	return nil
}

func mayLead(node *clustermap.Node) error {
	if node.Bar != clustermap.NoBar {
		return fmt.Errorf("node %q may not lead, since %v", node.Name, node.Bar)
	}
	return nil
}

// moveStage says what a move is waiting for, or returns "" if it is done.
func (c *Cluster) moveStage(p *clustermap.Partition, to *clustermap.Node, meter *meter) string {
	leaving := slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool { return r.Leaving })
	stayerDown := slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool { return !r.Leaving && c.Node(r.Node).Down })
	switch {
	case !c.Serving(p):
		reason, awaited := c.Obstacle(p)
		return explain(reason, c.Names(awaited))
	case !c.Heard(to.ID):
		return fmt.Sprintf("waiting for %s to return", to.Name)
	case !failover.InSync(c.Map, p, to.ID):
		return "copying to " + to.Name + ": " + meter.bytes()
	case p.Leader.Node != to.ID && slices.Contains(c.View.Health[p.Leader.Node-1].Unreached, to.ID):
		return "waiting for a gateway that cannot reach " + to.Name
	case p.Leader.Node != to.ID:
		return cmp.Or(c.stillLoading(p), "handing over to "+to.Name)
	case leaving && !stayerDown: // while one that stays is down, the old copy is kept
		return cmp.Or(c.stillLoading(p), "giving up the old copy")
	}
	return c.stillLoading(p)
}

// CancelMove sends a partition that is on its way back to where it was.
func (c *Client) CancelMove(ctx context.Context, id clustermap.PartitionID) (Location, error) {
	cluster, err := c.Submit(ctx, &failover.Order{Cancellations: []clustermap.PartitionID{id}})
	if err != nil {
		return Location{}, err
	}
	return cluster.Locate(cluster.Partitions[id]), nil
}
