package release

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
)

// The cluster may yet go back, so the last release must read what this one's tools write meanwhile, whichever nodes they ask.
func TestLastReleaseRestoresWhatWasSavedDuringAnUpgrade(t *testing.T) {
	eachRollingRelease(t, saveDuringAnUpgrade)
}

func saveDuringAnUpgrade(t *testing.T, from release) {
	current := testcluster.Binary(t)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Binary: from.program(t)})
	c, keys := sample.Connect(t, cluster), sample.Keys(1, "", 6, 300)
	sample.Write(t, c, keys)
	restartAs(cluster, current, cluster.Nodes[0])
	cluster.MustRun("move", "--partition", "0", "--to", cluster.Nodes[0].Name)
	// An archive would store the names of open pops, which release 0.4 does not know.
	if cut, err := askAsTool(t.Context(), cluster.Nodes[0], clustermap.NewestLevel, transfer.VerbEnds, transfer.VerbRelease); err != nil || cut.Outcome != transfer.Done || (cut.Number == transfer.NamesPops) != (from.level >= clustermap.Level6) {
		t.Errorf("at level %d a cut is %+v (%v)", from.level, cut, err)
	}

	backup, archive := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "archive")
	for _, arguments := range [][]string{{"backup", backup}, {"archive", archive, "--once"}} {
		command := exec.CommandContext(t.Context(), current, append(arguments, "--controllers", cluster.ControllerList())...)
		command.Env = testcluster.Environ()
		if said, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s said %q: %v", arguments[0], said, err)
		}
	}
	for _, source := range []string{backup, archive} {
		check(t, c.FlushAll(t.Context()))
		cluster.MustRun("restore", source) // with the controllers' program, which is the old one
		sample.Check(t, c, keys)
	}
}

func TestArchiveTakesItsFormatAsTheLevelRises(t *testing.T) {
	t.Parallel()
	old, current := lastRelease.program(t), testcluster.Binary(t)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: 1, Binary: old})
	archive, archiver := filepath.Join(t.TempDir(), "archive"), cluster.NewProcess("archiver")
	archiver.Binary, archiver.Args = current, []string{"archive", archive, "--controllers", cluster.ControllerList()}
	archiver.Launch()
	checkWithOld := func() (string, error) {
		said, err := exec.CommandContext(t.Context(), old, "restore", "--check", archive).CombinedOutput()
		return string(said), err
	}
	testcluster.Eventually(t, func() error { _, err := checkWithOld(); return err })
	restartAs(cluster, current, members(cluster)...)
	testcluster.Eventually(t, func() error {
		if said, _ := checkWithOld(); !strings.Contains(said, "has format 3, from a newer Tallow") {
			return fmt.Errorf("the last release said %q", said)
		}
		return nil
	})
}
