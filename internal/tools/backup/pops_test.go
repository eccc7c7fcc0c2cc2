package backup_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// popAsGateway has a command reply provisionally, and leaves its verdict to the caller.
func popAsGateway(t *testing.T, cluster *testcluster.Cluster, want, word, key string, rest ...string) (conclude func(delivered bool)) {
	t.Helper()
	name := requestid.MarkProvisional(requestid.NewGenerator().Append(nil, requestid.Dating{Time: time.Now().UnixMilli()}))
	if got := askNode(t, cluster.Primary(key), append([]string{"ONCE", string(name), word, key}, rest...)...); got != want {
		t.Fatalf("%s got %s", word, got)
	}
	return func(delivered bool) {
		verdict := twophase.FinishOfPop(name, clustermap.SlotOf(key), delivered)
		askNode(t, cluster.Primary(key), twophase.Command, key, string(verdict.AppendPayload(nil, nil)))
	}
}

func TestPopUnderWayAtACutCountsOnlyIfItIsConfirmed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{testcluster.SteadyPrimaries}})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "RPUSH", "jobs:delivered", "first", "second")
	sample.Do(t, c, "RPUSH", "jobs:withdrawn", "first", "second")
	_, archive := startArchive(t, cluster)
	concludeOne := popAsGateway(t, cluster, `"first"`, "LPOP", "jobs:delivered")
	concludeOther := popAsGateway(t, cluster, `"first"`, "LPOP", "jobs:withdrawn")
	dir := filepath.Join(t.TempDir(), "backup")
	backup := launch(cluster, "backup", dir)
	underWay := awaitCut(t, cluster)
	awaitLog(t, backup, "to confirm a pop")
	concludeOne(true)
	concludeOther(false)
	awaitOutput(t, backup, "backed up")
	awaitCut(t, cluster)
	for prefix, source := range map[string][]string{"backup:": {dir}, "archive:": {archive, "--until", underWay}} {
		cluster.MustRun(append([]string{"restore", "--match", "jobs:*", "--prefix", prefix, "--yes"}, source...)...)
		for key, want := range map[string]int64{"jobs:delivered": 1, "jobs:withdrawn": 2} {
			if got := integer(t, c, "LLEN", prefix+key); got != want {
				t.Errorf("%s has %d jobs, want %d", prefix+key, got, want)
			}
		}
	}
}

func TestArchiveThatEndsBeforeAVerdictHasTheAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{testcluster.SteadyPrimaries}})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "SET", "round", "1")
	archiver, archive := startArchive(t, cluster)
	popAsGateway(t, cluster, `"1"`, "GETSET", "round", "2")
	awaitCut(t, cluster)
	archiver.Kill()
	cluster.MustRun("restore", archive, "--match", "round", "--prefix", "old:", "--yes")
	if got := integer(t, c, "INCRBY", "old:round", 0); got != 2 {
		t.Errorf("the archive has round %d", got)
	}
}

// The primary withdraws that pop only after seconds, and the archive ends at its first instant.
func TestArchiveThatEndsBeforeASilentGatewaysPopIsWithdrawnHasTheJob(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{testcluster.SteadyPrimaries}})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "RPUSH", "jobs:delivered", "first", "second")
	sample.Do(t, c, "RPUSH", "jobs:withdrawn", "first", "second")
	sample.PopAsSilentGateway(t, cluster.Primary("jobs:withdrawn"), "jobs:withdrawn")
	popAsGateway(t, cluster, `"first"`, "LPOP", "jobs:delivered")
	archive := filepath.Join(t.TempDir(), "archive")
	cluster.MustRun("archive", archive, "--once")
	cluster.MustRun("restore", archive, "--match", "jobs:*", "--prefix", "old:", "--yes")
	for key, want := range map[string]int64{"old:jobs:delivered": 1, "old:jobs:withdrawn": 2} {
		if got := integer(t, c, "LLEN", key); got != want {
			t.Errorf("%s has %d jobs, want %d", key, got, want)
		}
	}
}

// The gateway has the reply, and stalls. The nodes have seen the same as if it had delivered the job.
func TestLimitArchiveThatEndsBeforeAWithdrawalLacksTheJob(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Env: []string{testcluster.SteadyPrimaries}})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "RPUSH", "jobs", "first", "second")
	archiver, archive := startArchive(t, cluster)
	conclude := popAsGateway(t, cluster, `"first"`, "LPOP", "jobs")
	awaitCut(t, cluster)
	archiver.Kill()
	conclude(false)
	cluster.MustRun("restore", archive, "--match", "jobs", "--prefix", "old:", "--yes")
	var symptom error
	if restored, kept := integer(t, c, "LLEN", "old:jobs"), integer(t, c, "LLEN", "jobs"); restored != kept {
		symptom = fmt.Errorf("the archive has %d jobs, and the cluster has always had %d", restored, kept)
	}
	knownbug.ExpectLimit(t, symptom)
}
