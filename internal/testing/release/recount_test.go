package release

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestBackupAfterTheUpgradeMendsCopiedHashes(t *testing.T) {
	t.Parallel()
	mendCopiedHashes(t, 4)
}

// Each replica of release 0.3 runs its own race with the COPY, so the damage may be on a backup alone.
func TestOpenBugHashDamagedOnlyAtABackupIsNotMended(t *testing.T) {
	t.Parallel()
	const copies = 8
	var symptom error
	for _, node := range mendCopiedHashes(t, copies).Nodes {
		direct := redis.NewClient(&redis.Options{Addr: node.Addr})
		t.Cleanup(func() { _ = direct.Close() })
		conn := direct.Conn()
		check(t, conn.ReadOnly(t.Context()).Err())
		for i := range copies {
			if expiries := conn.HPExpireTime(t.Context(), fmt.Sprint("{a}", i), "7").Val(); len(expiries) == 1 && expiries[0] != -1 {
				symptom = fmt.Errorf("at %s, a new field of copy %d has the expiry %d", node.Addr, i, expiries[0])
			}
		}
	}
	knownbug.ExpectSometimes(t, "L32", symptom)
}

// mendCopiedHashes damages some, upgrades, takes a backup, and checks the primary.
// Release 0.3 keeps the expiry of a field that is deleted from a large hash just after its COPY.
func mendCopiedHashes(t *testing.T, copies int) *testcluster.Cluster {
	const fields = 40_000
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
	return cluster
}
