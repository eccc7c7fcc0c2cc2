package admin

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// zonedCluster has a running node for each zone given, and one partition, which is in sync on the first three.
func zonedCluster(zones ...string) *Cluster {
	c := &Cluster{Map: &clustermap.Map{Level: clustermap.NewestLevel}, View: &controller.View{
		Goals: []failover.Goal{{Target: placement.Target{1, 2, 3}}}, Outlook: &failover.Outlook{Bytes: []int64{0}},
	}}
	p := &clustermap.Partition{}
	for i, zone := range zones {
		node := &clustermap.Node{
			ID: clustermap.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Machine: fmt.Sprint("m", i+1), Zone: zone, PeerAddr: fmt.Sprint("host", i+1, ":1"),
		}
		c.Nodes, c.View.Health = append(c.Nodes, node), append(c.View.Health, failover.NodeHealth{Heard: true})
		if i < clustermap.LeastCopies {
			p.InSync, p.Replicas = append(p.InSync, node.Member()), append(p.Replicas, clustermap.Replica{Node: node.ID})
			c.Seats = append(c.Seats, controller.SeatStatus{Address: fmt.Sprint("host", i+1, ":2"), Role: controller.Voter})
		}
	}
	p.Leader, c.Partitions = p.Primary(), []*clustermap.Partition{p}
	return c
}

func TestStatusSaysWhetherAZoneMayBeLost(t *testing.T) {
	crowdedControllers := zonedCluster("a", "b", "c", "a")
	crowdedControllers.Seats[1].Address = "host4:2"
	withControllersIn := func(zones ...string) *Cluster {
		c := zonedCluster("a", "b", "c")
		for i, zone := range zones {
			c.Seats[i].Address, c.Seats[i].Zone = fmt.Sprint("pod", i, ":2"), zone
		}
		return c
	}
	for _, c := range []struct {
		cluster *Cluster
		healthy bool
		says    string
	}{
		{zonedCluster("a", "b", "c"), true, "a, b, c; the cluster survives the loss of any one zone"},
		{zonedCluster("", "", ""), true, "no node has a --zone"},
		{zonedCluster("a", "b", ""), true, "no --zone is given for n3"},
		{zonedCluster("a", "b", "a"), true, "that takes working nodes in three zones"},
		{zonedCluster(strings.Split("ababababac", "")...), true, "a zone has too few nodes"},
		{zonedCluster("a", "b", "b", "c"), false, "1 partition lacks a replica in sync in each of three zones"},
		{withControllersIn("a", "b", "c"), true, "the cluster survives"},
		{withControllersIn("a", "a", "a"), true, "zone a has half the controllers or more"},
		{withControllersIn("a", "b", ""), true, "no --zone is given for the controller pod2:2"},
		{crowdedControllers, true, "zone a has half the controllers or more"},
	} {
		status := c.cluster.Status()
		var text strings.Builder
		if err := status.WriteText(&text, false); err != nil {
			t.Fatal(err)
		}
		if status.Healthy != c.healthy || status.SurvivesZoneLoss != strings.Contains(c.says, "survives") || !strings.Contains(text.String(), c.says) {
			t.Errorf("want health %v and %q in:\n%s", c.healthy, c.says, &text)
		}
	}
}

func TestAMoveThatCannotEndSaysWhy(t *testing.T) {
	for says, spoil := range map[string]func(*controller.View){
		"":                                  func(*controller.View) {},
		"needs a working node on another":   func(v *controller.View) { v.Outlook.Stranded = []clustermap.PartitionID{0} },
		"waiting for n3":                    func(v *controller.View) { v.Health[2].Heard = false },
		"n1 and n3 cannot reach each other": func(v *controller.View) { v.Outlook.BrokenLinks = [][2]clustermap.NodeID{{1, 4}, {1, 3}} },
	} {
		c := zonedCluster("", "", "", "")
		spoil(c.View)
		if got := c.hindrance(anyPartition); !strings.Contains(got, says) || says == "" && got != "" {
			t.Errorf("got %q, want %q", got, says)
		}
	}
}

func TestAMoveFromAPrimaryThatOnlyTheControllersMissSaysWhy(t *testing.T) {
	c := zonedCluster("", "", "", "")
	c.Node(1).Down, c.View.Health[0].Heard = true, false
	if got := c.holdUp(c.Partitions[0], placement.Target{4, 2, 3}); !strings.Contains(got, "n1, cannot hand over") {
		t.Errorf("got %q", got)
	}
	if got, _ := c.Obstacle(c.Partitions[0]); !strings.Contains(got, "may be serving") {
		t.Errorf("the status says %q", got)
	}
}

func TestBackupsThatCannotReachEachOtherAreNotHealthy(t *testing.T) {
	for link, healthy := range map[[2]clustermap.NodeID]bool{{2, 3}: false, {2, 4}: true} {
		c := zonedCluster("", "", "", "")
		c.View.Outlook.BrokenLinks = [][2]clustermap.NodeID{link}
		if status := c.Status(); status.Healthy != healthy {
			t.Errorf("with %v cut: %s", link, status.Verdict())
		}
	}
}

func TestRebalanceEndsWhenARebuildHasForgottenIt(t *testing.T) {
	if line, err := watchRound(1)(zonedCluster("", "", "", "")); err == nil {
		t.Errorf("it goes on waiting: %s", line)
	}
}
