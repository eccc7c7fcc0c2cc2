package records

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble rewrites the blob file with the largest share of garbage, for as long as all of them together have more than a target.
// Where a few keys take most writes, recent files are nearly all garbage, and freeing that costs next to nothing. So the
// target follows the cost: the more of a file the last rewrite had to copy, the more garbage may stay. See journal/cold-hour.md.

const (
	leastGarbageRatio, mostGarbageRatio = 0.01, 0.1
	// costlyPercent of a file, or more, is what a rewrite must copy for the most garbage to stay.
	costlyPercent = 50
)

// garbageTarget is for any goroutine. Until the first rewrite it takes them for cheap.
type garbageTarget struct{ copiedPercent atomic.Uint64 }

func (g *garbageTarget) noteRewrite(info pebble.BlobFileRewriteInfo) {
	if info.Err == nil {
		g.copiedPercent.Store(100 * info.Output.ValueSize / max(info.Input.ValueSize, 1))
	}
}

func (g *garbageTarget) ratio() float64 {
	return max(mostGarbageRatio*float64(min(g.copiedPercent.Load(), costlyPercent))/costlyPercent, leastGarbageRatio)
}
