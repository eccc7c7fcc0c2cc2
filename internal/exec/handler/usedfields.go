package handler

import (
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/command"
)

// Some field of a large hash may expire in every millisecond. A vote that heeded them all would never last until its block's decision.

func (c *run) namesItsFields() bool {
	for i := 2; c.spec.Is(command.OptionsSetExpiry) && i < len(c.args) && !c.is(i, "fields"); i++ {
		if c.is(i, "nx") || c.is(i, "xx") { // these ask whether any field is left
			return false
		}
	}
	return c.spec.Is(command.NamesFields)
}

// useNamedFields follows the opening of a key.
func (c *run) useNamedFields(key *values.Key) {
	if c.namesItsFields() {
		key.UseFields(c.args[2:])
	}
}

// useOtherFields follows a command.
func (c *run) useOtherFields(cmd *command.Command) {
	if c.namesItsFields() {
		return
	}
	for name := range cmd.Keys() {
		c.Tx.UseWhole(name)
	}
	if c.spec.Is(command.FollowsPatterns) {
		c.Tx.UseAll()
	}
}
