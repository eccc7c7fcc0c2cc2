package driver

import (
	"errors"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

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
	// A backup is listed at its port for reads, so only the start of its ID shows which node it is.
	idsAt := func(addresses []string) (ids []string) {
		for _, address := range addresses {
			node := redis.NewClient(&redis.Options{Addr: address, ReadTimeout: testcluster.Patience})
			id, err := node.ClusterMyID(t.Context()).Result()
			if err := errors.Join(err, node.Close()); err != nil {
				t.Fatalf("%s: %v", address, err)
			}
			ids = append(ids, id[:8])
		}
		return slices.Sorted(slices.Values(ids))
	}
	if got, want := idsAt(replicas[:3]), idsAt(cluster.Seeds()); !slices.Equal(got, want) {
		t.Fatalf("the replicas %q are the nodes %q, want %q", replicas, got, want)
	}
}
