package release

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

func TestBackupDuringAnUpgradeSaysThatItIsNotOfOneInstant(t *testing.T) {
	t.Parallel()
	old, current := release02.program(t), testcluster.Binary(t)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 6, Binary: old})
	c, keys := sample.Connect(t, cluster), sample.Keys(1, "", 6, 300)
	sample.Write(t, c, keys)
	expectWarning := func(want bool, arguments ...string) {
		t.Helper()
		command := exec.CommandContext(t.Context(), current, append(arguments, "--controllers", cluster.ControllerList())...)
		command.Env = testcluster.Environ()
		if said, err := command.Output(); err != nil || strings.Contains(string(said), "WARNING its partitions are of different instants") != want {
			t.Errorf("%s said %q: %v", arguments[0], said, err)
		}
	}

	restartAs(cluster, current, cluster.Nodes[0])
	during := filepath.Join(t.TempDir(), "during")
	expectWarning(true, "backup", during)
	check(t, c.FlushAll(t.Context()))
	cluster.MustRun("restore", during) // by the old release, as after going back
	sample.Check(t, c, keys)

	restartAs(cluster, current, members(cluster)...)
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	expectWarning(false, "backup", filepath.Join(t.TempDir(), "after"))
	expectWarning(true, "restore", "--check", during)
}
