package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// awaitProblem waits until the status has one with some text.
func (r *region) awaitProblem(text string) {
	r.t.Helper()
	r.awaitStatus(text, func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

// awaitReply waits until a process's reply to a command has some text.
func (r *region) awaitReply(at *process, text string, command ...string) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		if reply, err := ask(at, testcluster.Patience, command...); err != nil || !strings.Contains(reply.String(), text) {
			return fmt.Errorf("%s answers %q with %s (%v)", at.Name, command, reply, err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
}

// insist runs a command again until it succeeds, as the manual allows. A slow machine can cost it an election or a wait.
func (r *region) insist(arguments ...string) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		_, err := r.Run(arguments...)
		return err
	})
}

// insistOnError runs a command again until it is refused for some reason. It must never succeed.
func (r *region) insistOnError(reason string, arguments ...string) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		output, err := r.Run(arguments...)
		if err == nil {
			r.t.Fatalf("%q printed %q; want an error with %q", arguments, output, reason)
		} else if strings.Contains(err.Error()+string(output), reason) {
			return nil
		}
		return err
	})
}

// changeUsers repeats a subcommand of ACL that ends in doubt, since it takes no request ID.
func (r *region) changeUsers(arguments ...any) {
	r.t.Helper()
	testcluster.Eventually(r.t, func() error {
		_, err := r.client.Do(r.t.Context(), append([]any{"ACL"}, arguments...)...)
		return err
	})
}

func (r *region) awaitRole(role clustermap.Role) {
	r.t.Helper()
	r.awaitMap(func(m *clustermap.Map) bool { return m.Standby.Role == role })
}

func TestAPromotionWhileTheSourcesControllersAreDown(t *testing.T) {
	east, west := startRegions(t, 3, 3)
	east.changeUsers("SETUSER", "leaver", "on", ">leaked", "~*", "+@all")
	east.awaitReply(east.Nodes[0], "OK", "AUTH", "leaver", "leaked")
	west.insist("standby", "follow", east.Controllers[0].Addr)
	if known := west.awaitMap((*clustermap.Map).Created).Standby.Seeds; len(known) != len(east.Controllers) {
		t.Errorf("the standby knows only the controllers %v", known)
	}
	each(west.Controllers, (*process).Kill)
	east.changeUsers("DELUSER", "leaver")
	east.expect("+OK", "SET", "gold", "1")
	front := append(slices.Clone(east.Nodes), east.AddGateway())
	news, err := east.client.Subscribe(t.Context(), client.Channel("news"))
	if err != nil {
		t.Fatal(err)
	}
	each(east.Controllers, (*process).Kill)
	each(west.Controllers, (*process).Start)
	west.awaitInstant()
	west.insist("standby", "promote", "--accept-data-loss")
	west.expect(":2", "INCR", "gold")
	west.awaitReply(west.Nodes[0], "WRONGPASS", "AUTH", "leaver", "leaked")

	// The old source's nodes stop without their controllers, and serve again once those have heard and been told to go on.
	each(east.Nodes, func(node *process) { east.awaitRefusal(node, "CLUSTERDOWN", "GET", "gold") })
	east.expectRefusal("has been replaced")
	east.expectProbes(front, "slave", "fail")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	if _, err := news.Receive(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("a subscriber at the old source is left waiting: %v", err)
	}
	each(east.Controllers, (*process).Start)
	west.awaitMap(func(m *clustermap.Map) bool { return len(m.Standby.Untold) == 0 })
	east.insist("standby", "forget")
	east.expect(":2", "INCR", "gold")
	east.expectProbes(front, "master", "ok")
}

// expectProbes waits until the nodes and gateways give a balancer's checks those answers.
func (r *region) expectProbes(front []*process, role, state string) {
	r.t.Helper()
	for _, at := range front {
		r.awaitReply(at, role, "ROLE")
		r.awaitReply(at, "role:"+role, "INFO", "replication")
	}
	r.awaitReply(r.Nodes[0], "cluster_state:"+state, "CLUSTER", "INFO")
}

func each(processes []*process, do func(*process)) {
	for _, p := range processes {
		do(p)
	}
}

func TestARegionThatWasRecoveredFromOneDiskFollowsAndTakesOver(t *testing.T) {
	east, west := startRegions(t, 3, 3)
	east.expect("+OK", "SET", "gold", "1")
	west.insist("standby", "follow", east.ControllerList())
	east.KillAll()
	each(east.Nodes[1:], (*process).Wipe)
	west.insist("standby", "promote", "--accept-data-loss")
	west.expect(":2", "INCR", "gold")

	east.StartAll()
	east.awaitRole(clustermap.Replaced)
	east.insistOnError("has been replaced", "backup", filepath.Join(t.TempDir(), "stale"))
	east.insist("recover", "--accept-data-loss", "--stopped", east.Nodes[1].Name+","+east.Nodes[2].Name)
	east.insist("standby", "follow", west.ControllerList(), "--accept-data-loss")

	// It then loses two disks again as a standby, with its controllers down.
	east.KillAll()
	each(east.Nodes[1:], (*process).Wipe)
	east.StartAll()
	east.awaitInstant()
	east.insist("standby", "promote")
	east.expect(":3", "INCR", "gold")
}

func TestAFailbackThatIsCalledOffKeepsTheOldSourcesData(t *testing.T) {
	east, west := startRegions(t, 3, 3)
	east.expect("+OK", "SET", "gold", "1")
	west.insist("standby", "follow", east.ControllerList())
	east.KillAll()
	west.insist("standby", "promote", "--accept-data-loss")
	successor := west.awaitMap((*clustermap.Map).Created)
	west.KillAll()
	east.StartAll()
	east.awaitWhole()
	east.order(failover.StandbyOrder{Follow: &failover.Follow{Source: failover.SourceMapOf(successor), Seeds: successor.Controllers, AcceptsLoss: true}})
	east.insistOnError("nothing has changed", "standby", "forget")
	east.insist("standby", "forget", "--accept-data-loss")
	east.expect(":2", "INCR", "gold")
	east.awaitWhole()
}

func TestAReplacedSourceGivesItsArchiveNoInstant(t *testing.T) {
	east, west := startRegions(t, 3, 3)
	archiver := east.NewProcess("archiver")
	archiver.Args = []string{"archive", filepath.Join(t.TempDir(), "east"), "--controllers", east.ControllerList()}
	archiver.Launch()
	east.awaitLog(archiver, "ready")
	east.awaitStatus("archived", func(s *admin.Status) bool { return len(s.Archives) > 0 })
	west.insist("standby", "follow", east.ControllerList())
	west.awaitMap(func(m *clustermap.Map) bool { return m.Standby.Instant.Archived })
	west.order(failover.StandbyOrder{Promote: &failover.Promote{Began: west.awaitMap((*clustermap.Map).Created).Standby.Began}})
	east.awaitLog(archiver, "another cluster takes the writes")
	west.awaitProblem("start `tallow archive` here")

	archiver.Kill()
	archiver.Args = []string{"archive", filepath.Join(t.TempDir(), "west"), "--controllers", west.ControllerList()}
	archiver.Launch()
	west.awaitWhole()
}

func TestOpenBugAnArchiveOffersInstantsThatWereGivenUp(t *testing.T) {
	east, west := startRegions(t, 3, 3)
	west.insist("standby", "follow", east.ControllerList())
	east.KillAll()
	west.insist("standby", "promote", "--accept-data-loss")
	west.KillAll()

	east.StartAll()
	east.awaitWhole()
	east.expect("+OK", "SET", "lost", "1")
	folder, archiver := filepath.Join(t.TempDir(), "east"), east.NewProcess("archiver")
	archiver.Args = []string{"archive", folder, "--controllers", east.ControllerList()}
	archiver.Launch()
	east.awaitLog(archiver, "ready")
	west.StartAll()
	east.awaitLog(archiver, "another cluster takes the writes")
	archiver.Kill()

	var symptom error
	switch output, err := east.Run("restore", folder, "--check"); {
	case strings.Contains(fmt.Sprintf("%s %v", output, err), "replaced"):
	case err != nil:
		t.Fatal(err)
	default:
		symptom = fmt.Errorf("all its instants are from after the promotion, and the check says only %q", output)
	}
	knownbug.Expect(t, "replaced-source-is-archived", symptom)
}

func TestAStandbyWhoseClocksAreAheadAgesNoKey(t *testing.T) {
	t.Parallel()
	start := func() *region {
		return &region{rig: startClockRig(t, testcluster.Options{Env: []string{"TALLOW_CLUSTER_SECRET=" + regionSecret}})}
	}
	east, west := start(), start()
	east.expect("+OK", "SET", "session", "x", "EX", 7*24*3600)
	west.insist("standby", "follow", east.ControllerList())
	west.setClocks(10 * 24 * time.Hour)
	west.await("its time has jumped", func() bool {
		_, _ = west.Run("clock", "accept") // which does nothing until the nodes have reported their clocks
		now, _ := ask(west.Nodes[0], testcluster.Patience, "TALLOW", "TIME")
		return time.Until(time.UnixMilli(now.Int)) > 24*time.Hour
	})
	west.awaitProblem("ahead of its source's")
	west.insistOnError("ahead of its source's", "standby", "promote")
	east.expect(":1", "EXISTS", "session")
	east.KillAll()
	west.insist("standby", "promote", "--accept-data-loss")
	west.expect(":1", "EXISTS", "session")
}

func TestScriptsAndProbesFollowASwitch(t *testing.T) {
	const digest = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
	east, west := startRegions(t, 3, 3)
	front := append(slices.Clone(east.Nodes), east.AddGateway())
	each(front, func(at *process) { east.awaitReply(at, digest, "SCRIPT", "LOAD", "return 1") })
	west.insist("standby", "follow", east.ControllerList())
	west.insist("standby", "promote")
	west.awaitReply(west.Nodes[0], "OK", "SCRIPT", "FLUSH")
	east.expectProbes(front, "slave", "fail")
	east.insist("standby", "promote")
	east.expectProbes(front, "master", "ok")
	east.awaitReply(east.Primary("gold"), "NOSCRIPT", "EVALSHA", digest, "1", "gold")
	east.awaitReply(front[len(front)-1], "NOSCRIPT", "EVALSHA", digest, "1", "gold")
}
