package failover

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// When more than a third of the nodes are down at once, the cause is more likely
// a switch or a power feed than so many disks, and the rest have least to
// spare. Repairs then wait massPatience times as long, unless a partition is stopped.
const massPatience = 10

type standing uint8

const (
	removed standing = iota
	working
	draining
	absent
	// A node with any of the standings from here on is given up.
	lost
	// unreachable is a node that the controllers hear, and that its peers have been unable to work with for the grace period.
	unreachable
	// failing is a node that keeps ending before it has done any work, and has done so for the grace period.
	failing
)

// nodeStanding is what a plan needs to know of a node. A change in any calls for a new plan.
type nodeStanding struct {
	standing      standing
	machine, zone string
	measured      bool // it has reported its disk
}

// givenUp reports whether the node's replicas are to be rebuilt elsewhere.
func (s nodeStanding) givenUp() bool { return s.standing >= lost }

// reviewStandings returns the nodes that have ceased to count as unreachable or failing.
func (d *Director) reviewStandings() (reachable []clustermap.NodeID) {
	d.standings = append(d.standings, make([]nodeStanding, len(d.nodes)-len(d.standings))...)
	d.reviewRestarts()
	outOfReach := d.unreachableNodes()
	for i, node := range d.state.Map.Nodes {
		before, now := d.standings[i], nodeStanding{d.standingOf(node, outOfReach[i]), node.Machine, node.Zone, d.nodes[i].usage != nil}
		if now == before {
			continue
		}
		moved := before.machine != now.machine || before.zone != now.zone
		if now.standing == working && before.standing != draining && (before.standing != working || moved) {
			d.joinedAt = d.now
		}
		if now.standing == working && (before.standing == unreachable || before.standing == failing) {
			reachable = append(reachable, node.ID)
		}
		d.standings[i], d.stale = now, true
	}
	return reachable
}

// standingOf gives a node that is being drained no grace, since nobody wants it back.
func (d *Director) standingOf(node *clustermap.Node, outOfReach bool) standing {
	silence := min(d.now.Sub(d.nodes[node.ID-1].heard), d.now.Sub(d.since))
	switch {
	case node.Removed:
		return removed
	case node.Down && (node.Draining || silence >= d.Policy.RepairAfter):
		return lost
	case d.keepsFailing(node):
		return failing
	case outOfReach && !broken.Rule("repair a node that its peers cannot reach counts as working"):
		return unreachable
	case node.Draining:
		return draining
	case node.Down, node.Stopping:
		return absent
	}
	return working
}

// obstacleToBalance returns why balancing must wait, or "". It also notes a mass failure.
func (d *Director) obstacleToBalance() string {
	holds := make([]bool, len(d.standings))
	for _, p := range d.state.Map.Partitions {
		for _, replica := range p.Replicas {
			holds[replica.Node-1] = true
		}
	}
	var holders, missing, outOfReach int
	for i, s := range d.standings {
		if holds[i] {
			holders++
			missing += demerit(s.standing == absent || s.standing == lost || s.standing == failing)
			outOfReach += demerit(s.standing == unreachable)
		}
	}
	if 3*missing <= holders {
		d.massSince = time.Time{}
	} else if d.massSince.IsZero() {
		d.massSince = d.now
	}
	switch {
	case d.inMassFailure():
		return "over a third of the nodes are down, so only partitions with a single copy are repaired for now"
	case missing > 0:
		return "balancing waits until the nodes that are down are back, or their replicas rebuilt"
	case outOfReach > 0:
		return "balancing waits until the nodes that are unreachable can be reached, or their replicas are rebuilt"
	case slices.ContainsFunc(d.standings, func(s nodeStanding) bool { return s.standing == working && !s.measured }):
		return "balancing waits for every node to report its free space"
	case !d.joinsSettled():
		return "balancing waits a moment for more nodes to join"
	}
	return ""
}

func (d *Director) joinsSettled() bool { return d.now.Sub(d.joinedAt) >= d.Policy.Settle }

func (d *Director) inMassFailure() bool {
	return !d.massSince.IsZero() && d.now.Sub(d.massSince) < massPatience*d.Policy.RepairAfter
}
