package serve

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestScriptsShareACommitBehindBarriersOnlyWhereTheyHaveFedNobody(t *testing.T) {
	const idle, feeding = "EVAL return 2 {q}n q", "EVAL return 1 q"
	strict, together := []call.Kind{call.Command}, []call.Kind{call.Command, call.Barrier, call.Command}
	for _, c := range []struct {
		level  clustermap.Level
		before []string
		next   string
		want   []call.Kind
	}{
		{clustermap.Level7, slices.Repeat([]string{idle}, quietRuns), idle, together},
		{clustermap.Level7, slices.Repeat([]string{idle}, quietRuns), "DEL q", strict},
		{clustermap.Level6, slices.Repeat([]string{idle}, quietRuns), idle, strict},
		{clustermap.Level7, append(slices.Repeat([]string{idle}, quietRuns), feeding), idle, strict},
	} {
		p, _ := parkWaiters("BLPOP q 0", "BLPOP q 0")
		p.fixture.SetLevels(c.level, c.level)
		for _, line := range c.before {
			p.pop(line, nil)
			p.settleSharing()
		}
		p.pop(idle, nil)
		p.pop(c.next, nil)
		p.fixture.CommitUpTo(p.r.End().Seq)
		var logged []call.Kind
		for _, entry := range p.r.Committed() {
			logged = append(logged, call.KindOf(entry.Payload))
		}
		if !slices.Equal(logged, c.want) {
			t.Errorf("at level %d, after %q, %s: the log has entries of the kinds %v", c.level, c.before, c.next, logged)
		}
	}
}

func TestScriptsThatTakeTurnsWithWaitersDoNotTimeOutWhileTheyMove(t *testing.T) {
	const count = 40
	p, _ := parkWaiters(slices.Repeat([]string{"BLPOP q 0"}, count)...)
	var scripts []*call.Request
	for range count {
		scripts = append(scripts, p.pop("EVAL return 1 q", nil))
	}
	p.settleSharing()
	p.settleSharing()
	last := scripts[count-1]
	last.Expire()
	p.backup.SetSilent(false)
	if p.r.admission.tick(); last.Logged || slices.Contains(p.ended, last) {
		t.Fatalf("the last script is logged: %t, or has ended with outcome %d", last.Logged, last.Outcome)
	}
	p.r.host.pass(wantedPatience + stillQueue)
	if p.r.admission.tick(); !slices.Contains(p.ended, last) {
		t.Error("it waits on in a line that stands still")
	}
}

func TestWaiterWhoseTimeIsOverDoesNotWaitForALineOfScripts(t *testing.T) {
	const count = 40
	p, waiters := parkWaiters(slices.Repeat([]string{"BLPOP q 0"}, count)...)
	var scripts []*call.Request
	for range count - 1 {
		scripts = append(scripts, p.pop("EVAL return 1 q", nil))
	}
	leaver := waiters[count-1]
	leaver.Wait.Ended.Store(true)
	leaver.Wait.Review()
	p.r.admission.startWaiting()
	for range 4 * count {
		p.run(stepTime, func() {})
	}
	if at := slices.Index(p.ended, leaver); at < 0 || at > slices.Index(p.ended, scripts[count/2]) {
		t.Errorf("it has ended at place %d of %d", at, len(p.ended))
	}
}
