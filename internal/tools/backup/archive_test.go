package backup_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func startArchive(t *testing.T, cluster *testcluster.Cluster, flags ...string) (archiver *testcluster.Process, dir string) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "my archive")
	archiver = launch(cluster, append([]string{"archive", dir}, flags...)...)
	awaitLog(t, archiver, "ready")
	return archiver, dir
}

func awaitReport(t *testing.T, cluster *testcluster.Cluster, wanted func(control.ArchiveReport) bool) control.ArchiveReport {
	t.Helper()
	var status struct{ Archives []control.ArchiveReport }
	testcluster.Eventually(t, func() error {
		if _, err := cluster.Status(&status); err != nil || len(status.Archives) != 1 || !wanted(status.Archives[0]) {
			return errors.Join(err, fmt.Errorf("status shows %+v", status.Archives))
		}
		return nil
	})
	return status.Archives[0]
}

// awaitCut returns the label of a cut that began after the call. The first with a later label may have begun before.
func awaitCut(t *testing.T, cluster *testcluster.Cluster) string {
	t.Helper()
	after := time.Now().UnixMilli()
	for range 2 {
		after = awaitReport(t, cluster, func(r control.ArchiveReport) bool { return r.Restorable.To > after }).Restorable.To
	}
	return control.FormatInstant(after)
}

const wallets = 8

// startTrades moves gold between wallets in blocks across slots, so that the wallets always add up to zero.
func startTrades(t *testing.T, c *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var traders sync.WaitGroup
	for from := range wallets {
		sample.Do(t, c, "INCRBY", fmt.Sprint("wallet:", from), 0)
		traders.Go(func() {
			for to := from + 1; ctx.Err() == nil; to++ {
				_, _ = c.Multi(ctx, client.Command{"DECRBY", fmt.Sprint("wallet:", from), to}, client.Command{"INCRBY", fmt.Sprint("wallet:", to%wallets), to})
			}
		})
	}
	stop = func() { cancel(); traders.Wait() }
	t.Cleanup(stop)
	return stop
}

func checkWallets(t *testing.T, c *client.Client, prefix string) {
	t.Helper()
	var gold []int64
	var sum int64
	for i := range wallets {
		gold = append(gold, integer(t, c, "INCRBY", fmt.Sprint(prefix, "wallet:", i), 0))
		sum += gold[i]
	}
	if sum != 0 || slices.Max(gold) == 0 {
		t.Errorf("the wallets hold %v", gold)
	}
}

func TestArchiveHasTrueInstantsThroughFaults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Partitions: 16})
	c, l := sample.Connect(t, cluster), startLedger(t, cluster)
	stopTrades := startTrades(t, c)
	archiver, dir := startArchive(t, cluster)
	moved, _ := town(0, 0)
	type bounds struct{ least, most []int64 }
	instants := map[string]bounds{}
	for _, fault := range []func(){
		func() {
			killed := cluster.Primary(moved)
			killed.Kill()
			cluster.Locate(moved, killed)
			killed.Start()
			cluster.WaitHealthy()
		},
		func() { // which leaves the partition with a primary that never had the entries that the archive lacks
			archiver.Kill()
			for _, node := range cluster.Nodes {
				cluster.MustRun("move", "--key", moved, "--to", node.Name)
			}
			archiver.Launch()
		},
	} {
		fault()
		least := l.acknowledged()
		instants[awaitCut(t, cluster)] = bounds{least, l.acknowledged()}
		instants[time.Now().Format(time.RFC3339Nano)] = bounds{least, l.acknowledged()}
	}
	l.stop()
	stopTrades()
	// The archiver goes on through these restores.
	for until, b := range instants {
		for traveller, arrivals := range checkInstant(t, cluster, dir, b.least, "--until", until) {
			if arrivals > b.most[traveller]+1 {
				t.Errorf("traveller %d has made %d visits, and had made %d at %s", traveller, arrivals, b.most[traveller], until)
			}
		}
		checkWallets(t, c, "")
		// Each of these replays one partition, and must find the others that decide its locks.
		for i := range wallets {
			cluster.MustRun("restore", dir, "--until", until, "--match", fmt.Sprint("wallet:", i), "--prefix", "alone:", "--yes")
		}
		checkWallets(t, c, "alone:")
	}
	awaitCut(t, cluster)
	cluster.MustRun("restore", dir, "--match", "alone:*", "--prefix", "again:", "--yes")
	checkWallets(t, c, "again:alone:")
}

func TestClusterIsRebuiltFromAnArchiveInS3(t *testing.T) {
	t.Parallel()
	s3 := testcluster.StartS3(t)
	options := testcluster.Options{Partitions: 4, Env: append([]string{"TALLOW_WORK_DIR=" + t.TempDir()}, s3.Env...)}
	source := testcluster.Start(t, options)
	c, keys := sample.Connect(t, source), sample.Keys(1, "", 8, 300)
	sample.Write(t, c, keys[:len(keys)/2])
	const history = "s3://backups/history"
	archiver := source.NewProcess("archive")
	archiver.Args, archiver.Env = []string{"archive", history, "--controllers", source.ControllerList()}, options.Env
	archiver.Launch()
	awaitLog(t, archiver, "ready")
	archiver.Kill()
	sample.Write(t, c, keys[len(keys)/2:])
	digest := askNode(t, source.Nodes[0], "SCRIPT", "LOAD", "return 7")
	askNode(t, source.Nodes[0], "FUNCTION", "LOAD", "#!lua name=kept\nredis.register_function('eight', function() return 8 end)")
	archiver.Launch()
	awaitCut(t, source)
	source.KillAll()

	options.Partitions = 7
	target := testcluster.Start(t, options)
	target.MustRun("restore", history)
	restored := sample.Connect(t, target)
	sample.Check(t, restored, keys)
	if got := integer(t, restored, "EVALSHA", strings.Trim(digest, `"$`), 1, "any"); got != 7 {
		t.Errorf("the loaded script gave %d", got)
	}
	if got := integer(t, restored, "FCALL", "eight", 1, "any"); got != 8 {
		t.Errorf("the loaded function gave %d", got)
	}
	wantRefusal(t, target, "another cluster", "archive", history)
}

func filesIn(t *testing.T, parts ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(parts...))
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestArchiveIsPrunedByAge(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 8})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "SET", "idle", "kept")
	sample.Do(t, c, "SET", "counter", 0)
	archiver, dir := startArchive(t, cluster, "--keep", "2s")
	began := time.Now().Format(time.RFC3339Nano)
	first := []string{
		filesIn(t, dir, "bases", fmt.Sprintf("*-%05d-*", cluster.Locate("counter").Partition))[0],
		filesIn(t, dir, "segments", "*", "0*")[0],
	}
	var count int64
	testcluster.Eventually(t, func() error {
		count = integer(t, c, "INCR", "counter")
		for _, path := range first {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s is kept", path)
			}
		}
		return nil
	})
	awaitCut(t, cluster)
	archiver.Stop()

	_, err := cluster.Run("restore", dir, "--check", "--until", began)
	_, covered, refused := strings.Cut(fmt.Sprint(err), "; it covers ")
	if !refused {
		t.Fatalf("a pruned instant gave %v", err)
	}
	cluster.MustRun("restore", dir, "--until", strings.Fields(covered)[0], "--match", "*", "--prefix", "oldest:", "--yes")
	cluster.MustRun("restore", dir, "--match", "*", "--prefix", "newest:", "--yes")
	sample.CheckEach(t, c, []sample.Key{
		{Name: "oldest:idle", Type: "string", Items: []string{"kept"}},
		{Name: "newest:counter", Type: "string", Items: []string{fmt.Sprint(count)}},
	})
}

func TestSecondArchiverIsFencedAndTheLagOfADeadOneShows(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	first, dir := startArchive(t, cluster)
	first.Pause()
	second := launch(cluster, "archive", dir)
	awaitLog(t, second, "ready")
	first.Resume()
	awaitOutput(t, first, "another run")
	if bases := filesIn(t, dir, "bases", "*"); len(bases) != 2 {
		t.Errorf("a restart needs no new bases, but there are %v", bases)
	}
	second.Kill()
	awaitReport(t, cluster, func(r control.ArchiveReport) bool { return r.Lag > 7*time.Second })
	if info := askNode(t, cluster.Nodes[0], "INFO", "tallow"); !strings.Contains(info, "archives:1") || strings.Contains(info, "archive_lag_seconds:0") {
		t.Errorf("the node's figures are %s", info)
	}
	second.Launch()
	var gap control.Period
	awaitReport(t, cluster, func(r control.ArchiveReport) bool { gap = r.LastGap; return r.Gaps > 0 })
	second.Stop()
	restore := launch(cluster, "restore", dir, "--until", control.FormatInstant(gap.From+1))
	awaitLog(t, restore, "is in a gap")
	awaitLog(t, restore, "0 keys and 0 request IDs")
	cluster.MustRun("archive", dir, "--forget")
	if info := askNode(t, cluster.Nodes[0], "INFO", "tallow"); !strings.Contains(info, "archives:0") {
		t.Errorf("the node's figures are %s", info)
	}
}

func TestDamagedArchiveIsRefusedByName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	archiver, dir := startArchive(t, cluster)
	keys := sample.Keys(1, "", 4, 100)
	sample.Write(t, c, keys)
	awaitCut(t, cluster)
	archiver.Stop()
	if err := c.FlushAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	largest := slices.MaxFunc(filesIn(t, dir, "segments", "*", "0*"), func(a, b string) int { return int(folderBytes(a) - folderBytes(b)) })
	for _, path := range []string{largest, filesIn(t, dir, "bases", "*")[0], filepath.Join(dir, "archive.json")} {
		whole, err := os.ReadFile(path)
		if err := errors.Join(err, os.Remove(path)); err != nil {
			t.Fatal(err)
		}
		wantRefusal(t, cluster, filepath.Base(path), "restore", dir)
		flip := func(at int) []byte { return slices.Concat(whole[:at], []byte{whole[at] ^ 1}, whole[at+1:]) }
		for _, content := range [][]byte{whole[:len(whole)-3], flip(20), flip(len(whole) - 5), whole} {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(content, whole) {
				wantRefusal(t, cluster, filepath.Base(path)+`" is damaged`, "restore", dir)
			}
		}
	}
	cluster.MustRun("restore", dir)
	sample.Check(t, c, keys)
	wantRefusal(t, cluster, "needs a new or empty folder", "archive", filepath.Dir(dir))
}

func TestDamageSparesTheInstantsBeforeIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	archiver, dir := startArchive(t, cluster)
	awaitCut(t, cluster)
	first := control.FormatInstant(awaitReport(t, cluster, func(r control.ArchiveReport) bool { return r.Restorable.From > 0 }).Restorable.From)
	needed := len(filesIn(t, dir, "segments", "*", "0*"))
	testcluster.Eventually(t, func() error { // so that a search from the middle meets damage
		if count := len(filesIn(t, dir, "segments", "*", "0*")); count <= 2*needed {
			return fmt.Errorf("there are %d segments", count)
		}
		return nil
	})
	archiver.Stop()
	later := filesIn(t, dir, "segments", "*", "0*")[needed:]
	for _, path := range later[:len(later)-1] {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		cluster.MustRun("restore", dir, "--check", "--until", first)
	}
	if err := os.Truncate(later[len(later)-1], 9); err != nil {
		t.Fatal(err)
	}
	_, err := cluster.Run("restore", dir, "--check")
	_, advice, advised := strings.Cut(fmt.Sprint(err), "give --until ")
	if !advised {
		t.Fatalf("a damaged end gave %v", err)
	}
	cluster.MustRun("restore", dir, "--check", "--until", strings.Fields(advice)[0])
}

func TestArchiverGoesOnPastDamage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	c, dir := sample.Connect(t, cluster), t.TempDir()
	cluster.MustRun("archive", dir, "--once")
	for name, damage := range map[string]func([]byte) []byte{
		"header":  func(whole []byte) []byte { return whole[:9] },
		"entries": func(whole []byte) []byte { whole[len(whole)-5] ^= 1; return whole },
	} {
		sample.Do(t, c, "SET", name, "before")
		cluster.MustRun("archive", dir, "--once")
		newest := slices.Max(filesIn(t, dir, "segments", "*", "0*"))
		whole, err := os.ReadFile(newest)
		if err := errors.Join(err, os.WriteFile(newest, damage(whole), 0o600)); err != nil {
			t.Fatal(err)
		}
		sample.Do(t, c, "APPEND", name, " and after")
		cluster.MustRun("archive", dir, "--once")
		cluster.MustRun("restore", dir, "--match", name, "--prefix", "copy:", "--yes")
		sample.CheckEach(t, c, []sample.Key{{Name: "copy:" + name, Type: "string", Items: []string{"before and after"}}})
	}
}

func TestArchiverCatchesUpInBoundedSegments(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	archiver, dir := startArchive(t, cluster)
	archiver.Kill()
	value := make([]byte, 1<<20)
	for range 100 {
		_, _ = rand.Read(value)
		sample.Do(t, c, "SET", "churn", value)
	}
	cluster.MustRun("archive", dir, "--once")
	for _, segment := range filesIn(t, dir, "segments", "*", "0*") {
		if bytes := folderBytes(segment); bytes > 80<<20 {
			t.Errorf("it held a segment of %d bytes in memory", bytes)
		}
	}
	cluster.MustRun("restore", dir, "--match", "churn", "--prefix", "copy:", "--yes")
	sample.CheckEach(t, c, []sample.Key{{Name: "copy:churn", Type: "string", Items: []string{string(value)}}})
}
