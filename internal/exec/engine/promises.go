package engine

import (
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
	// doubt is the most by which one of those sizes is too low. It includes that of the promises that were unapplied when it was made.
	doubt int64
}

// anySize is the doubt about a key whose size nothing tells.
const anySize = 1 << 40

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

// doubt returns the most by which a size is too low, if any promise is for an entry that is yet to be applied.
func (ps *promises) doubt(p *values.Partition) (most int64, unapplied bool) {
	for _, open := range ps.open[p] {
		if open.seq > p.State().Applied.Seq {
			most, unapplied = max(most, open.doubt), true
		}
	}
	return most, unapplied
}

// sizeOf returns the largest size that was promised for a key, since a command may fail, until the key itself shows the truth.
func (ps *promises) sizeOf(p *values.Partition, key []byte) (most values.Size, promised bool) {
	for _, open := range ps.open[p] {
		if open.seq <= p.State().Applied.Seq {
			continue // one that was made as its entry ran may follow those of later entries
		}
		if size, found := open.sizes[string(key)]; found {
			most, promised = most.Max(size), true
		}
	}
	return most, promised
}

func (ps *promises) add(p *values.Partition, seq clustermap.Seq, bytes int64, sizes map[string]values.Size, doubt int64) {
	if ps.open == nil {
		ps.open = map[*values.Partition][]promise{}
	}
	ps.total() // so that they lapse even if nobody asks for room
	inherited, _ := ps.doubt(p)
	open, doubt := ps.open[p], min(inherited+doubt, anySize)
	if len(sizes) > mostCopiedSizes {
		ps.open[p], ps.bytes = append(open, promise{seq, time.Now(), bytes, sizes, doubt}), ps.bytes+bytes
		return
	}
	if len(open) == 0 || time.Since(open[len(open)-1].madeAt) > promiseStep {
		open = append(open, promise{madeAt: time.Now(), sizes: map[string]values.Size{}})
		ps.open[p] = open
	}
	last := &open[len(open)-1]
	if last.seq <= p.State().Applied.Seq {
		clear(last.sizes)
	}
	last.seq, last.bytes, ps.bytes = max(last.seq, seq), last.bytes+bytes, ps.bytes+bytes
	last.doubt = doubt
	for key, size := range sizes {
		last.sizes[key] = size.Max(last.sizes[key])
	}
}
