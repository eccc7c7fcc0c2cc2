package idtable

import (
	"cmp"
	"slices"
)

// extent says which dates a table has records for, and which it has forgotten.
//
// A horizon alone would do if time never went back. But after clocks that ran ahead are put right, the horizon
// is in the future. It can be lowered only over dates that no ID has used, so those are noted as they are skipped.
type extent struct {
	// Records lie in the slices [horizon, end). IDs before horizon are refused, and their
	// records, if not yet deleted, are never read.
	horizon, end slice
	// gaps are some of the stretches before end in which no ID was ever recorded.
	gaps spans
	// forgotten are the stretches after horizon that have lost records. They too may have left some behind.
	forgotten spans
	// era changes whenever forgotten grows. An ID that names it was made since, so it is not among the forgotten.
	era int64
}

const (
	// A gap costs a write when it is noted, so short ones are not.
	shortestGap = 8
	mostGaps    = 8
)

// refuses reports whether the request may have been recorded and then forgotten.
func (x *extent) refuses(r *Request) bool {
	s := sliceOf(r.Time)
	return s < x.horizon || x.forgotten.contains(s) && r.Era != x.era
}

// unused reports whether a slice is known never to have had a record.
func (x *extent) unused(s slice) bool { return s >= x.end || x.gaps.contains(s) }

// noteGaps updates the gaps for slices that are about to be used, and reports whether they changed.
func (x *extent) noteGaps(used span) bool {
	skipped := span{x.end, used.from}
	switch {
	case skipped.length() >= shortestGap:
		x.gaps = x.gaps.with(skipped)
	case x.gaps.overlaps(used):
		x.gaps = slices.DeleteFunc(x.gaps.without(used), func(gap span) bool { return gap.length() < shortestGap })
	default:
		return false
	}
	if len(x.gaps) > mostGaps {
		// A clock that is put right most likely lands in a gap that is long for its distance.
		worth := func(gap span) float64 {
			return float64(gap.length()) / float64(max(used.from-gap.from, gap.from-used.from, 1))
		}
		x.gaps = x.gaps.without(slices.MinFunc(x.gaps, func(a, b span) int { return cmp.Compare(worth(a), worth(b)) }))
	}
	return true
}

// lost returns every stretch that may have lost records, those before the horizon included.
func (x *extent) lost() spans {
	lost := spans{}.with(span{0, x.horizon})
	for _, gap := range x.gaps {
		lost = lost.without(gap)
	}
	for _, stretch := range x.forgotten {
		lost = lost.with(stretch)
	}
	return lost
}

// rewind lowers the horizon, and starts a new era.
func (x *extent) rewind(horizon slice, era int64) {
	x.forgotten = x.lost().without(span{0, horizon})
	x.horizon, x.era = horizon, era
}

// raiseHorizon moves the horizon on.
func (x *extent) raiseHorizon(horizon slice) {
	x.horizon = horizon
	if len(x.forgotten) > 0 && x.forgotten[0].to <= horizon {
		x.forgotten = x.forgotten.without(span{0, horizon})
	}
}
