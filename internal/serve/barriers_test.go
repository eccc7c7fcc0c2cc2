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
