package engine

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Only its run says whether a script, or a block without a pop among its commands, has popped. It has if it has
// removed data from a key that it had read, and its reply may hold that data. This file watches the run for that.

// conduct is what a run has done so far.
type conduct struct {
	isWatched bool
	// read has the hashes of the keys whose data it has been given.
	read map[uint64]bool
	// hasRemoved says that one of those has lost data since, and hasPopped that it did so to a command which returned that data.
	hasRemoved, hasPopped, hasUpdated bool
}

// dispatchWatched runs a command that is no script, and notes its conduct.
func (x *execution) dispatchWatched(cmd *command.Command) {
	run, pops, start := &x.conduct, cmd.Pops(), len(x.out.Body)
	run.hasUpdated = run.hasUpdated || cmd.Changes() && !pops
	if cmd.ReadsData() || cmd.OnlyReads() || cmd.Takes() {
		if run.read == nil {
			run.read = map[uint64]bool{}
		}
		for key := range cmd.Keys() {
			run.read[xxh3.Hash(key)] = true
		}
	}
	if run.hasPopped || !cmd.Changes() || cmd.Spec.Is(command.MayGrow) && !pops { // what a move removes is still there
		x.runCommand(cmd)
		return
	}
	before := x.elementsRead(cmd)
	x.runCommand(cmd)
	hasRemoved := x.elementsRead(cmd) < before
	if cmd.Spec.Is(command.MayGrow) { // it overwrites a string, or passes over a stream's entries
		reply := x.out.Body[min(start, len(x.out.Body)):]
		hasRemoved = !resp.IsNull(reply) && !resp.IsError(reply)
	}
	run.hasRemoved, run.hasPopped = run.hasRemoved || hasRemoved, pops && hasRemoved
}

// elementsRead counts what is in those of a write's keys that the run has read.
func (x *execution) elementsRead(cmd *command.Command) (count int) {
	for name := range cmd.Keys() {
		if !x.conduct.read[xxh3.Hash(name)] {
			continue
		}
		if key := x.tx.Key(name); key.Type() != values.TypeNone {
			count += 1 + key.Len()
		}
	}
	return count
}

// returnsRemoved follows a watched run. A number is taken for a count, as from the release of a lock, unless a pop may have given it.
func (x *execution) returnsRemoved() bool {
	reply := x.out.Body
	isBlank := resp.IsNull(reply) || resp.IsError(reply) || bytes.Equal(reply, okReply) || resp.IsInt(reply) && !x.conduct.hasPopped
	return x.conduct.hasRemoved && !isBlank
}

var okReply = resp.AppendOK(nil)

// reportConduct lets the primary tell which scripts to log as provisional pops.
func (x *execution) reportConduct() {
	switch {
	case x.reply == nil || !x.conduct.isWatched:
	case x.returnsRemoved():
		x.reply.Conduct = call.Popped
	case x.conduct.hasUpdated:
		x.reply.Conduct = call.Updated
	}
}

// hasSurePop reports whether a call is a pop as it was sent.
func hasSurePop(c *call.Call) bool {
	return slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.Pops() })
}

// executeOnTrial runs a script as any write. If it pops, it is taken back, and so are the writes behind it, as for a lock.
// The primary then logs it again as a provisional pop.
func (x *execution) executeOnTrial(c *call.Call) (settled bool) {
	x.out.Mode = handler.Whole
	settled = x.execute(c)
	if x.reportConduct(); !settled || !x.returnsRemoved() || !x.fitsLock() {
		return settled
	}
	if x.putOff(); !c.IsFenced() {
		if x.stopPartition(); x.reply != nil {
			x.reply.PutOff = false
		}
	}
	x.isTakenBack = true
	return false
}

// fitsLock reports whether a lock can hold back all that a run has done, and its Finish do the same again.
func (x *execution) fitsLock() bool {
	inputs := x.call.Inputs
	return len(x.out.Body) <= twophase.MaxVoteBytes && !x.tx.HasPublished() && (inputs == nil || inputs.Draw == command.Draw{})
}
