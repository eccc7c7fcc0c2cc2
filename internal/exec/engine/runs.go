package engine

import (
	"bytes"
	"log/slog"

	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/base/invariant"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// mostRunCommands keeps a run to some tens of microseconds, since the key's readers wait for it.
const mostRunCommands = 32

// shareEvery is how many entries in runs it takes to have the key of one shared. The work on a shared
// sorted set's tree leaves the core, even if nobody reads it.
const shareEvery = 8192

// A runExecution applies consecutive entries on one key in one Tx, and never pauses.
// Each goes through the same code as a lone entry, so no outcome depends on where a run is cut.
type runExecution struct {
	execution
	entries []call.Committed
	applied int
}

func (e *Engine) newRunExecution() *runExecution {
	x := &runExecution{execution: execution{Engine: e}}
	x.coroutine = coroutine.New(x.applyEntries)
	return x
}

// ApplyRun applies the first of some entries, for as long as they keep to one key and end at once.
// Only the very first need have been prepared. An error is that of the entry after the applied ones.
func (e *Engine) ApplyRun(id clustermap.PartitionID, entries []call.Committed, slice *call.Slice) (applied int, err error) {
	p := e.store.Partition(id)
	length := e.runLength(p, entries)
	if length < 2 || e.isHalted(id, entries[0].Entry.Position) {
		return 0, nil
	}
	x := e.runs
	x.partition, x.entries, x.applied = p, entries[:length], 0
	_, slice.Used = x.coroutine.Try(slice.Time)
	if err = x.err; err != nil {
		slog.Error("cannot apply an entry", "partition", id, "position", x.entry.Position, "error", err)
	}
	x.task, x.entries = task{}, nil
	if e.stats.AppliedInRuns += uint64(x.applied); e.stats.AppliedInRuns%shareEvery < uint64(x.applied) && err == nil {
		p.Share(entries[0].Call.Commands[0].Key)
	}
	return x.applied, err
}

func (e *Engine) runLength(p *values.Partition, entries []call.Committed) int {
	commands := 0
	for length, next := range entries {
		c := next.Call
		if !isShort(c) || e.readsOldID(p, c) || p.Blocks().LockOfPop(&c.Call) != nil || commands >= mostRunCommands {
			return length
		}
		key := entries[0].Call.Commands[0].Key
		for i := range c.Commands {
			if cmd := &c.Commands[i]; cmd.KeyCount() != 1 || !bytes.Equal(cmd.Key, key) {
				return length
			}
		}
		commands += len(c.Commands)
	}
	return len(entries)
}

// isShort reports whether a call is an ordinary one that is likely to end at once.
func isShort(c *call.Call) bool {
	return decodesQuickly(c) && c.Step == nil && c.PopName == nil && len(c.Commands) > 0 && len(c.Streaming) == 0
}

// applyEntries is the coroutine's body. It takes back an entry that does not simply end, and leaves that to Apply.
func (x *runExecution) applyEntries() {
	defer x.endTx()
	first := x.entries[0].Entry
	tx := x.partition.Apply(first.Position, first.Time)
	for goesOn := true; goesOn; x.applied++ {
		this, rest, stats := x.entries[x.applied], x.entries[x.applied+1:], x.stats
		x.task = task{partition: x.partition, tx: tx, logged: true, inRun: true, entry: *this.Entry, call: this.Call, reply: this.Reply}
		tx.ExpectNext(len(rest) > 0)
		x.err = x.apply()
		if x.err != nil || x.overGrant || x.stopped || x.metLock || x.lacksAnswers {
			invariant.Check(x.err != nil || !x.remembered, "an entry that is taken back has stored no reply")
			x.stats = stats
			return
		}
		goesOn = len(rest) > 0 && tx.Next(rest[0].Entry.Position, rest[0].Entry.Time)
		if !goesOn {
			tx.End()
			x.tx = nil
		}
	}
}
