package node

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/front/server"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

const (
	// A node that is asked to stop hands over, and stops after retireLimit whatever is left.
	retireLimit = 8 * time.Second
	// It then redirects clients until it has had none to redirect for at least lingerQuiet.
	lingerQuiet = 300 * time.Millisecond
	lingerLimit = 2 * time.Second
	retirePoll  = 10 * time.Millisecond
)

// retire hands over the node's primaries, lets its clients find them, and sends the replies of their writes.
// Stopping is safe at any time; this only spares them an error, a pause or a lost reply.
func (n *Node) retire() {
	defer n.server.Drain()
	n.awaitGateways()
	n.OnCore(n.host.Retire)
	started := time.Now()
	for retired := false; !retired; time.Sleep(retirePoll) {
		if !n.session.Connected() || time.Since(started) > retireLimit {
			n.logger.Info("stopping without handing everything over", "controllers_noticed", n.Map().Node(n.self.Node).Stopping)
			return
		}
		n.OnCore(func() { retired = n.host.Retired() })
	}
	linger(time.Since(started), n.server.Stats)
	n.logger.Info("ready to stop", "took", time.Since(started).Round(time.Millisecond))
}

// awaitGateways waits while a gateway could not follow a handover, as when a backup has just come back at another address.
func (n *Node) awaitGateways() {
	backup := n.unreachedBackup()
	if backup == nil {
		return
	}
	n.logger.Info("serving on, since a gateway cannot reach a node that would take over", "peer", backup.Name, "at_most", replica.ReachLimit)
	for started := time.Now(); n.unreachedBackup() != nil && time.Since(started) < replica.ReachLimit; {
		time.Sleep(retirePoll)
	}
}

func (n *Node) unreachedBackup() *clustermap.Node {
	m, unreached := n.Map(), n.server.Unreached()
	if !n.session.Connected() || !n.heardControllersWithin(staleMap) { // nothing can be handed over
		return nil
	}
	for _, p := range m.Partitions {
		for _, member := range p.Backups() {
			if backup := m.Node(member.Node); p.Primary() == n.self && m.Live(member) && !backup.Stopping && slices.Contains(unreached, backup.ID) {
				return backup
			}
		}
	}
	return nil
}

// linger waits while clients keep being redirected. Some stock clients follow a MOVED silently, yet report
// a connection that closes or is refused. What has slowed the handover slows them too, so they get time in proportion.
func linger(handover time.Duration, stats func() server.Stats) {
	quiet := min(max(lingerQuiet, 2*handover), retireLimit)
	for deadline, moved := time.Now().Add(lingerLimit), stats().Moved; time.Now().Before(deadline); {
		for began := time.Now(); time.Since(began) < quiet; time.Sleep(retirePoll) {
			if stats().Connections == 0 {
				return
			}
		}
		before := moved
		if moved = stats().Moved; moved == before {
			return
		}
	}
}
