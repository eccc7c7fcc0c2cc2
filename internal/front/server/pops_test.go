package server

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
)

// sendBeforeMarker returns once the commands have gone as far as they can.
func (f *fixture) sendBeforeMarker(commands ...string) *testClient {
	f.backend.lead("marker", true)
	c := f.dial()
	c.send(append(commands, "SET marker 1")...)
	f.eventually("the marker is set", func() bool { return f.backend.changesOf("marker") == 1 })
	return c
}

func TestNoWriteStartsBehindATakeThatMayBeWithdrawn(t *testing.T) {
	for _, pair := range [][2]string{{"LPOP a", "SET {a}n 1"}, {"SPOP a", "ZINCRBY {a}z 1 me"}, {"ZPOPMIN a", "ZPOPMAX a"}, {"LPOP a", "LPOP {a}2"}} {
		f, release := startWithHeldRead(t)
		c := f.sendBeforeMarker(pair[0], pair[1])
		f.backend.endWith("a", call.Unknown)
		release()
		c.expect("-UNKNOWN", outOfTurn, "+OK")
	}
}

func TestPopsThatAreAlikeStartTogether(t *testing.T) {
	f, release := startWithHeldRead(t)
	defer release()
	if f.sendBeforeMarker("LPOP a", "LPOP a", "LPOP a", "RPOP a"); f.backend.waiting() != 3 {
		t.Errorf("%d have started", f.backend.waiting())
	}
}

func TestNothingIsTakenWhileItsReplyWouldWaitForAnotherPartition(t *testing.T) {
	for _, earlier := range []string{"LPOP a", "GET a", "SET a 1"} {
		f, release := startWithHeldRead(t)
		c := f.sendBeforeMarker(earlier, "SET b new GET")
		f.dial().converse("GET b", `"old"`)
		release()
		c.expect("", "+OK", "+OK")
	}
}

func TestPopKeepsItsTurnHoweverLongItsPipelineTakes(t *testing.T) {
	f, release := startWithHeldRead(t)
	f.backend.lead("c", true)
	releaseC := f.backend.hold("c")
	c := f.sendBeforeMarker("LPOP a", "LPOP c", "SET b new GET")
	time.Sleep(time.Second / 2)
	release()
	c.expect("")
	f.dial().converse("GET b", `"old"`)
	releaseC()
}

func TestOnlyRepeatsOfOnePopStayProvisionalDeepInAPipeline(t *testing.T) {
	const depth = 40
	for first, want := range map[string]bool{"LPOP a": true, "GETDEL b": false} {
		f, release := startWithHeldRead(t)
		f.sendBeforeMarker(append([]string{"LPOP a", first}, slices.Repeat([]string{"LPOP a"}, depth)...)...)
		f.backend.OnCore(func() {
			queue := f.backend.queue
			if got := len(queue) == depth+2 && !slices.ContainsFunc(queue, func(r *call.Request) bool { return r.PopName == nil }); got != want {
				t.Errorf("behind %s, %d pops have started, and all are provisional: %t", first, len(queue), got)
			}
		})
		release()
	}
}

// A stock client that gives up on a pipeline drops the replies that it has read.
func TestTakeIsImpatientOnceItsPipelineHasTakenSomething(t *testing.T) {
	f, release := startWithHeldRead(t)
	defer release()
	f.dial().send("LPOP b", "LPOP a")
	f.eventually("the second is impatient", func() (is bool) {
		f.backend.OnCore(func() { is = len(f.backend.queue) == 1 && f.backend.queue[0].Impatient.Load() })
		return is
	})
}

// The verdict frees the key's next pop. Were it first, a node that died before its writes could lose several jobs.
func TestPopIsConfirmedOnlyOnceItsReplyIsWritten(t *testing.T) {
	backend, isRead, verdicts := newFakeBackend(), make(chan struct{}), make(chan bool, 1)
	backend.onVerdict = func(delivered bool) {
		select {
		case <-isRead:
		case <-t.Context().Done():
		}
		verdicts <- delivered
	}
	f := start(t, variants[0], conn.Config{}, backend)
	f.backend.lead("a", true)
	f.dial().converse("LPOP a", "")
	if close(isRead); !<-verdicts {
		t.Error("the pop was withdrawn")
	}
}

// Nobody knew that the script would pop, so it has not waited for its turn.
func TestScriptThatPopsIsWithdrawnIfItsClientLeavesWhileItsReplyWaits(t *testing.T) {
	backend, verdicts := newFakeBackend(), make(chan bool, 1)
	backend.onVerdict = func(delivered bool) { verdicts <- delivered }
	f := start(t, variants[0], conn.Config{}, backend)
	f.backend.lead("a", true)
	f.backend.lead("c", true)
	release := f.backend.hold("a")
	c := f.sendBeforeMarker("GET a", "EVAL return 1 c")
	f.dial().converse("GET marker", `"1"`)
	must(t, c.Close())
	if release(); <-verdicts {
		t.Error("the pop was confirmed")
	}
}
