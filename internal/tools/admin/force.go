package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// force seals the plan's partitions, gives each working replicas for a primary and its quorum, and raises
// the generation of those that the rules then still won't let go on. It forces each once at most,
// and only at the cost that the plan shows. It returns how many serve, and adds the others to plan.left.
func (c *Client) force(ctx context.Context, plan *recoveryPlan, say Progress) (recovered int, err error) {
	order, err := plan.cluster.preparation(plan.losses)
	if err != nil {
		return 0, err
	}
	if _, err := c.Submit(ctx, order); err != nil {
		return 0, err
	}
	pending := slices.Clone(plan.losses)
	_, err = c.Await(ctx, say, func(cluster *Cluster) (reason string, err error) {
		if cluster.View.Halted != "" {
			return "", errors.New(cluster.View.Halted)
		}
		var order failover.Order
		var partitions []*clustermap.Partition
		pending = slices.DeleteFunc(pending, func(accepted *loss) (over bool) {
			p := cluster.Partitions[accepted.partition.ID]
			if cluster.Serving(p) {
				recovered++
				return true
			}
			switch doubt := cluster.doubt(p); {
			case doubt != "" || !cluster.stuck(p) || cluster.View.Goals == nil:
				reason = cmp.Or(reason, doubt)
			case failover.NeedsForce(cluster.Map, p, cluster.View.Failovers[p.ID]) && cluster.within(cluster.assess(p), accepted):
				order.Recoveries = append(order.Recoveries, failover.Recovery{Partition: p.ID, Epoch: p.Epoch, From: cluster.assess(p).sources})
			default:
				plan.left.add(p.ID, "a replica failed during the recovery, so it was taken no further; start that one again, or see what `tallow recover` now says", cluster.Names(cluster.assess(p).unusable))
				return true
			}
			partitions = append(partitions, p)
			return false
		})
		if len(order.Recoveries) > 0 {
			// A refusal means that the cluster has changed, or that the order came twice. The next look tells.
			if _, err := c.Submit(ctx, &order); err != nil {
				return err.Error(), nil
			}
			say(partitionCount(len(order.Recoveries)) + " forced into a new generation")
		}
		return cmp.Or(reason, cluster.notServing(partitions)), nil
	})
	return recovered, err
}

func (c *Cluster) preparation(losses []*loss) (*failover.Order, error) {
	order, load := &failover.Order{Introductions: c.View.Newcomers, Lowering: c.View.Lowering}, placement.Load(c.Targets())
	for _, l := range losses {
		id, p, target := l.partition.ID, l.partition, c.View.Goals[l.partition.ID].Target
		if p.Phase != clustermap.Sealing && (!c.Heard(p.Leader.Node) || c.doubted(p)) {
			order.Deposals = append(order.Deposals, failover.Deposal{Partition: id, Epoch: p.Epoch, Reason: control.Recovering})
		}
		// A survivor may be one that was leaving, which the target does not keep off its machine.
		machines := c.machinesOf(c.survivors(p))
		if len(machines) > c.LeastQuorum(p) {
			continue
		}
		for len(machines) <= c.LeastQuorum(p) {
			candidates := slices.DeleteFunc(c.usableNodes(), func(node *clustermap.Node) bool { return slices.Contains(machines, node.Machine) })
			next, err := target.Replace(c.Map, c.useless(target), candidates, load)
			if err != nil {
				return nil, fmt.Errorf("partition %d needs a %s copy, so start a node on another machine: %w", id, []string{1: "second", 2: "third"}[len(machines)], err)
			}
			target, machines = next, append(machines, c.Node(next[len(next)-1]).Machine)
		}
		order.Retargets = append(order.Retargets, failover.Retarget{Partition: id, Goal: failover.Goal{Target: target, Cause: placement.Repair}})
	}
	return order, nil
}

// useless returns the target's nodes that add no working machine to those before them.
func (c *Cluster) useless(target placement.Target) (nodes []clustermap.NodeID) {
	for i, node := range target {
		sharesMachine := func(other clustermap.NodeID) bool {
			return c.Heard(other) && c.Node(other).Machine == c.Node(node).Machine
		}
		if !c.Heard(node) || slices.ContainsFunc(target[:i], sharesMachine) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
