package engine

import (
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
	for i := range c.Commands {
		cmd := &c.Commands[i]
		kind := mayFree
		switch spec := cmd.Spec; {
		case !spec.Is(command.Write) || spec.Is(command.SetsExpiry) || spec.Is(command.OptionsSetExpiry):
			continue
		case spec.Name == "del" || spec.Name == "unlink" || cmd.Takes():
			kind = surelyFrees
		}
		for key := range cmd.Keys() {
			if looks--; looks < 0 {
				return max(best, mayFree)
			}
			if summary, known := p.Summarize(key); !known {
				best = max(best, mayFree)
			} else if summary.Type != values.TypeNone {
				best = max(best, kind)
			}
		}
	}
	return best
}
