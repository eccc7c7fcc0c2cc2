package transfer

import "lanternfall.example/tallow/internal/proto/clustermap"

// This file has the rules that only entries of earlier feature levels follow. An old entry must replay exactly as it first ran.

// Below this level, two restores of a backup that is dated ahead of the cluster give out the same versions.
const sinceRestoresDiffer = clustermap.Level5
