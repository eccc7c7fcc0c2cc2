package admin

import (
	"fmt"
	"slices"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const noPlace = "a replica must move, and needs a working node on another machine, with room on its disk"

// unreachable reports whether the controllers avoid a node because its peers can't work with it.
func (c *Cluster) unreachable(node clustermap.NodeID) bool {
	return c.View.Outlook != nil && slices.Contains(c.View.Outlook.Unreachable, node)
}

// hindrance says what holds up the first matching partition that is held up, as a clause to
// add to a line of progress. It needs a cluster that was fetched in detail.
func (c *Cluster) hindrance(matches func(*clustermap.Partition, placement.Cause) bool) string {
	for p, move := range c.moves() {
		if !matches(p, move.Cause) {
			continue
		}
		if reason := c.holdUp(p, move.To); reason != "" {
			return fmt.Sprintf("; partition %d: %s", p.ID, reason)
		}
	}
	return ""
}

// holdUp says why p cannot get to target for now, or returns "".
func (c *Cluster) holdUp(p *clustermap.Partition, target placement.Target) string {
	outlook := c.View.Outlook
	unheard := slices.DeleteFunc(slices.Clone(target), c.Heard)
	if p.Phase == clustermap.Sealing && c.View.Failovers[p.ID].Floor == nil || p.Phase != clustermap.Levelling && !c.works(p) && len(unheard) > 0 {
		reason, awaited := c.Obstacle(p)
		return explain(reason, c.Names(awaited))
	}
	if leader := c.Node(p.Leader.Node); p.Phase == clustermap.Active && leader.Down {
		return fmt.Sprintf("its primary, %s, cannot hand over, since the controllers don't hear it; mend that link, or stop the node", leader.Name)
	}
	if _, stranded := slices.BinarySearch(outlook.Stranded, p.ID); stranded {
		return noPlace
	}
	if len(unheard) > 0 {
		return explain("a replica is not heard from", c.Names(unheard))
	}
	needed := func(node clustermap.NodeID) bool { return node == p.Leader.Node || slices.Contains(target, node) }
	for _, link := range outlook.BrokenLinks {
		if needed(link[0]) && needed(link[1]) {
			return fmt.Sprintf("%s and %s cannot reach each other", c.Node(link[0]).Name, c.Node(link[1]).Name)
		}
	}
	if outlook.MassFailure && !slices.Equal(target, c.View.Goals[p.ID].Target) {
		return outlook.Waiting
	}
	return ""
}

// checkRepairs says which repairs and drains cannot go on, and which nodes are avoided.
func checkRepairs(c *Cluster, found *control.Findings) {
	outlook := c.View.Outlook
	if outlook == nil {
		return
	}
	if len(outlook.Stranded) > 0 {
		found.Notice("%s", &Problem{Reason: noPlace, Partitions: outlook.Stranded})
	}
	for _, node := range outlook.Unreachable {
		var peers []clustermap.NodeID
		for _, link := range outlook.BrokenLinks {
			if i := slices.Index(link[:], node); i >= 0 {
				peers = append(peers, link[1-i])
			}
		}
		found.Notice("node %s is given no replicas, since %s could not work with it at %s; check its --advertise, the network and its disk",
			c.Node(node).Name, someNames(c.Names(peers)), c.Node(node).PeerAddr)
	}
}

// checkBackupLinks finds the backups that are both in sync, and yet could not work together if their primary died.
func checkBackupLinks(c *Cluster, found *control.Findings) {
	for _, link := range c.brokenLinks() {
		a, b := c.Node(link[0]), c.Node(link[1])
		shared := slices.DeleteFunc(slices.Clone(c.Partitions), func(p *clustermap.Partition) bool {
			return !slices.Contains(p.Backups(), a.Member()) || !slices.Contains(p.Backups(), b.Member())
		})
		needsPrimary := func(p *clustermap.Partition) bool { return !c.meshOf(p).without(p.Primary().Node).formsSet() }
		switch {
		case slices.ContainsFunc(shared, needsPrimary):
			found.Problem("%s and %s cannot reach each other, so the partitions that both back up would stop with their primary", a.Name, b.Name)
		case len(shared) > 0:
			found.Problem("%s and %s cannot reach each other, and back up the same partitions", a.Name, b.Name)
		}
	}
}
