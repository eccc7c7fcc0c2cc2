package failover

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/placement"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestRecoveryIsRefusedOnceItWouldLoseMore(t *testing.T) {
	for name, change := range map[string]func(*script){
		"its source is down":      func(s *script) { s.kill(b); s.pass(2 * downAfter) },
		"its source is emptied":   func(s *script) { s.wipe(b); s.answer(b, 0) },
		"a missing node has come": func(s *script) { s.restart(c) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.restart(a, b)
			s.kill(c)
			s.answer(a, 7)
			s.answer(b, 9)
			s.expectStuck(2)
			recovery := Recovery{Epoch: 2, From: s.members(a, b)}
			if err := s.state.checkRecovery(recovery); err != nil {
				t.Fatal(err)
			}
			change(s)
			if s.apply(&Command{Order: &Order{Recoveries: []Recovery{recovery}}}).OrderErr == nil {
				t.Error("the partition was forced")
			}
		})
	}
}

func TestSilenceCountsOnlyWhatThisLeaderHasListened(t *testing.T) {
	s := newScript(t)
	s.kill(c)
	s.pass(time.Minute)
	s.director = NewDirector(s.state, s.now)
	s.pass(time.Second)
	if silence := s.director.Attendance(s.now)[c-1].Silence; silence != time.Second {
		t.Errorf("a leader of one second has missed the node for %v", silence)
	}
}

func TestOnlyAFolderThatWasInSyncMakesALaggard(t *testing.T) {
	s := newScript(t)
	expect := func(when string, want ...clustermap.NodeID) {
		t.Helper()
		if got := s.state.Laggards()[0]; !slices.Equal(got, want) {
			t.Errorf("%s the laggards are %v, want %v", when, got, want)
		}
	}
	s.record(a, b)
	for range 2 * rememberedBoots {
		s.restart(c)
	}
	expect("after restarts", c)
	s.wipe(c)
	s.restart(c)
	expect("on a new folder")
	s.record(a, b, c)
	expect("back in the set")
	s.record(a, b)
	expect("after it was refilled and left again", c)
	s.mustOrder(Order{Retargets: []Retarget{{Goal: Goal{Target: placement.Target{a, b, spare}}}}})
	s.record(a, b, spare)
	expect("after its copy was given up")
}

func TestSecondRecoveryFromOneStatePassesTheEpochsOfTheFirst(t *testing.T) {
	force := func(level clustermap.Level, at int64) clustermap.Epoch {
		s := newScript(t)
		s.restart(a, b)
		s.kill(c)
		s.answer(a, 7)
		s.answer(b, 9)
		s.state.Map.Level = level
		s.apply(&Command{Order: &Order{Recoveries: []Recovery{{Epoch: 2}}}, OrderedAt: at})
		return s.partition().Epoch
	}
	const now, failovers = 1_800_000_000, 30
	if first, second := force(clustermap.Level5, now), force(clustermap.Level5, now+60); second <= first+failovers || second.Generation() != 1 {
		t.Errorf("recoveries a minute apart chose epochs %d and %d", first, second)
	}
	if old := force(clustermap.Level4, now); old != clustermap.Epoch(2).NextGeneration() {
		t.Errorf("at level 4 it chose epoch %d, which an older controller would not", old)
	}
}
