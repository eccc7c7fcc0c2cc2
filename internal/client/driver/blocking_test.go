package driver

import (
	"bytes"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// block starts a blocking command as a gateway does.
func block(ctx context.Context, c Caller, line string) outcome {
	cmd, _ := command.Parse(bytes.Fields([]byte(line))) // it may span slots
	o := make(outcome, 1)
	go func() { o.Receive(c.InTurn(turns.Turn{}).Block(ctx, &cmd, time.Now())) }()
	return o
}

// The first primary keeps answering pings, as one does that is cut off from its peers.
func TestWaiterLeavesAPrimaryOnTheNewsOfItsBackup(t *testing.T) {
	f := newFakeCluster(t)
	popped := block(t.Context(), f.client(Options{}).Caller, "BLPOP q 0")
	first, watch := receive(t, f.probes), receive(t, f.watches)
	f.promote(1)
	watch.reply(strings.TrimSuffix(f.routes(1, 0), "\r\n"))
	second := receive(t, f.probes)
	if watch.node == first.node || second.node != f.nodes[1] || second.args[6] != first.args[6] {
		t.Fatalf("node %d was watched, and %q was followed by %q at node %d", watch.node.index, first, second, second.node.index)
	}
	second.reply("*2\r\n+q\r\n+job")
	popped.wantReply(t, "*[+q +job]")
}

// An ordinary pop would not know how long it has waited.
func TestWaitThatIsCutShortInAFailoverStillReturnsToItsPlace(t *testing.T) {
	f := newFakeCluster(t)
	waiting, timeOut := context.WithCancel(t.Context())
	defer timeOut()
	f.setHandler(func(c call) {
		switch {
		case c.args[1] != "PARK":
			c.reply(":0")
		case waiting.Err() == nil:
			timeOut()
			c.reply("-CLUSTERDOWN")
		default:
			c.reply("*2\r\n+q\r\n+job")
		}
	})
	block(t.Context(), f.client(Options{QuietAfter: time.Hour}).WaitingWhile(waiting), "BLPOP q 0").wantReply(t, "*[+q +job]")
}

// It would pop at once, ahead of longer waiters that are still on their way back.
func TestWaitThatHasJustReturnedIsNotCutShortAtOnce(t *testing.T) {
	f := newFakeCluster(t)
	waiting, timeOut := context.WithCancel(t.Context())
	defer timeOut()
	began, rounds := time.Now(), make(chan call, 1)
	var hasFailed atomic.Bool
	f.setHandler(func(c call) {
		switch {
		case c.args[1] != "PARK":
			c.reply(":0")
		case !hasFailed.Swap(true):
			c.reply("-CLUSTERDOWN")
		default:
			rounds <- c
		}
	})
	popped := block(t.Context(), f.client(Options{QuietAfter: time.Hour}).WaitingWhile(waiting), "BLPOP q 0")
	round := receive(t, rounds)
	timeOut()
	if receive(t, f.cancels); time.Since(began) < heldRound {
		t.Errorf("the round was ended after %v", time.Since(began))
	}
	round.reply("*2\r\n+q\r\n+job")
	popped.wantReply(t, "*[+q +job]")
}

func TestWaiterFollowsARedirectThatNoReadWouldGet(t *testing.T) {
	f := newFakeCluster(t)
	f.setHandler(func(c call) {
		switch {
		case c.args[0] != "TALLOW":
			c.reply(":0")
		case c.node != f.nodes[1]:
			c.redirect(1)
		default:
			c.reply("*2\r\n+q\r\n+job")
		}
	})
	block(t.Context(), f.client(Options{QuietAfter: time.Hour}).Caller, "BLPOP q 0").wantReply(t, "*[+q +job]")
}

func TestRoundInDoubtIsFencedOnceItsCallerHasLeft(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		f := newFakeCluster(t)
		ctx, leave := context.WithCancel(t.Context())
		popped := block(ctx, f.client(Options{QuietAfter: time.Hour}).Caller, "BLMOVE q {q}mine LEFT LEFT 0")
		round := receive(t, f.probes)
		leave()
		receive(t, f.cancels)
		round.hangUp()
		fence := f.nodes[0].expect("ONCE " + round.args[6] + " EXISTS q")
		if !hasRun {
			fence.reply(":1")
			_ = popped.wantError(t, context.Canceled.Error())
			continue
		}
		fence.reply("-IDREUSED")
		f.nodes[0].expect(strings.Join(round.args[5:], " ")).reply("+job")
		popped.wantReply(t, "+job")
	}
}

func TestLastAttemptOfAWaitIsNotSentAgainAfterAHangUp(t *testing.T) {
	f := newFakeCluster(t)
	ctx, hangUp := context.WithCancelCause(t.Context())
	popped := block(ctx, f.client(Options{QuietAfter: time.Hour}).Caller, "BLPOP a b 0")
	f.nodes[0].expect("BLPOP a 0")
	hangUp(ErrHungUp)
	receive(t, f.cancels)
	_ = popped.wantError(t, "UNKNOWN the write may or may not take effect: context canceled")
}

func TestWaitThatIsRedirectedAtItsEndLooksOnceMore(t *testing.T) {
	for _, line := range []string{"XREAD BLOCK 100 STREAMS a 0", "BLPOP a b 0.1"} {
		f := newFakeCluster(t)
		f.showsPreflights.Store(true)
		f.setHandler(func(c call) {
			switch c.args[0] {
			case "TALLOW":
				time.Sleep(100 * time.Millisecond)
				c.redirect(1)
			case "EXISTS":
				c.reply(":0")
			default:
				c.reply("*-1")
			}
		})
		block(t.Context(), f.client(Options{QuietAfter: time.Hour}).Caller, line).wantReply(t, "_")
	}
}
