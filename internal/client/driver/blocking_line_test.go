package driver

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The oldest waiter is kept from its next round until all have lost their last.
func TestWaitersOfSiblingsReturnInOrderOnOneLink(t *testing.T) {
	f := newFakeCluster(t)
	rounds := make(chan call, 16)
	f.setHandler(func(c call) {
		if c.args[1] == "PARK" {
			rounds <- c
		} else {
			c.reply(":0")
		}
	})
	c, gate := f.client(Options{QuietAfter: time.Hour}), make(chan struct{}, 1)
	sibling := c.SiblingOn(nil, false)
	defer sibling.Close()
	callers := []Caller{c.Gated(func() { <-gate }), sibling.Caller, c.Caller, sibling.Caller}
	gate <- struct{}{}
	var first []call
	for i, caller := range callers {
		block(t.Context(), caller, fmt.Sprint("BLPOP q ", 1000+i))
		first = append(first, receive(t, rounds))
	}
	for _, round := range first {
		round.hangUp()
	}
	select {
	case early := <-rounds:
		t.Errorf("%q has passed the oldest waiter", early)
	case <-time.After(10 * roundPause):
	}
	close(gate)
	var last call
	for i := range callers {
		round := receive(t, rounds)
		if !strings.HasSuffix(round.String(), fmt.Sprint(" ", 1000+i)) || i > 0 && round.socket != last.socket {
			t.Fatalf("round %d is %q, and follows %q", i, round, last)
		}
		last = round
	}
}

func TestWaiterOutlivesTheSiblingWhoseLinkItShares(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	sibling := c.SiblingOn(nil, false)
	block(t.Context(), sibling.Caller, "BLPOP q 0")
	receive(t, f.probes)
	popped := block(t.Context(), c.Caller, "BLPOP q 0")
	receive(t, f.probes)
	f.setHandler(func(c call) { c.reply("*2\r\n+q\r\n+job") })
	sibling.Close()
	popped.wantReply(t, "*[+q +job]")
}

// The node may have begun to hold requests between the two, and would then serve the later one first.
func TestRoundsBehindOneThatIsRefusedAreRecalled(t *testing.T) {
	f := newFakeCluster(t)
	rounds := make(chan call, 16)
	f.setHandler(func(c call) {
		if c.args[1] == "PARK" {
			rounds <- c
		} else if c.args[0] == "EXISTS" {
			c.reply(":0")
		}
	})
	c := f.client(Options{QuietAfter: time.Hour})
	var sent []call
	for i := range 2 {
		block(t.Context(), c.Caller, fmt.Sprint("BLPOP q ", 1000+i))
		sent = append(sent, receive(t, rounds))
	}
	sent[0].reply("-CLUSTERDOWN")
	receive(t, f.cancels)
	sent[1].reply("-CLUSTERDOWN")
	for i := range 2 {
		if round := receive(t, rounds); !strings.HasSuffix(round.String(), fmt.Sprint(" ", 1000+i)) {
			t.Fatalf("round %d is %q", i, round)
		}
	}
}

// A primary refuses all its waiters at once, and their goroutines hear of that in any order.
func TestWaiterHasNoTurnBehindARoundWhoseRefusalHasOnlyBeenRead(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	first, _ := c.identity.waitLines.join(c, 0)
	second, _ := c.identity.waitLines.join(c, 0)
	round := &sentRound{site: new(waitSite), link: c.parkLinkTo(c.options.Seeds[0]).Link, isAnswered: new(atomic.Bool)}
	if first.noteRound(round); !second.hasTurn() {
		t.Fatal("it has no turn behind a round that is under way")
	}
	if round.isAnswered.Store(true); second.hasTurn() {
		t.Error("it would pass the first")
	}
}

func TestWaiterOfAStoppingGatewayStillAwaitsItsTurn(t *testing.T) {
	f := newFakeCluster(t)
	c, gate := f.client(Options{QuietAfter: time.Hour}), make(chan struct{})
	block(t.Context(), c.Gated(func() { gate <- struct{}{}; <-gate }), "BLPOP q 1000")
	<-gate
	waiting, stop := context.WithCancel(t.Context())
	stop()
	block(t.Context(), c.WaitingWhile(waiting), "BLPOP q 1001")
	time.Sleep(10 * roundPause) // in which it could pass
	gate <- struct{}{}
	if round := receive(t, f.probes); !strings.HasSuffix(round.String(), " 1000") {
		t.Errorf("the first round is %q", round)
	}
}

func TestWaiterInDoubtThatHasFoundNothingEndsWithoutAPop(t *testing.T) {
	f := newFakeCluster(t)
	var rounds atomic.Int32
	others := make(chan call, 16)
	f.setHandler(func(c call) {
		switch {
		case c.args[0] == "ONCE":
			others <- c
		case c.args[1] != "PARK":
			c.reply(":0")
		case rounds.Add(1) == 1:
			c.reply("-UNKNOWN")
		default:
			c.reply("+OK")
		}
	})
	block(t.Context(), f.client(Options{QuietAfter: time.Hour}).Caller, "BLPOP q 0")
	if last := receive(t, others); !strings.HasSuffix(last.String(), "EXISTS q") {
		t.Errorf("its ID was used up by %q", last)
	}
}

// The waiter is kept from its next round, and then the read behind that round is kept from its answer.
func TestGatewaySendsNoPopUntilItsWaiterIsBackAtThePrimary(t *testing.T) {
	for name, args := range map[string]Command{"plain": {"LPOP", "q"}, "with an ID": {"ONCE", idNow("pop"), "LPOP", "q"}} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			f.showsPreflights.Store(true)
			var parkLink atomic.Value
			rounds, checks, pops, preflights := make(chan call, 16), make(chan call, 16), make(chan call, 16), make(chan call)
			f.setHandler(func(c call) {
				switch {
				case c.args[1] == "PARK":
					parkLink.Store(c.socket)
					rounds <- c
				case c.args[0] != "EXISTS":
					pops <- c
				case c.socket == parkLink.Load():
					checks <- c
				default:
					c.reply(":1")
					select {
					case preflights <- c:
					default:
					}
				}
			})
			wantNoPop := func() {
				t.Helper()
				for range 3 {
					select {
					case <-pops:
						t.Fatal("the pop has passed the waiter")
					case <-preflights:
					}
				}
			}
			c, gate := f.client(Options{QuietAfter: time.Hour}), make(chan struct{})
			sibling := c.SiblingOn(nil, false)
			defer sibling.Close()
			block(t.Context(), sibling.Gated(func() { <-gate }), "BLPOP q 0")
			gate <- struct{}{}
			receive(t, rounds).reply("-CLUSTERDOWN")
			gate <- struct{}{} // it has read that, and comes to the gate once more before its next round
			popped := send(t, c.Stream().InTurn(firstTurn()), args...)
			wantNoPop()
			close(gate)
			check := receive(t, checks)
			wantNoPop()
			check.reply(":1")
			receive(t, pops).reply("_")
			popped.wantReply(t, "_")
		})
	}
}
