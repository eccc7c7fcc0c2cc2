package driver

import (
	"context"
	"net"
	"slices"
)

// renewed returns the options with the credentials for a new connection.
func (o *Options) renewed() *Options {
	if o.Renew == nil {
		return o
	}
	current := *o
	o.Renew(&current)
	return &current
}

// Login returns the user and the password that a new connection would give.
func (c *Client) Login() (user, password string) {
	current := c.options.renewed()
	return current.User, current.Password
}

// Addresses returns the seeds, and the nodes that the client knows of. Some may be there twice.
func (c *Client) Addresses() []string {
	c.mu.Lock()
	defer c.unlock()
	if c.router.routes == nil {
		return slices.Clone(c.options.Seeds)
	}
	return slices.Concat(c.options.Seeds, c.router.routes.addresses())
}

// DialNode returns a plain connection that has logged in at a node of the client's cluster.
func (c *Client) DialNode(ctx context.Context, address string) (net.Conn, error) {
	socket, node, err := connect(ctx, &c.options, address, nil)
	if err != nil {
		return nil, err
	}
	if _, err = c.topology(ctx); err == nil { // until then the client belongs to no cluster
		err = c.identity.check(node.cluster)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}
