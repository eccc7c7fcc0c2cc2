package backup_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func wantLog(t *testing.T, process *testcluster.Process, words string) {
	t.Helper()
	if said := process.Log(); !strings.Contains(said, words) {
		t.Errorf("%v said %q, without %q", process.Args, said, words)
	}
}

func TestSharesMakeOneInstantThoughOneIsKilled(t *testing.T) {
	t.Parallel()
	const partitions = 15
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions})
	c, l := sample.Connect(t, cluster), startLedger(t, cluster)
	stopTrades := startTrades(t, c)
	least := map[string][]int64{}
	// The killed share misses the first cut. It can still reach that one, unless it has to copy a partition again.
	for _, damaged := range [][]int{nil, {1, 4, 7}} {
		dir := filepath.Join(t.TempDir(), "backup")
		killed := launch(cluster, "backup", dir, "--share", "2/3")
		awaitFile(t, filepath.Join(dir, "shares", "2-ready-1"))
		wantRefusal(t, cluster, "another run is writing there", "backup", dir, "--share", "2/3")
		wantRefusal(t, cluster, "another number of shares", "backup", dir, "--share", "1/2")
		wantRefusal(t, cluster, "another number of shares", "backup", dir)
		killed.Kill()
		for _, p := range damaged {
			if err := os.Truncate(filepath.Join(dir, fmt.Sprintf("partition-%05d.zst", p)), 9); err != nil {
				t.Fatal(err)
			}
		}

		least[dir] = l.acknowledged()
		first, third := inBackground(cluster, "backup", dir, "--share", "1/3"), inBackground(cluster, "backup", dir, "--share", "3/3")
		awaitFile(t, filepath.Join(dir, "shares", "3-vote-1"))
		wantRefusal(t, cluster, "is a partial backup", "restore", dir, "--check")
		l.awaitRound(t)
		killed.Launch()
		if err := errors.Join(first(), third()); err != nil {
			t.Fatal(err)
		}
		awaitOutput(t, killed, fmt.Sprint(5-len(damaged), " of 5 partitions are copied"))
		if files, err := os.ReadDir(dir); err != nil || len(files) != partitions+1 {
			t.Errorf("the folder holds %v: %v", files, err)
		}
		wantRefusal(t, cluster, "needs a new or empty folder", "backup", dir, "--share", "2/3")
	}
	l.stop()
	stopTrades()
	for dir, arrivals := range least {
		checkInstant(t, cluster, dir, arrivals)
		checkWallets(t, c, "")
	}
	wantRefusal(t, cluster, "only 15 partitions", "backup", t.TempDir(), "--share", "1/16")
}

func TestShareGivesUpOnOneThatDoesNotRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 3})
	dir := t.TempDir()
	first := inBackground(cluster, "backup", dir, "--share", "1/3")
	wantRefusal(t, cluster, "share 3/3 has not run", "backup", dir, "--share", "2/3", "--resume-within", "15s")
	second := inBackground(cluster, "backup", dir, "--share", "2/3")
	cluster.MustRun("backup", dir, "--share", "3/3")
	if err := errors.Join(first(), second()); err != nil {
		t.Fatal(err)
	}
	cluster.MustRun("restore", dir, "--check")
}

func TestFinishingAnOldBackupDoesNotPassForANewOne(t *testing.T) {
	t.Parallel()
	const resumeWithin = 15 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2})
	dir := t.TempDir()
	second := launch(cluster, "backup", dir, "--share", "2/2")
	awaitFile(t, filepath.Join(dir, "shares", "2-ready-1"))
	second.Kill()
	first := launch(cluster, "backup", dir, "--share", "1/2")
	awaitFile(t, filepath.Join(dir, "shares", "1-vote-1"))
	first.Kill()
	time.Sleep(resumeWithin)

	cluster.MustRun("backup", dir, "--share", "2/2")
	wantRefusal(t, cluster, "lacks the writes since", "backup", dir, "--share", "1/2", "--resume-within", resumeWithin.String())
	cluster.MustRun("restore", dir, "--check")
}

func TestNodesKeepTheLogThatAKilledBackupLacks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 2, Env: []string{"TALLOW_COPY_RATE=1MiB", "TALLOW_KEEP_LOG=1MiB"}})
	c, dir, p := sample.Connect(t, cluster), t.TempDir(), cluster.Locate("churn").Partition
	killed := launch(cluster, "backup", dir, "--share", fmt.Sprint(p+1, "/2"))
	awaitFile(t, filepath.Join(dir, "shares", fmt.Sprint(p+1, "-ready-1")))
	testcluster.Eventually(t, func() error {
		sample.Do(t, c, "INCR", "churn")
		_, err := os.Stat(filepath.Join(dir, fmt.Sprint("scratch-", p+1), fmt.Sprintf("entries-%05d.zst", p)))
		return err
	})
	killed.Kill()
	last := strings.Repeat("x", 64<<10) // which takes no room in a spool
	for range 256 {
		sample.Do(t, c, "SET", "churn", last)
	}
	time.Sleep(replica.TapLease + 3*time.Second) // by which a shorter lease has run out, and the log has been trimmed

	killed.Launch()
	other := inBackground(cluster, "backup", dir, "--share", fmt.Sprint(2-p, "/2"))
	awaitOutput(t, killed, "1 of 1 partitions are copied")
	if err := errors.Join(other(), c.FlushAll(t.Context())); err != nil || strings.Contains(killed.Log(), "again") {
		t.Fatalf("it said %q: %v", killed.Log(), err)
	}
	cluster.MustRun("restore", dir)
	sample.Check(t, c, []sample.Key{{Name: "churn", Type: "string", Items: []string{last}}})
}

func TestBackupToS3GoesOnAfterItsInstant(t *testing.T) {
	t.Parallel()
	s3 := testcluster.StartS3(t)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 32, Env: s3.Env})
	c, l := sample.Connect(t, cluster), startLedger(t, cluster)
	stopTrades := startTrades(t, c)

	// The fourth upload is refused, as if the run had lost its rights.
	var uploads atomic.Int32
	var uploaded sync.Map
	proxy := proxyTo(t, s3, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || path.Ext(r.URL.Path) != ".zst" {
			return false
		}
		if uploads.Add(1) == 4 {
			w.WriteHeader(http.StatusForbidden)
			return true
		}
		if _, again := uploaded.LoadOrStore(r.URL.Path, true); again {
			t.Errorf("%s is sent again", r.URL.Path)
		}
		return false
	}, nil)
	const monday = "s3://backups/monday"
	run := func(work, words string) *testcluster.Process {
		t.Helper()
		backup := cluster.NewProcess("backup-" + rand.Text())
		backup.Args = []string{"backup", monday, "--parallel", "1", "--work-dir", work, "--controllers", cluster.ControllerList()}
		backup.Env, backup.MayExit = slices.Concat(s3.Env, []string{proxy}), true
		backup.Launch()
		awaitOutput(t, backup, words)
		return backup
	}

	// What was replayed for a backup that has been deleted must not get into the next.
	work := t.TempDir()
	run(work, "run the command again")
	for object := range s3.Client.ListObjectsIter(t.Context(), s3.Bucket, minio.ListObjectsOptions{Recursive: true}) {
		if err := s3.Client.RemoveObject(t.Context(), s3.Bucket, object.Key, minio.RemoveObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}
	uploads.Store(0)
	uploaded.Clear()
	l.awaitRound(t)

	least := l.acknowledged()
	wantLog(t, run(work, "run the command again"), "0 of those are replayed")
	l.stop()
	stopTrades()
	wantRefusal(t, cluster, "is a partial backup", "restore", monday, "--check")
	run(t.TempDir(), "--work-dir of another run")
	wantLog(t, run(work, "backed up"), "32 of 32 partitions are copied, and 4 of those are replayed")
	if left, err := os.ReadDir(work); len(left) > 0 || err != nil {
		t.Errorf("the work folder holds %v: %v", left, err)
	}
	checkInstant(t, cluster, monday, least)
	checkWallets(t, c, "")
}
