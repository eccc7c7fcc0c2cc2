package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// In these tests, the outcomes at level 5 are those of release 0.4.0, with which a replica of this build must agree.

func TestStackedPopFindsAnExpiredKeyOnlyBelowLevel6(t *testing.T) {
	for level, findsIt := range map[clustermap.Level]bool{clustermap.Level5: true, clustermap.Level6: false} {
		n := newSteppingNodeAt(t, level)
		n.take(nil, "RPUSH q a b c; RPUSH {q}old stale; PEXPIRE {q}old 50")
		n.take(n.newPopName(), "LPOP q")
		n.now += 100
		if reply := n.offer(n.newPopName(), "BLPOP {q}old q 0"); strings.Contains(reply, "stale") != findsIt {
			t.Errorf("at level %d the second pop replied %q", level, reply)
		}
	}
}

// applyUnderID applies a command with a request ID, as a first attempt or as one that the client has marked as resent.
func (n *node) applyUnderID(isResent bool, args ...string) *call.Reply {
	cmd, err := parse(append([]string{"ONCE", fmt.Sprint(startTime, "-a")}, args...))
	n.check(err)
	payload, reply := cmd.AppendPayload(nil), new(call.Reply)
	if isResent {
		command.MarkResent(payload)
	}
	n.apply(n.nextEntry(payload), reply)
	return reply
}

func TestScriptWithItsTextGetsAStoredNoscriptOnlyBelowLevel6(t *testing.T) {
	const text = "return redis.call('incr',KEYS[1])"
	digest := command.DigestOf([]byte(text))
	for level, want := range map[clustermap.Level]string{clustermap.Level5: "-NOSCRIPT", clustermap.Level6: ":1"} {
		n := newSteppingNodeAt(t, level)
		n.applyUnderID(false, "EVALSHA", string(digest[:]), "1", "k")
		n.grant(clustermap.DiskGrant{Growth: 1 << 30, Spare: 1 << 30, StoppedAt: n.log[len(n.log)-1].Seq})
		if reply := n.finish(n.applyUnderID(true, "EVAL", text, "1", "k")).String(); !strings.HasPrefix(reply, want) {
			t.Errorf("at level %d it replied %s, want %s", level, reply, want)
		}
	}
}

func TestRefusedResendStopsLaterWritesFromLevel6(t *testing.T) {
	script := []string{"EVAL", "return ('x'):rep(2^30)", "1", "k"}
	for level, pushed := range map[clustermap.Level]string{clustermap.Level5: ":1", clustermap.Level6: ":0"} {
		n := newSteppingNodeAt(t, level)
		n.applyUnderID(false, script...)
		n.grant(clustermap.DiskGrant{Growth: 1 << 30, Spare: 1 << 30, StoppedAt: n.log[len(n.log)-1].Seq})
		n.applyUnderID(true, script...)
		n.applyLine("RPUSH {k}jobs a")
		n.expect("LLEN {k}jobs", pushed)
	}
}

func TestSetKnowsIfneFromLevel6(t *testing.T) {
	for level, exists := range map[clustermap.Level]string{clustermap.Level5: ":0", clustermap.Level6: ":2"} {
		n := newSteppingNodeAt(t, level)
		n.applyLine("SET {k}a 1 IFNE 2")
		n.applyLine("EVAL redis.pcall('set',KEYS[1],1,'ifne',2) 1 {k}b")
		n.expect("EXISTS {k}a {k}b", exists)
	}
}
