package driver

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// lineUp gives a command that goes in rounds its place in the Caller's stream, and returns what runs it there.
// Later requests may pass one that has found nothing and waits, since it may be waiting for them.
func (c Caller) lineUp(ctx context.Context, cmd *command.Command) (run func() (Reply, error)) {
	if c.stream == noStream {
		began := time.Now()
		return func() (Reply, error) { return c.Block(ctx, cmd, began) }
	}
	turn := make(chan error, cmd.KeyCount()+1)
	place := &streamPlace{start: func() { turn <- nil }, stop: func(err error) { turn <- err }}
	place.take(ctx, &c, cmd.Keys(), cmd.Writes(), cmd.Staging())
	began := time.Now() // what has left the queues by now is older
	return func() (reply Reply, err error) {
		if err = <-turn; err == nil {
			if cmd.Writes() || place.followsOwnSlot { // a pop waits from its turn, and a $ stands behind the entries that its stream has added or read
				began = time.Now()
			}
			if cmd.Waits() && c.mode != pipelined {
				c.leaveStream = func() { place.leave(c.client, false) }
			}
			reply, err = c.Block(ctx, cmd, began)
		}
		place.leave(c.client, holdsBack(err))
		return reply, err
	}
}

// holdsBack reports whether a read or pop that ended so must fail the requests behind it, since its caller will send it again.
func holdsBack(err error) bool {
	reply, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	return err != nil && (!isReply || reply.refusal() != command.NotRefused)
}
