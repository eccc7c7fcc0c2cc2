package admin

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/peer"
)

// checks find what the partitions' own state does not show. Each adds problems, which make the
// cluster unhealthy, or notices, which don't. What only a node can know goes in its usage report.
var checks = []func(*Cluster, *control.Findings){
	checkControllers,
	checkControllerCertificates,
	checkControllerHosts,
	checkControllerCount,
	checkMachines,
	checkHardwareIDs,
	checkZones,
	checkHome,
	checkRepairs,
	checkBackupLinks,
	checkBars,
	checkHungDisks,
	checkNodeReports,
	checkStoppingNodes,
	checkAbsentNodes,
	checkLevels,
	checkClocks,
	checkArchives,
	checkStandby,
	checkEdges,
}

func (c *Cluster) findings() control.Findings {
	found := control.Findings{Problems: []string{}, Notices: []string{}}
	for _, check := range checks {
		check(c, &found)
	}
	return found
}

// checkControllers wants every controller to vote. Without one, the next loss may stop
// failovers, and a restart of the others would wait for it.
func checkControllers(c *Cluster, found *control.Findings) {
	for _, seat := range c.Seats {
		switch seat.Role {
		case controller.Leader, controller.Voter:
		case controller.Absent:
			found.Problem("controller %s does not answer; start it again, or replace it at that address", seat.Address)
		default:
			found.Problem("controller %s does not vote yet", seat.Address)
		}
	}
}

// checkControllerCertificates looks ahead, since a controller keeps its links after the expiry, and fails only at the next.
func checkControllerCertificates(c *Cluster, found *control.Findings) {
	for _, seat := range c.Seats {
		switch expiry := time.Unix(seat.CertificateExpires, 0).UTC(); {
		case seat.CertificateExpires == 0 || seat.Role == controller.Absent:
		case time.Until(expiry) <= 0:
			found.Problem("the certificate of controller %s has expired, or its authority's has; replace their files", seat.Address)
		case time.Until(expiry) < peer.ExpiryNotice:
			found.Notice("the certificate of controller %s expires at %s, by its own date or its authority's", seat.Address, expiry.Format(time.RFC3339))
		}
	}
}

// checkControllerHosts finds a machine that has half the controllers or more.
func checkControllerHosts(c *Cluster, found *control.Findings) {
	seats := map[string]int{}
	for _, seat := range c.Seats {
		machine := seat.Machine()
		if seats[machine]++; 2*seats[machine] >= len(c.Seats) {
			found.Problem("failovers stop if %s is lost; run three controllers or more, each on its own machine", machine)
			return
		}
	}
}

// checkMachines finds partitions that are to stay on too few machines, as after a node has
// come back with another --machine. Only one replica of each machine can be in sync.
func checkMachines(c *Cluster, found *control.Findings) {
	var crowded problems
	for _, p := range c.Partitions {
		var staying []clustermap.NodeID
		for _, replica := range p.Replicas {
			if !replica.Leaving {
				staying = append(staying, replica.Node)
			}
		}
		if machines := c.machinesOf(staying); len(machines) < c.Copies() {
			crowded.add(p.ID, "every replica is on "+english.WordSeries(machines, "or")+", and there should be "+inWords[c.Copies()]+" machines", nil)
		}
	}
	for _, problem := range crowded.sorted() {
		found.Problem("%s", problem)
	}
}

// checkHardwareIDs passes over nodes on loopback, whose cluster has only one machine.
func checkHardwareIDs(c *Cluster, found *control.Findings) {
	anonymous := c.nodesWhere(func(node *clustermap.Node) bool {
		host, _, _ := net.SplitHostPort(node.PeerAddr)
		usage := c.View.Health[node.ID-1].Usage
		return usage != nil && usage.NoHardwareID && !controller.IsLoopback(host)
	})
	if len(anonymous) > 0 {
		found.Notice("no hardware ID: %s; a copy of such a machine at its address would pass for it, so stop it first, or give it a --hardware-id-file", someNames(anonymous))
	}
}

// checkBars names the running nodes that clients or peers can't use, and those that limp.
func checkBars(c *Cluster, found *control.Findings) {
	for _, node := range c.Nodes {
		switch {
		case node.Bar == clustermap.NoBar || node.Down || node.Removed:
		case node.Bar.IsLimp():
			found.Notice("node %s limps: %v; it leads nothing that another node can until it has been well for a while", node.Name, node.Bar)
		default:
			found.Problem("node %s leads nothing that another node can, since %v", node.Name, node.Bar)
		}
	}
}

// checkHungDisks names the nodes whose disk has stopped answering.
func checkHungDisks(c *Cluster, found *control.Findings) {
	for _, node := range c.Nodes {
		if c.View.Health[node.ID-1].DiskHung && c.Heard(node.ID) {
			found.Problem("node %s: a read or sync of its disk has hung, so it leads nothing that another node can", node.Name)
		}
	}
}

// checkNodeReports passes on what the nodes say of themselves.
func checkNodeReports(c *Cluster, found *control.Findings) {
	for _, node := range c.Nodes {
		usage := c.View.Health[node.ID-1].Usage
		if usage == nil || !c.Heard(node.ID) {
			continue
		}
		for _, text := range usage.Findings.Problems {
			found.Problem("node %s: %s", node.Name, text)
		}
		for _, text := range usage.Findings.Notices {
			found.Notice("node %s: %s", node.Name, text)
		}
	}
}

// checkStoppingNodes keeps a rolling restart from going on to the next node. A stop can take minutes, in which its replicas are still in sync.
func checkStoppingNodes(c *Cluster, found *control.Findings) {
	stopping := c.nodesWhere(func(node *clustermap.Node) bool {
		return node.Stopping && !node.Down && slices.ContainsFunc(c.Partitions, func(p *clustermap.Partition) bool {
			_, holds := p.Replica(node.ID)
			return holds
		})
	})
	if len(stopping) > 0 {
		found.Problem("stopping: %s; start each again once it has exited", someNames(stopping))
	}
}

// checkAbsentNodes names the nodes that are down. Once their replicas have been made again
// elsewhere, no partition points to them.
func checkAbsentNodes(c *Cluster, found *control.Findings) {
	down := c.nodesWhere(func(node *clustermap.Node) bool { return node.Down })
	if len(down) > 0 {
		found.Notice("down: %s; start each again, or `tallow remove` it", someNames(down))
	}
}

// checkLevels names the nodes that keep the cluster from the feature level of its newest build.
func checkLevels(c *Cluster, found *control.Findings) {
	if err := c.CheckServable(); err != nil {
		found.Problem("%v", err)
	}
	newest := c.Level
	for _, node := range c.Nodes {
		if !node.Removed {
			newest = max(newest, node.Level)
		}
	}
	older := c.nodesWhere(func(node *clustermap.Node) bool { return node.Level < newest })
	if len(older) > 0 {
		found.Notice("feature level %d waits for the upgrade of %s", newest, someNames(older))
	}
}

// nodesWhere returns the names of the nodes that match and have not been removed.
func (c *Cluster) nodesWhere(matches func(*clustermap.Node) bool) (names []string) {
	for _, node := range c.Nodes {
		if !node.Removed && matches(node) {
			names = append(names, node.Name)
		}
	}
	slices.SortFunc(names, compareNames)
	return names
}

// someNames lists as many names as fit on a line.
func someNames(names []string) string {
	const shown = 8
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}
