package zset

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// samplesPerRange keeps the largest range at about twice the mean.
const samplesPerRange = 16

// rangeBounds divide a set's order into ranges. Each but the first range starts at one of these keys.
type rangeBounds struct {
	scores []float64
	names  [][]byte
}

// sampleBounds goes by the source's first members. If they are no fair sample, the ranges are only uneven.
func sampleBounds(ranges int, source Source) (bounds rangeBounds) {
	if ranges == 1 {
		return bounds
	}
	var sample []key
	source(0, 1, func(member []byte, score float64) bool {
		sample = append(sample, key{score, bytes.Clone(member[:min(len(member), maxKeyedDepth)])})
		return len(sample) < ranges*samplesPerRange
	})
	slices.SortFunc(sample, func(a, b key) int { return cmp.Or(cmp.Compare(a.score, b.score), bytes.Compare(a.name, b.name)) })
	for i := samplesPerRange; i < len(sample); i += samplesPerRange {
		bounds.scores, bounds.names = append(bounds.scores, sample[i].score), append(bounds.names, sample[i].name)
	}
	return bounds
}

func (b *rangeBounds) ranges() int { return len(b.scores) + 1 }

func (b *rangeBounds) rangeOf(k key) int {
	// The keys come in random order, so this bisects without a branch.
	below := 0
	for left := len(b.scores); left > 0; left /= 2 {
		half := left - left/2
		below += half & -oneIf(b.scores[below+half-1] < k.score)
	}
	if below == len(b.scores) || b.scores[below] != k.score {
		return below
	}
	return below + sort.Search(len(b.scores)-below, func(i int) bool { return k.before(key{b.scores[below+i], b.names[below+i]}) })
}
