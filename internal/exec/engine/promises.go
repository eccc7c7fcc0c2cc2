package engine

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// A promise lasts for shortestPromise, until its writing has begun on every replica and shows in their room. It also lasts
	// until its entry has been applied, or for longestPromise, since a failover may take the entry back.
	shortestPromise, longestPromise = time.Second, 5 * time.Minute
	// The calls that a partition admits within promiseStep share a promise.
	promiseStep = 100 * time.Millisecond
	// A call that makes more than mostCopiedSizes keys starts a promise, since copying their sizes would take long.
	mostCopiedSizes = 256
)

// A promise is what some admitted calls will store, beyond what they carry.
type promise struct {
	seq    clustermap.Seq // of the last
	madeAt time.Time      // for the first
	bytes  int64
	sizes  map[string]values.Size // of the keys that they make, which later calls may copy in turn
}

// promises is the disk space that has been given away, and may not yet show in the room.
type promises struct {
	open     map[*values.Partition][]promise // oldest first
	bytes    int64
	lapsedAt time.Time
}

// total first forgets the promises that have lapsed.
func (ps *promises) total() int64 {
	if len(ps.open) == 0 || time.Since(ps.lapsedAt) < promiseStep {
		return ps.bytes
	}
	ps.lapsedAt = time.Now()
	for p, open := range ps.open {
		ps.open[p] = slices.DeleteFunc(open, func(old promise) bool {
			age := ps.lapsedAt.Sub(old.madeAt)
			lapsed := age > longestPromise || age > shortestPromise && p.State().Applied.Seq >= old.seq
			if lapsed {
				ps.bytes -= old.bytes
			}
			return lapsed
		})
		if len(ps.open[p]) == 0 {
			delete(ps.open, p)
		}
	}
	return ps.bytes
}

// sizeOf returns the size that was last promised for a key, until the key itself shows the truth.
func (ps *promises) sizeOf(p *values.Partition, key []byte) values.Size {
	for _, open := range slices.Backward(ps.open[p]) {
		if open.seq <= p.State().Applied.Seq {
			continue // one that was made as its entry ran may follow those of later entries
		}
		if size, found := open.sizes[string(key)]; found {
			return size
		}
	}
	return values.Size{}
}

func (ps *promises) add(p *values.Partition, seq clustermap.Seq, bytes int64, sizes map[string]values.Size) {
	if ps.open == nil {
		ps.open = map[*values.Partition][]promise{}
	}
	open := ps.open[p]
	if len(sizes) > mostCopiedSizes {
		ps.open[p], ps.bytes = append(open, promise{seq, time.Now(), bytes, sizes}), ps.bytes+bytes
		return
	}
	if len(open) == 0 || time.Since(open[len(open)-1].madeAt) > promiseStep {
		open = append(open, promise{madeAt: time.Now(), sizes: map[string]values.Size{}})
		ps.open[p] = open
	}
	last := &open[len(open)-1]
	last.seq, last.bytes, ps.bytes = max(last.seq, seq), last.bytes+bytes, ps.bytes+bytes
	maps.Copy(last.sizes, sizes)
}
