package engine

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// A call that adds no data still stores its request ID and its reply, and enough of those would take the last of a full disk.
// So a disk that is running out admits only as many in each retention as would fit in what it has left.
// The same goes for the names that such a call may store.

const errIDQuota command.Error = "OOM a disk of the partition has no room for more request IDs, expiries or key names; DEL of a large key still works"

// leastQuota fits in what the store keeps for its flushes.
const leastQuota = 2000 * briefReplyBytes

// namesShare leaves some for other primaries, and for the headers that are written anew with the names.
const namesShare = 8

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

// idQuotas counts the bytes of each yield's IDs apart, so that calls that free less cannot shut out those that free more.
type idQuotas struct {
	since time.Time
	used  [freesMore]int64
	// replies is what the replies that are not brief have turned out to take.
	replies int64
	// names is for the whole shortage, since they are not forgotten as IDs are.
	names int64
}

func (r *idQuotas) noteReply(bytes int) { r.replies += int64(max(bytes-briefReplyBytes, 0)) }

// takeQuota counts a call's request ID and the names that it stores, and reports whether the disks have space for them.
func (e *Engine) takeQuota(c *call.Call, p *values.Partition) bool {
	quotas := &e.idQuotas
	if !e.isRunningOut(c) {
		quotas.replies, quotas.names = 0, 0 // the space that is left shows them
		return true
	}
	if time.Since(quotas.since) > e.retention {
		*quotas = idQuotas{since: time.Now(), names: quotas.names}
	}
	spare, names := e.diskSpace(c).spare, newNameBytes(c, p)
	if names > 0 && quotas.names+names > max(spare/namesShare, leastQuota) || c.RequestID != nil && !quotas.takeID(c, p, max(spare, leastQuota)) {
		return false
	}
	quotas.names += names
	return true
}

func (r *idQuotas) takeID(c *call.Call, p *values.Partition, quota int64) bool {
	kind := yieldOf(c, p)
	if kind == freesMore {
		return true
	}
	used := r.used[kind]
	if !hasBriefReply(c) && handler.ReplyBytes(p, &c.Call) > 0 {
		used += r.replies
	}
	if used >= quota {
		return false
	}
	r.used[kind] += briefReplyBytes
	return true
}

// newNameBytes bounds what a call that adds no data may still keep on the disk:
// a first expiry lists the key's name, and a move creates its destination.
func newNameBytes(c *call.Call, p *values.Partition) (total int64) {
	const recordBytes = 32
	for i := range c.Commands {
		var name []byte
		switch cmd := &c.Commands[i]; {
		case cmd.MaySetExpiry() && !handler.ExpiresAtOnce(p, cmd):
			name = cmd.KeyAt(0)
			// An earlier command of a block may have changed the key.
			if key, known := p.Summarize(name); i == 0 && known && (key.Type == values.TypeNone || key.ExpiresAt != 0) {
				continue
			}
		case cmd.Spec.Is(command.Renames|command.MovesElement) && !cmd.Spec.Is(command.MayGrow):
			name = cmd.KeyAt(1)
		default:
			continue
		}
		total += 2 * int64(len(name)+recordBytes) // in the key's header and in the listing
	}
	return total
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
		mayFail = mayFail || !cmd.Spec.Is(command.DeletesKeys)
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
			case cmd.Spec.Is(command.DeletesKeys):
				best, deleted = deletes, deleted+int64(len(key))+summary.Bytes
			case handler.SurelyPops(cmd, summary.Type):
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
