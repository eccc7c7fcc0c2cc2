package driver

import (
	"context"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// lineUp gives a command that goes in rounds its place in the Caller's stream, and returns what runs it there.
// Later requests may pass one that waits, since it may be waiting for them.
func (c Caller) lineUp(ctx context.Context, cmd *command.Command) (run func() (Reply, error)) {
	began := time.Now()
	if c.stream == noStream {
		return func() (Reply, error) { return c.Block(ctx, cmd, began) }
	}
	turn := make(chan error, cmd.KeyCount()+1)
	place := &streamPlace{start: func() { turn <- nil }, stop: func(err error) { turn <- err }}
	place.take(ctx, &c, cmd.Keys(), cmd.Writes())
	return func() (reply Reply, err error) {
		if err = <-turn; err == nil {
			if cmd.Waits() {
				place.leave(c.client, false)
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
