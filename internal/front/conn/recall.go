package conn

import "context"

// A gateway's waits stand at the nodes under its own user, and one that is paused cannot end those of a revoked client.
// So a node ends every round before it confirms a change of users, and a gateway begins the next only once it is sure of its client.

// recallRounds returns once the present rounds of Tallow's own clients have returned, or ctx ends. Their next ones keep their age.
func (s *Server) recallRounds(ctx context.Context) {
	s.awaitReviews(ctx, s.visitAll(func(c *Conn) {
		for wait := range c.Waits() {
			if c.Tagged() {
				wait.Recall()
			}
		}
	}))
}

// RoundGate returns what the goroutine of a parked call must pass before each round. That returns true once
// the connection has been reviewed under users that are not in doubt, or false if its context ends first.
func (c *Conn) RoundGate() func(context.Context) bool {
	directory, reviewed := c.worker.server.config.Users, c.session.Users()
	return func(ctx context.Context) bool {
		for directory.CheckLease(); directory.Current() != reviewed; directory.CheckLease() {
			current, sure := directory.Current(), make(chan struct{})
			c.Post(func() {
				if c.reviewUser(); c.hasSureUser() && c.session.Authenticated() {
					close(sure)
				}
			})
			select {
			case <-sure:
				reviewed = current
			case <-current.Replaced():
			case <-ctx.Done():
				return false
			}
		}
		return true
	}
}
