package serve

import (
	"errors"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// awaitShare sends an open Prepare that waits for its keys.
func (p *lockingPrimary) awaitShare(attempt, line string) *call.Request {
	step := twophase.Step{Kind: twophase.Prepare, Slot: clustermap.SlotOf("wallet"), Attempt: []byte("1-" + attempt), IsOpen: true, Wait: true}
	return p.send(step.AppendPayload(nil, blockOf(line)), true, nil)
}

func TestOnlySharesThatJustFeedWaitersHoldTheirKeyTogether(t *testing.T) {
	const feed = "RPUSH wallet job"
	for _, c := range []struct {
		waiter, first, second string
		joins                 bool
	}{
		{"BLPOP other 0", "LTRIM wallet -1 -1", "DEL wallet", true},
		{"BLPOP wallet 0", feed, feed + ";INCR {wallet}n", true},
		{"BLPOP wallet 0", feed, feed + ";LTRIM wallet -1 -1", false},
		{"BLPOP wallet 0", feed, "LLEN wallet", false},
		{"BLPOP wallet 0", "DEL wallet", feed, false},
		{"BRPOP wallet 0", feed, feed, false},
		{"BLMPOP 0 1 wallet LEFT COUNT 2", feed, feed, false},
		{"BZPOPMIN wallet 0", "ZADD wallet 1 m", "ZADD wallet 2 m", false},
		{"BLPOP {wallet}first wallet 0", feed, "RPUSH {wallet}first job", false},
		{"BLMOVE wallet {wallet}taken LEFT RIGHT 0", feed, "DEL {wallet}taken", false},
	} {
		for _, isApplied := range []bool{false, true} {
			p, _ := parkWaiters(c.waiter)
			if p.awaitShare("first", c.first); isApplied {
				p.settleSharing()
			}
			if second := p.awaitShare("second", c.second); second.Logged != c.joins {
				t.Errorf("%s waits, and %s is open: %s joins it: %t", c.waiter, c.first, c.second, second.Logged)
			}
		}
	}
}

func TestWaiterIsServedBetweenTwoShares(t *testing.T) {
	p, w := parkWaiters("BLPOP wallet 0")
	p.expectEnded(t, p.awaitShare("push", "RPUSH wallet job"))
	trim := p.awaitShare("trim", "DEL wallet")
	p.lengths["wallet"] = 2 // the test's Machine takes one away at a Finish
	p.expectEnded(t, p.finishAfter("push", "none"), w[0], trim)
}

// The waiter could not follow it, so the share would remove its job.
func TestPushForAWaiterDoesNotRunAheadOfAShare(t *testing.T) {
	p, _ := parkWaiters("BLPOP wallet 0")
	p.expectEnded(t, p.awaitShare("trim", "DEL wallet"))
	push := p.pop("RPUSH wallet job", nil)
	if v := p.r.admission.waitingVisitor(p.r.admission.held.locked.Items()[0].requests.Front(), true); push.Logged || v.ArrivedAfter != 0 {
		t.Errorf("the push is logged: %t, and may pass the shares after entry %d", push.Logged, v.ArrivedAfter)
	}
}

func TestShareThatReadsAndThenRemovesWaitsForItsKey(t *testing.T) {
	p := newLockingPrimary()
	p.expectEnded(t, p.awaitShare("store", "SET wallet long"))
	take := p.awaitShare("take", "GET wallet;DEL wallet")
	p.expectEnded(t)
	p.expectEnded(t, p.finishAfter("store", "none"), take)
	later := p.awaitShare("later", "SET wallet long")
	p.expectEnded(t)
	p.expectEnded(t, p.finishAfter("take", "store"), later)
}

func TestStepPassesOnlyTheWaitersThatWaitForABlock(t *testing.T) {
	p, w := parkWaiters("BLPOP q wallet 0", "BLPOP other 0")
	p.expectEnded(t, p.lockWallet("block", 1))
	p.expectEnded(t, p.do("RPUSH q 1", nil))
	script := p.do("EVAL return 1 other", nil)
	step := twophase.Step{Kind: twophase.Decide, Attempt: []byte("1-other"), Wait: true}
	decision := p.send(step.AppendPayload(nil, blockOf("DEL other")), true, nil)
	p.expectEnded(t, script, w[1], decision)
}

// The two then run back to back, so the second one's reply counts the waiter's element.
func TestOpenBugMatchCountsTheJobOfAWaiterWithARequestID(t *testing.T) {
	p, _ := parkWaiters("ONCE 1-waiter BLPOP wallet 0")
	p.awaitShare("first", "RPUSH wallet job")
	var symptom error
	if p.awaitShare("second", "RPUSH wallet job").Logged {
		symptom = errors.New("a second push holds the list before the waiter has been served")
	}
	knownbug.Expect(t, "matches-pass-waiters", symptom)
}
