package release

import (
	"context"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/peer"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func expectRefusal(t *testing.T, words, binary string, env []string, arguments ...string) {
	t.Helper()
	patience, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	command := exec.CommandContext(patience, binary, arguments...)
	command.Env = slices.Concat(testcluster.Environ(), env)
	if output, err := command.CombinedOutput(); err == nil || patience.Err() != nil || !strings.Contains(string(output), words) {
		t.Errorf("%v was not refused with %q (%v):\n%s", arguments, words, err, output)
	}
}

func TestOlderReleasesAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions})
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	for _, node := range cluster.Nodes {
		testcluster.Eventually(t, func() error { return expectOlderLinkRefused(t.Context(), node) })
	}
	programs, backup := []string{release02.program(t), release03.program(t)}, filepath.Join(t.TempDir(), "backup")
	cluster.MustRun("backup", backup)
	cluster.MustRun("archive", backup+"-archive", "--once")
	expectRefusal(t, "from a newer Tallow", programs[1], nil, "restore", "--check", backup+"-archive")
	for _, old := range programs {
		expectRefusal(t, "from a newer Tallow", old, nil, "restore", "--check", backup)
		for _, arguments := range [][]string{
			{"status"}, {"init", "--nodes", "3"}, {"drain", "n1"}, {"rebalance"}, {"recover", "--accept-data-loss"}, {"backup", backup + "2"}, {"restore", "--abandon"},
		} {
			expectRefusal(t, "this command is from an older release", old, []string{"TALLOW_CONTROLLERS=" + cluster.ControllerList()}, arguments...)
		}
	}

	for _, p := range []*testcluster.Process{cluster.Nodes[0], cluster.Controllers[0]} {
		restartAs(cluster, p.Binary, p) // so that a controller has surely stored the level
		p.Kill()
		before := fingerprint(t, p.Dir)
		for _, old := range programs {
			expectRefusal(t, "has format 3", old, p.Env, p.Args...)
		}
		if !maps.Equal(before, fingerprint(t, p.Dir)) {
			t.Errorf("the folder of %s was changed", p.Name)
		}
		p.Start()
	}
}

// expectOlderLinkRefused asks as a tool does that got its map before the level rose.
func expectOlderLinkRefused(ctx context.Context, node *testcluster.Process) error {
	link, err := peer.Dial(ctx, node.PeerAddr, peer.Credentials{}, peer.Hello{Purpose: transfer.Purpose, Level: clustermap.Level4})
	if err != nil {
		return err
	}
	defer link.Close()
	if err := link.WriteFrame(transfer.Request{Verb: transfer.VerbBase}.Encode()); err != nil {
		return err
	}
	frame, err := link.ReadFrame()
	if err != nil {
		return err
	}
	if reply, err := transfer.DecodeReply(frame); reply.Outcome != transfer.Refused || !strings.Contains(reply.Reason, "older release") {
		return fmt.Errorf("%s replied %+v (%w)", node.Name, reply, err)
	}
	return nil
}
