package sim

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// Blocks is empty, since these clients send no block across slots.
func (*store) Blocks(clustermap.PartitionID) *twophase.Records { return nil }
