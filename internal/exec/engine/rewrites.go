package engine

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/handler"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// A write that adds no data still writes its records anew, and the old copies stay until compactions have freed them.
// While a disk has room to grow, that is paid for like any other write. Once it has none, such writes get a share of
// what is left. The share shrinks with the room, so they go only as fast as the space comes back.

const errRewritesRationed command.Error = "OOM a disk of the partition is nearly full, and has yet to free the old copies of changed keys; try again, or change less at once; DEL still works"

const (
	// keptForFreeing lets a compaction and the rewrite of a blob file run side by side.
	keptForFreeing = 16 << 20
	// largestRewriteShare bounds one call, which may be larger than a ration.
	largestRewriteShare = 4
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

// ration returns the tally for some room, how long that remembers, and the most that it may hold.
// Each share leaves room for the other primaries that write to the disk.
func (r *rewrites) ration(room call.Room) (_ *tally, memory time.Duration, most int64) {
	kept := max((room.Spare-room.Growth)/2, keptForFreeing) // the first is where a disk is running out
	if most = (room.Spare - kept) / 4; most >= leastRation {
		return &r.full, 2 * time.Second, most // by then the writes show in every replica's room
	}
	if most = (room.Spare - keptForFreeing) / 8; most >= leastRation {
		return &r.runningOut, time.Minute, most
	}
	return &r.last, time.Hour, max(room.Spare/8, leastRation)
}

// A rewrite is what a call will cost once it is admitted.
type rewrite struct {
	tally *tally
	bytes int64
}

func (r rewrite) spend() {
	if r.bytes > 0 {
		r.tally.bytes += float64(r.bytes)
	}
}

// rewriteFits reports whether the disks have room for what a call that adds no data writes anew.
func (e *Engine) rewriteFits(c *call.Call, p *values.Partition) (_ rewrite, fits bool) {
	room := e.Room().Least(c.Backups)
	if room.Growth >= 0 {
		return rewrite{}, true
	}
	bytes := handler.RewriteBytes(p, &c.Call)
	if c.RequestID != nil {
		bytes -= briefReplyBytes // the ration of IDs bounds such small writes
	}
	if bytes <= 0 {
		return rewrite{}, true
	}
	used, memory, most := e.rewrites.ration(room)
	return rewrite{used, bytes}, used.fade(time.Now(), memory) < most && bytes <= max(room.Spare/largestRewriteShare, leastRation)
}
