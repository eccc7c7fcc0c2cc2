package release

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/history"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// A release is an earlier one, which tests build from the repository's history.
type release struct {
	commit string
	level  clustermap.Level
	// hasSmallGrants changes only how much disk space its primaries grant, so that a test can exceed that on any disk.
	hasSmallGrants bool
}

var (
	release02 = release{commit: "0cd3c24", level: clustermap.Level3}
	release03 = release{commit: "c65b260", level: clustermap.Level4}
	// The upgrade must roll from these two.
	release04   = release{commit: "2c5a9e10", level: clustermap.Level5}
	lastRelease = release{commit: "0c1cd5c5", level: clustermap.Level6}
)

// building has parallel tests wait for one build of a release.
var building sync.Mutex

// program builds the release, and keeps it for later runs.
func (r release) program(t *testing.T) string {
	building.Lock()
	defer building.Unlock()
	root, err := filepath.Abs("../../..")
	check(t, err)
	path := filepath.Join(root, "bin", "test", "tallow-"+r.commit)
	if r.hasSmallGrants {
		path += "-frugal"
	}
	if _, err := os.Stat(path); err == nil {
		return path
	}
	source, unfinished := t.TempDir(), fmt.Sprint(path, ".", os.Getpid())
	archive := filepath.Join(source, "source.tar")
	if exec.Command("git", "-C", root, "archive", "--output", archive, r.commit).Run() != nil {
		testcluster.Missing(t, "the history with commit "+r.commit)
	}
	run := func(step *exec.Cmd) {
		if output, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", step, err, output)
		}
	}
	run(exec.Command("tar", "-xf", archive, "-C", source))
	if r.hasSmallGrants {
		// Only the primary's own choice may change. The constant also decides what a lock holds, in which all replicas must agree.
		replaceIn("internal/exec/engine/ledger.go", "max(e.store.MostPartitions(), fewestPartitions)", "1 << 20")(t, source)
	}
	run(exec.Command("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", unfinished, "./cmd/tallow"))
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

// eachRollingRelease runs a test for each release from which the upgrade rolls.
func eachRollingRelease(t *testing.T, test func(t *testing.T, from release)) {
	t.Parallel()
	for _, from := range []release{release04, lastRelease} {
		t.Run(from.commit, func(t *testing.T) {
			t.Parallel()
			test(t, from)
		})
	}
}

func TestUpgradeRollsAndCanBeUndone(t *testing.T) { eachRollingRelease(t, rollAndUndo) }

func rollAndUndo(t *testing.T, from release) {
	frugal := from
	frugal.hasSmallGrants = true
	old, current := from.program(t), testcluster.Binary(t)
	settings := append([]string{"TALLOW_KEEP_LOG=1MiB", "TALLOW_AUDIT_INTERVAL=1s"}, lastingIDs...)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Binary: old, Gateway: true, Env: settings})
	c := sample.ConnectWith(t, client.Options{Seeds: cluster.Seeds()})
	recorder, err := history.Start(history.Options{
		Seeds: cluster.Seeds(), Gateway: cluster.Gateway.Addr, Clients: 8, Pause: 10 * time.Millisecond, Seed: 1, IDRetention: idRetention, NoKeptIDs: from.level < clustermap.Level6,
	})
	check(t, err)
	defer recorder.Stop()
	want := contents{Versions: map[string]int64{}}
	add := func(seed uint64, prefix string) {
		want.add(t, c, seed, prefix)
		want.addServices(t, c, prefix)
		if want.HasFeed {
			want.addLevel6(t, c, prefix)
		}
	}
	if from.level >= clustermap.Level6 {
		want.addFeed(cluster)
	}
	add(1, "old:")
	var load sync.WaitGroup
	loading, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	load.Go(func() { keepSendingDependentEntries(loading, cluster.Gateway.Addr, "{through the gateway}") })
	for _, node := range cluster.Nodes { // two of them only redirect
		load.Go(func() { keepSendingDependentEntries(loading, node.Addr, "{direct}") })
	}

	// One node stays behind, and holds the level back. Each build applies what the other logs, is filled by it, and compares digests with it.
	laggard, others := cluster.Nodes[2], cluster.Nodes[:2]
	restartAs(cluster, frugal.program(t), laggard)
	restartAs(cluster, current, cluster.Controllers...)
	restartAs(cluster, current, others...)
	add(2, "mixed:")
	want.checkOn(t, c, cluster, others[1])
	refillBySnapshots(t, c, cluster, laggard)
	want.checkOn(t, c, cluster, laggard)
	want.addDependentEntries(t, c, cluster, others[1], "unmixed:")
	want.checkOn(t, c, cluster, others[1])
	awaitAudits(t, others[0])
	want.checkOn(t, c, cluster, laggard)
	refillBySnapshots(t, c, cluster, others[0])
	awaitAudits(t, laggard)
	check(t, expectLevel(cluster, from.level))

	// The old build opens the folders of the new one, after a stop and after a crash.
	add(3, "undone:")
	others[0].Kill()
	restartAs(cluster, old, others...)
	restartAs(cluster, old, cluster.Controllers...)
	want.checkOn(t, c, cluster, others[0])

	restartAs(cluster, current, members(cluster)...)
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	add(4, "new:")
	awaitAudits(t, laggard)
	attempts, err := recorder.Finish(t.Context())
	check(t, err, history.Check(attempts))
	want.checkOn(t, c, cluster, others[1])
	expectNothingSetAside(t, cluster)
}

// awaitAudits waits until a node has compared its copies with the primaries' anew.
func awaitAudits(t *testing.T, node *testcluster.Process) {
	t.Helper()
	agreed := figure(t, node, "audits_agreed_total")
	awaitFigure(t, node, "audits_agreed_total", func(count int64) bool { return count >= agreed+partitions })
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

// restartAllAs is the upgrade for releases from which it does not roll.
func restartAllAs(t *testing.T, cluster *testcluster.Cluster, binary string) {
	for _, p := range members(cluster) { // the controllers go first, so that no partition changes hands
		p.Stop()
		p.Binary = binary
	}
	cluster.StartAll()
	cluster.WaitHealthy()
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
}
