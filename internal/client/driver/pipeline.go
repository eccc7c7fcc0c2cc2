package driver

import (
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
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
	isStopped, earlier := false, publishers{unshown: map[xxh3.Uint128]bool{}}
	followsSettings := false
	for i := range batch.Len() {
		command, done := batch.At(i)
		if isStopped {
			done.Receive(nil, errOutOfTurn)
			continue
		}
		r := newRequest()
		if err := stream.encodeCommand(r, command); err != nil {
			done.Receive(nil, err)
			if !r.becomeOversized(stream.stream, err) {
				continue
			}
			done = Callback(ignoreReply)
		}
		if r.blocking != nil {
			c.submitAll(ctx, requests...)
			requests = requests[:0]
			inTurn := stream
			inTurn.turn, inTurn.mode = turn, pipelined
			turn.Number++
			reply, err := inTurn.lineUp(ctx, r.blocking)()
			done.Receive(reply, err)
			isStopped = holdsBack(err) && !inTurn.noteRefusal(r.blocking)
			continue
		}
		// A change such as FUNCTION LOAD concerns every partition, so it runs between the commands around it.
		bordersSettings := followsSettings || r.changesSettings
		followsSettings = r.changesSettings
		if batch.Len() > 1 && !c.options.RedisCluster && (earlier.mustWait(ctx, c, r) || bordersSettings) {
			c.submitAll(ctx, requests...)
			requests = requests[:0]
			pending.Wait()
			r.submitted = now()
		}
		r.done, r.pending, r.turn, r.mode = done, &pending, turn, pipelined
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

// noteRefusal fails the later turns in a command's partitions. It reports false if the client can't tell which those are.
func (c *Caller) noteRefusal(cmd *command.Command) bool {
	c.client.mu.Lock()
	defer c.client.unlock()
	routes := c.client.router.routes
	if routes == nil {
		return false
	}
	for key := range cmd.Keys() {
		c.turn.NoteRefusalIn(clustermap.PartitionID(routes.partition(clustermap.SlotOf(key))), 0)
	}
	return true
}
