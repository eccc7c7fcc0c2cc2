package backup_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestRestoreGoesOnFromWhatOtherRunsHaveFilled(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 6})
	c, keys := sample.Connect(t, cluster), sample.Keys(1, "", 12, 300)
	sample.Write(t, c, keys[:len(keys)/2])
	older := takeBackup(t, cluster)
	sample.Write(t, c, keys[len(keys)/2:])
	newer := filepath.Join(t.TempDir(), "archive")
	cluster.MustRun("archive", newer, "--once")
	flush := func() {
		if err := c.FlushAll(t.Context()); err != nil {
			t.Fatal(err)
		}
	}

	// What came from another source does not count.
	flush()
	cluster.MustRun("restore", older, "--share", "1/2")
	if said := string(cluster.MustRun("restore", newer, "--share", "2/2")); !strings.Contains(said, "3 more partitions") {
		t.Errorf("the share said %q", said)
	}
	wantRefusal(t, cluster, "a restore has not finished", "status")
	rest := launch(cluster, "restore", newer)
	awaitOutput(t, rest, "3 of 6 partitions are left")
	sample.Check(t, c, keys)

	flush()
	var waits []func() error
	for share := range 3 {
		waits = append(waits, inBackground(cluster, "restore", newer, "--share", fmt.Sprint(share+1, "/3")))
	}
	if err := errors.Join(waits[0](), waits[1](), waits[2]()); err != nil {
		t.Fatal(err)
	}
	sample.Check(t, c, keys)
	wantRefusal(t, cluster, "not a share", "restore", newer, "--share", "0/3")
}
