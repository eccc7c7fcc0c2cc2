package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// InitOptions describe a new cluster.
type InitOptions struct {
	Nodes       int
	Partitions  int
	Copies      int
	IDRetention time.Duration
	// AcceptOutage takes the clocks' word for a stop of any length.
	AcceptOutage bool
}

func (o InitOptions) check() error {
	if err := clustermap.CheckCopies(o.Copies); err != nil {
		return fmt.Errorf("--copies: %w", err)
	}
	switch {
	case o.Nodes < o.Copies:
		return fmt.Errorf("--nodes is %d, and a cluster needs nodes on at least %d machines", o.Nodes, o.Copies)
	case o.Partitions < 1 || o.Partitions > clustermap.SlotCount:
		return fmt.Errorf("--partitions must be from 1 to %d", clustermap.SlotCount)
	case o.IDRetention <= 0:
		return fmt.Errorf("--id-retention must be above zero, not %s", o.IDRetention)
	}
	return nil
}

// Init waits for enough nodes, creates the cluster unless it exists, and waits until every partition serves.
func (c *Client) Init(ctx context.Context, options InitOptions, progress Progress) (*Cluster, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	cluster, err := c.awaitAndCreate(ctx, options, progress)
	for leaderless(err) && ctx.Err() == nil { // hundreds of nodes starting beside the controllers can starve them for a while
		cluster, err = c.awaitAndCreate(ctx, options, progress)
	}
	if err != nil {
		return nil, err
	}
	if len(cluster.Partitions) != options.Partitions {
		return nil, fmt.Errorf("the cluster exists already, with %d partitions and not %d", len(cluster.Partitions), options.Partitions)
	}
	if cluster.IDRetention != options.IDRetention {
		progress(fmt.Sprintf("the cluster exists already, and keeps its --id-retention of %s", cluster.IDRetention))
	}
	if cluster.Copies() != options.Copies {
		progress(fmt.Sprintf("the cluster exists already, and keeps its %d copies; the copies command changes that", cluster.Copies()))
	}
	cluster, err = c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		return cmp.Or(cluster.notServing(cluster.Partitions), cluster.stillLoading(cluster.Partitions...)), nil
	})
	if err == nil && options.AcceptOutage {
		cluster, err = c.acceptOutage(ctx, progress)
	}
	if err == nil && cluster.awaitedTime() != "" {
		progress(cluster.awaitedTime())
	}
	return cluster, err
}

func (c *Client) awaitAndCreate(ctx context.Context, options InitOptions, progress Progress) (*Cluster, error) {
	cluster, err := c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		if cluster.View.Halted != "" {
			return cluster.View.Halted, nil
		}
		if running := len(cluster.running()); len(cluster.Partitions) == 0 && running < options.Nodes {
			return fmt.Sprintf("waiting for nodes: %d of %d are running", running, options.Nodes), nil
		}
		return "", nil
	})
	if err != nil || len(cluster.Partitions) > 0 {
		return cluster, err
	}
	targets, err := placement.Initial(cluster.running(), options.Partitions, options.Copies)
	if err != nil {
		return nil, err
	}
	cluster, err = c.Submit(ctx, &failover.Order{
		Init: &failover.Init{Targets: targets, IDRetention: options.IDRetention}, Copies: options.Copies,
	})
	if cluster != nil && len(cluster.Partitions) > 0 { // by this order, an earlier try of it, or someone else
		return cluster, nil
	}
	return nil, err
}

// running lists by name, so that the same nodes always get the same placement.
func (c *Cluster) running() []*clustermap.Node {
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *clustermap.Node) bool { return !placement.Usable(n) || !c.Heard(n.ID) })
	slices.SortFunc(nodes, func(a, b *clustermap.Node) int { return compareNames(a.Name, b.Name) })
	return nodes
}

// notServing describes those of partitions that don't serve, or returns "" if all do.
func (c *Cluster) notServing(partitions []*clustermap.Partition) string {
	waiting := slices.DeleteFunc(slices.Clone(partitions), c.works)
	if len(waiting) == 0 {
		return ""
	}
	reason, awaited := c.Obstacle(waiting[0])
	return fmt.Sprintf("%d partitions don't serve yet; partition %d: %s", len(waiting), waiting[0].ID, explain(reason, c.Names(awaited)))
}
