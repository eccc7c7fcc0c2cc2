package conn

import (
	"time"

	"lanternfall.example/tallow/internal/front/users"
	"lanternfall.example/tallow/internal/proto/command"
)

// Edges are the cure for too many clients, so a node that is full must still take their links. Only a connection's first
// command tells a link from a client. So while a ticket is out, the transport lets a few guests past the limit.

const (
	errFull = "ERR max number of clients reached"
	// guestPatience is how long a guest may take to send that command.
	guestPatience = 2 * time.Second
)

// checkPlace is for a new connection.
func (c *Conn) checkPlace() {
	server := c.worker.server
	if c.isGuest = server.transport.Connections() > int64(server.mostConnections()); c.isGuest {
		c.worker.After(guestPatience, func() {
			if c.isGuest && c.state < orphaned {
				c.abort()
			}
		})
	}
}

// screenGuest runs a guest's command if that is a login by ticket, and otherwise turns the guest away.
func (c *Conn) screenGuest(args [][]byte) {
	if len(args) == 3 && command.IsWord(args[0], "auth") && string(args[1]) == users.TicketUser {
		c.askSession(c.newCall(), args)
		if user := c.session.User(); user != nil && user.Name == users.TicketUser {
			c.isGuest = false
			return
		}
	}
	c.worker.server.transport.NoteRejection()
	c.fail(errFull)
}
