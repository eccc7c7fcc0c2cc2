package engine

import (
	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file serves the logs, gateways and clients of release 0.4, which let a block act before its Decide if its votes kept expiring.
// They hold the pivot's other keys with a share that only reads. A hot board can't be held. So the pivot's share is tried at that time, and the decision commits only if it leaves
// the same trace: a hash of all replies, those within scripts too, and of the keys whose state a reply may not show.

// tryPivot applies a trial.
func (x *execution) tryPivot() twophase.Outcome {
	settled := x.executePivot()
	switch {
	case x.overGrant, x.lacksAnswers:
		return 0 // it is logged again
	case x.metLock && x.lackingKey != nil && x.holdOfPivot() != nil:
		x.out.Body = append(x.out.Body[:0], x.lackingKey...)
		return twophase.LacksKey
	case x.metLock:
		return twophase.Locked
	}
	if x.tx.RollBack(); !settled {
		return twophase.Refused
	}
	x.voteSpan = x.span(x.scope.Now)
	reply := x.tx.Clone(x.out.Body)
	x.out.Body = append(wire.AppendUint(x.out.Body[:0], x.trace), reply...)
	return twophase.Tried
}

// startTrace also has a trial and its decision draw the same numbers.
func (x *execution) startTrace() {
	if s := x.call.Step; s.IsTrial || s.Trace != 0 {
		x.trace, x.scope.Seed, x.scope.SeedVersion = 1, xxh3.Hash(s.Attempt), 1
	}
}

func (x *execution) addToTrace(data []byte) {
	x.tx.Compute(len(data)>>13, func() { x.trace = xxh3.HashSeed(data, x.trace) | 1 })
}

// dispatchTraced leaves out the version of a sorted set, unless the command may store what it reads there.
func (x *execution) dispatchTraced(cmd *command.Command) {
	mayStore := cmd.Spec.Is(command.Write) && cmd.KeyCount() > 1
	for name := range cmd.Keys() {
		if cmd.Spec.Is(command.RunsScript) {
			break
		}
		key := x.tx.Key(name)
		version := key.WriteVersion()
		if version >= x.tx.Version() || key.Type() == values.TypeSortedSet && !mayStore {
			version = 0
		}
		x.addToTrace(wire.AppendUint(nil, uint64(key.Type()), version))
	}
	start := len(x.out.Body)
	x.dispatchUntraced(cmd)
	x.addToTrace(x.out.Body[min(start, len(x.out.Body)):])
}

// pivotActsAsAtItsTime reports whether a share that has just run would have done the same at its block's time.
func (x *execution) pivotActsAsAtItsTime() bool {
	if x.scope.Level() >= sincePivotsWriteOnTime && x.call.HasEffect() {
		return false
	}
	return x.trace != 0 && x.trace == x.call.Step.Trace || x.holdOfPivot() != nil && !x.tx.Deadlines().OutrunsHold
}
