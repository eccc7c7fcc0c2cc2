package serve

import (
	"errors"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// In an emptyPrimary's Machine no key exists.
type emptyPrimary struct{ stockedPrimary }

func (emptyPrimary) EmptyReply(clustermap.PartitionID, *call.Call, int64) []byte {
	return []byte("*-1\r\n")
}
func (emptyPrimary) Stock(clustermap.PartitionID, []byte) call.Stock { return call.Stock{} }

// parkWaiters returns a primary at which some pops wait, the first of them longest.
func parkWaiters(pops ...string) (p emptyPrimary, waiters []*call.Request) {
	p = emptyPrimary{newSuccessor()}
	p.r.host.Machine = p
	p.r.host.pass(gatheringTime)
	for _, pop := range pops {
		waiters = append(waiters, p.pop(pop, new(call.Wait)))
	}
	return p, waiters
}

func TestMoveWakesNobodyAheadOfAnEarlierWaiter(t *testing.T) {
	const move = "BLMOVE q b LEFT RIGHT 0"
	for name, c := range map[string]struct {
		pops  []string
		order []int
	}{
		"a later one waits for both keys":      {[]string{move, "BLPOP q 0", "BLPOP q b 0"}, []int{0, 1, 2}},
		"two moves feed two":                   {[]string{move, move, "BLPOP q b 0", "BLPOP b 0"}, []int{0, 1, 2, 3}},
		"one that is awake is not fed again":   {[]string{move, "BLPOP q b 0", "BLPOP b 0"}, []int{0, 1, 2}},
		"unless it takes what is moved":        {[]string{move, "BLPOP b q 0", move, "BLPOP q b 0"}, []int{0, 1}},
		"which an earlier one would get first": {[]string{"BLPOP b 0", move, "BLPOP b q 0"}, []int{1, 0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			p, waiters := parkWaiters(c.pops...)
			want := []*call.Request{p.do("RPUSH q 1 2", nil)}
			for _, i := range c.order {
				want = append(want, waiters[i])
			}
			p.expectEnded(t, want...)
		})
	}
}

// holdBehindALock has a push feed a provisional pop, and then a move and another such pop, which wait for its verdict. The last waiter sleeps on.
func holdBehindALock() (p emptyPrimary, push *call.Request, waiters []*call.Request) {
	p, waiters = parkWaiters("BLPOP wallet 0", "BLMOVE wallet b LEFT RIGHT 0", "BLPOP wallet 0", "BLPOP wallet b 0")
	waiters[0].Take, waiters[2].Take = []byte("1-first"), []byte("1-second")
	return p, p.do("RPUSH wallet 1 2 3", nil), waiters
}

func TestMoveThatWasHeldWakesNobodyAheadOfAnEarlierWaiter(t *testing.T) {
	p, push, waiters := holdBehindALock()
	p.expectEnded(t, push, waiters[0])
	p.expectEnded(t, p.deliver(waiters[0]), waiters[1], waiters[2])
	p.expectEnded(t, p.deliver(waiters[2]), waiters[3])
}

func TestWaiterJoinsNoStackAheadOfAnEarlierMove(t *testing.T) {
	p, _, waiters := holdBehindALock()
	p.r.host.pass(briefWait)
	p.r.admission.retry()
	if p.r.admission.dispatchHeld(); waiters[2].Logged && !waiters[1].Logged {
		t.Error("the later waiter gets the earlier element")
	}
}

// passesWaiter reports whether a DEL is logged ahead of a waiter, while some writes that end in a push are still in the log.
func passesWaiter(t *testing.T, blocks ...string) bool {
	t.Helper()
	p, waiters := parkWaiters("BLPOP q 0")
	for _, block := range blocks {
		p.do(block, nil)
	}
	if removal := p.do("DEL q", nil); !removal.Logged || waiters[0].Wait.Waiter == nil {
		t.Fatal("the waiter was not parked, or the DEL has not been logged")
	}
	return !waiters[0].Logged
}

func TestWaiterFollowsAPushBehindAWriteThatCreatesNothing(t *testing.T) {
	for _, write := range []string{"EXPIRE q 60", "PERSIST q", "LTRIM q 0 99", "LREM q 0 job", "DEL q", "RENAME q other", "LMOVE q other LEFT LEFT"} {
		if passesWaiter(t, write, "RPUSH q job") {
			t.Errorf("behind %s, a pushed job is deleted before its waiter has run", write)
		}
	}
}

func TestExpiryInABlockHidesNeitherAPushNorAnotherType(t *testing.T) {
	if passesWaiter(t, "RPUSH q job;EXPIRE q 60") {
		t.Error("a pushed job is deleted before its waiter has run")
	}
	if !passesWaiter(t, "SET q text;EXPIRE q 60", "RPUSH q refused") {
		t.Error("the waiter is logged while its key is a string")
	}
}

// The script might have stored another type, for which a waiter in the log would get an error.
func TestOpenBugPushBehindAScriptIsDeletedBeforeItsWaiterRuns(t *testing.T) {
	var symptom error
	if passesWaiter(t, "EVAL return 1 q", "RPUSH q job") {
		symptom = errors.New("the DEL was logged right behind the push")
	}
	knownbug.Expect(t, "M37", symptom)
}
