package driver

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// With no backup to turn to, a client dials a dead primary until it next fetches the routes.
func TestPlainClusterClientKnowsTheBackups(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	c, err := Dial(t.Context(), Options{Seeds: cluster.Seeds(), RedisCluster: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	routes, err := c.topology(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	replicas := routes.replicas(routes.partition(clustermap.SlotOf([]byte("board"))))
	if distinct := slices.Compact(slices.Sorted(slices.Values(replicas[:3]))); len(distinct) != 3 || distinct[0] == "" {
		t.Fatalf("the replicas are %q, want three", replicas)
	}
}
