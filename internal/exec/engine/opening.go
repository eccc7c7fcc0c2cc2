package engine

import (
	"fmt"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// The meter refuses a call at the sorted set that takes it past values.OpenLimit. By then the call has loaded the others,
// on every replica, and they have evicted what the next such call needs. So the headers are asked before anything is loaded.

// weighOpening notes whether the sorted sets that a call names are known to fit together. It marks the call as crowded if it is
// sure to open too many. A command with several keys may skip some, and a write may replace one before it is opened.
func (e *Engine) weighOpening(p *values.Partition, c *call.Call) {
	c.NamesTooMuch, c.OpensTooMuch = false, false
	if len(c.Commands) == 1 && c.Commands[0].KeyCount() <= 1 {
		return
	}
	var named, opened values.Opening
	var flushed bool
	e.visitPrepared(c, func(cmd *command.Command, keys int, hint values.Hint) {
		flushed = flushed || keys == 0 && cmd.Changes()
		mayOpen := !flushed && !hint.HeaderOnly && !handler.ForecastOf(p, cmd).Streams
		for k := range keys {
			name, uses := cmd.KeyAt(k), mayOpen && !replaces(cmd, k)
			if uses {
				named.Add(p, name)
			}
			switch {
			case uses && cmd.KeyCount() == 1:
				opened.Add(p, name)
			case cmd.Changes():
				opened.Exclude(p, name)
			}
		}
	})
	c.NamesTooMuch, c.OpensTooMuch = named.Partial || named.Exceeds(p), opened.Exceeds(p)
	c.Crowded = c.Crowded || c.OpensTooMuch
}

// crowdingError is the refusal of a call for whose sorted sets there is no memory.
func crowdingError(c *call.Call, p *values.Partition) command.Error {
	if c.OpensTooMuch {
		return command.Error(fmt.Sprintf(refusals[values.OpenLimit], p.Settings().SortedSetBytes))
	}
	return errCrowded
}
