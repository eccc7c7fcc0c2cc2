package engine

import (
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// A call that adds no data still stores its request ID, and enough of those would take the last of a full disk.
// So a disk that is running out admits only as many in each retention as would fit in what it has left.

const errIDsRationed command.Error = "OOM a disk of the partition has no room for more request IDs; DEL of a key that exists still works"

// leastRation fits in what the store keeps for its flushes.
const leastRation = 2000

// A yield says what a call may give back to the disk.
type yield int

const (
	freesNothing yield = iota
	mayFree
	surelyFrees
)

// idRations counts the IDs of each yield apart, so that calls that free nothing cannot shut out removals.
type idRations struct {
	since time.Time
	used  [surelyFrees]int64
}

// rationID counts a call's request ID, and reports whether the disks have room for it.
func (e *Engine) rationID(c *call.Call, p *values.Partition) bool {
	if c.RequestID == nil || !e.isRunningOut(c) {
		return true
	}
	kind, rations := yieldOf(c, p), &e.idRations
	if kind == surelyFrees {
		return true
	}
	if time.Since(rations.since) > e.retention {
		*rations = idRations{since: time.Now()}
	}
	if rations.used[kind] >= max(e.Room().Least(c.Backups).Spare/briefReplyBytes, leastRation) {
		return false
	}
	rations.used[kind]++
	return true
}

// yieldOf goes by a call's first few keys.
func yieldOf(c *call.Call, p *values.Partition) yield {
	if hasBriefReply(c) {
		return mayFree // a delete may be waiting for it
	}
	best, looks := freesNothing, 64
	guarded := len(c.Watches) > 0 || slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.HasVersion })
	for i := range c.Commands {
		cmd := &c.Commands[i]
		if spec := cmd.Spec; !spec.Is(command.Write) || spec.Is(command.SetsExpiry) || spec.Is(command.OptionsSetExpiry) {
			continue
		}
		for key := range cmd.Keys() {
			if looks--; looks < 0 {
				return mayFree
			}
			if summary, known := p.Summarize(key); known && !guarded && surelyRemoves(cmd, summary) {
				return surelyFrees
			} else if !known || summary.Type != values.TypeNone {
				best = mayFree
			}
		}
	}
	return best
}

// popped has the type that each group's pops remove from. A hash's may name an absent field.
var popped = map[string]values.Type{"string": values.TypeString, "list": values.TypeList, "set": values.TypeSet, "sorted-set": values.TypeSortedSet}

// surelyRemoves reports whether a command that runs takes something from a key.
func surelyRemoves(cmd *command.Command, key values.Summary) bool {
	switch {
	case key.Type == values.TypeNone || key.Frozen:
		return false
	case cmd.Spec.Name == "del" || cmd.Spec.Name == "unlink":
		return true
	case !cmd.Takes() || popped[cmd.Spec.Group] != key.Type:
		return false
	case len(cmd.Args) == 2:
		return true
	}
	count, err := strconv.ParseUint(string(cmd.Args[2]), 10, 63)
	return len(cmd.Args) == 3 && err == nil && count > 0 && cmd.Args[2][0] != '0'
}
