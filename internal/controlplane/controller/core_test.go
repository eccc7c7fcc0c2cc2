package controller

import (
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/failover"
	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

var seeds = flag.Uint64("seeds", 60, "how many seeds TestRandomFaults runs")

func formed(t *testing.T, seed uint64, seats int) *world {
	w := newWorld(t, seed, seats)
	w.await(time.Second, "group", w.whole)
	w.await(time.Second, "nodes", func() bool { return len(w.leader().core.state.Map.Nodes) == clustermap.LeastCopies })
	create := &failover.Init{Targets: []placement.Target{{1, 2, 3}}, IDRetention: time.Minute}
	w.leader().core.FromAdmin(w.now, 9, &AdminRequest{Order: &failover.Order{Init: create}})
	w.awaitProgress(time.Second)
	return w
}

func TestGroupOfOne(t *testing.T) {
	w := formed(t, 1, 1)
	w.machines[0].start()
	w.awaitProgress(time.Second)
}

func TestSilentLeaderIsReplaced(t *testing.T) {
	w := formed(t, 1, 3)
	w.leader().core = nil
	w.awaitProgress(time.Second)
}

func TestRollingRestartKeepsTheGroup(t *testing.T) {
	w := formed(t, 1, 3)
	group := w.leader().core.group.id
	for _, m := range w.machines {
		m.stored = Stored{}
		m.start()
		w.await(2*time.Second, "whole group", w.whole)
	}
	w.awaitProgress(time.Second)
	if w.leader().core.group.id != group {
		t.Error("the group was founded again")
	}
}

// Plain Raft would let the wiped member and the stale one elect a leader.
func TestWipedAndStaleMembersWaitForTheThird(t *testing.T) {
	w := formed(t, 1, 3)
	leader := w.leader()
	stale, wiped := leader.after(1), leader.after(2)
	stale.deaf = true
	w.awaitProgress(time.Second)
	leader.core, stale.deaf, wiped.stored = nil, false, Stored{}
	wiped.start()
	if w.pass(30 * time.Second); w.leader() != nil {
		t.Fatal("a leader arose without the only copy of the newest entries")
	}
	leader.start()
	w.awaitProgress(3 * time.Second)
}

func TestOperatorRefoundsWithoutAMissingSeat(t *testing.T) {
	w := formed(t, 1, 3)
	missing := w.leader()
	missing.core = nil
	missing.after(1).start()
	if w.pass(5 * time.Second); w.leader() != nil {
		t.Fatal("a leader arose unasked")
	}
	for n := 1; n <= 2; n++ {
		missing.after(n).core.FromAdmin(w.now, 9, &AdminRequest{Refound: true})
	}
	w.awaitProgress(3 * time.Second)
	missing.start()
	w.await(2*time.Second, "whole group", w.whole)
}

func TestForeignDiskIsLeftAlone(t *testing.T) {
	w, other := formed(t, 1, 3), formed(t, 2, 3)
	stranger := w.leader().after(1)
	stranger.stored = other.leader().stored
	stranger.start()
	w.pass(3 * time.Second)
	if stranger.core.Role() != Outsider || stranger.stored.last() != other.leader().stored.last() {
		t.Error("a disk from another cluster was taken in")
	}
	w.awaitProgress(time.Second)
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed)
		})
	}
}

func TestRunsRepeat(t *testing.T) {
	if !maps.Equal(runFaults(t, 3).shown, runFaults(t, 3).shown) {
		t.Error("one seed gave two histories")
	}
}

// runFaults keeps within what the design bears: a minority of disks old or empty until the group is whole again.
func runFaults(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 3+int(seed%2)*2)
	w.unruly = true
	copies, harmed := make(map[Seat]Stored), make(map[Seat]bool)
	for range 40 {
		m := w.machines[w.random.IntN(len(w.machines))]
		switch w.random.IntN(12) {
		case 0:
			m.core = nil
		case 1:
			m.failingSave = true
		case 2:
			m.mute, m.deaf = w.random.IntN(2) == 0, w.random.IntN(2) == 0
		case 3:
			copies[m.seat] = m.stored
		case 4, 5:
			if harmed[m.seat] || len(harmed) < len(w.machines)/2 {
				harmed[m.seat], m.stored = true, copies[m.seat]
			}
			m.start()
		case 6:
			for _, m := range w.machines {
				m.start()
			}
		case 7:
			m.start()
		default:
			w.heal()
		}
		w.pass(time.Duration(w.random.Int64N(int64(time.Second))) >> w.random.IntN(4))
		if w.whole() {
			clear(harmed)
		}
	}
	w.unruly = false
	w.heal()
	w.awaitProgress(30 * time.Second)
	w.await(30*time.Second, "whole group", w.whole)
	return w
}

func (w *world) heal() {
	for _, m := range w.machines {
		m.mute, m.deaf, m.failingSave = false, false, false
		if m.core == nil {
			m.start()
		}
	}
}

func TestAnotherListNeedsAMajorityOfTheOldOne(t *testing.T) {
	for _, c := range []struct {
		name        string
		kept, empty int
		founds      bool
	}{
		{"only itself", 1, 0, false},
		{"itself and two strangers", 1, 2, false},
		{"one replaced", 2, 1, true},
		{"all moved", 3, 0, true},
		{"two added", 3, 2, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			old, w := formed(t, 1, 3), newWorld(t, 2, c.kept+c.empty)
			w.site = "elsewhere"
			for i, m := range w.machines {
				if i < c.kept {
					m.stored = old.machines[i].stored
				}
				m.start()
			}
			w.pass(3 * time.Second)
			if founded := w.leader() != nil; founded != c.founds {
				t.Fatalf("founded: %t", founded)
			}
			w.machines[0].core.FromAdmin(w.now, 9, &AdminRequest{Refound: true})
			w.await(time.Second, "group", w.whole)
			if got, want := w.leader().core.Map().Cluster, old.leader().core.Map().Cluster; got != want {
				t.Errorf("the cluster is %x, not %x", got, want)
			}
		})
	}
}

// Two controllers go on from old folders, and their map parts from that of the third, which was away.
func TestFolderWhoseHistoryIsGivenUpIsCopiedFirst(t *testing.T) {
	w := formed(t, 1, 3)
	old := w.leader().stored
	w.awaitProgress(time.Second)
	away := w.machines[2]
	away.core, w.newest = nil, 0
	clear(w.shown)
	for _, m := range w.machines[:2] {
		m.stored = old
		m.start()
		m.core.FromAdmin(w.now, 9, &AdminRequest{Refound: true})
	}
	w.pass(2 * time.Second)
	away.start()
	w.await(2*time.Second, "whole group", w.whole)
	if away.copiesKept != 1 || w.machines[0].copiesKept != 0 {
		t.Errorf("the third kept %d copies, and the first %d", away.copiesKept, w.machines[0].copiesKept)
	}
}

// A member that wakes from a slow sync finds old word of a leader, and none of its heartbeats.
func TestStalledMemberKeepsItsVote(t *testing.T) {
	for _, stall := range []time.Duration{2 * strandedAfter, 2 * stuckAfter} {
		w := formed(t, 1, 3)
		leader, member := w.leader().core, w.leader().after(1).core
		id, woken := member.id, w.now.Add(stall)
		member.FromMember(woken, &Message{From: leader.id, Group: leader.group.id, Presence: new(leader.announced)})
		if err := member.Advance(woken); err != nil || member.id != id || member.Role() != Voter {
			t.Errorf("after %s it is %v, with error %v", stall, member.Role(), err)
		}
	}
}

// An operator stops the next controller as soon as every seat is said to vote.
func TestRestartedControllerIsSaidToVoteOnlyOnceTheSwapHasEnded(t *testing.T) {
	w := formed(t, 1, 3)
	leader := w.leader()
	restarted, slow := leader.after(1), leader.after(2)
	restarted.start()
	w.await(5*time.Second, "swap", func() bool { return len(leader.core.group.members.VotersOutgoing) > 0 })
	slow.mute = true
	w.await(time.Second, "word of the new vote", func() bool { return leader.core.roleOf(restarted.seat) == Voter })
	if role := leader.core.statusOf(restarted.seat).Role; role != Learner {
		t.Errorf("in the middle of the swap it is said to be a %s", role)
	}
	slow.mute = false
	w.await(5*time.Second, "vote", func() bool { return w.whole() && w.leader().core.statusOf(restarted.seat).Role != Learner })
}

func TestLeaderKnowsWhenEachCertificateExpires(t *testing.T) {
	w := formed(t, 1, 3)
	for _, m := range w.machines {
		m.core.config.CertificateExpires = 100 + int64(m.seat)
	}
	w.pass(time.Second)
	for _, m := range w.machines {
		if got := w.leader().core.statusOf(m.seat).CertificateExpires; got != 100+int64(m.seat) {
			t.Errorf("that of seat %d expires at %d", m.seat, got)
		}
	}
}

// The first two slow syncs come without warning, and may cost an election.
func TestSlowDisksDoNotKeepUnseatingTheLeader(t *testing.T) {
	for _, syncTime := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond} {
		for _, allSlow := range []bool{false, true} {
			w := formed(t, 1, 3)
			leader := w.leader()
			if leader.after(2).syncTime = syncTime; allSlow {
				leader.syncTime, leader.after(1).syncTime = syncTime, syncTime
			} else {
				leader.after(1).core = nil
			}
			w.pass(20 * syncTime)
			before := leader.stored.last()
			w.pass(100 * syncTime)
			if after := leader.stored.last(); after.Term != before.Term || after.Index < before.Index+20 {
				t.Errorf("with syncs of %v, on all disks: %t, the log went from %+v to %+v", syncTime, allSlow, before, after)
			}
		}
	}
}

func TestOnePauseDoesNotSlowTheNextElection(t *testing.T) {
	w := formed(t, 1, 3)
	w.now = w.now.Add(2500 * time.Millisecond)
	w.pass(time.Second)
	leader := w.leader()
	leader.deaf = true
	w.await(2*time.Second, "new leader", func() bool { return w.leader() != nil && w.leader() != leader })
}
