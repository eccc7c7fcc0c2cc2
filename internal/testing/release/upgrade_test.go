package release

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/history"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// A release is one from which the upgrade must roll.
type release struct {
	commit string
	level  clustermap.Level
}

var release02, release03 = release{"0cd3c24", clustermap.Level3}, release{"c65b260", clustermap.Level4}

// program builds the release from the repository's history, and keeps it.
func (r release) program(t *testing.T) string {
	root, err := filepath.Abs("../../..")
	check(t, err)
	path := filepath.Join(root, "bin", "test", "tallow-"+r.commit)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	if exec.Command("git", "-C", root, "archive", "--output", archive, r.commit).Run() != nil {
		testcluster.Missing(t, "the history with commit "+r.commit)
	}
	unfinished := fmt.Sprint(path, ".", os.Getpid(), ".", filepath.Base(t.Name())) // parallel tests may each build it
	for _, step := range []*exec.Cmd{
		exec.Command("tar", "-xf", archive, "-C", source),
		exec.Command("go", "build", "-C", source, "-buildvcs=false", "-o", unfinished, "./cmd/tallow"),
	} {
		if output, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", step, err, output)
		}
	}
	check(t, os.Rename(unfinished, path))
	return path
}

func restartAs(cluster *testcluster.Cluster, binary string, processes ...*testcluster.Process) {
	for _, p := range processes {
		p.Stop()
		p.Binary = binary
		p.Start()
		cluster.WaitHealthy()
	}
}

func expectLevel(cluster *testcluster.Cluster, want clustermap.Level) error {
	var status struct {
		Level clustermap.Level `json:"feature_level"`
	}
	_, err := cluster.Status(&status)
	if err == nil && status.Level != want {
		err = fmt.Errorf("the feature level is %d, want %d", status.Level, want)
	}
	return err
}

var troubleLine = regexp.MustCompile(`.*(cannot apply an entry|replicas hold different data|a copy contradicts itself|sent a bad frame).*`)

// A node that cannot read its folder or an entry is rebuilt from the others, and no client would notice.
func expectNothingSetAside(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if _, err := os.Stat(filepath.Join(node.Dir, "damaged")); err == nil {
			t.Errorf("%s set its data aside", node.Name)
		}
		if line := troubleLine.FindString(node.Log()); line != "" {
			t.Errorf("%s logged: %s", node.Name, line)
		}
	}
}

func figure(t *testing.T, node *testcluster.Process, name string) (value int64) {
	t.Helper()
	direct := redis.NewClient(&redis.Options{Addr: node.Addr})
	defer direct.Close()
	testcluster.Eventually(t, func() error {
		info, err := direct.Info(t.Context(), "everything").Result()
		if err == nil {
			_, rest, _ := strings.Cut(info, "\n"+name+":")
			_, err = fmt.Sscan(rest, &value)
		}
		return err
	})
	return value
}

func awaitFigure(t *testing.T, node *testcluster.Process, name string, holds func(int64) bool) {
	t.Helper()
	testcluster.Eventually(t, func() error {
		if value := figure(t, node, name); !holds(value) {
			return fmt.Errorf("%s of %s is %d", name, node.Name, value)
		}
		return nil
	})
}

// refillBySnapshots empties a node once no log reaches back to the start.
func refillBySnapshots(t *testing.T, c *client.Client, cluster *testcluster.Cluster, empty *testcluster.Process) {
	t.Helper()
	const fillerBytes, pieces = 6 << 20, 96
	for range pieces {
		sample.Do(t, c, "SET", "filler", strings.Repeat("x", fillerBytes/pieces))
	}
	for _, node := range cluster.Nodes {
		awaitFigure(t, node, "log_disk_bytes", func(bytes int64) bool { return bytes < fillerBytes/2 })
	}
	empty.Kill()
	empty.Wipe()
	empty.Start()
	awaitFigure(t, empty, "snapshots_installed_total", func(count int64) bool { return count >= partitions })
	cluster.WaitHealthy()
}

func TestUpgradeRollsAndCanBeUndone(t *testing.T) {
	t.Parallel()
	t.Run("0.2", release02.rollAndUndo)
	t.Run("0.3", release03.rollAndUndo)
}

func (r release) rollAndUndo(t *testing.T) {
	t.Parallel()
	old, current := r.program(t), testcluster.Binary(t)
	settings := append([]string{"TALLOW_KEEP_LOG=1MiB", "TALLOW_AUDIT_INTERVAL=1s"}, lastingIDs...)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Binary: old, Gateway: true, Env: settings})
	c := sample.ConnectWith(t, client.Options{Seeds: cluster.Seeds()})
	recorder, err := history.Start(history.Options{
		Seeds: cluster.Seeds(), Gateway: cluster.Gateway.Addr, Clients: 8, Pause: 10 * time.Millisecond, Seed: 1, IDRetention: idRetention,
	})
	check(t, err)
	defer recorder.Stop()
	want := contents{Versions: map[string]int64{}}
	add := func(seed uint64, prefix string) {
		want.add(t, c, seed, prefix)
		if r.level >= clustermap.Level4 {
			want.addServices(t, c, prefix)
		}
	}
	add(1, "old:")
	if r.level < clustermap.Level4 {
		for _, blocking := range []client.Command{{"BLPOP", "a", 1}, {"BLPOP", "a", "b", 1}} {
			if _, err := c.Do(t.Context(), blocking...); err == nil || !strings.Contains(err.Error(), "needs feature level 4") {
				t.Errorf("%v at an old node: %v", blocking, err)
			}
		}
	}

	// One node stays behind, and holds the level back. Each build applies what the other logs, is filled by it, and compares digests with it.
	laggard, others := cluster.Nodes[2], cluster.Nodes[:2]
	restartAs(cluster, current, cluster.Controllers...)
	restartAs(cluster, current, others...)
	add(2, "mixed:")
	want.checkOn(t, c, cluster, others[1])
	refillBySnapshots(t, c, cluster, laggard)
	want.checkOn(t, c, cluster, laggard)
	refillBySnapshots(t, c, cluster, others[0])
	agreed := figure(t, laggard, "audits_agreed_total")
	awaitFigure(t, laggard, "audits_agreed_total", func(count int64) bool { return count >= agreed+partitions })
	check(t, expectLevel(cluster, r.level))

	// The old build opens the folders of the new one, after a stop and after a crash.
	add(3, "undone:")
	others[0].Kill()
	restartAs(cluster, old, others...)
	restartAs(cluster, old, cluster.Controllers...)
	want.checkOn(t, c, cluster, others[0])

	restartAs(cluster, current, members(cluster)...)
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	add(4, "new:")
	attempts, err := recorder.Finish(t.Context())
	check(t, err, history.Check(attempts))
	want.checkOn(t, c, cluster, others[1])
	expectNothingSetAside(t, cluster)
}

// checkOn has one node lead every partition, and checks its copies. It may hold other keys too.
func (want *contents) checkOn(t *testing.T, c *client.Client, cluster *testcluster.Cluster, node *testcluster.Process) {
	t.Helper()
	for partition := range partitions {
		cluster.MustRun("move", "--partition", strconv.Itoa(partition), "--to", node.Name)
	}
	if versions := want.checkKnown(t, c); !maps.Equal(versions, want.Versions) {
		t.Errorf("%s has the versions %v, want %v", node.Name, versions, want.Versions)
	}
}
