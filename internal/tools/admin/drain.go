package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Drain waits until the nodes hold no replicas, and keeps them so. The drain goes on if ctx ends.
func (c *Client) Drain(ctx context.Context, names []string, progress Progress) error {
	return c.empty(ctx, names, failover.Membership{Draining: true}, progress)
}

// Remove is Drain, after which the nodes are forgotten and their processes end.
// One that is down has its replicas rebuilt without the usual grace.
func (c *Client) Remove(ctx context.Context, names []string, progress Progress) error {
	return c.empty(ctx, names, failover.Membership{Draining: true, Remove: true}, progress)
}

// Undrain calls off a drain or a removal. The balancer then gives the nodes their share back.
func (c *Client) Undrain(ctx context.Context, names []string) error {
	_, err := c.changeMembership(ctx, names, failover.Membership{})
	return err
}

func (c *Client) changeMembership(ctx context.Context, names []string, change failover.Membership) (nodes []clustermap.NodeID, err error) {
	cluster, err := c.Fetch(ctx)
	if err != nil {
		return nil, err
	}
	var order failover.Order
	for _, name := range names {
		node := cluster.NodeNamed(name)
		if node == nil {
			return nil, fmt.Errorf("there is no node named %q", name)
		}
		change.Node = node.ID
		nodes, order.Memberships = append(nodes, node.ID), append(order.Memberships, change)
	}
	// Only the leader knows which nodes are unreachable, so the replicated check cannot count them.
	if err := failover.CheckMembership(cluster.Map, order.Memberships, cluster.View.Outlook.Unreachable); err != nil {
		return nil, err
	}
	_, err = c.Submit(ctx, &order)
	return nodes, err
}

func (c *Client) empty(ctx context.Context, names []string, change failover.Membership, progress Progress) error {
	nodes, err := c.changeMembership(ctx, names, change)
	if err != nil {
		return err
	}
	onNodes := func(p *clustermap.Partition) bool {
		return slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool { return slices.Contains(nodes, r.Node) })
	}
	var meter meter
	_, err = c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		if i := slices.IndexFunc(nodes, func(id clustermap.NodeID) bool { return !cluster.Node(id).Draining }); i >= 0 {
			return "", fmt.Errorf("the drain of %q has been cancelled", names[i])
		}
		if !slices.ContainsFunc(cluster.Partitions, onNodes) {
			return cluster.unacknowledged(), nil
		}
		if cluster.View.Outlook == nil {
			return meter.String(), nil
		}
		return meter.update(cluster, func(p *clustermap.Partition, _ placement.Cause) bool { return onNodes(p) }), nil
	})
	return err
}

// unacknowledged returns "" once every working node acts on the map and is ready, so that a
// status taken straight after a command shows its outcome.
func (c *Cluster) unacknowledged() string {
	for _, p := range c.Partitions {
		if primary := p.Primary().Node; c.Heard(primary) && c.View.Health[primary-1].Have < p.Changed {
			return "waiting for " + c.Node(primary).Name + " to get the newest map"
		}
	}
	return c.stillLoading(c.Partitions...)
}

// Rebalance evens out bytes and load, resumes balancing if it was paused, and
// waits until nothing is left to move. It goes on if ctx ends.
func (c *Client) Rebalance(ctx context.Context, unpin bool, progress Progress) (*Cluster, error) {
	cluster, err := c.Submit(ctx, &failover.Order{Rebalance: &failover.Rebalance{Unpin: unpin}})
	if err != nil {
		return nil, err
	} else if len(cluster.Partitions) == 0 {
		return nil, cluster.CheckCreated()
	}
	return c.Await(ctx, progress, watchRound(cluster.View.Outlook.Balancing.Asked))
}

// watchRound returns what Await needs to follow one round of balancing.
func watchRound(round uint64) func(*Cluster) (string, error) {
	var meter meter
	return func(cluster *Cluster) (string, error) {
		switch outlook := cluster.View.Outlook; {
		case outlook == nil:
		case outlook.Balancing.Paused:
			return "", errors.New("the rebalance has been cancelled")
		case outlook.Balancing.Asked < round:
			return "", errors.New("the controllers have lost this order with their history; run it again")
		case outlook.Balancing.Done >= round:
			return cluster.unacknowledged(), nil
		case outlook.Waiting != "":
			return outlook.Waiting + cluster.hindrance(anyPartition), nil
		default:
			return meter.update(cluster, planned), nil
		}
		return meter.String(), nil
	}
}

func anyPartition(*clustermap.Partition, placement.Cause) bool { return true }

func planned(_ *clustermap.Partition, cause placement.Cause) bool {
	return cause != 0 && cause != placement.Operator
}

// PauseBalancing sends back the partitions that the balancer is moving, and stops it until the next Rebalance.
func (c *Client) PauseBalancing(ctx context.Context) error {
	_, err := c.Submit(ctx, &failover.Order{Rebalance: &failover.Rebalance{Cancel: true}})
	return err
}
