package backup_test

import (
	"path/filepath"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestPopUnderWayAtACutCountsOnlyIfItIsConfirmed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1})
	c := sample.Connect(t, cluster)
	sample.Do(t, c, "RPUSH", "jobs", "first", "second")
	_, archive := startArchive(t, cluster)
	// This is what a gateway sends, which then gives no verdict.
	name := requestid.MarkProvisional(requestid.NewGenerator().Append(nil, requestid.Dating{Time: time.Now().UnixMilli()}))
	if got := askNode(t, cluster.Primary("jobs"), "ONCE", string(name), "LPOP", "jobs"); got != `"first"` {
		t.Fatalf("the pop got %s", got)
	}
	dir := filepath.Join(t.TempDir(), "backup")
	cluster.MustRun("backup", dir)
	underWay := awaitCut(t, cluster)
	if left := integer(t, c, "LLEN", "jobs"); left != 1 { // which has the primary confirm the pop
		t.Fatalf("%d jobs are left", left)
	}
	awaitCut(t, cluster)
	for want, source := range map[int64][]string{2: {dir}, 1: {archive, "--until", underWay}} {
		sample.Do(t, c, "DEL", "old:jobs")
		cluster.MustRun(append([]string{"restore", "--match", "jobs", "--prefix", "old:", "--yes"}, source...)...)
		if got := integer(t, c, "LLEN", "old:jobs"); got != want {
			t.Errorf("%v has %d jobs, want %d", source, got, want)
		}
	}
}
