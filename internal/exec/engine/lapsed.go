package engine

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// After a mass expiry, a walk of a hash takes seconds. A plain read leaves that to its reply, but any other call would
// hold its partition meanwhile, and so keep out both the writes and the sweep. Such a request waits for the sweep instead.

// awaitsSweep reports whether a request would walk such a hash. A script is taken to only once some call has.
func (e *Engine) awaitsSweep(p *values.Partition, c *call.Call) bool {
	if !p.SweepIsBehind() || c.Committed || c.Kind != call.Command || c.Step != nil && c.Step.Kind.Settles() {
		return false
	}
	for i, left := 0, preparedKeys; i < len(c.Commands) && left > 0; i++ {
		cmd := &c.Commands[i]
		keys := min(cmd.KeyCount(), left)
		left -= max(keys, 1)
		if !e.walksInCall(c, cmd) && (!cmd.Spec.Is(command.RunsScript) || !p.SweepWasHeldUp()) {
			continue
		}
		for k := range keys {
			if p.IsSlowToWalk(cmd.KeyAt(k)) {
				return true
			}
		}
	}
	return false
}

func (e *Engine) walksInCall(c *call.Call, cmd *command.Command) bool {
	if !cmd.Spec.Is(command.ReturnsRange) && !cmd.Spec.Is(command.Seeks) {
		return false
	}
	repeatsPicks := e.hint(cmd).Ranks && numberAt(cmd.Args, 2, 0) < 0
	return c.Writes || c.RequestID != nil || c.Step != nil || repeatsPicks
}
