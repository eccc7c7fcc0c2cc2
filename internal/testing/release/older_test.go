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
	"lanternfall.example/tallow/internal/testing/testcluster/sample"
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
	programs, backup := []string{release02.program(t), release03.program(t), release04.program(t), lastRelease.program(t)}, filepath.Join(t.TempDir(), "backup")
	cluster.MustRun("backup", backup)
	cluster.MustRun("archive", backup+"-archive", "--once")
	for _, old := range programs[1:] { // release 0.2 has no archives
		expectRefusal(t, "from a newer Tallow", old, nil, "restore", "--check", backup+"-archive")
	}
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
		env := slices.DeleteFunc(slices.Clone(p.Env), func(setting string) bool { return strings.HasPrefix(setting, "TALLOW_MARKS_") }) // release 0.2 has none
		for _, old := range programs {
			expectRefusal(t, "has format 4", old, env, p.Args...)
		}
		if !maps.Equal(before, fingerprint(t, p.Dir)) {
			t.Errorf("the folder of %s was changed", p.Name)
		}
		p.Start()
	}
}

// expectOlderLinkRefused asks as a tool does that got its map before the level rose.
func expectOlderLinkRefused(ctx context.Context, node *testcluster.Process) error {
	reply, err := askAsTool(ctx, node, lastRelease.level, transfer.VerbBase)
	if reply.Outcome != transfer.Refused || !strings.Contains(reply.Reason, "older release") {
		return fmt.Errorf("%s replied %+v (%w)", node.Name, reply, err)
	}
	return nil
}

// askAsTool makes requests on one link, as a tool that supports some level, and returns the last reply.
func askAsTool(ctx context.Context, node *testcluster.Process, level clustermap.Level, verbs ...transfer.Verb) (reply transfer.Reply, err error) {
	link, err := peer.Dial(ctx, node.PeerAddr, peer.Credentials{}, peer.Hello{Purpose: transfer.Purpose, Level: level})
	if err != nil {
		return reply, err
	}
	defer link.Close()
	for _, verb := range verbs {
		if err := link.WriteFrame(transfer.Request{Verb: verb}.Encode()); err != nil {
			return reply, err
		}
		frame, err := link.ReadFrame()
		if err != nil {
			return reply, err
		}
		if reply, err = transfer.DecodeReply(frame); err != nil {
			return reply, err
		}
	}
	return reply, nil
}

const upgradePath = "stop every controller and node"

// An operator tries to roll from release 0.3, and sees why that fails at each step. Nothing is lost, and a full stop then works.
func TestUpgradeFromAnOlderReleaseNeedsAFullStop(t *testing.T) {
	t.Parallel()
	old, current := release03.program(t), testcluster.Binary(t)
	cluster := testcluster.Start(t, testcluster.Options{Partitions: partitions, Binary: old, Gateway: true})
	c, keys := sample.Connect(t, cluster), sample.Keys(1, "", 6, 300)
	sample.Write(t, c, keys)
	controllers, first, last := []string{"TALLOW_CONTROLLERS=" + cluster.ControllerList()}, cluster.Nodes[0], cluster.Nodes[2]
	awaitRefusalIn := func(p *testcluster.Process, words string) {
		t.Helper()
		testcluster.Eventually(t, func() error {
			if !strings.Contains(p.Log(), words) {
				return fmt.Errorf("%s has not logged %q", p.Name, words)
			}
			return nil
		})
	}
	swap := func(binary string, processes ...*testcluster.Process) {
		for _, p := range processes {
			p.Stop()
			p.Binary = binary
			p.Start()
		}
	}

	// New nodes and tools refuse the old controllers.
	expectRefusal(t, upgradePath, current, controllers, "backup", filepath.Join(t.TempDir(), "backup"))
	first.Stop()
	expectRefusal(t, upgradePath, current, first.Env, first.Args...)
	first.Start()
	cluster.WaitHealthy()

	// New controllers refuse everything old. While no new node has started, they can go back.
	swap(current, cluster.Controllers[1])
	awaitRefusalIn(cluster.Controllers[1], upgradePath)
	swap(current, cluster.Controllers[0], cluster.Controllers[2])
	awaitRefusalIn(first, upgradePath)
	expectRefusal(t, upgradePath, old, controllers, "status")
	sample.Check(t, c, keys)
	swap(old, cluster.Controllers...)
	cluster.WaitHealthy()
	check(t, expectLevel(cluster, release03.level))

	// A node that is started again with the old release is refused.
	for _, p := range members(cluster) {
		p.Stop()
		p.Binary = current
	}
	for _, p := range members(cluster) {
		if p != last {
			p.Launch()
		}
	}
	expectRefusal(t, upgradePath, old, last.Env, last.Args...)
	last.Start()
	cluster.WaitHealthy()
	testcluster.Eventually(t, func() error { return expectLevel(cluster, clustermap.NewestLevel) })
	sample.Check(t, c, keys)
	expectNothingSetAside(t, cluster)
	awaitRefusalIn(cluster.Gateway, "this gateway is from a release before 0.4")
}
