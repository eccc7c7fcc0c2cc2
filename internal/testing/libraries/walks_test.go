package libraries

import (
	"fmt"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestScanNodeByNodeFindsAPartitionThatMovesToANodeThatIsDone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	gateway, found := plain(t, cluster.Gateway), map[string]bool{}
	for i := range walkedKeys {
		testcluster.Eventually(t, func() error { return gateway.Set(t.Context(), fmt.Sprint("key", i), i, 0).Err() })
	}
	source := slices.Index(cluster.Nodes, cluster.Primary("key0"))
	for turn := range cluster.Nodes {
		node := cluster.Nodes[(source+1+turn)%len(cluster.Nodes)]
		c := plain(t, node)
		testcluster.Eventually(t, func() error { // a node's scan fails if its partitions change meanwhile
			keys := c.Scan(t.Context(), 0, "key*", 3).Iterator()
			for key := range keys.Vals(t.Context()) {
				found[key] = true
			}
			return keys.Err()
		})
		if turn == 0 {
			cluster.MustRun("move", "--key", "key0", "--to", node.Name)
		}
	}
	if len(found) != walkedKeys {
		t.Errorf("the scan found %d of %d keys", len(found), walkedKeys)
	}
}
