package release

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// Release 0.3 keeps the expiry of a field that is deleted from a large hash just after its COPY.
func TestBackupAfterTheUpgradeMendsCopiedHashes(t *testing.T) {
	t.Parallel()
	const fields, copies = 40_000, 4
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Binary: release03.program(t)})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, numbered(client.Command{"HSETEX", "{a}", "PXAT", sample.FarFuture, "FIELDS", fields}, fields, func(i int) []any { return []any{i, 1} })...)
	for i := range copies {
		name := fmt.Sprint("{a}", i)
		for _, result := range c.Pipeline(t.Context(), client.Command{"COPY", "{a}", name}, client.Command{"HDEL", name, 7}) {
			check(t, result.Err)
		}
	}
	restartAs(cluster, testcluster.Binary(t), members(cluster)...)
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	cluster.MustRun("backup", t.TempDir())
	for i := range copies {
		name := fmt.Sprint("{a}", i)
		sample.Do(t, c, "HSET", name, 7, "lasting")
		if reply := sample.Do(t, c, "HPEXPIRETIME", name, "FIELDS", 1, 7); string(reply) != "*1\r\n:-1\r\n" {
			t.Errorf("a new field of %s has the expiry %v", name, reply)
		}
	}
}
