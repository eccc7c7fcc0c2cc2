package engine

import (
	"bytes"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A precedent is the last write that was admitted, if nothing was short. Until the turn ends or an entry is applied,
// the same command on the same key would meet the same disks, memory and grant, so those are not looked at again.
type precedent struct {
	partition *values.Partition // nil if there is none
	turn      uint64
	applied   clustermap.Position
	spec      *command.Spec
	key       []byte
}

// notePrecedent follows the admitting of a write that no shortage has stood in the way of.
func (e *Engine) notePrecedent(c *call.Call, p *values.Partition) {
	if c.Turn == 0 || c.Unapplied == 0 || !onlyAdds(c) { // a lone write is unlikely to have a successor
		return
	}
	last, first := &e.precedent, &c.Commands[0]
	*last = precedent{p, c.Turn, p.Applied(), first.Spec, append(last.key[:0], first.Key...)}
}

func (last *precedent) covers(c *call.Call, p *values.Partition) bool {
	if last.partition != p || last.turn != c.Turn || last.applied != p.Applied() || !onlyAdds(c) {
		return false
	}
	for i := range c.Commands {
		if cmd := &c.Commands[i]; cmd.Spec != last.spec || cmd.KeyCount() != 1 || !bytes.Equal(cmd.Key, last.key) {
			return false
		}
	}
	return true
}

// onlyAdds reports whether a write is a short one that any full disk refuses, and that is not known to need much.
func onlyAdds(c *call.Call) bool {
	return isShort(c) && c.MayGrow && c.DiskNeed == 0 && !c.Crowded
}
