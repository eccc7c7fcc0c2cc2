package driver

import (
	"context"

	"lanternfall.example/tallow/internal/proto/command"
)

// A gateway's copy of a sorted set has one stream, which carries its marks and the updates of many clients. See package copies.

// ForMany returns a Caller whose stream carries the requests of many clients, and so needs more than one's turn on a crowded connection.
func (c Caller) ForMany() Caller {
	c.isForMany = true
	return c
}

// SendMark is Send for a pull that goes under a request ID. If it fails in any way, the rest of its stream is given up.
func (c Caller) SendMark(done Receiver, key, version, ticket string) {
	r := newRequest()
	if err := c.encodeCommand(r, []any{command.ZChanges.Name, key, version, ticket}); err != nil {
		done.Receive(nil, err)
		return
	}
	r.key = append(r.key[:0], key...)
	r.pin(c.client.ids, c.client.clock.estimate(r.submitted))
	r.pinning, r.taking, r.isMark = unpinnable, command.Taking{}, true // no limit withholds its stored reply, so it holds up no write
	c.client.submit(context.Background(), r, done)
}
