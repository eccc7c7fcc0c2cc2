package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// soundCluster has one partition on n1 to n3, an empty n4, and three controllers.
func soundCluster() *Cluster {
	p := &clustermap.Partition{Leader: clustermap.Member{Node: 1, Incarnation: 1}}
	c := &Cluster{Map: &clustermap.Map{Level: clustermap.Level5, Partitions: []*clustermap.Partition{p}}, View: &controller.View{}}
	for i, number := range []string{"1", "2", "3", "4"} {
		node := &clustermap.Node{
			ID: clustermap.NodeID(i + 1), Incarnation: 1, Name: "n" + number, Machine: "m" + number, Level: c.Level, Build: "v0.2." + number,
		}
		c.Nodes = append(c.Nodes, node)
		c.View.Health = append(c.View.Health, failover.NodeHealth{Heard: true, Usage: &control.Usage{}})
		if i < clustermap.LeastCopies {
			p.InSync, p.Replicas = append(p.InSync, node.Member()), append(p.Replicas, clustermap.Replica{Node: node.ID})
			c.Seats = append(c.Seats, controller.SeatStatus{Address: "c" + number + ":7000", Role: controller.Voter})
		}
	}
	return c
}

func TestStatusFindings(t *testing.T) {
	for _, test := range []struct {
		text    string
		healthy bool
		change  func(*Cluster)
	}{
		{"feature level 5", true, func(*Cluster) {}},
		{"stop every controller and node", false, func(c *Cluster) { c.Level = clustermap.Level4 }},
		{"feature level 5", true, func(c *Cluster) { c.Level, c.View.Health[3].Level = clustermap.Level6, clustermap.Level5 }},
		{"v0.2.3", true, func(*Cluster) {}},
		{"UNHEALTHY: controller c2:7000 does not answer", false, func(c *Cluster) { c.Seats[1].Role = controller.Absent }},
		{"controller c2:7000 does not vote", false, func(c *Cluster) { c.Seats[1].Role = controller.Learner }},
		{"certificate of controller c2:7000 has expired", false, func(c *Cluster) { c.Seats[1].CertificateExpires = 1 }},
		{"certificate of controller c2:7000 expires at", true, func(c *Cluster) { c.Seats[1].CertificateExpires = time.Now().Add(time.Hour).Unix() }},
		{"every replica is on m1 or m3", false, func(c *Cluster) { c.Nodes[1].Machine = "m1" }},
		{"could not take over at once", false, func(c *Cluster) { c.View.Health[1].Unready = []clustermap.PartitionID{0} }},
		{"HEALTHY", true, func(c *Cluster) { c.View.Health[3].Unready = []clustermap.PartitionID{0} }},
		{"node n2: too hot", false, func(c *Cluster) { c.View.Health[1].Usage.Findings.Problem("too hot") }},
		{"no hardware ID: n2;", true, func(c *Cluster) { c.View.Health[1].Usage.NoHardwareID = true }},
		{"node n2: warm", true, func(c *Cluster) { c.View.Health[1].Usage.Findings.Notice("warm") }},
		{"failovers stop if c1 is lost", false, func(c *Cluster) { c.Seats[2].Address = "c1:7001" }},
		{"failovers stop if c1 is lost", false, func(c *Cluster) { c.Seats = c.Seats[:1] }},
		{"failovers stop if c1 is lost", false, func(c *Cluster) { c.Seats = c.Seats[:2] }},
		{"UNHEALTHY: stopping: n2", false, func(c *Cluster) { c.Nodes[1].Stopping = true }},
		{"stopping", true, func(c *Cluster) { c.Nodes[3].Stopping = true }},
		{"down: n4", true, func(c *Cluster) { c.Nodes[3].Down = true }},
		{"level 6 waits for the upgrade of n2, n3, n4", true, func(c *Cluster) { c.Nodes[0].Level++ }},
	} {
		c := soundCluster()
		test.change(c)
		status := c.Status()
		var text strings.Builder
		if err := status.WriteText(&text, false); err != nil {
			t.Fatal(err)
		}
		if status.Healthy != test.healthy || !strings.Contains(text.String(), test.text) {
			t.Errorf("want %q and healthy = %t, got:\n%s", test.text, test.healthy, &text)
		}
	}
}

func TestDeadControllerIsAProblemUntilItReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.init(3, 4)
	f.awaitHealthy()
	dead := f.addresses[2]
	f.stops[dead]()
	f.await("the problem", func(s *Status) bool {
		return !s.Healthy && slices.ContainsFunc(s.Problems, func(text string) bool { return strings.Contains(text, dead) })
	})
	f.startController(dead)
	f.awaitHealthy()
}

func TestControllersThatLostTheirFoldersAdviseNoInit(t *testing.T) {
	c := &Cluster{Map: &clustermap.Map{}, View: &controller.View{Halted: "the controllers have lost history"}}
	if _, err := c.PartitionOf("k"); err == nil || err.Error() != c.View.Halted {
		t.Errorf("got %v", err)
	}
}
