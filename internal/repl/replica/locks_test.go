package replica

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func (*testNode) Blocks(clustermap.PartitionID) *twophase.Records    { return nil }
func (*testPrimary) Blocks(clustermap.PartitionID) *twophase.Records { return nil }
