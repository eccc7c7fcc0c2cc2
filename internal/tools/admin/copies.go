package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// inWords spells a number of replicas.
var inWords = [clustermap.MostCopies + 1]string{"no", "one", "two", "three", "four", "five"}

// SetCopies waits until every partition has so many replicas, and their quorum. The change goes on if ctx ends.
func (c *Client) SetCopies(ctx context.Context, copies int, progress Progress) (*Cluster, error) {
	if err := clustermap.CheckCopies(copies); err != nil {
		return nil, err
	}
	switch cluster, err := c.Fetch(ctx); {
	case err != nil:
		return nil, err
	case len(cluster.Partitions) == 0:
		return nil, cluster.CheckCreated()
	}
	if _, err := c.Submit(ctx, &failover.Order{Copies: copies}); err != nil {
		return nil, err
	}
	var meter meter
	return c.Await(ctx, progress, func(cluster *Cluster) (string, error) {
		switch {
		case cluster.Copies() != copies:
			return "", fmt.Errorf("the cluster has since been told to keep %d copies", cluster.Copies())
		case !slices.ContainsFunc(cluster.Partitions, cluster.changingCopies):
			return cluster.unacknowledged(), nil
		case slices.ContainsFunc(cluster.Partitions, cluster.awaitsLowering):
			return reasonLowering, nil
		case cluster.View.Outlook == nil:
			return meter.String(), nil
		}
		return meter.update(cluster, func(p *clustermap.Partition, _ placement.Cause) bool { return cluster.changingCopies(p) }), nil
	})
}

const reasonLowering = "five copies become three only once three machines know of it; start a node that is down, or see `tallow recover`"

// awaitsLowering reports whether p has too few machines for its quorum, which may not fall yet.
func (c *Cluster) awaitsLowering(p *clustermap.Partition) bool {
	return c.View.Lowering != 0 && len(c.machinesOf(c.survivors(p))) <= p.Quorum()
}

// changingCopies reports whether p has yet to get the cluster's number of replicas in sync, or its quorum.
func (c *Cluster) changingCopies(p *clustermap.Partition) bool {
	return len(p.Replicas) != c.Copies() || len(c.Lagging(p)) > 0 || p.Quorum() != c.Quorum() || !c.works(p)
}

// Margin says how many machines may be lost at once now, whichever they are, with every write kept and every partition serving.
type Margin struct {
	Copies int `json:"copies"`
	// CanLose is the lower of the two that follow.
	CanLose            int `json:"can_lose_machines"`
	PartitionsCanLose  int `json:"partitions_can_lose_machines"`
	ControllersCanLose int `json:"controllers_can_lose_machines"`
}

func (c *Cluster) margin() Margin {
	m := Margin{Copies: c.Copies(), PartitionsCanLose: c.LossesBorne(c.present), ControllersCanLose: controller.LossesBorne(c.Seats)}
	for _, p := range c.Partitions {
		for m.PartitionsCanLose > 0 && !c.meshOf(p).bears(m.PartitionsCanLose) {
			m.PartitionsCanLose--
		}
	}
	m.CanLose = min(m.PartitionsCanLose, m.ControllersCanLose)
	return m
}

// MarginSummary is the line of text for a status.
func (m Margin) MarginSummary() string {
	line := fmt.Sprintf("%d; the cluster can lose %s now", m.Copies, english.Plural(m.CanLose, "machine", ""))
	if m.ControllersCanLose < m.PartitionsCanLose {
		line += fmt.Sprintf(", for want of controllers; its partitions could lose %d", m.PartitionsCanLose)
	}
	return line
}

// checkControllerCount notes extra copies that the controllers are too few to fail over to.
func checkControllerCount(c *Cluster, found *control.Findings) {
	if c.Copies() > clustermap.LeastCopies && len(c.Seats) < c.Copies() {
		found.Notice("%d copies keep every write if %d machines are lost, but failovers may then stop; run %[1]d controllers, each on its own machine", c.Copies(), c.Quorum())
	}
}
