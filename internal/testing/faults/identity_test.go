package faults

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// forgetfulDisks each prepare a way to kill a process and leave it with a disk that has lost what came since.
var forgetfulDisks = map[string]func(*process) (forget func()){
	"empty": func(p *process) func() { return p.Wipe },
	"old":   (*process).SaveDisk,
}

// The updates rest on two disks alone, and one of them forgets. So two of
// the three replicas agree that there were none. The third is kept away until they have had their say.
func TestNodeReturnsWithoutItsData(t *testing.T) {
	t.Parallel()
	for name, prepare := range forgetfulDisks {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{Env: []string{"TALLOW_DROP_AFTER=1h"}}, func(r *rig) {
				forgetful, keeper, laggard := r.replicas(board)
				forget := prepare(forgetful)
				r.network.cut(laggard.Name, r.peers(laggard)...)
				r.update(5000)

				keeper.Pause()
				forget()
				keeper.Kill()
				r.network.reset()
				forgetful.Start()
				r.await("it has registered", func() bool { _, err := ask(forgetful, time.Second, "PING"); return err == nil })
				r.expectNoService(forgetful, "ZCARD", board)
				r.expectNoService(laggard, "ZCARD", board)

				r.mend()
				r.expectBoardOnEveryReplica(5000)
			})
		})
	}
}

// The controller that forgets has seen a failover that only one other knows of.
func TestControllerReturnsWithoutItsData(t *testing.T) {
	t.Parallel()
	for name, prepare := range forgetfulDisks {
		t.Run(name, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				forgetful, keeper, absent := r.Controllers[0], r.Controllers[1], r.Controllers[2]
				forget := prepare(forgetful)
				absent.Kill()
				r.Primary(board).Kill()
				r.update(1000)
				latest := r.Locate(board)

				keeper.Pause()
				forget()
				forgetful.Start()
				absent.Start()
				r.awaitWrites()
				if output, err := r.Run("locate", board); err == nil {
					t.Fatalf("two controllers that missed a failover went on alone: %s", output)
				}
				r.mend()
				if now := r.Locate(board); now.Epoch < latest.Epoch {
					t.Fatalf("the epoch fell from %d to %d", latest.Epoch, now.Epoch)
				}
				r.expectBoardOnEveryReplica(1000)
			})
		})
	}
}

func TestSecondProcessWithANewDiskWaitsForTheName(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		original := r.Primary(board)
		twin := r.NewNode(original.Name)
		twin.Start()
		r.awaitLog(twin, "under this name")
		r.expectNoService(twin, "ZCARD", board)
		r.update(1000)
		twin.Kill()
		r.expectBoard(2000)
	})
}

func TestSecondProcessWithACopiedDiskSupersedesTheFirst(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		original := r.Primary(board)
		twin := r.NewNode(original.Name)
		copyFolder(t, original, twin)
		r.update(1000)

		original.MayExit = true
		r.network.cut(original.Name, controllers) // so that it goes on believing in itself
		twin.Start()
		r.awaitLog(twin, "serving")
		r.update(1000)
		r.expectNoService(original, "ZCARD", board)
		r.network.heal()
		r.awaitLog(original, "has started under the name")

		r.Nodes[slices.Index(r.Nodes, original)] = twin
		r.mend()
		r.expectBoardOnEveryReplica(2000)
	})
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		other := testcluster.Start(t, testcluster.Options{Partitions: 8, Binary: faultyBinary(t)})
		other.KillAll()
		namesake := r.Primary(board)
		namesake.Kill() // so that the name is free
		stranger := other.Node(namesake.Name)
		stranger.Args[slices.Index(stranger.Args, "--controllers")+1] = r.ControllerList()
		stranger.MayExit = true
		stranger.Launch()
		r.await("the stranger gives up", func() bool { return !stranger.Running() })
		r.awaitLog(stranger, "cluster")
		r.mend()
		r.expectBoardOnEveryReplica(1000)
	})
}
