package movetest

import (
	"errors"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// leaveBehind kills a backup, and returns when the log no longer reaches back to it.
func (r *rig) leaveBehind(backup *testcluster.Process) {
	r.Helper()
	backup.Kill()
	r.await("the backup to be dropped", func(c *admin.Cluster) bool {
		return !slices.Contains(c.Locate(partitionOf(c, board)).InSync, backup.Name)
	})
	r.outrunLog(filler)
}

func TestLaggardNeedsOneSnapshotHoweverFastTheLogTurns(t *testing.T) {
	r := start(t, 3, 1, shortLog, slowCopy)
	r.load(250_000, 0)
	laggard := r.Node(r.Locate(board).Backups[0])
	r.leaveBehind(laggard)
	verify := r.play("finale", 3000)

	// While the copy runs, the log grows by many times what is otherwise kept of it.
	laggard.Start()
	if r.awaitCopy(laggard, 0) == nil {
		t.Fatal("the copy ended before the log could grow")
	}
	for range 256 {
		r.do("SET", filler, make([]byte, 64<<10))
	}
	r.awaitStatus(healthy)
	if installed := r.figure(laggard, "snapshots_installed_total"); installed != 1 {
		t.Errorf("the laggard installed %d snapshots", installed)
	}
	verify()
	r.outrunLog(filler) // the log that was kept for the copy has been let go
}

func TestPartitionRefusesWhenItsOnlyWholeCopyDies(t *testing.T) {
	const members = 250_000
	r := start(t, 3, 1, shortLog, slowCopy)
	r.load(members, 0)
	stale := r.Node(r.Locate(board).Backups[0])
	r.leaveBehind(stale)
	stale.Wipe()
	stale.Start() // its copy is held to the slow rate, since the other backup works
	primary := r.awaitCopy(stale, 0)
	if primary == nil {
		t.Fatal("the copy ended before its source could be paused")
	}
	wiped := r.Nodes[slices.IndexFunc(r.Nodes, func(p *testcluster.Process) bool { return p != primary && p != stale })]
	primary.Pause() // or the second copy, which is urgent, could end before the kill
	wiped.Wipe()
	wiped.Start()
	r.await("the wiped node", func(c *admin.Cluster) bool { return len(c.Locate(partitionOf(c, board)).InSync) == 1 })
	primary.Kill()

	for _, survivor := range []*testcluster.Process{stale, wiped} {
		count, err := r.direct(survivor).ZCard(t.Context(), board).Result()
		if refusal := redis.Error(nil); !errors.As(err, &refusal) {
			t.Errorf("%s answered %d, %v; want a refusal", survivor.Name, count, err)
		}
	}
	primary.Start()
	r.awaitStatus(healthy)
	r.MustRun(r.bench("verify", "--everything")...)
}
