package admin

import (
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// fiveCopies has one partition, led by n1, and a controller on each of its machines.
func fiveCopies() *Cluster {
	c := zonedCluster("a", "b", "c", "a", "b")
	p := c.Partitions[0]
	for _, node := range c.Nodes[clustermap.LeastCopies:] {
		p.InSync, p.Replicas = append(p.InSync, node.Member()), append(p.Replicas, clustermap.Replica{Node: node.ID})
		c.Seats = append(c.Seats, controller.SeatStatus{Address: node.PeerAddr + "0", Role: controller.Voter})
	}
	c.ExtraCopies, p.ExtraQuorum = 2, 1
	return c
}

func TestStatusPromisesNoLossThatWouldStopAPartition(t *testing.T) {
	type links = [][2]clustermap.NodeID
	cut := func(c *Cluster, broken links) *Cluster {
		c.View.Outlook.BrokenLinks = broken
		return c
	}
	absent := func(c *Cluster, seat int) *Cluster {
		c.Seats[seat].Role = controller.Absent
		return c
	}
	for name, test := range map[string]struct {
		cluster          *Cluster
		machines         int
		zone             bool
		stopsWithPrimary bool
	}{
		"three copies":                       {zonedCluster("a", "b", "c"), 1, true, false},
		"three, with the backups apart":      {cut(zonedCluster("a", "b", "c"), links{{3, 2}}), 0, false, true},
		"three, with a cut elsewhere":        {cut(zonedCluster("a", "b", "c", "a"), links{{2, 4}}), 1, true, false},
		"three, without a controller":        {absent(zonedCluster("a", "b", "c"), 2), 0, false, false},
		"five copies":                        {fiveCopies(), 2, true, false},
		"five, with two backups apart":       {cut(fiveCopies(), links{{2, 3}}), 2, true, false},
		"five, with a backup apart from two": {cut(fiveCopies(), links{{2, 3}, {2, 5}}), 1, false, false},
		"five, with the backups in halves":   {cut(fiveCopies(), links{{2, 4}, {2, 5}, {3, 4}, {3, 5}}), 0, false, true},
		"five, without a controller":         {absent(fiveCopies(), 2), 1, false, false},
	} {
		status := test.cluster.Status()
		stops := strings.Contains(strings.Join(status.Problems, "\n"), "would stop with their primary")
		if status.CanLose != test.machines || status.SurvivesZoneLoss != test.zone || stops != test.stopsWithPrimary {
			t.Errorf("%s: %s; %s; %q", name, status.MarginSummary(), status.zoneSummary(), status.Problems)
		}
	}
}
