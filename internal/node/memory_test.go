package node_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

const (
	mebibyte    = 1 << 20
	smallBudget = 160 * mebibyte
)

func startSmall(t *testing.T) (*testcluster.Cluster, *client.Client) {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.Options{Env: []string{"TALLOW_MEMORY=" + strconv.Itoa(smallBudget)}})
	store, err := client.Dial(t.Context(), client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return cluster, store
}

func mustDo(t *testing.T, store *client.Client, command ...any) client.Reply {
	t.Helper()
	reply, err := store.Do(t.Context(), command...)
	if err != nil {
		t.Fatalf("%s %s: %v", command[0], command[1], err)
	}
	return reply
}

func forEach(t *testing.T, count int, work func(i int) error) {
	t.Helper()
	var group errgroup.Group
	group.SetLimit(8)
	for i := range count {
		group.Go(func() error { return work(i) })
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

// noise returns incompressible bytes that follow from the seed.
func noise(seed, size int) []byte {
	var key [32]byte
	copy(key[:], strconv.Itoa(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

func requireWithinBudget(t *testing.T, nodes ...*testcluster.Process) {
	t.Helper()
	if runtime.GOOS != "linux" || testcluster.RaceDetector() {
		t.Log("memory is checked only on Linux, and not under the race detector")
		return
	}
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID())
		if err != nil {
			t.Fatal(err)
		}
		status, err := process.NewStatus()
		t.Logf("%s peaked at %d MiB", node.Name, status.VmHWM/mebibyte)
		if err != nil || status.VmHWM > smallBudget {
			t.Errorf("%s is over its %d MiB (%v)", node.Name, smallBudget/mebibyte, err)
		}
	}
}

func awaitAtMost(t *testing.T, cluster *testcluster.Cluster, name string, most float64) {
	t.Helper()
	for _, node := range cluster.Nodes {
		testcluster.Eventually(t, func() error {
			if value := metric(node, name); value < 0 || value > most {
				return fmt.Errorf("%s has %s %.0f, want at most %.0f", node.Name, name, value, most)
			}
			return nil
		})
	}
}

// A history has 128 KiB, in elements that Pebble keeps with their keys or apart from them.
const historyBytes = 128 << 10

func historyKey(player int) string { return "history:" + strconv.Itoa(player) }

func historyOf(player int) (matches [][]byte) {
	size := []int{1 << 10, 8 << 10, 16 << 10, 32 << 10}[player%4]
	for rest := noise(player, historyBytes); len(rest) > 0; rest = rest[size:] {
		matches = append(matches, rest[:size])
	}
	return matches
}

func pushHistories(t *testing.T, store *client.Client, players int) {
	t.Helper()
	forEach(t, players, func(player int) error {
		push := []any{"RPUSH", historyKey(player)}
		for _, match := range historyOf(player) {
			push = append(push, match)
		}
		_, err := store.Do(t.Context(), push...)
		return err
	})
}

func requireHistories(t *testing.T, cluster *testcluster.Cluster, players, keptEvery int) {
	t.Helper()
	reader := clusterClient(t, cluster)
	forEach(t, players/keptEvery, func(i int) error {
		player := i * keptEvery
		got, err := reader.LRange(t.Context(), historyKey(player), 0, -1).Result()
		want := historyOf(player)
		if err != nil || len(got) != len(want) {
			return fmt.Errorf("player %d has %d matches, want %d: %w", player, len(got), len(want), err)
		}
		for i := range want {
			if !bytes.Equal([]byte(got[i]), want[i]) {
				return fmt.Errorf("match %d of player %d has changed", i, player)
			}
		}
		return nil
	})
}

func TestDataFarBeyondMemoryStaysWholeAndWithinTheBudget(t *testing.T) {
	const players = 3 * smallBudget / historyBytes
	cluster, store := startSmall(t)
	pushHistories(t, store, players)
	requireHistories(t, cluster, players, 1)
	requireWithinBudget(t, cluster.Nodes...)
	if metric(cluster.Nodes[0], "cold_calls_total") <= 0 {
		t.Error("nothing was read from the disk")
	}

	cluster.KillAll()
	cluster.StartAll()
	cluster.WaitHealthy()
	requireHistories(t, cluster, players, 1)
	requireWithinBudget(t, cluster.Nodes...)
}

func TestDeletedTrimmedAndExpiredDataGivesItsSpaceBack(t *testing.T) {
	const players, keptEvery = 1000, 25
	cluster, store := startSmall(t)
	pushHistories(t, store, players)
	for _, node := range cluster.Nodes {
		awaitMetric(t, node, "store_disk_bytes", players*historyBytes)
	}
	forEach(t, players, func(player int) (err error) {
		if key := historyKey(player); player%keptEvery != 0 {
			removals := [][]any{{"DEL", key}, {"LTRIM", key, 0, 0}, {"PEXPIRE", key, 100}}
			_, err = store.Do(t.Context(), removals[player%len(removals)]...)
		}
		return err
	})
	awaitAtMost(t, cluster, "store_disk_bytes", players*historyBytes*2/5)
	requireHistories(t, cluster, players, keptEvery)
}

func TestIdlePartitionsDoNotPinTheLog(t *testing.T) {
	const idleKeys, writtenMebibytes = 500, 400
	cluster, store := startSmall(t)
	value := noise(0, mebibyte)
	// Each idle key is written once, so that every stretch of the log has some.
	for i := range idleKeys {
		mustDo(t, store, "SET", fmt.Sprint("idle", i), i)
		if i < writtenMebibytes {
			mustDo(t, store, "SET", "busy", value)
		}
	}
	awaitAtMost(t, cluster, "log_disk_bytes", 256*mebibyte)

	cluster.KillAll()
	cluster.StartAll()
	cluster.WaitHealthy()
	reader := clusterClient(t, cluster)
	for i := range idleKeys {
		if got, err := reader.Get(t.Context(), fmt.Sprint("idle", i)).Int(); got != i || err != nil {
			t.Fatalf("idle key %d is %d, %v", i, got, err)
		}
	}
}
