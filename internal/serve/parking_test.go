package serve

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// In a stockedPrimary's Machine every key is a long list.
type stockedPrimary struct{ *lockingPrimary }

func (stockedPrimary) ReportChanges(clustermap.PartitionID, func([]byte)) {}

func (stockedPrimary) Stock(clustermap.PartitionID, []byte) call.Stock {
	return call.Stock{Type: "list", Elements: 100}
}

func newSuccessor() stockedPrimary {
	p := stockedPrimary{newLockingPrimary()}
	p.r.host.Machine = p
	p.do("RPUSH q a", p.do("RPUSH q b", nil))
	p.run(4*stepTime, func() {})
	p.fixture.SetMarker(p.r.Applied())
	p.ended = nil
	return p
}

// pop sends a command on a connection of its own. Its wait may be nil.
func (p *lockingPrimary) pop(line string, wait *call.Wait) *call.Request {
	return p.popAs(nil, line, wait)
}

// popAs is pop for a provisional one of that name.
func (p *lockingPrimary) popAs(name []byte, line string, wait *call.Wait) *call.Request {
	cmd, _ := command.Parse(bytes.Fields([]byte(line)))
	p.number++
	turn := call.Turn{Refusals: new(call.Refusals), Number: p.number, Since: p.number}
	request := &call.Request{Write: true, Takes: cmd.Takes(), Conn: p.number, Turn: turn, Payload: cmd.AppendPayload(nil), Wait: wait, PopName: name}
	p.r.host.Submit(request)
	return request
}

// A listPrimary's Machine knows only how long each list is. A script pushes one element, and a push of "refused" none.
type listPrimary struct {
	stockedPrimary
	lengths map[string]int
}

func (p listPrimary) Stock(_ clustermap.PartitionID, key []byte) call.Stock {
	if length := p.lengths[string(key)]; length > 0 {
		return call.Stock{Type: "list", Elements: length}
	}
	return call.Stock{Type: absent}
}

func (p listPrimary) EmptyReply(_ clustermap.PartitionID, c *call.Call, _ int64) []byte {
	if cmd := &c.Commands[0]; p.lengths[string(cmd.Key)] == 0 {
		return cmd.ReplyIfAbsent()
	}
	return nil
}

func (p listPrimary) Apply(id clustermap.PartitionID, e *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error) {
	if c.Step != nil && c.Step.Commit {
		p.lengths["wallet"]--
	}
	for i := 0; c.Step == nil && c.PopName == nil && i < len(c.Commands); i++ {
		switch cmd, key := &c.Commands[i], string(c.Commands[i].Key); {
		case cmd.Spec.Name == "rpush" && string(cmd.Args[2]) != "refused":
			p.lengths[key] += len(cmd.Args) - 2
		case cmd.Spec.Name == "eval":
			p.lengths[key]++
		case cmd.Spec.Name == "del":
			p.lengths[key] = 0
		case cmd.IsPoll() && p.lengths[key] == 0:
			reply.WaitsAgain = c.MayWait
		case cmd.IsPoll():
			p.lengths[key]--
		}
	}
	return p.stockedPrimary.Apply(id, e, c, reply, slice)
}

// parkWaiters returns a primary at which some pops wait, the first of them longest.
func parkWaiters(pops ...string) (p listPrimary, waiters []*call.Request) {
	p = listPrimary{newSuccessor(), map[string]int{}}
	p.r.host.Machine = p
	for _, pop := range pops {
		waiters = append(waiters, p.pop(pop, new(call.Wait)))
	}
	return p, waiters
}

// parkProvisional is parkWaiters for pops of the key wallet without request IDs.
func parkProvisional(count int) (listPrimary, []*call.Request) {
	p, waiters := parkWaiters(slices.Repeat([]string{"BLPOP wallet 0"}, count)...)
	for i, waiter := range waiters {
		waiter.PopName = fmt.Append(nil, "1-waiter", i)
	}
	return p, waiters
}

func TestPushesAndTheWaitersThatTheyFeedShareOneCommit(t *testing.T) {
	p, w := parkWaiters("BLMOVE q {q}b LEFT RIGHT 0", "BLPOP q 0", "BLPOP q {q}b 0", "BLPOP q 0", "BZPOPMIN z 0")
	want := []*call.Request{p.do("RPUSH q 1 2", nil), w[0], w[1], w[2], p.do("RPUSH q 3;EXPIRE q 60", nil), w[3], p.do("ZADD z 1 m", nil), w[4]}
	if logged := p.r.inflight.writes.Items(); !slices.EqualFunc(logged, want, func(l pending, r *call.Request) bool { return l.Request == r }) {
		t.Errorf("%d requests are in the log, of %d, or in another order", len(logged), len(want))
	}
}

func TestOnlyAWaitersKeysWaitForAScriptThatMayFeedIt(t *testing.T) {
	p, w := parkWaiters("BLPOP q {q}b 0", "BLPOP other 0")
	script, removal, sibling := p.pop("EVAL return 1 q", nil), p.pop("DEL q", nil), p.pop("DEL {q}b", nil)
	push, update := p.pop("RPUSH other 1", nil), p.pop("ZINCRBY board 1 m", nil)
	p.expectEnded(t, script, push, w[1], update, w[0], removal, sibling)
}

func TestNoScriptPassesTheWaiterThatAnotherHasFed(t *testing.T) {
	p, w := parkWaiters("BLPOP q 0")
	first, other := p.do("EVAL return 1 q", nil), p.do("EVAL return 1 q", nil)
	p.expectEnded(t, first, w[0], other)
}

// It could give the same member another score, and the second waiter would then get nothing.
func TestNoZaddPassesTheWaiterThatAnotherHasFed(t *testing.T) {
	p, waiters := parkWaiters("BZPOPMIN z 0", "BZPOPMIN z 0")
	for i, waiter := range waiters {
		waiter.PopName = fmt.Append(nil, "1-waiter", i)
	}
	if first, other := p.do("ZADD z 3 a", nil), p.do("ZADD z 2 a", nil); !first.Logged || other.Logged {
		t.Errorf("the first ZADD is logged: %t, and another client's: %t", first.Logged, other.Logged)
	}
}

func TestWaiterKeepsItsPlaceIfItsPushFails(t *testing.T) {
	p, w := parkWaiters("BLPOP q 0", "BLPOP q 0")
	p.expectEnded(t, p.do("RPUSH q refused", nil))
	p.expectEnded(t, p.do("RPUSH q job", nil), w[0])
}

func TestNoWayToRemovePassesWokenWaiters(t *testing.T) {
	// A semicolon joins the commands of a block, and a bar those of a pipeline.
	for _, removal := range []string{
		"DEL wallet", "INCR {wallet}n;DEL wallet", "RPUSH wallet a;LTRIM wallet -1 -1", "LPUSH wallet a", "LPOP wallet", "FLUSHALL",
		"RPUSH wallet a|LTRIM wallet -1 -1", "LLEN wallet|DEL wallet", "XADD wallet MAXLEN 1 * f v",
	} {
		p, waiters := parkProvisional(twophase.MostStacked + 2)
		p.do("RPUSH wallet"+string(bytes.Repeat([]byte(" job"), len(waiters))), nil)
		var removing *call.Request
		for line := range strings.SplitSeq(removal, "|") {
			if line == "FLUSHALL" {
				removing = p.pop(line, nil)
			} else {
				removing = p.do(line, removing)
			}
		}
		p.r.host.pass(briefWait)
		for i, waiter := range waiters {
			if p.run(4*stepTime, func() {}); !slices.Contains(p.ended, waiter) || slices.Contains(p.ended, removing) {
				t.Fatalf("%s: waiter %d was not served first", removal, i)
			}
			p.deliver(waiter)
		}
		if p.run(8*stepTime, func() {}); !slices.Contains(p.ended, removing) {
			t.Errorf("%s: it has not run after the waiters", removal)
		}
	}
}

func TestPushesToTheFarEndDoNotEachWaitForAVerdict(t *testing.T) {
	p, waiters := parkProvisional(3)
	first, second := p.do("RPUSH wallet a", nil), p.do("RPUSH wallet b", nil)
	if p.r.admission.startWaiting(); !first.Logged || !second.Logged || !waiters[1].Logged || waiters[2].Logged {
		t.Error("two pushes and two waiters should be in the log")
	}
}

func TestMoveThatWaitsForAVerdictIsPassedByNobody(t *testing.T) {
	p, w := parkWaiters("BLPOP wallet 0", "BLMOVE wallet b LEFT RIGHT 0", "BLPOP wallet 0")
	w[0].PopName, w[2].PopName = []byte("1-first"), []byte("1-second")
	p.expectEnded(t, p.do("RPUSH wallet 1 2 3", nil), w[0])
	p.r.host.pass(briefWait)
	p.expectEnded(t, p.deliver(w[0]), w[1], w[2])
}

// The block might need this very step to end, and free its lock.
func TestStepDoesNotWaitForAWaiterThatWaitsForABlock(t *testing.T) {
	p, w := parkWaiters("BLPOP q wallet 0")
	p.expectEnded(t, p.lockWallet("block", 1))
	p.expectEnded(t, p.do("RPUSH q 1", nil))
	step := twophase.Step{Kind: twophase.Decide, Attempt: []byte("1-other"), Wait: true}
	p.expectEnded(t, p.send(step.AppendPayload(nil, blockOf("LLEN q")), true, nil))
	p.expectEnded(t, p.unlock("block"), w[0])
}

func TestWaitersThatReturnStandByWhenTheyBegan(t *testing.T) {
	for _, waits := range [][2]*call.Wait{{{Age: time.Second}, {Age: time.Minute}}, {{Since: 2}, {Since: 1}}} {
		p, _ := parkWaiters()
		young, old := p.pop("BLPOP q 0", waits[0]), p.pop("BLPOP q 0", waits[1])
		p.expectEnded(t, p.do("RPUSH q 1 2", nil), old, young)
	}
}

func TestElementIsOfferedAgainIfItsPeekerNeverComes(t *testing.T) {
	p, _ := parkWaiters()
	peeker, waiter := p.pop("BLPOP q 0", &call.Wait{Mode: call.WaitToPeek}), p.pop("BLPOP q 0", new(call.Wait))
	p.expectEnded(t, peeker, p.do("RPUSH q 1", nil))
	p.r.host.pass(peekerPatience)
	p.r.admission.tickWaiters()
	p.expectEnded(t, waiter)
}

func TestWaiterOfASilentGatewayLeavesItsJobToTheNext(t *testing.T) {
	p, w := parkProvisional(2)
	w[0].Wait.IsSilent = func() bool { return true }
	push := p.do("RPUSH wallet job", nil)
	p.run(8*stepTime, func() {})
	if w[0].Logged || w[0].Outcome != call.Unavailable || !slices.Contains(p.ended, push) || !slices.Contains(p.ended, w[1]) {
		t.Errorf("the silent waiter is logged: %t, with the outcome %v, and %d requests have ended", w[0].Logged, w[0].Outcome, len(p.ended))
	}
}

func TestWaiterIsServedBeforeADeleteWhateverCameBeforeItsPush(t *testing.T) {
	for _, write := range []string{
		"EXPIRE q 60", "PERSIST q", "LTRIM q 0 99", "LREM q 0 job", "DEL q", "RENAME q other", "LMOVE q other LEFT LEFT", "EVAL return 1 q",
	} {
		p, w := parkWaiters("BLPOP q 0")
		removal := p.do("DEL q", p.do("RPUSH q job", p.do(write, nil)))
		p.run(16*stepTime, func() {})
		if served := slices.Index(p.ended, w[0]); served < 0 || served > slices.Index(p.ended, removal) {
			t.Errorf("behind %s, a pushed job is deleted before its waiter has run", write)
		}
	}
}

// Workers come and give up between any two steps, also while earlier ones have been woken and are not in the log yet.
func TestBlockingPopsAreServedInOrderWheneverTheyArrive(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		p, _ := parkWaiters()
		var waiting, answered []*call.Request
		for range 40 {
			switch action := random.IntN(8); {
			case action < 3:
				waiting = append(waiting, p.popAs(fmt.Append(nil, "1-waiter", p.number), "BLPOP wallet 0", new(call.Wait)))
			case action == 3:
				p.do("RPUSH wallet a b", nil)
			case action == 4 && len(waiting) > 0:
				at := random.IntN(len(waiting))
				waiting[at].Abandoned.Store(true)
				waiting[at].Wait.Ended.Store(true)
				waiting[at].Wait.Review()
				waiting = slices.Delete(waiting, at, at+1)
			case action == 5 && len(answered) > 0:
				if random.IntN(3) > 0 {
					p.deliver(answered[0])
				} else {
					p.withdraw(answered[0])
				}
				answered = answered[1:]
			default:
				p.run(stepTime, func() {})
			}
			for _, pop := range p.ended {
				at := slices.Index(waiting, pop)
				if at > 0 {
					t.Fatalf("seed %d: worker %d is answered before worker %d", seed, pop.Number, waiting[0].Number)
				}
				if at == 0 {
					waiting = waiting[1:]
				}
				if pop.Wait != nil && pop.Outcome == call.Done {
					answered = append(answered, pop)
				}
			}
			p.ended = nil
		}
	}
}
