package client

import (
	"context"

	"lanternfall.example/tallow/internal/client/driver"
)

// Result is the outcome of one command of a pipeline.
type Result struct {
	Reply Reply
	Err   error
}

// Pipeline starts all the commands on a new Stream, and then waits for them. It is not atomic.
func (c *Client) Pipeline(ctx context.Context, commands ...Command) []Result {
	b := &batch{commands, make([]Result, len(commands))}
	span := c.hook.begin(ctx, "PIPELINE", len(commands))
	c.driver.Pipeline(ctx, b)
	_ = span.end(b.firstError())
	return b.results
}

// A batch is a pipeline as a driver.Batch.
type batch struct {
	commands []Command
	results  []Result
}

func (b *batch) firstError() error {
	for _, result := range b.results {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

func (b *batch) Len() int { return len(b.commands) }

func (b *batch) At(i int) (driver.Command, driver.Receiver) {
	return b.commands[i], (*resultReceiver)(&b.results[i])
}

func (b *batch) Succeeded() bool { return b.Len() > 0 && b.results[b.Len()-1].Err == nil }

type resultReceiver Result

func (r *resultReceiver) Receive(reply driver.Reply, err error) {
	r.Reply, r.Err = outcome(reply.Clone(), err)
}
