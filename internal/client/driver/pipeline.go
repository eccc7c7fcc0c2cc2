package driver

import (
	"context"
	"sync"
)

// A Batch is the commands of a pipeline, with the places for their outcomes.
type Batch interface {
	Len() int
	At(i int) (Command, Receiver)
	// Succeeded reports whether the last command did, once all have ended.
	Succeeded() bool
}

// maxSubmitted is how many of a pipeline's requests are queued under one hold of the mutex.
const maxSubmitted = 128

// Pipeline starts all the commands on a new Stream, and then waits for them.
func (c *Client) Pipeline(ctx context.Context, batch Batch) {
	runner := c
	if c.pipelines.begin() {
		runner = c.anyOfSpread()
	}
	runner.runPipeline(ctx, batch)
	c.pipelines.end(batch.Len(), batch.Succeeded())
}

func (c *Client) runPipeline(ctx context.Context, batch Batch) {
	stream, turn := c.Stream(), firstTurn()
	var pending sync.WaitGroup
	requests := make([]*request, 0, maxSubmitted)
	for i := range batch.Len() {
		r := newRequest()
		command, done := batch.At(i)
		if err := stream.encodeCommand(r, command); err != nil {
			done.Receive(nil, err)
			continue
		}
		if r.blocking != nil {
			c.submitAll(ctx, requests...)
			requests = requests[:0]
			stream.sendBlocking(ctx, done, r.blocking)
			continue
		}
		r.done, r.pending, r.turn = done, &pending, turn
		turn.Number++
		pending.Add(1)
		requests = append(requests, r)
		if len(requests) == maxSubmitted {
			c.submitAll(ctx, requests...)
			requests = requests[:0]
		}
	}
	c.submitAll(ctx, requests...)
	pending.Wait()
}
