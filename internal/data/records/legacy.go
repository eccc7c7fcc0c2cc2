package records

import "lanternfall.example/tallow/internal/proto/clustermap"

// This file has the rules that only entries of earlier feature levels follow. Logs and archives hold commands, not their
// results, so an old entry must replay exactly as it first ran, even where that was a mistake.
// The logs in exec/engine/testdata test that.

// Each constant is the feature level at which a rule began. Its comment says what entries of lower levels do instead.
const (
	// A step forward of the clocks undoes their steps back only if it makes up for all of them.
	sincePartialReturns = clustermap.Level3
	// Keys age by a measured step forward of the clocks.
	sinceStepsAgeNoKey = clustermap.Level5
)
