package admin

import (
	"fmt"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A loss is what forcing one partition would cost. The operator is shown it, and accepts that and no more.
type loss struct {
	partition *clustermap.Partition
	// sources are the copies that are present and fit. The partition would go on from the longest.
	sources []clustermap.Member
	// lacking are the members of the in-sync set whose writes no source is known to hold. Of those, emptied are running.
	lacking, emptied []clustermap.NodeID
	// unusable are the replicas that are no sources.
	unusable []clustermap.NodeID
	// strangers are the missing nodes that may have joined the set unknown to a rebuilt map, if that matters.
	strangers []clustermap.NodeID
	// bare says that each source is on an empty or old disk, or has only begun to be filled.
	bare bool
	// unwitnessed are the nodes that alone could say whether the partition has gone on elsewhere since the controllers' map.
	unwitnessed []clustermap.NodeID
}

// survivors returns the replicas of p that are running.
func (c *Cluster) survivors(p *clustermap.Partition) (nodes []clustermap.NodeID) {
	for _, replica := range p.Replicas {
		if c.Heard(replica.Node) {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}

// machinesOf returns the names of the nodes' machines, sorted and each once.
func (c *Cluster) machinesOf(nodes []clustermap.NodeID) (machines []string) {
	for _, node := range nodes {
		machines = append(machines, c.Node(node).Machine)
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// stuck reports whether p cannot serve until a node returns or an operator steps in.
func (c *Cluster) stuck(p *clustermap.Partition) bool {
	f := c.View.Failovers[p.ID]
	_, stopped := failover.StoppedEntry(c.Map, p, f)
	known := slices.DeleteFunc(c.survivors(p), c.isNewcomer)
	return stopped || c.doubted(p) || failover.NeedsForce(c.Map, p, f) || len(c.machinesOf(known)) <= c.LeastQuorum(p) || c.awaitsLowering(p) ||
		p.Phase == clustermap.Active && c.Node(p.Leader.Node).Down
}

// answerOf returns what a node's running process has said of p in this epoch.
func (c *Cluster) answerOf(p *clustermap.Partition, node clustermap.NodeID) (failover.Answer, bool) {
	if f := c.View.Failovers[p.ID]; f != nil {
		for _, answer := range f.Latest {
			if answer.From == c.Node(node).Member() {
				return answer, true
			}
		}
	}
	return failover.Answer{}, false
}

// keeps reports whether a process's node still has all that it wrote.
func (c *Cluster) keeps(member clustermap.Member) bool {
	return c.Current(member) || c.View.Attendance[member.Node-1].Holds(member.Incarnation)
}

// keepsOf is keeps for a member of p's set, whose answer may say otherwise after a rebuild of the map.
func (c *Cluster) keepsOf(p *clustermap.Partition, member clustermap.Member) bool {
	answer, _ := c.answerOf(p, member.Node)
	return c.keeps(member) && !answer.EmptyFor(member)
}

// assess needs a detailed view.
func (c *Cluster) assess(p *clustermap.Partition) *loss {
	l := &loss{partition: p, bare: true, unwitnessed: c.View.Doubts[p.ID]}
	for _, replica := range p.Replicas {
		if answer, _ := c.answerOf(p, replica.Node); !c.Heard(replica.Node) || answer.Unfit {
			l.unusable = append(l.unusable, replica.Node)
			continue
		}
		l.sources = append(l.sources, c.Node(replica.Node).Member())
		l.bare = l.bare && c.isBare(p, replica.Node)
	}
	for _, member := range p.InSync {
		running := !slices.Contains(l.unusable, member.Node)
		if !running || !c.keepsOf(p, member) {
			l.lacking = append(l.lacking, member.Node)
		}
		if running && !c.keepsOf(p, member) {
			l.emptied = append(l.emptied, member.Node)
		}
	}
	if p.Former != nil && len(l.lacking) > 0 && l.hasHolder() {
		for _, node := range c.Nodes {
			if !node.Removed && !c.Heard(node.ID) && !slices.Contains(c.machinesOf(l.lacking), node.Machine) {
				l.strangers = append(l.strangers, node.ID)
			}
		}
	}
	return l
}

// isBare tells a copy that may hold next to nothing from one that has only fallen behind.
func (c *Cluster) isBare(p *clustermap.Partition, node clustermap.NodeID) bool {
	for _, member := range p.InSync {
		if member.Node == node {
			// A set that a rebuild has made up names every holder, however little it holds.
			served := func(former clustermap.Member) bool { return former.Node == node }
			return !c.keepsOf(p, member) || p.Former != nil && !slices.ContainsFunc(p.Former, served)
		}
	}
	answer, answered := c.answerOf(p, node) // a laggard deletes its copy if a new one does not fit beside it
	return !slices.Contains(c.View.Laggards[p.ID], node) || answered && answer.End == clustermap.Position{}
}

// hasHolder reports whether too few members are lacking to have been a primary and its quorum (R3).
func (l *loss) hasHolder() bool { return len(l.lacking) <= l.partition.Quorum() }

func (l *loss) harmless() bool { return l.hasHolder() && len(l.strangers)+len(l.unwitnessed) == 0 }

// possibleHolders returns the nodes with which writes may be lost.
func (l *loss) possibleHolders() []clustermap.NodeID {
	return slices.Concat(l.lacking, l.strangers, l.unwitnessed)
}

// doneWithout returns the nodes whose return could make the loss smaller.
func (l *loss) doneWithout() []clustermap.NodeID { return slices.Concat(l.unusable, l.strangers) }

// obstacleToForce says why no operator's word is enough to force the partition, if that is so. A bare copy would
// replace any better one that turned up, so each that might be better must first be seen to be gone.
func (c *Cluster) obstacleToForce(l *loss) (reason string, awaited []string) {
	at, stopped := failover.StoppedEntry(c.Map, l.partition, c.View.Failovers[l.partition.ID])
	switch {
	case stopped:
		return panicObstacle(at), nil
	case len(l.sources) == 0 || l.bare && len(l.unusable) > 0:
		return "no replica that is running has a sound, whole copy; start the others, each with an empty folder if its data is gone for good", c.Names(l.unusable)
	}
	return "", nil
}

// within reports whether l costs no more than what was accepted.
func (c *Cluster) within(l, accepted *loss) bool {
	obstacle, _ := c.obstacleToForce(l)
	return obstacle == "" && (accepted.bare || !l.bare) && !c.lacksAny(l, accepted.sources) &&
		slices.Equal(l.partition.InSync, accepted.partition.InSync) &&
		l.partition.Epoch.Generation() == accepted.partition.Epoch.Generation()
}

// lacksAny reports whether one of these copies is no longer there for l to go on from.
func (c *Cluster) lacksAny(l *loss, sources []clustermap.Member) bool {
	return slices.ContainsFunc(sources, func(source clustermap.Member) bool {
		isSource := func(now clustermap.Member) bool { return now.Node == source.Node }
		return !slices.ContainsFunc(l.sources, isSource) || !c.keeps(source)
	})
}

// exceeds reports whether l is more than the last run showed. If that left nothing stuck, the operator has chosen to go without a dry run.
func (c *Cluster) exceeds(l *loss, last controller.Showing) bool {
	shown, found := last.Losses[l.partition.ID]
	unnamed := func(node clustermap.NodeID) bool { return !slices.Contains(shown.Lacking, node) }
	// A member that has left the set has missed writes since.
	left := func(member clustermap.Member) bool { return !slices.Contains(l.partition.InSync, member) }
	return last.Unfinished && (!found || c.lacksAny(l, shown.Sources) || slices.ContainsFunc(l.possibleHolders(), unnamed) || slices.ContainsFunc(shown.InSync, left))
}

func (c *Cluster) describe(l *loss) string {
	var sources []clustermap.NodeID
	for _, source := range l.sources {
		sources = append(sources, source.Node)
	}
	list := func(nodes []clustermap.NodeID, conjunction string) string {
		return strings.Join(c.Names(nodes), " "+conjunction+" ")
	}
	text := "would go on from " + list(sources, "or")
	if l.harmless() {
		return text + ", and lose no acknowledged write, unless a disk was rolled back unnoticed"
	}
	if l.hasHolder() && len(l.unwitnessed) > 0 {
		return text + fmt.Sprintf(", and lose any acknowledged write that %s took with other replicas than these; the controllers' map may be too old to show one", list(l.unwitnessed, "or"))
	}
	if len(l.strangers) > 0 {
		return text + fmt.Sprintf(", and lose any acknowledged write that only %s and another missing node held; the rebuilt map may be too old to show one", list(l.lacking, "and"))
	}
	text += fmt.Sprintf(", and lose any acknowledged write that only %s held", list(l.lacking, "and"))
	if len(l.emptied) > 0 {
		text += fmt.Sprintf("; %s came back with an empty or old disk, or on another machine with no clean stop", list(l.emptied, "and"))
	}
	if len(l.lacking) == len(l.partition.InSync) {
		text += "; no copy that is left was in sync, so that may be ALL the data"
	}
	return text
}
