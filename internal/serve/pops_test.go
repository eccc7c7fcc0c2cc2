package serve

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func (p *lockingPrimary) take() *call.Request { return p.takeFrom("wallet") }

func (p *lockingPrimary) takeFrom(key string) *call.Request { return p.takeBy("GETDEL " + key) }

func (p *lockingPrimary) takeBy(line string) *call.Request {
	cmd, _ := command.Parse(bytes.Fields([]byte(line)))
	p.number++
	turn := call.Turn{Refusals: new(call.Refusals), Number: p.number, Since: p.number}
	request := &call.Request{Write: true, Takes: true, Conn: p.number, Turn: turn, Payload: cmd.AppendPayload(nil), PopName: fmt.Append(nil, "1-", p.number)}
	p.r.host.Submit(request)
	return request
}

func (p *lockingPrimary) deliver(take *call.Request) *call.Request {
	verdict := twophase.FinishOfPop(take.PopName, clustermap.SlotOf("wallet"), true)
	return p.send(verdict.AppendPayload(nil, nil), true, nil)
}

func TestPopsJoinAStackOnlyUntilSomebodyWaitsForIt(t *testing.T) {
	p := newSuccessor()
	first, second, block, third := p.take(), p.take(), p.lockWallet("block", 1), p.take()
	if p.expectEnded(t, first); !second.Logged || third.Logged {
		t.Fatalf("the second pop is logged: %t, and the third: %t", second.Logged, third.Logged)
	}
	p.expectEnded(t, p.deliver(first), second)
	verdict, newcomer := p.deliver(second), p.take()
	p.expectEnded(t, verdict, block)
	p.expectEnded(t, p.unlock("block"), third)
	p.expectEnded(t, p.deliver(third), newcomer)
}

// Release 0.4 runs a whole stack at the time of its first pop, which can bring back an expired key.
func TestPopsDoNotStackBelowLevel6(t *testing.T) {
	p := newSuccessor()
	p.fixture.SetLevels(clustermap.Level5, clustermap.Level5)
	first, second := p.take(), p.take()
	if p.expectEnded(t, first); second.Logged {
		t.Fatal("the second pop is in the log")
	}
	p.expectEnded(t, p.deliver(first), second)
}

func TestNoPopBecomesFinalInALongLine(t *testing.T) {
	p := newSuccessor()
	var line []*call.Request
	for range 3000 {
		line = append(line, p.take())
	}
	p.r.host.pass(time.Second)
	for i, pop := range line[:3*twophase.MostStacked] {
		p.r.host.pass(20 * time.Millisecond) // so long a line is reviewed only that often
		p.backup.SetSilent(false)
		p.run(4*stepTime, func() {})
		if !slices.Contains(p.ended, pop) || slices.Contains(p.ended, line[i+1]) || len(p.records.Locks()) != twophase.MostStacked {
			t.Fatalf("after %d verdicts, %d requests have ended and %d pops are open", i, len(p.ended), len(p.records.Locks()))
		}
		p.deliver(pop)
	}
}

// fillStack returns the last pop of a full stack whose others have been delivered but for their verdicts, and a pop that waits behind it.
func (p *lockingPrimary) fillStack(t *testing.T) (last, waiting *call.Request) {
	t.Helper()
	stack := p.stack(t, twophase.MostStacked)
	p.r.inflight.offers, p.r.inflight.offerByLock = nil, nil
	for _, open := range p.r.lead.pops {
		open.isHeld = false
	}
	return stack[len(stack)-1], p.take()
}

func TestTakesDoNotKeepAFlushWaitingForEver(t *testing.T) {
	p := newSuccessor()
	first := p.take()
	flush, later := p.pop("FLUSHALL", nil), p.takeFrom("other")
	p.expectEnded(t, first)
	p.expectEnded(t, p.deliver(first), flush, later)
}

func TestWriteDoesNotWaitForAWholeLineOfTakes(t *testing.T) {
	for _, line := range []string{"DEL wallet", "EVAL return 1 wallet", "LMOVE wallet {wallet}2 LEFT LEFT"} {
		p := newSuccessor()
		first, second := p.fillStack(t)
		write := p.pop(line, nil)
		p.r.host.pass(briefWait)
		p.expectEnded(t, p.deliver(first), write, second)
	}
}

func TestBlocksPassALineOfTakesOnlyOneAtATime(t *testing.T) {
	p := newSuccessor()
	first, second := p.fillStack(t)
	p.r.host.pass(time.Millisecond)
	block, other := p.lockWallet("block", 1), p.lockWallet("other", 2)
	p.r.host.pass(briefWait)
	p.expectEnded(t, p.deliver(first), block)
	p.expectEnded(t, p.unlock("block"), second)
	p.expectEnded(t, p.deliver(second), other)
}

// Its block has other slots locked meanwhile.
func TestDecisionWaitsForOnlyOneStack(t *testing.T) {
	p := newSuccessor()
	first, second := p.fillStack(t)
	step := twophase.Step{Kind: twophase.Decide, Attempt: []byte("1-block"), Wait: true}
	decision := p.send(step.AppendPayload(nil, blockOf("LREM wallet 1 a")), true, nil)
	p.expectEnded(t, p.deliver(first), decision, second)
}
