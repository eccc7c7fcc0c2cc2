package command

import (
	"bytes"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// ZChanges and ZPage feed the copies of a sorted set. See package copies.
var ZChanges, ZPage = byName["zchanges"], byName["zpage"]

// SuitsCopy reports whether a command needs nothing but the members and scores of the sorted set in its one key.
func (c *Command) SuitsCopy() bool {
	group := c.Spec.Group
	return (group == sortedSetFamily.group || group == geoFamily.group) && c.Spec.Is(Read) && c.RequestID == nil && !c.HasVersion && !c.Strict && c.KeyCount() == 1
}

// IsMark reports whether the call is a pull under a request ID.
func (c *Call) IsMark() bool {
	return c.RequestID != nil && !c.IsBlock && c.Commands[0].Spec == ZChanges
}

// MayReplace reports whether the call may do more to the sorted set in a key than change the members that it names.
func (c *Call) MayReplace(key []byte) bool {
	for i := range c.Commands {
		cmd := &c.Commands[i]
		if !cmd.Changes() || cmd.Spec.Is(AddsScores) || cmd.Spec == zremSpec || cmd.Spec == dropReplySpec {
			continue
		}
		if !cmd.HasKey || cmd.Spec.Is(RunsScript) && clustermap.SlotOf(cmd.Key) == clustermap.SlotOf(key) {
			return true
		}
		for k := range cmd.KeyCount() {
			if bytes.Equal(cmd.KeyAt(k), key) {
				return true
			}
		}
	}
	return false
}

var zremSpec, dropReplySpec = byName["zrem"], byName["dropreply"]
