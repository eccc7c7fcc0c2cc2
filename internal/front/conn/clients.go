package conn

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/pubsub"
)

// This file answers CLIENT LIST and CLIENT KILL.

// visitedTogether bounds the connections that one task of a worker looks at.
const visitedTogether = 256

// latestCommand is a connection's last, kept without allocating.
type latestCommand struct {
	spec *command.Spec
	// word is the start of its first argument, if that is no key.
	word   [15]byte
	length uint8
}

func (l *latestCommand) note(parsed *command.Command) {
	l.spec, l.length = parsed.Spec, 0
	if l.spec != nil && l.spec.Keys.First != 1 && len(parsed.Args) > 1 && !l.spec.Is(command.BeforeAuth) {
		l.length = uint8(copy(l.word[:], parsed.Args[1]))
	}
}

func (l *latestCommand) String() string {
	if l.spec == nil {
		return ""
	}
	if word := strings.ToLower(string(l.word[:l.length])); slices.Contains(l.spec.Subcommands(), word) {
		return l.spec.Name + "|" + word
	}
	return l.spec.Name
}

// Activity implements session.Session.Connection.
func (c *Conn) Activity() session.Activity {
	a := session.Activity{
		Idle: c.worker.now - max(c.opened, c.receivedAt, c.sentLastAt), Command: c.latest.String(), Commands: c.commands, Blocked: len(c.parked) > 0,
		InputBytes: len(c.input) + c.ahead.input.bytes, OutputBytes: c.backlog.bytes, CallBytes: c.callBytes, Received: c.received, Sent: c.written,
	}
	if c.started.first != nil {
		a.Idle = 0 // the wait is the server's
	}
	if p := c.pushes; p != nil {
		a.Channels, a.Patterns, a.ShardChannels = len(p.names[pubsub.Channel]), len(p.names[pubsub.Pattern]), len(p.names[pubsub.Shard])
	}
	return a
}

// client answers the subcommands that the session has left.
func (c *Conn) client(op *Call, args [][]byte) {
	words, kills := session.Words(args[2:]), command.IsWord(args[1], "kill")
	byAddress := kills && len(words) == 1
	if byAddress {
		words = []string{"addr", words[0]}
	} else if kills {
		words = append([]string{"skipme", "yes"}, words...)
	}
	filter, err := c.session.ParseFilter(words)
	if err != nil {
		op.Refuse(err.Error())
		return
	}
	server := c.worker.server
	c.answerAside(op, func(ctx context.Context) ([]byte, error) {
		if !kills {
			return server.listClients(ctx, filter)
		}
		switch killed, err := server.findClients(ctx, filter, func(victim *Conn) { victim.kill(c) }); {
		case err != nil || !byAddress:
			return resp.AppendInt(nil, int64(len(killed))), err
		case len(killed) == 0:
			return nil, command.Error("ERR No such client")
		}
		return resp.AppendOK(nil), nil
	})
}

// kill lets a connection that has killed itself have its reply.
func (c *Conn) kill(by *Conn) {
	if c == by {
		c.stopReading()
	} else {
		c.abort()
	}
}

func (s *Server) listClients(ctx context.Context, filter session.Filter) ([]byte, error) {
	listings, err := s.findClients(ctx, filter, func(*Conn) {})
	slices.SortFunc(listings, func(a, b *session.Listing) int { return cmp.Compare(a.ID, b.ID) })
	var text []byte
	for _, listing := range listings {
		text = listing.Append(text)
	}
	return resp.AppendVerbatim(nil, text), err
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
			w.mailbox.post(func() { results <- visitClients(some, filter, act) })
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
