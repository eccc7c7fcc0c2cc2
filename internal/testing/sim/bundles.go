package sim

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

var bundleApplied = newEvent("bundle of entries applied")

// ApplyBundle cuts a bundle at random, and before any entry that would not simply end.
func (s *store) ApplyBundle(p clustermap.PartitionID, entries []call.Committed, slice *call.Slice) (applied int, err error) {
	s.mustBeIdle(p)
	if s.instance.stalls != nil || s.instance.loads != nil || s.surge != nil {
		return 0, nil
	}
	for _, next := range entries {
		if op := s.operationIn(next.Call.Payload); op == nil || !op.Write || op.isLarge() || op.stops() || s.chance(0.25) {
			break
		}
		if _, err = s.applyAtOnce(p, next.Entry, next.Call, next.Reply); err != nil {
			break
		}
		applied, slice.Used = applied+1, slice.Used+callTime
	}
	if applied > 1 {
		s.saw(bundleApplied)
	}
	return applied, err
}
