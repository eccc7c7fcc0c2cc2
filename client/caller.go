package client

import (
	"context"

	"lanternfall.example/tallow/internal/client/driver"
)

// A Command is a name and its arguments: strings, byte slices, integers and floats.
// A []string or a [][]byte stands for its elements.
type Command []any

// Strict returns the command under STRICT, for a block. If it fails, the whole block changes nothing and fails with its error.
func (c Command) Strict() Command { return append(Command{"STRICT"}, c...) }

// IfVersion returns the command under IFVERSION, for a block. Unless its first key is at
// the given version when the block begins, that changes nothing and fails with ErrConflict.
func (c Command) IfVersion(version uint64) Command {
	return append(Command{"IFVERSION", version}, c...)
}

// A Callback receives a request's outcome, exactly once. It runs on one of the client's
// goroutines, or inside Send, and must not block. The reply is valid only until it returns.
type Callback func(Reply, error)

// A Caller issues commands through a Client. It is a small value: Once, IfVersion
// and Watch return a changed copy, meant for one call.
type Caller struct {
	caller driver.Caller
	hook   Hook
}

// Once returns a Caller whose writes carry the given request ID instead of a fresh one.
// Use it when the event itself may be handled twice, say by a second process.
func (c Caller) Once(id string) Caller { return Caller{c.caller.Once(id), c.hook} }

// IfVersion returns a Caller whose command runs only if its first key is at the
// given version, and otherwise fails with ErrConflict. For a block, use Watch or Command.IfVersion.
func (c Caller) IfVersion(version uint64) Caller { return Caller{c.caller.IfVersion(version), c.hook} }

// At returns a Caller whose commands without a key, such as INFO, go to the primary of the given key.
func (c Caller) At(key string) Caller { return Caller{c.caller.At(key), c.hook} }

// Watch returns a Caller whose Multi runs only if none of the keys has changed since this call, and
// otherwise fails with ErrConflict. The keys may be in any slots. Watches add up.
func (c Caller) Watch(ctx context.Context, keys ...string) (Caller, error) {
	span := c.hook.begin(ctx, "WATCH", 1)
	watching, err := c.caller.Watch(ctx, keys...)
	return Caller{watching, c.hook}, span.end(err)
}

// Do runs one command. An error reply is returned as an Error, and a null as a Reply.
func (c Caller) Do(ctx context.Context, args ...any) (Reply, error) {
	return c.hook.beginCommand(ctx, args).endWith(outcome(c.caller.Do(ctx, args...)))
}

// Send starts one command and returns without waiting. It has copied args by then.
// It notices the end of ctx within 25 ms, or later behind thousands of requests to one partition.
// Only Options.Timeout limits the requests that wait: to hold fewer is up to the caller.
func (c Caller) Send(ctx context.Context, done Callback, args ...any) {
	c.caller.Send(ctx, receiver(c.hook.beginCommand(ctx, args).endBefore(done)), args...)
}

// Multi runs commands as one atomic block, under one request ID. The reply has an element for each.
// As in Redis, one may be an error while the others commit, unless it is Strict.
//
// The keys may be in up to 1,024 slots. Those outside the first key's slot are locked for about three commits, so put a busy key first.
func (c Caller) Multi(ctx context.Context, commands ...Command) (Reply, error) {
	return c.hook.begin(ctx, "MULTI", len(commands)).endWith(outcome(c.caller.Multi(ctx, blockOf(commands)...)))
}

// SendMulti is Multi without the wait.
func (c Caller) SendMulti(ctx context.Context, done Callback, commands ...Command) {
	c.caller.SendMulti(ctx, receiver(c.hook.begin(ctx, "MULTI", len(commands)).endBefore(done)), blockOf(commands)...)
}

func blockOf(commands []Command) []driver.Command {
	block := make([]driver.Command, len(commands))
	for i, command := range commands {
		block[i] = command
	}
	return block
}

// A receiver is a Callback as a driver.Receiver. The conversion allocates nothing.
type receiver Callback

func (done receiver) Receive(reply driver.Reply, err error) { done(outcome(reply, err)) }

// outcome gives a request's outcome this package's types.
func outcome(reply driver.Reply, err error) (Reply, error) {
	if long, isLong := err.(*driver.LongReply); isLong { //nolint:errorlint // A long reply is never wrapped.
		return nil, &LongReply{long}
	}
	return Reply(reply), err
}
