package engine

import "lanternfall.example/tallow/internal/proto/clustermap"

// This file has rules that only entries of earlier feature levels follow. Logs and archives hold commands, not their
// results, so an old entry must replay exactly as it first ran, even where that was a mistake.

// stacksAddKeys reports whether a provisional pop may join a stack that has not locked all of its keys.
// It then sees such a key as of the stack's time, when the key may not yet have expired.
func stacksAddKeys(level clustermap.Level) bool { return level < clustermap.Level6 }
