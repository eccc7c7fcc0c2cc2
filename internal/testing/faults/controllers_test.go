package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// leader returns the controller that leads.
func (r *rig) leader() (leader *process) {
	r.t.Helper()
	r.awaitStatus("led", func(s *admin.Status) bool {
		for _, seat := range s.Controllers {
			if seat.Role == "leader" {
				leader = r.Controllers[slices.IndexFunc(r.Controllers, func(p *process) bool { return p.Addr == seat.Address })]
			}
		}
		return leader != nil
	})
	return leader
}

func TestControllersLeaderDiesWithAPrimary(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		pending, leader, primary := r.sendUpdates(10_000), r.leader(), r.Primary(board)
		primary.Kill()
		leader.Kill()
		r.awaitUpdates(pending)
		r.Primary(board, primary)
		r.expectBoard(10_000)
	})
}

func TestAllControllersDieAndRestart(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		primary := r.Primary(board)
		for _, seat := range r.Controllers {
			seat.Kill()
		}
		r.update(1000)
		r.awaitWrites()

		primary.Kill() // its failover has to wait for them
		pending := r.sendUpdates(1000)
		for _, seat := range r.Controllers {
			seat.Start()
		}
		r.awaitUpdates(pending)
		r.expectBoard(2000)
	})
}

// This follows the recovery steps in docs/backup.md.
func TestWholeClusterRestartsWithAMachineMissing(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		lostSeat, lostNode := r.leader(), r.Primary(board)
		r.KillAll()
		lostSeat.Wipe()
		lostNode.Wipe()
		for _, p := range slices.Concat(r.Controllers, r.Nodes) {
			if p != lostSeat && p != lostNode {
				p.Start()
			}
		}
		r.awaitStatus("waiting for the controller", func(s *admin.Status) bool { return strings.Contains(s.Trouble, lostSeat.Addr) })
		if output, err := r.Run("recover"); err == nil {
			t.Fatalf("recover went on unconfirmed: %s", output)
		}
		t.Logf("%s", r.MustRun("recover", "--accept-data-loss"))
		r.update(1000)
		r.expectBoard(2000)
		r.awaitWrites()

		r.mend() // the machine is replaced
		r.expectBoardOnEveryReplica(2000)
	})
}

func TestRestartWithANodeMissingNamesIt(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		r.update(1000)
		missing := r.Primary(board)
		r.KillAll()
		for _, p := range slices.Concat(r.Controllers, r.Nodes) {
			if p != missing {
				p.Start()
			}
		}
		r.awaitStatus("waiting for the node", func(s *admin.Status) bool {
			return len(s.Unavailable) > 0 && !slices.ContainsFunc(s.Unavailable, func(p *admin.Problem) bool {
				return !slices.Equal(p.WaitsFor, []string{missing.Name})
			})
		})
		r.MustRun("recover", "--accept-data-loss")
		r.update(1000)

		r.mend() // it turns up after all, with its old disk
		r.expectBoardOnEveryReplica(2000)
	})
}

func TestDamagedControllerRepairsItself(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		damaged := r.leader()
		damaged.Kill()
		editFile(t, filepath.Join(damaged.Dir, "controller.db"), func(data []byte) {
			for i := 2 * os.Getpagesize(); i < len(data); i += 61 {
				data[i] ^= 0x10
			}
		})
		r.mend()
		r.awaitLog(damaged, "damaged")
		for _, seat := range r.Controllers { // the next failover needs its vote
			if seat != damaged {
				seat.Kill()
				break
			}
		}
		r.Primary(board).Kill()
		r.update(1000)
	})
}
