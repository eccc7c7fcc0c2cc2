package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// pushUnlessFull passes a limit as it is applied, for as long as the key "full" exists.
const pushUnlessFull = "EVAL ('x'):rep(redis.call('exists','{jobs}full')*2^30)return(redis.call('rpush','jobs','first')) 1 jobs"

// resend applies a line as an announced resend.
func (n *node) resend(line string) *call.Reply {
	cmd, err := parse(strings.Fields(line))
	n.check(err)
	payload, reply := cmd.AppendPayload(nil), new(call.Reply)
	command.MarkResent(payload)
	n.apply(n.nextEntry(payload), reply)
	return reply
}

// The resends of two writes share a commit, and their replies are lost. The first attempt at both arrives after that.
func TestLateFirstAttemptDoesNotRunBehindAResend(t *testing.T) {
	for name, wasRefusedBefore := range map[string]bool{"a new refusal": false, "a stored refusal": true} {
		t.Run(name, func(t *testing.T) {
			n := newSteppingNodeAt(t, clustermap.NewestLevel)
			first, second := once("a", pushUnlessFull), once("b", "RPUSH jobs second")
			n.expect("SET {jobs}full 1", "+OK")
			if wasRefusedBefore { // the attempts below are then the caller's own retry
				n.expect(first, "-OOM")
				n.expect("DEL {jobs}full", ":1")
			}
			if got := n.finish(n.resend(first)).String(); !strings.HasPrefix(got, "-OOM") {
				t.Fatalf("the resend got %q", got)
			}
			n.resend(second)
			n.do("DEL {jobs}full")
			n.do(first)
			n.do(second)
			n.expect("LRANGE jobs 0 -1", `*["first" "second"]`)
			n.expectSameOnBackup()
		})
	}
}

func TestResendThatHasItsAnswerStopsNothing(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.NewestLevel)
	n.expect("SET word text", "+OK")
	for _, line := range []string{once("a", "INCR word"), once("a", "INCR word"), once("a", "DECR word"), once("b", "LPOP jobs")} {
		if n.resend(line); n.progressOf("INCR behind") != call.Finished {
			t.Fatalf("%s has stopped the partition", line)
		}
	}
}

func TestRefusedRetryEndsItsWatch(t *testing.T) {
	for _, name := range []string{"as it is applied", "before the log"} {
		t.Run(name, func(t *testing.T) {
			n := watching(t)
			n.expect("SET {jobs}full 1", "+OK")
			if name == "before the log" {
				n.now -= 2 * 60_000 // the ID is then dated too far ahead
				n.expect(once("a", "IFWATCHED 7 "+pushUnlessFull), "-ERR")
				n.now += 2 * 60_000
			} else {
				n.expect(once("a", "IFWATCHED 7 "+pushUnlessFull), "-OOM")
			}
			n.expect(once("b", "IFWATCHED 7 RPUSH jobs second"), watchEnded)
			n.expect("DEL {jobs}full", ":1")
			n.expect(once("a", pushUnlessFull), ":1") // a late first attempt, or the caller's own retry
		})
	}
}

// The primary runs a refused read twice, and its backups once.
func TestRefusedResendOfAReadStopsEveryReplicaAlike(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.NewestLevel)
	if got := n.finish(n.resend(once("a", "EVALSHA_RO "+strings.Repeat("0", 40)+" 1 coins"))).String(); !strings.HasPrefix(got, "-NOSCRIPT") {
		t.Fatalf("the resend got %q", got)
	}
	n.expect("INCR coins", ":1")
	n.expectSameOnBackup()
}

func TestSecondRunOfAReadThatPausesTakesNoStopBack(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.NewestLevel)
	n.slice.Time = 0 // so it pauses at each step
	n.finish(n.resend(once("a", "EVALSHA_RO "+strings.Repeat("0", 40)+" 1 coins")))
	n.expect("INCR coins", ":1")
	n.expectSameOnBackup()
}

// At some of these sizes only the second run is too long for the first try at the entry, which then starts again.
func TestEntryThatStartsAgainInTheSecondRunOfItsReadIsStillApplied(t *testing.T) {
	n := newSteppingNodeAt(t, clustermap.NewestLevel)
	n.changeSettings(func(s *clustermap.Settings) { s.StoredReplyBytes = 1000 })
	n.slice.Time = time.Hour // so that only its steps end a try
	for size := 2000; size < 4<<20; size += size / 2 {
		n.do(fmt.Sprint("SETRANGE big ", size, " x"))
		read := once(fmt.Sprint(size), "MGET"+strings.Repeat(" big", 4))
		if reply := n.finish(n.resend(read)); len(reply.Elements) != 4 {
			t.Fatalf("the read got %.99s", reply)
		}
		n.expect("DEL big", ":1")
		n.expect(read, "-OOM")
	}
	n.expectSameOnBackup()
}
