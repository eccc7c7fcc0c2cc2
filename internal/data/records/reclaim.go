package records

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lanternfall.example/tallow/internal/data/diskspace"
)

const (
	// leastReclaimed is the smallest loss of data that is worth a compaction.
	leastReclaimed = 16 * mebibyte
	// reclaimSteps splits a compaction of everything, so that it needs little spare
	// disk and lets Pebble's own compactions run in between.
	reclaimSteps = 64
	// reclaimStepBytes of the lowest level's tables end a step, however large the areas are.
	reclaimStepBytes = 16 * mebibyte
)

// reclaimer gets space back after mass deletion. Pebble compacts in step with new
// writes, so without it a node that has been emptied would stay as large as it was.
type reclaimer struct {
	heldBytes, heldKeys int64
	peakBytes           int64 // the most data held since the last compaction of everything was decided on
	inflow              int64 // the pacer's, at that time
	// abandoned has the areas that have been replaced or dropped since the last compaction of them.
	abandoned      []Area
	abandonedBytes int64
	// uncounted says that space may have come free since the last compaction of everything, although the
	// data is no smaller: a job's result may have replaced as much, or request IDs have been forgotten.
	uncounted bool
}

// count follows every change, since data may come and go between two flushes.
func (r *reclaimer) count(p *Partition) {
	r.heldKeys += p.state.KeyCount - p.countedKeys
	p.countedKeys = p.state.KeyCount
	r.heldBytes += p.state.Bytes - p.countedBytes
	r.peakBytes, p.countedBytes = max(r.peakBytes, r.heldBytes), p.state.Bytes
}

// abandon notes a copy that is about to be cleared. One that a new copy replaces leaves the total as it was.
func (r *reclaimer) abandon(old *State) {
	if old.Bytes >= leastReclaimed/maxAbandoned {
		r.abandoned = append(r.abandoned, old.Area)
		r.abandonedBytes += old.Bytes
	}
}

// mayGain reports whether a compaction of everything is worth its cost on a disk that is short of space: a little
// has been deleted, or enough written for old versions and the upper levels to matter. So is the first since the start.
func (r *reclaimer) mayGain(inflow, mostGarbage int64) bool {
	return r.inflow == 0 && inflow > 0 || r.abandonedBytes > 0 || r.uncounted ||
		r.peakBytes-r.heldBytes >= max(r.heldBytes/1024, 64*kibibyte) || inflow-r.inflow >= max(min(r.heldBytes/64, mostGarbage), 4*mebibyte)
}

// worthCompacting is the loss of data that pays for a compaction of everything, so that about three bytes are rewritten for each
// one freed. That is a quarter of what the tables hold. Values in blob files count for little, since they stay where they are.
func (r *reclaimer) worthCompacting(blobPercent int64) int64 {
	const leastPercent = 10 // each of those values has a key in a table, which is read and written
	return max(r.peakBytes/100*max(100-blobPercent, leastPercent)/4, leastReclaimed)
}

// maxAbandoned keeps a stream of tiny copies from making the list long before it is worth a compaction.
const maxAbandoned = 1 << 14

// claimReclaim returns the spans to compact, if any. That is everything once enough of the data has gone,
// or sooner if space is short. Abandoned areas are cheaper to remove.
//
// The caller must flush and then call reclaim: only the deletions that Pebble has by then are
// compacted, and later ones count towards the next.
func (s *Store) claimReclaim() (steps []Span) {
	r := &s.reclaimer
	switch {
	case s.pacer.reclaiming.Load():
		return nil
	case r.peakBytes-r.heldBytes >= r.worthCompacting(s.blobPercent.Load()), s.space.IsShort() && r.mayGain(s.pacer.inflow.Load(), s.space.MostGarbage()):
		r.peakBytes, r.inflow, steps = r.heldBytes, s.pacer.inflow.Load(), stepsOverEverything(s.areas.inUse())
		r.uncounted = false
	case r.abandonedBytes >= max(r.heldBytes/16, leastReclaimed):
		steps = stepsOver(slices.Sorted(slices.Values(r.abandoned)))
	default:
		return nil
	}
	r.abandoned, r.abandonedBytes = nil, 0
	s.pacer.reclaiming.Store(true)
	return steps
}

// stepsOver covers some ascending areas with spans that each have a like share of them.
func stepsOver(areas []Area) (steps []Span) {
	for some := range slices.Chunk(areas, len(areas)/reclaimSteps+1) {
		steps = append(steps, Span{some[0].whole().From, some[len(some)-1].whole().To})
	}
	return steps
}

// stepsOverEverything is stepsOver without gaps, for all but the catalog.
func stepsOverEverything(areas []Area) []Span {
	steps, from := stepsOver(append(areas, lastArea)), catalogArea.whole().To
	for i := range steps {
		steps[i].From, from = from, steps[i].To
	}
	return slices.DeleteFunc(steps, func(step Span) bool { return bytes.Equal(step.From, step.To) })
}

// reclaim compacts some spans, in the background.
func (s *Store) reclaim(steps []Span) {
	s.background.Go(func() {
		failed, space := s.space.FailedCompactions(), s.space.AboveFloor()
		for _, keys := range steps {
			s.compact(keys)
		}
		if s.space.FailedCompactions() != failed && s.space.AboveFloor() > space+diskspace.GuardStep {
			s.post(func() { // the steps that did not fit may now
				s.reclaimer.uncounted = true
				signal(s.writeback.changed)
			})
		}
		s.pacer.reclaiming.Store(false)
		signal(s.writeback.changed) // more may have gone meanwhile
	})
}

// compact gives up if the store begins to close. It passes over a step that does not fit, which may once others have.
func (d *disk) compact(keys Span) {
	for _, step := range d.splitByTables(keys) {
		if d.Closing() {
			return
		}
		err := d.db.Compact(d.lifetime, step.From, step.To, false)
		if err != nil && !d.Closing() {
			d.failUnlessNoSpace(err)
		}
	}
}

func (d *disk) splitByTables(keys Span) (steps []Span) {
	levels, err := d.db.SSTables(pebble.WithKeyRangeFilter(keys.From, keys.To))
	d.Check(err)
	var size uint64
	for _, table := range levels[len(levels)-1] {
		if start := table.Smallest.UserKey; size >= reclaimStepBytes && bytes.Compare(keys.From, start) < 0 && bytes.Compare(start, keys.To) < 0 {
			steps = append(steps, Span{keys.From, start})
			keys.From, size = start, 0
		}
		size += table.Size
	}
	return append(steps, keys)
}
