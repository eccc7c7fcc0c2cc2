package faults

import (
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// poison is a member of the board whose score is far from those that updates give.
const poison = "poisoned-member"

// poisonOn returns once any command with the poison in it panics on these nodes.
func (r *rig) poisonOn(nodes ...*process) {
	r.t.Helper()
	for _, node := range nodes {
		r.inject(node, inject.Faults{PanicOn: poison})
		r.awaitLog(node, "will panic on "+poison)
	}
}

// expectPoisonOnEveryReplica ends the panics, and reads the poison's score from each replica in turn.
func (r *rig) expectPoisonOnEveryReplica(want string, updates int) {
	r.t.Helper()
	r.undoFaults()
	primary, first, second := r.replicas(board)
	for _, node := range []*process{primary, first, second} {
		r.lead(board, node)
		r.expectBoard(updates)
		r.expect(want, "ZCOUNT", board, "-inf", -1)
	}
}

func TestPanicOnOneReplicaCostsOnlyThatCopy(t *testing.T) {
	for place, role := range []string{"primary", "backup"} {
		t.Run(role, func(t *testing.T) {
			scenario(t, testcluster.Options{}, func(r *rig) {
				pending := r.sendUpdates(3000)
				primary, backup, _ := r.replicas(board)
				victim := []*process{primary, backup}[place]
				r.poisonOn(victim)
				r.expect(`"-7"`, "ZINCRBY", board, -7, poison)
				r.awaitLog(victim, "panic: injected")
				r.awaitUpdates(pending)
				r.expectPoisonOnEveryReplica(":1", 3000)
			})
		})
	}
}

// The entry is acknowledged, and panics only when it is replayed. So leaving it out would lose a write.
func TestEntryThatPanicsEverywhereWaitsForAFixedProgram(t *testing.T) {
	t.Parallel()
	r := startRig(t, testcluster.Options{Binary: faultyBinary(t), Partitions: 8})
	r.client = r.newClient()
	r.update(1000)
	r.expect(`"-7"`, "ZINCRBY", board, -7, poison)
	for _, node := range r.Nodes {
		r.inject(node, inject.Faults{PanicOn: poison})
	}
	r.KillAll()
	r.StartAll()
	r.awaitStatus("naming the entry", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Unavailable, func(p *admin.Problem) bool { return strings.Contains(p.Reason, "fails on the replicas present") })
	})
	if output, err := r.Run("recover", "--accept-data-loss"); err == nil {
		t.Fatalf("recover succeeded, and said %q", output)
	}
	r.expectNoService(r.Nodes[0], "ZCARD", board)
	r.expectNoCrash(r.Nodes...)
	r.KillAll() // and they come back without the fault
	r.expectPoisonOnEveryReplica(":1", 1000)
}

func TestPanicInACommitCostsOnlyThatCopy(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		const key = "{" + board + "}" + poison
		primary, backup, _ := r.replicas(board)
		r.inject(backup, inject.Faults{PanicOn: poison, PanicIn: inject.Commit})
		r.awaitLog(backup, "will panic on "+poison)
		pending := r.sendUpdates(3000)
		r.expect(":1", "INCR", key)
		r.awaitLog(backup, "panic: injected")
		r.awaitUpdates(pending)
		r.expectNoCrash(primary, backup)
		r.undoFaults()
		r.lead(board, backup)
		r.expect(":2", "INCR", key)
		r.expectBoard(3000)
	})
}

func TestPanicBeforeACommandRunsCostsNothing(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		for _, node := range r.Nodes {
			r.inject(node, inject.Faults{PanicOn: board, PanicIn: inject.Lookahead})
			r.awaitLog(node, "will panic on "+board)
		}
		r.awaitUpdates(r.sendUpdates(200))
		r.awaitLog(r.Primary(board), "panic before a command ran")
		r.expectNoCrash(r.Nodes...)
		r.undoFaults()
		r.expectBoardOnEveryReplica(200)
	})
}

func (r *rig) expectNoCrash(nodes ...*process) {
	r.t.Helper()
	for _, node := range nodes {
		if !node.Running() {
			r.t.Fatalf("%s has ended", node.Name)
		}
	}
}

func TestPanicWhileSavingCostsOnlyThatCopy(t *testing.T) {
	scenario(t, testcluster.Options{}, func(r *rig) {
		const key = "{" + board + "}" + poison
		_, backup, _ := r.replicas(board)
		r.inject(backup, inject.Faults{PanicOn: poison, PanicIn: inject.Save})
		r.awaitLog(backup, "will panic on "+poison)
		r.expect(":1", "INCR", key)
		r.awaitLog(backup, "panic in the last run")
		r.lead(board, backup) // with the fault still there
		r.expect(`"1"`, "GET", key)
		r.expectNoCrash(backup)
	})
}
