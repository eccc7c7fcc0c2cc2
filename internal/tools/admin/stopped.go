package admin

import (
	"fmt"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/host"
)

// A primary and its quorum serve without the controllers, and no probe can tell them behind a firewall from dead ones.
// So a recovery gives up a process only on proof that it has ended, or on the operator's word for that node.

// RecoverOptions are what the operator adds to what the cluster can see.
type RecoverOptions struct {
	Confirmed bool
	// Stopped names the nodes of which no process runs, unless the controllers hear it.
	Stopped []string
	// Self is the caller's process, which can see those of its own machine.
	Self host.Process
}

func (o RecoverOptions) checkNames(cluster *Cluster) error {
	for _, name := range o.Stopped {
		if !slices.ContainsFunc(cluster.Nodes, func(node *clustermap.Node) bool { return clustermap.PlainName(node.Name) == clustermap.PlainName(name) }) {
			return fmt.Errorf("--stopped: there is no node named %q", name)
		}
	}
	return nil
}

func (o RecoverOptions) callsStopped(node *clustermap.Node) bool {
	return slices.ContainsFunc(o.Stopped, func(name string) bool { return clustermap.PlainName(name) == clustermap.PlainName(node.Name) })
}

// fateOf returns MayRun only for a process that self can see.
func (c *Cluster) fateOf(member clustermap.Member, self host.Process) host.Fate {
	for _, p := range c.Node(member.Node).Processes {
		switch seen := self.See(p.Boot, p.PIDSpace, p.PID, p.Started); {
		case p.Incarnation != member.Incarnation:
		case seen != host.Unknown:
			return seen
		case p.Ended:
			return host.Ended
		}
	}
	return host.Unknown
}

// mayServeOn returns the nodes that could go on serving l's partition beside the recovery: those with a process
// that is seen to run, and those that nothing shows to have stopped.
func (c *Cluster) mayServeOn(l *loss, options RecoverOptions) (running, unproven []clustermap.NodeID) {
	if l.harmless() {
		return nil, nil
	}
	for _, member := range l.partition.LastServed() {
		if c.present(member) {
			continue
		}
		switch c.fateOf(member, options.Self) {
		case host.MayRun:
			running = append(running, member.Node)
		case host.Unknown:
			unproven = append(unproven, member.Node)
		case host.Ended:
		}
	}
	// A map that may be old need not name their last processes.
	unproven = append(unproven, slices.DeleteFunc(slices.Concat(l.unwitnessed, l.strangers), c.Heard)...)
	return running, slices.DeleteFunc(unproven, func(node clustermap.NodeID) bool { return options.callsStopped(c.Node(node)) })
}

// requireStops leaves out the partitions whose old primaries may still be serving.
func (p *recoveryPlan) requireStops(options RecoverOptions) {
	var names []string
	var held []*loss
	p.losses = slices.DeleteFunc(p.losses, func(l *loss) bool {
		running, unproven := p.cluster.mayServeOn(l, options)
		switch {
		case len(running) > 0:
			p.left.add(l.partition.ID, "a process of "+strings.Join(p.cluster.Names(running), " and of ")+
				" is still running on this machine, though the controllers don't hear it; let it join, or stop it", nil)
		case len(unproven) > 0:
			held, names = append(held, l), append(names, p.cluster.Names(unproven)...)
		}
		return len(running)+len(unproven) > 0
	})
	slices.SortFunc(names, compareNames)
	reason := fmt.Sprintf("not forced, since nodes that are only cut off would go on serving; make sure that their old machines or processes "+
		"are off, and say so with --stopped %q", strings.Join(slices.Compact(names), ","))
	for _, l := range held {
		p.left.add(l.partition.ID, reason, nil)
	}
}
