package engine_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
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

func TestScriptThatMeetsALimitStopsTheLogFromLevel5(t *testing.T) {
	for level := clustermap.Level4; level <= clustermap.NewestLevel; level++ {
		n, progress, exists := newSteppingNodeAt(t, level), call.Finished, ":1"
		if level >= clustermap.Level5 {
			progress, exists = call.Stopped, ":0"
		}
		if got := n.progressOf("EVAL redis.call('set','k',('x'):rep(2^30)) 1 k"); got != progress {
			t.Errorf("at level %d the script ended with %v, want %v", level, got, progress)
		}
		n.progressOf("INCR {k}behind")
		n.expect("EXISTS {k}behind", exists)
	}
}

func TestFencedScriptStopsNothing(t *testing.T) {
	for script, isPutOff := range map[string]bool{"return redis.call('publish','news','m')": true, "return ('x'):rep(2^30)": false} {
		n := newSteppingNode(t)
		cmd, err := parse([]string{"ONCE", fmt.Sprint(n.now, "-a"), "EVAL", "redis.call('incr','k') " + script, "1", "k"})
		n.check(err)
		for range 2 { // its request ID stays free
			var reply call.Reply
			n.apply(n.nextEntry((&command.ScriptInputs{Fenced: true}).AppendTo(cmd.AppendPayload(nil))), &reply)
			if reply.PutOff != isPutOff || reply.MetLimit == isPutOff {
				t.Errorf("%s: the reply is %+v", script, reply)
			}
		}
		n.progressOf("INCR k")
		n.expect("GET k", `"1"`)
		n.expectSameOnBackup()
	}
}
