package node

import "time"

const (
	// A node that is asked to stop does so after retireLimit whatever is left.
	retireLimit = 8 * time.Second
	// It then redirects clients until it has had none to redirect for lingerQuiet.
	lingerQuiet = 300 * time.Millisecond
	lingerLimit = 2 * time.Second
	retirePoll  = 10 * time.Millisecond
)

// retire hands over the node's primaries, lets its clients find them, and sends the replies of their writes.
// Stopping is safe at any time; this only spares them an error, a pause or a lost reply.
func (n *Node) retire() {
	defer n.server.Drain()
	n.OnCore(n.host.Retire)
	started := time.Now()
	for retired := false; !retired; time.Sleep(retirePoll) {
		if !n.session.Connected() || time.Since(started) > retireLimit {
			n.logger.Info("stopping without handing everything over", "controllers_noticed", n.Map().Node(n.self.Node).Stopping)
			return
		}
		n.OnCore(func() { retired = n.host.Retired() })
	}
	n.linger()
	n.logger.Info("ready to stop", "took", time.Since(started).Round(time.Millisecond))
}

// linger waits while clients keep being redirected. Some stock clients follow a
// MOVED silently, yet report a connection that closes under a request.
func (n *Node) linger() {
	for deadline, moved := time.Now().Add(lingerLimit), n.server.Stats().Moved; time.Now().Before(deadline); {
		if n.server.Stats().Connections == 0 {
			return
		}
		time.Sleep(lingerQuiet)
		before := moved
		if moved = n.server.Stats().Moved; moved == before {
			return
		}
	}
}
