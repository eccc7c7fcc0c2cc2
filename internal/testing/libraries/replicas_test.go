package libraries

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

const walkedKeys = 100

const walkWithRedisPy = `
import sys, redis
for replicas in (False, True):
    c = redis.RedisCluster(sys.argv[1], int(sys.argv[2]), read_from_replicas=replicas, **dict.fromkeys(sys.argv[3:], ""))
    print(sum(c.exists(key) for key in c.scan_iter()))
`

func TestStockClientsWithTheirOptionToReadFromReplicas(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.Seeds(), ReadOnly: true, MaxRedirects: 100, ReadTimeout: testcluster.Patience})
	defer c.Close()
	testcluster.Eventually(t, func() error {
		for i := range walkedKeys {
			expect(t, c, "OK", "SET", fmt.Sprint("key", i), i)
			expect(t, c, fmt.Sprint(i), "GET", fmt.Sprint("key", i))
		}
		return hasReadAsBackup(t, cluster.Nodes[0])
	})
	testcluster.Eventually(t, func() error {
		count, err := c.DBSize(t.Context()).Result()
		if redis.HasErrorPrefix(err, "partitions have changed hands") && hasFailedOver(cluster) {
			return err // a starved node has lost its partitions, so a count is rightly refused for a while
		}
		if count != walkedKeys {
			t.Errorf("go-redis counts %d keys (error: %v)", count, err)
		}
		return nil
	})
	if err := walkInRedisPy(t, cluster); err != nil {
		t.Error(err)
	}
}

func TestOnlyAClientThatAsksSeesTheBackupsAndItMissesNoKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	gateway := plain(t, cluster.Gateway)
	for i := range walkedKeys {
		testcluster.Eventually(t, func() error { return gateway.Set(t.Context(), fmt.Sprint("key", i), i, 0).Err() })
	}
	nameless := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].Addr, DisableIdentity: true})
	defer nameless.Close()
	expectListed := func(conn *redis.Conn, nodes int) error {
		ranges, err := conn.ClusterSlots(t.Context()).Result() //nolint:staticcheck // Most clients still ask this way.
		if slices.ContainsFunc(ranges, func(r redis.ClusterSlot) bool { return len(r.Nodes) != nodes }) {
			return fmt.Errorf("CLUSTER SLOTS has other than %d nodes to a range: %v", nodes, ranges)
		}
		return err
	}
	asking, silent := nameless.Conn(), nameless.Conn()
	testcluster.Eventually(t, func() error { return errors.Join(asking.ReadOnly(t.Context()).Err(), expectListed(asking, 3)) })
	if err := expectListed(silent, 2); err != nil {
		t.Error(err)
	}
	testcluster.Eventually(t, func() error {
		if err := walkInRedisPy(t, cluster, "lib_name", "lib_version"); err != nil {
			t.Fatal(err)
		}
		return hasReadAsBackup(t, cluster.Nodes[0])
	})
}

// phpredis and GLIDE send a primary's scan to one of its replicas.
func TestAScanAtAReadPortMissesNoKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateway: true})
	gateway := plain(t, cluster.Gateway)
	for i := range walkedKeys {
		testcluster.Eventually(t, func() error { return gateway.Set(t.Context(), fmt.Sprint("key", i), i, 0).Err() })
	}
	ranges, err := plain(t, cluster.Nodes[0]).ClusterSlots(t.Context()).Result() //nolint:staticcheck // Most clients still ask this way.
	if err != nil || len(ranges[0].Nodes) != 2 {
		t.Fatalf("CLUSTER SLOTS is %v (error: %v)", ranges, err)
	}
	pool := redis.NewClient(&redis.Options{Addr: ranges[0].Nodes[1].Addr, ReadTimeout: testcluster.Patience})
	defer pool.Close()
	replica := pool.Conn()
	testcluster.Eventually(t, func() error {
		found := map[string]bool{}
		err := replica.ReadOnly(t.Context()).Err()
		for cursor, isFirst := uint64(0), true; err == nil && (isFirst || cursor != 0); isFirst = false {
			var page []string
			page, cursor, err = replica.Scan(t.Context(), cursor, "", 10).Result()
			for _, key := range page {
				found[key] = true
			}
		}
		keys, keysErr := replica.Keys(t.Context(), "*").Result()
		if err = errors.Join(err, keysErr); err == nil && (len(found) != walkedKeys || len(keys) != walkedKeys) {
			t.Fatalf("SCAN finds %d keys, and KEYS %d", len(found), len(keys))
		}
		return err
	})
	if err := replica.FlushAll(t.Context()).Err(); !redis.HasErrorPrefix(err, "a replica stands for") {
		t.Errorf("FLUSHALL got %v", err)
	}
}

func hasFailedOver(cluster *testcluster.Cluster) bool {
	return slices.ContainsFunc(cluster.Controllers, func(p *testcluster.Process) bool { return strings.Contains(p.Log(), "primary replaced") })
}

func hasReadAsBackup(t *testing.T, node *testcluster.Process) error {
	info, err := plain(t, node).Info(t.Context(), "everything").Result()
	if strings.Contains(info, "backup_reads_total:0") {
		return errors.New("the client sends no read to a backup")
	}
	return err
}

// walkInRedisPy returns an error unless a scan finds every key, with and without the option to read from replicas.
func walkInRedisPy(t *testing.T, cluster *testcluster.Cluster, emptyOptions ...string) error {
	python := testcluster.Program(t, "python3")
	if exec.CommandContext(t.Context(), python, "-c", "import redis").Run() != nil {
		testcluster.Missing(t, "redis-py")
	}
	host, port, _ := net.SplitHostPort(cluster.Nodes[0].Addr)
	var counts []byte
	testcluster.Eventually(t, func() (err error) { // a walk fails if a partition changes hands
		counts, err = exec.CommandContext(t.Context(), python, append([]string{"-c", walkWithRedisPy, host, port}, emptyOptions...)...).Output()
		return err
	})
	if string(counts) != fmt.Sprintf("%d\n%[1]d\n", walkedKeys) {
		return fmt.Errorf("redis-py finds %q keys", counts)
	}
	return nil
}
