package faults

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// copyFolder gives another process a copy of a running one's folder.
func copyFolder(t *testing.T, from, to *process) {
	t.Helper()
	from.Pause()
	defer from.Resume()
	testcluster.Eventually(t, func() error {
		return errors.Join(os.RemoveAll(to.Dir), os.CopyFS(to.Dir, os.DirFS(from.Dir)))
	})
}

func TestCopyOfAClusterSendsNoClientToTheOriginal(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{Nodes: 4, Partitions: 8, Binary: faultyBinary(t)}
	live, drill := startRig(t, options), &rig{t: t, Cluster: testcluster.New(t, options)}
	live.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	copies := slices.Concat(drill.Nodes, drill.Controllers) // the controllers last, so that no node knows more
	for i, original := range slices.Concat(live.Nodes, live.Controllers) {
		copyFolder(t, original, copies[i])
	}
	first := drill.Nodes[0]
	startAll(append(slices.Clone(drill.Controllers), first)...)
	drill.awaitLog(first, "serving")

	commands := [][]string{{"CLUSTER", "SLOTS"}, {"CLUSTER", "SHARDS"}, {"CLUSTER", "NODES"}, {"TALLOW", "ROUTES", "0"}}
	for i := range 16 {
		commands = append(commands, []string{"GET", fmt.Sprint("key", i)})
	}
	replies := make([]resp.Value, len(commands))
	var askers sync.WaitGroup
	for i, command := range commands { // each apart, since a refusal also refuses what is sent behind it
		askers.Go(func() {
			var err error
			if replies[i], err = ask(first, testcluster.Patience, command...); err != nil {
				t.Error(err)
			}
		})
	}
	askers.Wait()
	for i, reply := range replies {
		if mentions(reply, publicHost) { // which only the live nodes have
			t.Errorf("the copy answers %q with %v", commands[i], reply)
		}
	}
}

func mentions(reply resp.Value, text string) bool {
	return strings.Contains(reply.Text(), text) || slices.ContainsFunc(reply.Elements, func(part resp.Value) bool { return mentions(part, text) })
}

func TestDrillWhereTheFoldersOnceWereLeavesTheOriginalWhole(t *testing.T) {
	t.Parallel()
	live := startRig(t, testcluster.Options{Partitions: 1})
	drill := &rig{t: t, Cluster: testcluster.New(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_CLUSTER_SECRET=only-for-this-drill"}})}
	live.client = live.newClient()
	live.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	originals, copies := slices.Concat(live.Controllers, live.Nodes), slices.Concat(drill.Controllers, drill.Nodes)
	move := func(from, to string) {
		live.KillAll()
		for _, p := range originals {
			live.must(os.Rename(p.Dir+from, p.Dir+to))
			p.Args = append(p.Args, "--dir", p.Dir+to)
		}
		live.StartAll()
		live.awaitWhole()
	}
	move("", ".spare")
	live.expect(":1", "INCR", board)
	move(".spare", "")
	live.expect(":2", "INCR", board)

	live.KillAll()
	for i, p := range originals {
		live.must(os.CopyFS(p.Dir+".spare", os.DirFS(p.Dir)))
		copies[i].Args = append(copies[i].Args, "--dir", p.Dir+".spare")
	}
	drill.StartAll()
	drill.awaitWhole()
	drill.client = drill.newClient()
	drill.expect(":12", "INCRBY", board, 10)
	drill.KillAll()

	live.StartAll()
	live.awaitWhole()
	live.expect(":3", "INCR", board)
}

func TestFoldersLeftWithFormerControllersAreOld(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{Partitions: 1}
	former, moved := startRig(t, options), &rig{t: t, Cluster: testcluster.New(t, options)}
	former.client = former.newClient()
	former.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	former.expect("+OK", "SET", board, "old")
	former.KillAll()
	copies := slices.Concat(moved.Controllers, moved.Nodes)
	for i, p := range slices.Concat(former.Controllers, former.Nodes) {
		former.must(os.CopyFS(p.Dir+".moved", os.DirFS(p.Dir)))
		copies[i].Args = append(copies[i].Args, "--dir", p.Dir+".moved")
	}
	moved.StartAll()
	moved.awaitWhole()
	moved.client = moved.newClient()
	moved.expect("+OK", "SET", board, "new")
	moved.KillAll()
	former.StartAll()
	former.awaitRecoveryAdvice()
	former.expectNoService(former.Nodes[0], "GET", board)

	// If it was only a drill, a recovery loses nothing, and leaves two clusters that are apart.
	former.MustRun("recover", "--accept-data-loss")
	former.awaitWhole()
	former.expect(`"old"`, "GET", board)
	moved.StartAll()
	moved.awaitWhole()
	moved.expect(`"new"`, "GET", board)
}

// runDrill leaves a stopped cluster, with a drill's copy beside each folder. Those have the longer logs, so their lengths show nothing.
func runDrill(t *testing.T) (live *rig) {
	live = startRig(t, testcluster.Options{Partitions: 1})
	drill := &rig{t: t, Cluster: testcluster.New(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_CLUSTER_SECRET=only-for-this-drill"}})}
	live.client = live.newClient()
	live.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	live.KillAll()
	originals, copies := slices.Concat(live.Controllers, live.Nodes), slices.Concat(drill.Controllers, drill.Nodes)
	for i, p := range originals {
		live.must(os.CopyFS(p.Dir+".drill", os.DirFS(p.Dir)))
		copies[i].Args = append(copies[i].Args, "--dir", p.Dir+".drill")
	}
	live.StartAll()
	live.awaitWhole()
	live.expect("+OK", "SET", board, "live")
	live.KillAll()

	for range 3 { // so that its controllers' logs grow too
		drill.StartAll()
		drill.awaitWhole()
		drill.client = drill.newClient()
		for range 20 {
			drill.expect("+OK", "SET", board, strings.Repeat("drill", 1000))
		}
		drill.KillAll()
	}
	return live
}

func (r *rig) takeFoldersOfDrill(processes ...*process) {
	for _, p := range processes {
		r.must(errors.Join(os.RemoveAll(p.Dir), os.Rename(p.Dir+".drill", p.Dir)))
	}
}

func TestOneFolderOfADrillIsOneBadDisk(t *testing.T) {
	t.Parallel()
	live := runDrill(t)
	live.takeFoldersOfDrill(live.Nodes[0])
	live.StartAll()
	live.awaitWhole()
	live.expect(`"live"`, "GET", board)
}

// A drill gives its processes the same incarnations as the live cluster does, so what it has saved of their logs would condemn sound folders.
func TestFolderOfADrillBringsNoMarksOfItsPeers(t *testing.T) {
	t.Parallel()
	live := runDrill(t)
	live.takeFoldersOfDrill(live.Nodes[0])
	var marks []control.PeerMark
	for node := range clustermap.NodeID(3) {
		for incarnation := range clustermap.Incarnation(16) {
			marks = append(marks, control.PeerMark{Member: clustermap.Member{Node: node + 1, Incarnation: incarnation + 1}, Durable: 1 << 50})
		}
	}
	live.must(os.WriteFile(live.Nodes[0].Dir+"/peers", controller.EncodePeerMarks(marks), 0o600))
	live.StartAll()
	live.awaitWhole()
	live.expect(`"live"`, "GET", board)

	live.KillAll() // the folder has a live map by now, and must not bring them up again
	startAll(append(slices.Clone(live.Controllers), live.Nodes[0])...)
	live.StartAll()
	live.awaitWhole()
	live.expect(`"live"`, "GET", board)
}

func TestFoldersOfADrillDoNotPassForTheClusters(t *testing.T) {
	t.Parallel()
	live := runDrill(t)
	live.takeFoldersOfDrill(slices.Concat(live.Controllers, live.Nodes)...)
	live.StartAll()
	for _, node := range live.Nodes {
		testcluster.Eventually(t, func() error {
			if strings.Count(node.Log(), "msg=serving") < 3 {
				return errors.New("the node has yet to be admitted")
			}
			return nil
		})
	}
	live.awaitRecoveryAdvice()
	live.expectNoService(live.Nodes[0], "GET", board)
}

// A drill is recovered by force, and deleted. The live controllers then move to its paths, while a primary is dead.
func TestOpenBugRecoveryOfADrillHoldsAClusterThatTakesItsPath(t *testing.T) {
	t.Parallel()
	live := startRig(t, testcluster.Options{Partitions: 1})
	drill := &rig{t: t, Cluster: testcluster.New(t, testcluster.Options{Partitions: 1, Env: []string{"TALLOW_CLUSTER_SECRET=only-for-this-drill"}})}
	live.client = live.newClient()
	live.awaitStatus("at the newest level", func(s *admin.Status) bool { return s.Level == clustermap.NewestLevel })
	live.expect(":1", "INCR", board)
	live.KillAll()
	copies := slices.Concat(drill.Controllers, drill.Nodes[:1])
	for i, original := range slices.Concat(live.Controllers, live.Nodes[:1]) {
		live.must(os.CopyFS(original.Dir+".drill", os.DirFS(original.Dir)))
		copies[i].Args = append(copies[i].Args, "--dir", original.Dir+".drill")
	}
	drill.StartAll() // two of its nodes are empty
	drill.awaitRecoveryAdvice()
	drill.MustRun("recover", "--accept-data-loss", "--stopped", "n1,n2,n3")
	drill.awaitWhole()
	drill.KillAll()
	live.StartAll()
	live.awaitWhole()

	restartWithoutPrimary := func(meanwhile func()) *process {
		primary, _, _ := live.replicas(board)
		for _, p := range append(slices.Clone(live.Controllers), primary) {
			p.Kill()
		}
		meanwhile()
		startAll(live.Controllers...)
		return primary
	}
	dead := restartWithoutPrimary(func() {}) // at its own paths, the drill holds nothing
	live.expect(":2", "INCR", board)
	dead.Start()
	live.awaitWhole()

	dead = restartWithoutPrimary(func() {
		for _, p := range live.Controllers {
			live.must(errors.Join(os.RemoveAll(p.Dir+".drill"), os.Rename(p.Dir, p.Dir+".drill")))
			p.Args = append(p.Args, "--dir", p.Dir+".drill")
		}
	})
	isDown := func(n admin.NodeStatus) bool { return n.Name == dead.Name && n.State == "down" }
	live.awaitStatus("without the primary", func(s *admin.Status) bool { return slices.ContainsFunc(s.Nodes, isDown) })
	var symptom error
	survivor := live.Nodes[(slices.Index(live.Nodes, dead)+1)%len(live.Nodes)]
	reply, err := ask(survivor, testcluster.Patience, "GET", board)
	if live.must(err); strings.HasPrefix(reply.Text(), "CLUSTERDOWN") {
		symptom = fmt.Errorf("the partition did not fail over: %s", reply.Text())
	}
	dead.Start()
	live.awaitWhole()
	live.expect(":3", "INCR", board)
	knownbug.Expect(t, "U44", symptom)
}
