package conn

import (
	"context"
	"slices"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/pubsub"
)

// This file answers CLIENT LIST and CLIENT KILL.

// visitedTogether bounds the connections that one task of a worker looks at.
const visitedTogether = 256

// Activity implements session.Session.Connection.
func (c *Conn) Activity() session.Activity {
	output, inCalls, sent := c.Memory()
	a := session.Activity{
		Idle: c.Now() - max(c.opened, c.ReceivedAt(), c.sentLastAt), Commands: c.pipe.Count(), Blocked: c.HasWaits(),
		InputBytes: len(c.input) + c.ahead.input.Held(), OutputBytes: output, CallBytes: inCalls, Received: c.received, Sent: sent,
	}
	if c.pipe.UnderWay() > 0 {
		a.Idle = 0 // the wait is the server's
	}
	if p := c.pushes; p != nil {
		a.Channels, a.Patterns, a.ShardChannels = p.Count(pubsub.Channel), p.Count(pubsub.Pattern), p.Count(pubsub.Shard)
	}
	return a
}

// client answers the subcommands that the session has left.
func (c *Conn) client(op *Call, args [][]byte) {
	server := c.worker.server
	op.AnswerAside(c.Admin().Client(args, func(ctx context.Context, filter session.Filter, kills bool) ([]*session.Listing, error) {
		return server.findClients(ctx, filter, func(found *Conn) {
			if kills {
				found.kill(c)
			}
		})
	}))
}

// kill lets a connection that has killed itself have its reply.
func (c *Conn) kill(by *Conn) {
	if c == by {
		c.stopReading()
	} else {
		c.abort()
	}
}

// findClients describes the connections that match, and has each one's worker act on it.
func (s *Server) findClients(ctx context.Context, filter session.Filter, act func(*Conn)) (all []*session.Listing, err error) {
	byWorker := map[*worker][]*Conn{}
	for _, c := range s.conns() {
		byWorker[c.worker] = append(byWorker[c.worker], c)
	}
	results := make(chan []*session.Listing, 1)
	for w, conns := range byWorker {
		for some := range slices.Chunk(conns, visitedTogether) {
			w.Post(func() { results <- visitClients(some, filter, act) })
			select {
			case found := <-results:
				all = append(all, found...)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	return all, nil
}

func visitClients(conns []*Conn, filter session.Filter, act func(*Conn)) (found []*session.Listing) {
	for _, c := range conns {
		if listing := c.session.Listing(); c.state == serving && filter.Matches(&listing) {
			found = append(found, &listing)
			act(c)
		}
	}
	return found
}
