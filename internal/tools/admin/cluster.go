package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// ErrNotCreated refuses a command that needs partitions.
var ErrNotCreated = errors.New("the cluster has not been created; run `tallow init`, or start its nodes if the controllers have only lost their folders")

// Cluster is one look at a cluster.
type Cluster struct {
	*clustermap.Map
	View  *controller.View
	Seats []controller.SeatStatus
}

// CheckCreated says why the cluster has no partitions, if that is so. Controllers that have lost their folders have none either.
func (c *Cluster) CheckCreated() error {
	switch {
	case c.Created():
		return nil
	case c.View.Halted != "":
		return errors.New(c.View.Halted)
	}
	return ErrNotCreated
}

// Targets returns where each partition should be.
func (c *Cluster) Targets() []placement.Target {
	targets := make([]placement.Target, len(c.View.Goals))
	for i, goal := range c.View.Goals {
		targets[i] = goal.Target
	}
	return targets
}

// Heard reports whether a node's current process is reporting to the controllers.
func (c *Cluster) Heard(node clustermap.NodeID) bool { return c.View.Health[node-1].Heard }

// Serving reports whether p has a primary that knows it, with a quorum to commit with.
func (c *Cluster) Serving(p *clustermap.Partition) bool {
	return p.Phase == clustermap.Active && c.Heard(p.Leader.Node) && c.View.Health[p.Leader.Node-1].Have >= p.Changed &&
		p.HasQuorum(c.present)
}

// works is Serving or, at a standby, whether enough of p's replicas keep up.
func (c *Cluster) works(p *clustermap.Partition) bool {
	if p.Phase == clustermap.Following {
		return p.KeepsUp(c.present)
	}
	return c.Serving(p)
}

// doubted reports whether the controllers hold p for want of a node that would know if their map were old.
func (c *Cluster) doubted(p *clustermap.Partition) bool { return len(c.View.Doubts[p.ID]) > 0 }

// isNewcomer reports whether a node joins no set yet, since too few others know of it.
func (c *Cluster) isNewcomer(node clustermap.NodeID) bool {
	return slices.Contains(c.View.Newcomers, node)
}

func (c *Cluster) present(member clustermap.Member) bool {
	return c.Current(member) && c.Heard(member.Node)
}

// Lagging returns p's replicas that are not in sync, or not heard from.
func (c *Cluster) Lagging(p *clustermap.Partition) (nodes []clustermap.NodeID) {
	for _, replica := range p.Replicas {
		if replica.Leaving && c.MachineTaken(p.InSync, replica.Node) {
			continue // another node of its machine has taken its place
		}
		if !failover.InSync(c.Map, p, replica.Node) || !c.Heard(replica.Node) {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}

// Loading returns the members of p's set that are running, and are not known to be ready to take over at once.
func (c *Cluster) Loading(p *clustermap.Partition) (nodes []clustermap.NodeID) {
	for _, member := range p.InSync {
		health := c.View.Health[member.Node-1]
		_, unready := slices.BinarySearch(health.Unready, p.ID)
		if c.present(member) && (unready || health.Have < p.Changed) {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

const reasonLoading = "a replica is loading its data or applying its log, so it could not take over at once"

// stillLoading says which of some serving partitions has a replica that is not ready, or returns "".
func (c *Cluster) stillLoading(partitions ...*clustermap.Partition) string {
	for _, p := range partitions {
		if loading := c.Loading(p); len(loading) > 0 && c.Serving(p) {
			return fmt.Sprintf("partition %d: %s", p.ID, explain(reasonLoading, c.Names(loading)))
		}
	}
	return ""
}

// Obstacle says why p is not serving, and names the nodes that it waits for.
func (c *Cluster) Obstacle(p *clustermap.Partition) (reason string, awaited []clustermap.NodeID) {
	var unheard []clustermap.NodeID
	for _, replica := range p.Replicas {
		if !c.Heard(replica.Node) {
			unheard = append(unheard, replica.Node)
		}
	}
	switch witnesses, held := c.View.Doubts[p.ID]; {
	case p.Phase == clustermap.Following:
		return "too few replicas keep up with the source", c.Lagging(p)
	case held && len(witnesses) > 0 && len(c.emptyMembers(p)) <= p.Quorum():
		return "the controllers have all restarted, so their map may be old; " +
			"start the nodes that would know on their own disks, or see `tallow recover`", witnesses
	case len(unheard) > 0 && slices.ContainsFunc(c.survivors(p), c.isNewcomer):
		return "a new or moved node counts only once more machines know of it; start a node that is down, or see `tallow recover`", unheard
	case c.awaitsLowering(p):
		return reasonLowering, unheard
	case p.Phase == clustermap.Sealing:
		return c.sealingObstacle(p, c.View.Failovers[p.ID])
	case p.Phase == clustermap.Levelling:
		if at, stopped := failover.StoppedEntry(c.Map, p, c.View.Failovers[p.ID]); stopped {
			return panicObstacle(at), unheard
		}
		return "a new primary is bringing a backup level", unheard
	case !c.Heard(p.Leader.Node):
		return "the primary is not heard, and not every in-sync backup has reported it lost, so it may be serving", unheard
	case !slices.ContainsFunc(p.Backups(), c.present):
		return "the primary has no in-sync backup", c.Lagging(p)
	case !p.HasQuorum(c.present):
		return "the primary has too few in-sync backups", c.Lagging(p)
	}
	return "the primary has yet to get the newest map", []clustermap.NodeID{p.Leader.Node}
}

func (c *Cluster) sealingObstacle(p *clustermap.Partition, f *failover.Failover) (string, []clustermap.NodeID) {
	var unanswered, unheard []clustermap.NodeID
	for _, member := range p.InSync {
		if _, ok := f.AnswerFor(member.Node); !ok {
			unanswered = append(unanswered, member.Node)
		}
		if !c.Heard(member.Node) {
			unheard = append(unheard, member.Node)
		}
	}
	switch at, stopped := failover.StoppedEntry(c.Map, p, f); {
	case stopped:
		return panicObstacle(at), unheard
	case f.Floor == nil && len(c.emptyMembers(p)) > p.Quorum():
		return "too many replicas came back with an old or empty disk, or on another machine with no clean stop; only `tallow recover` can go on", unanswered
	case f.Floor == nil:
		return "too few replicas have said where their logs end", unanswered
	case failover.NeedsForce(c.Map, p, f):
		return "no replica present is sure to hold every acknowledged write", unheard
	}
	return "a new primary is being chosen", unheard
}

// emptyMembers returns the members of p's set that have answered from an empty or old disk.
func (c *Cluster) emptyMembers(p *clustermap.Partition) []clustermap.Member {
	if p.Phase != clustermap.Sealing {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.InSync), func(member clustermap.Member) bool {
		answer, _ := c.View.Failovers[p.ID].AnswerFor(member.Node)
		return !answer.EmptyFor(member)
	})
}

func panicObstacle(at clustermap.Position) string {
	return fmt.Sprintf("entry %v fails on the replicas present that have it, whose logs say why; restart them with a build that can run it", at)
}

// Names returns the names of nodes, sorted.
func (c *Cluster) Names(nodes []clustermap.NodeID) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = c.Node(node).Name
	}
	slices.Sort(names)
	return names
}

// PartitionOf returns the partition that holds key.
func (c *Cluster) PartitionOf(key string) (*clustermap.Partition, error) {
	if len(c.Partitions) == 0 {
		return nil, c.CheckCreated()
	}
	return c.Partitions[clustermap.SlotOf(key).Partition(len(c.Partitions))], nil
}

// Location is where a partition lives.
type Location struct {
	Partition clustermap.PartitionID `json:"partition"`
	Epoch     clustermap.Epoch       `json:"epoch"`
	// Primary is empty during a failover.
	Primary string `json:"primary"`
	// Backups are the other replicas, whether in sync or not.
	Backups []string `json:"backups"`
	InSync  []string `json:"in_sync"`
	Phase   string   `json:"phase"`
}

// Locate describes p.
func (c *Cluster) Locate(p *clustermap.Partition) Location {
	location := Location{Partition: p.ID, Epoch: p.Epoch, Phase: p.Phase.String()}
	var backups, inSync []clustermap.NodeID
	for _, replica := range p.Replicas {
		if p.Phase == clustermap.Active && replica.Node == p.Leader.Node {
			location.Primary = c.Node(replica.Node).Name
		} else {
			backups = append(backups, replica.Node)
		}
		if failover.InSync(c.Map, p, replica.Node) {
			inSync = append(inSync, replica.Node)
		}
	}
	location.Backups, location.InSync = c.Names(backups), c.Names(inSync)
	return location
}

func (l Location) String() string {
	primary := "primary " + l.Primary
	if l.Primary == "" {
		primary = "no primary (" + l.Phase + ")"
	}
	return fmt.Sprintf("partition %d, epoch %d: %s, backups %s; in sync: %s",
		l.Partition, l.Epoch, primary, strings.Join(l.Backups, ", "), strings.Join(l.InSync, ", "))
}
