package engine_test

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// The primary logs again whatever it takes for skipped.
func TestAStopIsReportedOnlyIfLaterWritesAreSkipped(t *testing.T) {
	for _, c := range []struct {
		level    clustermap.Level
		progress call.Progress
		exists   string
	}{{clustermap.Level4, call.Locked, "*[:0 :1]"}, {clustermap.Level5, call.OverGrant, "*[:0 :0]"}} {
		n := newSteppingNodeAt(t, c.level)
		n.attempt("match", "INCR board; INCR {k}locked").prepare("INCR {k}locked", "agreed *[:1]")
		if got := n.progressOf("EVAL redis.call('set','k',('x'):rep(5000))redis.call('incr','{k}locked') 1 k"); got != c.progress {
			t.Errorf("at level %d the script ended with %v, want %v", c.level, got, c.progress)
		}
		n.progressOf("INCR {k}behind")
		n.expect("EXISTS k; EXISTS {k}behind", c.exists)
	}
}
