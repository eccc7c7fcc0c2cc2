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
	request := &call.Request{Write: true, Takes: true, Conn: p.number, Turn: turn, Payload: cmd.AppendPayload(nil), Take: fmt.Append(nil, "1-", p.number)}
	p.r.host.Submit(request)
	return request
}

func (p *lockingPrimary) deliver(take *call.Request) *call.Request {
	verdict := twophase.FinishOfTake(take.Take, clustermap.SlotOf("wallet"), true)
	return p.send(verdict.AppendPayload(nil, nil), true, nil)
}

func TestTakesGetAKeyInTheOrderInWhichTheyCameAndABlockAfterOneOfThem(t *testing.T) {
	p := newSuccessor()
	first, second, block, third, write := p.take(), p.take(), p.lockWallet("block", 1), p.take(), p.do("DEL wallet", nil)
	p.expectEnded(t, first)
	verdict, newcomer := p.deliver(first), p.take()
	p.expectEnded(t, verdict, block)
	p.expectEnded(t, p.unlock("block"), second)
	p.expectEnded(t, p.deliver(second), third)
	p.expectEnded(t, p.deliver(third), write, newcomer)
}

func TestTakesDoNotKeepAFlushWaitingForEver(t *testing.T) {
	p := newSuccessor()
	first := p.take()
	flush, later := p.pop("FLUSHALL", nil), p.takeFrom("other")
	p.expectEnded(t, first)
	p.expectEnded(t, p.deliver(first), flush, later)
}

func TestTakeIsFinalBelowLevel5(t *testing.T) {
	p := newSuccessor()
	p.fixture.SetLevels(clustermap.Level4, clustermap.Level4)
	p.expectEnded(t, p.take(), p.take())
}

func TestLongLineOfTakesIsShortenedBeforeItTimesOut(t *testing.T) {
	p := newSuccessor()
	var line []*call.Request
	for range crowdSize + 4 {
		line = append(line, p.take())
	}
	p.expectEnded(t, line[0])
	p.expectEnded(t, p.deliver(line[0]), line[1])
	p.r.host.pass(crowdWait)
	p.expectEnded(t, p.deliver(line[1]), line[2], line[3], line[4])
}

func TestShorterLineOfScriptsIsShortenedToo(t *testing.T) {
	for waited, want := range map[time.Duration]int{0: 0, crowdWait: 3} {
		p := newSuccessor()
		first := p.take()
		p.expectEnded(t, first)
		var line []*call.Request
		for range crowdOfScripts + 3 {
			line = append(line, p.takeBy("EVAL return 1 wallet"))
		}
		p.r.host.pass(waited)
		p.expectEnded(t, append([]*call.Request{p.deliver(first)}, line[:want+1]...)...)
	}
}

func TestFloodOfTakesIsShortenedAtOnce(t *testing.T) {
	p := newSuccessor()
	var line []*call.Request
	for range floodSize + 3 {
		line = append(line, p.take())
	}
	p.expectEnded(t, line[0])
	p.expectEnded(t, p.deliver(line[0]), line[1], line[2], line[3])
}

func TestLongLineMakesNoTakeFinalForASilentGateway(t *testing.T) {
	for size, waited := range map[int]time.Duration{crowdSize: crowdWait, floodSize: 0} {
		p := newSuccessor()
		p.r.host.pass(gatheringTime)
		first := p.take()
		p.expectEnded(t, first)
		var line []*call.Request
		for i := range size + 4 {
			waiter := p.pop("BLPOP wallet 0", &call.Wait{IsSilent: func() bool { return true }})
			waiter.Take = fmt.Append(nil, "2-", i)
			line = append(line, waiter)
		}
		p.r.host.pass(waited)
		before := p.r.End().Seq
		p.deliver(first)
		p.run(8*stepTime, func() {})
		if pops := p.r.End().Seq - before - 1; pops != 0 || !slices.Contains(p.ended, line[0]) {
			t.Errorf("of %d silent waiters, %d were logged, and %d requests have ended", len(line), pops, len(p.ended))
		}
	}
}

func TestWriteDoesNotWaitForAWholeLineOfTakes(t *testing.T) {
	for _, line := range []string{"DEL wallet", "EVAL return 1 wallet", "LMOVE wallet {wallet}2 LEFT LEFT"} {
		p := newSuccessor()
		first, second, write := p.take(), p.take(), p.pop(line, nil)
		p.expectEnded(t, first)
		p.r.host.pass(briefWait)
		p.expectEnded(t, p.deliver(first), write, second)
	}
}

func TestBlocksPassALineOfTakesOnlyOneAtATime(t *testing.T) {
	p := newSuccessor()
	first, second := p.take(), p.take()
	p.r.host.pass(time.Millisecond)
	block, other := p.lockWallet("block", 1), p.lockWallet("other", 2)
	p.expectEnded(t, first)
	p.r.host.pass(briefWait)
	p.expectEnded(t, p.deliver(first), block)
	p.expectEnded(t, p.unlock("block"), second)
	p.expectEnded(t, p.deliver(second), other)
}

func TestWriteLeavesWokenWaitersTheirElements(t *testing.T) {
	p := newSuccessor()
	waiter := p.pop("BLPOP wallet 0", new(call.Wait))
	waiter.Take = []byte("1-waiter")
	later := p.pop("BLPOP wallet 0", new(call.Wait))
	later.Take = []byte("1-later")
	p.r.host.pass(gatheringTime)
	p.r.admission.tickWaiters()
	take, write := p.take(), p.pop("DEL wallet", nil)
	p.expectEnded(t, waiter)
	p.r.host.pass(briefWait)
	p.expectEnded(t, p.deliver(waiter), later)
	p.expectEnded(t, p.deliver(later), write, take)
}

func TestNoWayToRemovePassesWokenWaiters(t *testing.T) {
	inBlock := func(first, second string) func(stockedPrimary) *call.Request {
		return func(p stockedPrimary) *call.Request {
			block := blockOf(first)
			cmd, _ := command.Parse(bytes.Fields([]byte(second)))
			_ = block.Add(cmd)
			return p.send(block.AppendPayload(nil), true, nil)
		}
	}
	for name, remove := range map[string]func(stockedPrimary) *call.Request{
		"block that counts": inBlock("INCR {wallet}n", "DEL wallet"),
		"capped push":       inBlock("RPUSH wallet a", "LTRIM wallet -1 -1"),
		"behind a push":     func(p stockedPrimary) *call.Request { return p.do("LTRIM wallet -1 -1", p.do("RPUSH wallet a", nil)) },
		"behind a read":     func(p stockedPrimary) *call.Request { return p.do("DEL wallet", p.do("LLEN wallet", nil)) },
		"trimming add":      func(p stockedPrimary) *call.Request { return p.do("XADD wallet MAXLEN 1 * f v", nil) },
		"flush":             func(p stockedPrimary) *call.Request { return p.pop("FLUSHALL", nil) },
	} {
		p := newSuccessor()
		var line []*call.Request
		for i := range 3 {
			line = append(line, p.pop("BLPOP wallet 0", new(call.Wait)))
			line[i].Take = fmt.Append(nil, "1-waiter", i)
		}
		p.r.host.pass(gatheringTime)
		p.r.admission.tickWaiters()
		removal := remove(p)
		for i, waiter := range line {
			if p.run(4*stepTime, func() {}); !slices.Contains(p.ended, waiter) || slices.Contains(p.ended, removal) {
				t.Errorf("%s: waiter %d was not served first", name, i)
			}
			p.r.host.pass(briefWait)
			p.deliver(waiter)
		}
		if p.run(8*stepTime, func() {}); !slices.Contains(p.ended, removal) {
			t.Errorf("%s: it has not run after the waiters", name)
		}
	}
}

// Its block has other slots locked meanwhile.
func TestDecisionWaitsForOnlyOneTake(t *testing.T) {
	p := newSuccessor()
	first, second := p.take(), p.take()
	step := twophase.Step{Kind: twophase.Decide, Attempt: []byte("1-block"), Wait: true}
	decision := p.send(step.AppendPayload(nil, blockOf("LREM wallet 1 a")), true, nil)
	p.expectEnded(t, first)
	p.expectEnded(t, p.deliver(first), decision, second)
}
