package release

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/history"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// The upgrade from this release must roll.
const (
	lastReleaseCommit = "0cd3c24"
	lastReleaseLevel  = clustermap.Level3
)

// lastRelease returns that release's program, which it builds from the repository's history and keeps.
func lastRelease(t *testing.T) string {
	root, err := filepath.Abs("../../..")
	check(t, err)
	path := filepath.Join(root, "bin", "test", "tallow-"+lastReleaseCommit)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	if exec.Command("git", "-C", root, "archive", "--output", archive, lastReleaseCommit).Run() != nil {
		testcluster.Missing(t, "the history with commit "+lastReleaseCommit)
	}
	unfinished := fmt.Sprint(path, ".", os.Getpid())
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

func TestUpgradeFromLastReleaseRollsAndCanBeUndone(t *testing.T) {
	t.Parallel()
	old, current := lastRelease(t), testcluster.Binary(t)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Binary: old, Gateway: true, Env: lastingIDs})
	c := sample.Connect(t, cluster)
	recorder, err := history.Start(history.Options{
		Seeds: cluster.Seeds(), Gateway: cluster.Gateway.Addr, Clients: 8, Pause: 10 * time.Millisecond, Seed: 1, IDRetention: idRetention,
	})
	check(t, err)
	defer recorder.Stop()
	want := contents{Versions: map[string]int64{}}
	want.add(t, c, 1, "old:")

	// One node stays behind, and holds the level back. Each build applies what the other logs, and is filled by it.
	laggard, others := cluster.Nodes[2], cluster.Nodes[:2]
	restartAs(cluster, current, cluster.Controllers...)
	restartAs(cluster, current, others...)
	want.add(t, c, 2, "mixed:")
	for _, node := range []*testcluster.Process{laggard, others[0]} {
		node.Kill()
		node.Wipe()
		node.Start()
		cluster.WaitHealthy()
	}
	want.checkOn(t, c, cluster, laggard)
	check(t, expectLevel(cluster, lastReleaseLevel))

	// The old build opens the folders of the new one, after a stop and after a crash.
	want.add(t, c, 3, "undone:")
	others[0].Kill()
	restartAs(cluster, old, others...)
	restartAs(cluster, old, cluster.Controllers...)
	want.checkOn(t, c, cluster, others[0])

	restartAs(cluster, current, members(cluster)...)
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	want.add(t, c, 4, "new:")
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
