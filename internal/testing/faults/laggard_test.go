package faults

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

const lag = 50_000

// withLaggard runs a story that starts with one backup 50,000 acknowledged updates behind and
// still cut off from its peers: once with it in the in-sync set, and once dropped from that.
func withLaggard(t *testing.T, story func(r *rig, primary, level, laggard *process)) {
	for name, dropAfter := range map[string]string{"in sync": "1h", "dropped": "1s"} {
		t.Run(name, func(t *testing.T) {
			scenarioAlone(t, testcluster.Options{Env: []string{"TALLOW_DROP_AFTER=" + dropAfter}}, func(r *rig) {
				primary, laggard, level := r.replicas(board) // the laggard is the one that placement prefers
				r.network.cut(laggard.Name, r.peers(laggard)...)
				r.update(lag)
				if name == "dropped" {
					r.awaitDropped(board, laggard)
				} else if inSync := r.locate(board).InSync; !slices.Contains(inSync, laggard.Name) {
					t.Fatalf("only %v are in sync", inSync)
				}
				if now := r.Primary(board); now == level { // a loaded machine can cause a failover
					primary, level = level, primary
				}
				story(r, primary, level, laggard)
			})
		})
	}
}

func TestPrimaryDiesWithABackupFarBehind(t *testing.T) {
	withLaggard(t, func(r *rig, primary, level, laggard *process) {
		primary.Kill()
		r.network.reset()
		r.expectBoard(lag)
		r.update(1000)
		r.lead(board, laggard)
		r.expectBoard(lag + 1000)
	})
}

func TestNextPrimaryDiesBeforeTheLaggardCatchesUp(t *testing.T) {
	withLaggard(t, func(r *rig, primary, level, laggard *process) {
		primary.Kill()
		r.await("a candidate is chosen", func() bool { return r.locate(board).Phase == "levelling" })
		level.Kill()
		r.network.reset()

		partition := r.locate(board).Partition
		r.awaitStatus("waiting for the dead", func(s *admin.Status) bool {
			return slices.ContainsFunc(s.Unavailable, func(p *admin.Problem) bool {
				return slices.Contains(p.Partitions, partition) && slices.Contains(p.WaitsFor, level.Name)
			})
		})
		r.expectNoService(laggard, "ZCARD", board)
		r.expectNoService(laggard, "ZINCRBY", board, "0", "0")

		level.Start() // the first primary stays dead
		r.expectBoard(lag)
	})
}

func TestPrimaryDiesWithBothBackupsHeld(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		primary, first, second := r.replicas(board)
		first.Pause()
		second.Pause()
		r.network.cut(primary.Name, first.Name, second.Name)

		before := r.commandsTaken(primary)
		held := r.sendUpdates(lag)
		r.await("the primary has taken updates", func() bool { return r.commandsTaken(primary) > before+1000 })
		r.expectNoService(primary, "ZCARD", board)
		if count := held.acknowledged.Load(); count > 0 {
			t.Fatalf("%d updates were acknowledged with no backup", count)
		}
		primary.Kill()
		r.network.reset()
		first.Resume()
		second.Resume()
		r.awaitUpdates(held)
		r.mend()
		r.expectBoardOnEveryReplica(1000 + lag)
	})
}
