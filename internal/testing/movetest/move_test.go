package movetest

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

const filler = "{" + board + "}filler"

// startBoard returns a cluster whose board takes a snapshot of over a second to move.
func startBoard(t *testing.T) *rig {
	r := start(t, 4, 1, shortLog, slowCopy)
	r.load(50_000, 0)
	r.outrunLog(filler)
	return r
}

func TestMoveKeepsRequestIDsAndSetsOffNoFailover(t *testing.T) {
	r := startBoard(t)
	id := fmt.Sprint(time.Now().UnixMilli(), "-before")
	increment := func() {
		t.Helper()
		if n, err := r.direct(r.Primary(board)).Do(t.Context(), "ONCE", id, "INCRBY", "counter", 7).Int(); n != 7 {
			t.Fatalf("got %d, %v; want the first reply", n, err)
		}
	}
	increment()
	verify := r.play("finale", 1000)
	before, target := r.Locate(board), r.outsider(board)
	r.MustRun("move", "--key", board, "--to", target.Name)
	if after := r.Locate(board); after.Primary != target.Name || after.Epoch != before.Epoch+1 || len(after.Backups) != 2 {
		t.Errorf("went from %+v to %+v; want one handover to %s", before, after, target.Name)
	}
	increment()
	verify()
}

func TestCancelledMoveLeavesAllAsItWas(t *testing.T) {
	r := startBoard(t)
	verify := r.play("finale", 1000)
	before, target := r.Locate(board), r.outsider(board)
	wait := r.startHeldMove(target)
	r.MustRun("move", "--key", board, "--cancel")
	target.Resume()
	if err := wait(); err == nil || !strings.Contains(err.Error(), "has since been sent to") {
		t.Errorf("the move ended with: %v", err)
	}
	r.awaitStatus(healthy)
	if after := r.Locate(board); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("went from %+v to %+v", before, after)
	}
	verify()
}

// startHeldMove pauses the target, so that the move cannot end. It starts again if the
// order has come so late that the target was marked down, which refuses the move.
func (r *rig) startHeldMove(target *testcluster.Process) (wait func() error) {
	r.Helper()
	for {
		target.Pause()
		var ended atomic.Bool
		command := r.background("move", "--key", board, "--to", target.Name)
		wait = sync.OnceValue(func() error {
			defer ended.Store(true)
			return command()
		})
		go wait() //nolint:errcheck // its result is kept
		r.await("the move to start", func(c *admin.Cluster) bool {
			return ended.Load() || len(partitionOf(c, board).Replicas) > clustermap.LeastCopies
		})
		if !ended.Load() {
			return wait
		}
		if err := wait(); err == nil || !strings.Contains(err.Error(), "is down") {
			r.Fatalf("the move ended with: %v", err)
		}
		target.Resume()
		r.await("the target to be up", func(c *admin.Cluster) bool { return !c.NodeNamed(target.Name).Down })
	}
}

// move is a move of the board that takes a snapshot.
type move struct {
	source, target  *testcluster.Process
	installedBefore int64 // by the target
}

// planMove waits until the outsider has deleted any old copy. A node that came back
// to find itself the target would keep that, and might catch up from the log alone.
func (r *rig) planMove() move {
	r.Helper()
	target := r.outsider(board)
	testcluster.Eventually(r, func() error {
		if r.figure(target, "replicas") > 0 {
			return fmt.Errorf("%s still has a copy", target.Name)
		}
		return nil
	})
	return move{r.Primary(board), target, r.figure(target, "snapshots_installed_total")}
}

// A phase returns once a move has reached it. The last three pass in milliseconds,
// so a slow machine may be a step further by the time that the victim dies. The first must be met.
var phases = []struct {
	name  string
	reach func(*rig, move) (met bool)
}{
	{"copying", func(r *rig, m move) bool { return r.awaitCopy(m.target, m.installedBefore) == m.source }},
	{"installed", func(r *rig, m move) bool {
		r.awaitFigure(m.target, "snapshots_installed_total", m.installedBefore+1)
		return true
	}},
	{"asked to hand over", inMap(func(p *clustermap.Partition) bool { return p.Successor != 0 || p.Phase != clustermap.Active })},
	{"sealing", inMap(func(p *clustermap.Partition) bool { return p.Phase != clustermap.Active })},
	{"releasing", inMap(func(*clustermap.Partition) bool { return false })},
}

// inMap waits for a state of the board's partition, or else until the target serves it.
func inMap(reached func(*clustermap.Partition) bool) func(*rig, move) bool {
	return func(r *rig, m move) bool {
		c := r.await("a phase of the move", func(c *admin.Cluster) bool {
			p := partitionOf(c, board)
			return reached(p) || c.Node(p.Primary().Node).Name == m.target.Name
		})
		r.Logf("striking at %+v", *partitionOf(c, board))
		return true
	}
}

func TestMoveSurvivesADeathInEachPhase(t *testing.T) {
	for _, role := range []string{"source", "target", "controller"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			r := startBoard(t)
			verify := r.play("finale", 1000)
			for next, misses := 0, 0; next < len(phases); {
				phase, m := phases[next], r.planMove()
				source, target := m.source, m.target
				victim := map[string]*testcluster.Process{"source": source, "target": target, "controller": r.leadingController()}[role]
				wait := r.background("move", "--key", board, "--to", target.Name)
				if phase.reach(r, m) { // otherwise this death is judged too, and another move gets one
					next++
				} else if misses++; misses == 3 {
					t.Fatalf("no move was caught while %s", phase.name)
				}
				if victim.Kill(); victim == target { // the others stay dead until the move is over
					victim.Start()
				}
				if err := wait(); err != nil {
					t.Fatalf("killed while %s: %v", phase.name, err)
				}
				r.StartAll()
				r.awaitStatus(func(s *admin.Status) error {
					if at := r.Locate(board); at.Primary != target.Name {
						return fmt.Errorf("killed while %s: the move to %s ended at %+v", phase.name, target.Name, at)
					}
					return healthy(s)
				})
			}
			verify()
		})
	}
}
