package backup

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/tap"
)

// askTime returns the cluster's time in Unix milliseconds, or 0 if no node tells it.
func (c *cluster) askTime(ctx context.Context) int64 {
	m, link := c.Map(), new(tap.Links)
	defer link.Close()
	noArchive := transfer.Request{Verb: transfer.VerbArchived, Reader: rand.Uint64()}
	for _, node := range m.Nodes {
		if node.Removed || node.Down {
			continue
		}
		if reply, err := link.Exchange(ctx, c, node.PeerAddr, noArchive, nil); err == nil && reply.Number > 0 {
			return reply.Number
		}
	}
	return 0
}

// A clusterClock is this machine's clock, kept within a second of the cluster's time.
// So a wrong clock here neither mislabels cuts, nor has them pruned early.
type clusterClock struct{ heard atomic.Pointer[heardTime] }

// A heardTime was the cluster's at some moment between a question and its answer.
type heardTime struct {
	unixMilli       int64
	asked, answered time.Time
}

func (c *clusterClock) hear(unixMilli int64, asked time.Time) {
	if unixMilli > 0 {
		c.heard.Store(&heardTime{unixMilli, asked, time.Now()})
	}
}

func (c *clusterClock) isSet() bool { return c.heard.Load() != nil }

// now is in Unix milliseconds.
func (c *clusterClock) now() int64 {
	const leeway = 1000
	local, heard := time.Now().UnixMilli(), c.heard.Load()
	if heard == nil {
		return local
	}
	earliest, latest := heard.unixMilli+time.Since(heard.answered).Milliseconds(), heard.unixMilli+time.Since(heard.asked).Milliseconds()
	return min(max(local, earliest-leeway), latest+leeway)
}
