package engine

import (
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Preview has the processor fetch what some calls are about to need. Each costs several cache
// misses, which overlap only when asked for together. It looks no further than a command's first key.
// There must be at least one call.
func (e *Engine) Preview(calls []call.Previewed) {
	defer survivePanic(calls[0].Partition, func() {})
	const fetchedBytes = 512
	for _, next := range calls {
		prefetch.SharedSlice(next.Payload[:min(len(next.Payload), fetchedBytes)])
	}
	e.accesses = e.accesses[:0]
	hasFetchedLocks := false
	for n, next := range calls {
		c := next.Call
		if !decodesQuickly(c) {
			continue
		}
		if c.Step != nil && !hasFetchedLocks {
			hasFetchedLocks = true
			e.prefetchLocks(calls[n:])
		}
		if c.Committed && c.Step != nil {
			e.previewStep(next)
		}
		for i := range c.Commands {
			e.addAccess(next, &c.Commands[i])
		}
		if c.Committed && c.RequestID != nil && c.Step == nil {
			digestOf(c)
		}
	}
	for _, next := range calls { // in a loop of its own, since each waits for memory
		if next.Committed && next.IDDigest != (idtable.Digest{}) {
			e.store.RequestIndex().Prefetch(next.ID.Time, next.IDDigest)
		}
	}
	e.store.Preview(e.accesses)
}

// LookAhead has another goroutine look up the members that a hot board's waiting entries will change. Those begin with the next to be applied.
func (e *Engine) LookAhead(id clustermap.PartitionID, entries []call.Entry) {
	e.store.Partition(id).LookAhead(entries)
}

// decodesQuickly decodes a client's call, unless it is long.
func decodesQuickly(c *call.Call) bool {
	return c.Kind == call.Command && len(c.Payload) <= maxTriedPayload && c.Decode() == nil
}

func (e *Engine) addAccess(next call.Previewed, cmd *command.Command) {
	if !cmd.HasKey {
		return
	}
	e.accesses = append(e.accesses, values.Access{Partition: next.Partition, Key: cmd.Key, Writes: next.Committed})
	switch access := &e.accesses[len(e.accesses)-1]; {
	case next.Writes && !next.Committed:
	case next.Committed && !next.Writes: // a backup will skip it, and the walk to its ranks would wait for the tree's thread
	case cmd.Spec.Is(command.RunsScript):
		e.habits.describe(cmd, access)
	default:
		describeMembers(cmd, access)
	}
}

// describeMembers adds what a command looks up in a sorted set, if it is one of the common ones.
func describeMembers(cmd *command.Command, access *values.Access) {
	switch cmd.Spec.Load {
	case command.LoadIncrement:
		access.Member, access.Amount = cmd.Args[3], handler.GuessDouble(cmd.Args[2])
	case command.LoadScore:
		access.Member = cmd.Args[2]
	case command.LoadTopRanks:
		access.Rank, access.Step = int(handler.GuessDouble(cmd.Args[2])), -1
	default:
		if cmd.Spec.Is(command.AddsScores) { // one that names many fetches them itself
			access.Member = cmd.Args[len(cmd.Args)-1]
		}
	}
}
