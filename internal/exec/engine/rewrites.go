package engine

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// A write that adds no data still writes its records anew, and the old copies stay until compactions have freed them.
// While a disk has space to grow, that is paid for like any other write. Once it has none, such writes get a share of
// what is left. The share shrinks with the space, so they go only as fast as the space comes back.

const errRewriteQuota command.Error = "OOM a disk of the partition is nearly full, and has yet to free the old copies of changed keys; try again, or change less at once; DEL still works"

const (
	// largestRewriteShare bounds one call, which may be larger than a quota.
	largestRewriteShare = 4
	// Trims of long lists have a smaller quota of their own, so that small rewrites cannot shut them out.
	trimsShare = 4
)

// A tally is a count of bytes that fades.
type tally struct {
	bytes float64
	at    time.Time
}

func (t *tally) fade(now time.Time, memory time.Duration) int64 {
	t.bytes, t.at = t.bytes*math.Exp(-now.Sub(t.at).Seconds()/memory.Seconds()), now
	return int64(t.bytes)
}

// rewrites counts what has been admitted at each depth of a shortage.
type rewrites struct{ full, runningOut, last tally }

// quota returns the tally for some space, how long that remembers, and the most that it may hold.
// Each share leaves some for the other primaries that write to the disk.
func (r *rewrites) quota(space diskSpace) (_ *tally, memory time.Duration, most int64) {
	kept := max((space.spare-space.growth)/2, diskspace.KeptForFreeing) // the first is where a disk is running out
	if most = (space.spare - kept) / 4; most >= leastQuota {
		return &r.full, 2 * time.Second, most // by then the writes show in every replica's space
	}
	if most = (space.spare - diskspace.KeptForFreeing) / 8; most >= leastQuota {
		return &r.runningOut, time.Minute, most
	}
	return &r.last, time.Hour, max(space.spare/8, leastQuota)
}

// A rewrite is what a call will cost once it is admitted.
type rewrite struct {
	tally *tally
	bytes int64
	// tooLarge says that the disks have no space for it, and overQuota that it comes too soon after others.
	tooLarge, overQuota bool
}

func (r rewrite) spend() {
	if r.bytes > 0 {
		r.tally.bytes += float64(r.bytes)
	}
}

// rewriteOf returns what a call that adds no data writes anew, if a disk is full.
func (e *Engine) rewriteOf(c *call.Call, p *values.Partition) rewrite {
	space := e.diskSpace(c)
	if space.growth >= 0 {
		return rewrite{}
	}
	estimate := handler.RewritesOf(p, &c.Call)
	bytes := estimate.ByTrims + estimate.ByOthers
	if c.RequestID != nil {
		bytes -= briefReplyBytes // the quota of IDs bounds such small writes
	}
	if bytes <= 0 {
		return rewrite{}
	}
	used, memory, most := e.rewrites.quota(space)
	if estimate.ByOthers == 0 {
		used, memory, most = e.trims.quota(space)
		most /= trimsShare
	}
	return rewrite{used, bytes, bytes > max(space.spare/largestRewriteShare, leastQuota), used.fade(time.Now(), memory) >= most}
}

// awaitsRewriteQuota has a command wait for the quota that brings its key's end nearer, since that is a way to free
// a disk. Other rewrites are refused at once. They may come in floods, and the reads and deletes behind them would wait too.
func (e *Engine) awaitsRewriteQuota(c *call.Call, p *values.Partition) bool {
	if len(c.Commands) != 1 || !c.Commands[0].Spec.Is(command.SetsExpiry) || !e.rewriteOf(c, p).overQuota {
		return false
	}
	moment, ok := handler.ExpiryOf(p, &c.Commands[0])
	key, _ := p.Summarize(c.Commands[0].Key)
	return ok && (key.ExpiresAt == 0 || moment < key.ExpiresAt)
}
