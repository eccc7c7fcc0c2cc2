package engine

import (
	"math"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const errTakeWithdrawn command.Error = "TRYAGAIN the client of this request has left; it was not run"

// executeProvisionally runs a take for its reply, undoes it, and locks its keys. The Finish runs it again, or drops it.
func (x *execution) executeProvisionally(c *call.Call) (settled bool) {
	terms := x.tx.Terms()
	terms.Seed, terms.SeedVersion = x.scope.Seed, terms.Version
	terms.DiskBytes = math.MaxInt64 / 2 // this entry draws on the grant for it
	x.out.Mode = handler.Whole          // every replica decides by the reply
	if !x.execute(c) {
		return false
	}
	if reply := x.out.Body; resp.IsNull(reply) || resp.IsError(reply) || len(reply) > twophase.MaxVoteBytes {
		return true
	}
	lock := twophase.NewLock(c.Payload, &c.Call, twophase.StepOfTake(&c.Call), terms)
	if blocks := x.partition.Blocks(); blocks.Admits(lock) {
		x.tx.RollBack()
		x.tx.SetBlocks(blocks.WithLock(lock))
	}
	return true
}

// refusesWithdrawn refuses a take that a verdict has overtaken. Without a request ID that can't happen, since it is sent only once.
func (x *execution) refusesWithdrawn(c *call.Call) (refused bool, err error) {
	if c.Take == nil {
		return false, nil
	}
	outcome, _, err := x.partition.RequestIDs().Lookup(attemptOf(twophase.StepOfTake(&c.Call)), x.entry.Time, x.retention)
	if refused = outcome == idtable.Stored; refused {
		x.out.Error(errTakeWithdrawn)
	}
	return refused, err
}
