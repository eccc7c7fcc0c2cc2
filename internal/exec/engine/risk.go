package engine

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A modest command within these bounds is charged under half of the lowest limit.
const modestBytes, modestArguments, modestKeys = 1 << 20, 4096, 64

// MayMeetLimit reports whether a prepared call could be refused as it is applied, if the entries
// before it add so many bytes to a sorted set. It says no only where that is sure.
func (e *Engine) MayMeetLimit(id clustermap.PartitionID, c *call.Call, growth uint64) (may bool) {
	defer survivePanic(id, func() { may = true })
	if c.Kind != call.Command || len(c.Payload) > modestBytes || c.Decode() != nil || c.IsBlock {
		return true
	}
	cmd, p := &c.Commands[0], e.store.Partition(id)
	if !cmd.Spec.Is(command.Modest|command.Brief) || cmd.MayOutgrow() || len(cmd.Args) > modestArguments || cmd.KeyCount() > modestKeys {
		return true
	}
	for key := range cmd.Keys() {
		if p.IsNearLimit(key, cmd.Spec.Is(command.AddsScores), growth) {
			return true
		}
	}
	return false
}
