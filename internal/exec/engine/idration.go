package engine

import (
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// A call that adds no data still stores its request ID and its reply, and enough of those would take the last of a full disk.
// So a disk that is running out admits only as many in each retention as would fit in what it has left.

const errIDsRationed command.Error = "OOM a disk of the partition has no room for more request IDs; DEL of a large key still works"

// leastRation fits in what the store keeps for its flushes.
const leastRation = 2000 * briefReplyBytes

// A yield says what a call may give back to the disk.
type yield int

const (
	freesNothing yield = iota
	mayFree
	// pops moves data to its reply, which is stored.
	pops
	deletes
	// freesMore deletes more than its ID takes.
	freesMore
)

// idRations counts the bytes of each yield's IDs apart, so that calls that free less cannot shut out those that free more.
type idRations struct {
	since time.Time
	used  [freesMore]int64
	// replies is what the replies that are not brief have turned out to take.
	replies int64
}

func (r *idRations) noteReply(bytes int) { r.replies += int64(max(bytes-briefReplyBytes, 0)) }

// rationID counts a call's request ID, and reports whether the disks have room for it.
func (e *Engine) rationID(c *call.Call, p *values.Partition) bool {
	if c.RequestID == nil {
		return true
	}
	rations := &e.idRations
	if !e.isRunningOut(c) {
		rations.replies = 0 // the room that is left shows them
		return true
	}
	kind := yieldOf(c, p)
	if kind == freesMore {
		return true
	}
	if time.Since(rations.since) > e.retention {
		*rations = idRations{since: time.Now()}
	}
	used := rations.used[kind]
	if !hasBriefReply(c) && handler.ReplyBytes(p, &c.Call) > 0 {
		used += rations.replies
	}
	if used >= max(e.Room().Least(c.Backups).Spare, leastRation) {
		return false
	}
	rations.used[kind] += briefReplyBytes
	return true
}

// yieldOf goes by a call's first keys.
func yieldOf(c *call.Call, p *values.Partition) yield {
	if hasBriefReply(c) {
		return mayFree // a delete may be waiting for it
	}
	best, looks := freesNothing, 1024
	// A call that fails deletes nothing, and can be sent again without end.
	deleted, mayFail := int64(0), false
	guarded := len(c.Watches) > 0 || slices.ContainsFunc(c.Commands, func(cmd command.Command) bool { return cmd.HasVersion })
	for i := range c.Commands {
		cmd := &c.Commands[i]
		mayFail = mayFail || !deletesKeys(cmd)
		if spec := cmd.Spec; !spec.Is(command.Write) || spec.Is(command.SetsExpiry) || spec.Is(command.OptionsSetExpiry) {
			continue
		}
		for key := range cmd.Keys() {
			if looks--; looks < 0 {
				return max(best, mayFree)
			}
			summary, known := p.Summarize(key)
			mayFail = mayFail || !known || summary.Frozen
			switch {
			case known && summary.Type == values.TypeNone:
			case !known || guarded || summary.Frozen:
				best = max(best, mayFree)
			case deletesKeys(cmd):
				best, deleted = deletes, deleted+int64(len(key))+summary.Bytes
			case surelyPops(cmd, summary):
				best = max(best, pops)
			default:
				best = max(best, mayFree)
			}
		}
	}
	if !mayFail && deleted >= briefReplyBytes*int64(len(c.Commands)) {
		return freesMore
	}
	return best
}

func deletesKeys(cmd *command.Command) bool {
	return cmd.Spec.Name == "del" || cmd.Spec.Name == "unlink"
}

// popped has the type that each group's pops remove from. A hash's may name an absent field.
var popped = map[string]values.Type{"string": values.TypeString, "list": values.TypeList, "set": values.TypeSet, "sorted-set": values.TypeSortedSet}

// surelyPops reports whether a command that runs takes something from a key.
func surelyPops(cmd *command.Command, key values.Summary) bool {
	switch {
	case !cmd.Takes() || popped[cmd.Spec.Group] != key.Type:
		return false
	case len(cmd.Args) == 2:
		return true
	}
	count, err := strconv.ParseUint(string(cmd.Args[2]), 10, 63)
	return len(cmd.Args) == 3 && err == nil && count > 0 && cmd.Args[2][0] != '0'
}
