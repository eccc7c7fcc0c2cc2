package engine

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// After a mass expiry, a walk of a hash takes seconds. A plain read leaves that to its reply, but any other call would
// hold its partition meanwhile, and so keep out both the writes and the sweep. Such a request waits for the sweep instead.

// awaitExpiredFields has a request wait if it would count the fields of such a hash, or walk it, and reports whether it does.
// A script is taken to walk it only once some call has.
func (e *Engine) awaitExpiredFields(p *values.Partition, c *call.Call, ready func()) bool {
	if p.NextExpiry() == 0 || c.Committed || c.Kind != call.Command || c.Step != nil && c.Step.Kind.Settles() {
		return false
	}
	var now int64
	if e.Now != nil {
		now = max(e.Now(), p.Time())
	}
	behind, due := p.SweepIsBehind(), p.NextExpiry() <= now
	for i, left := 0, preparedKeys; (behind || due) && i < len(c.Commands) && left > 0; i++ {
		cmd := &c.Commands[i]
		keys := min(cmd.KeyCount(), left)
		left -= max(keys, 1)
		walks := e.walksInCall(c, cmd) || cmd.Spec.Is(command.RunsScript) && p.SweepWasHeldUp()
		for k := range keys {
			switch name := cmd.KeyAt(k); {
			case due && p.NeedsCountAhead(name, now):
				p.CountAhead(name, now, e.await(c, ready))
				return true
			case walks && (behind && p.IsSlowToWalk(name) || due && p.HasMassExpiry(name)):
				p.WhenSwept(e.await(c, ready))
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
