package serve

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A testGateway answers every question at once, and keeps the early replies that it is sent.
type testGateway struct {
	p       stockedPrimary
	process string
	early   []call.EarlyReply
}

func (g *testGateway) pop(key string, after *call.Request) *call.Request {
	p := g.p
	p.number++
	turn := call.Turn{Refusals: &p.refusals, Number: p.number, Since: p.number, InRuns: true}
	if after != nil {
		turn.Since = after.Since
	}
	request := &call.Request{
		Write: true, Takes: true, Conn: 1, Turn: turn, Payload: blockOf("GETDEL " + key).AppendPayload(nil),
		PopName: requestid.MarkProvisional(fmt.Append(nil, "1-~0~", g.process, p.number)),
		PopOwner: &call.PopOwner{
			Ask:       func(accept func()) { accept() },
			SendEarly: func(reply call.EarlyReply) { g.early = append(g.early, reply) },
		},
	}
	p.r.host.Submit(request)
	return request
}

// expectChain expects so many new early replies, of which the first depends on none and each other on the one before it.
func (g *testGateway) expectChain(t *testing.T, length int) {
	t.Helper()
	g.p.run(8*stepTime, func() {})
	var last uint64
	for _, reply := range g.early {
		if reply.After != last {
			t.Fatalf("the early replies are %+v", g.early)
		}
		last = reply.Version
	}
	if len(g.early) != length {
		t.Fatalf("%s has %d early replies, want %d", g.process, len(g.early), length)
	}
	g.early = nil
}

func newGateways() (p stockedPrimary, one, other *testGateway) {
	p = newSuccessor()
	return p, &testGateway{p: p, process: "ONEGATEW"}, &testGateway{p: p, process: "OTHERGAT"}
}

func (p *lockingPrimary) withdraw(pop *call.Request) *call.Request {
	verdict := twophase.FinishOfPop(pop.PopName, clustermap.SlotOf("wallet"), false)
	return p.send(verdict.AppendPayload(nil, nil), true, nil)
}

func TestGatewayGetsSeveralRepliesAtOnceAndConfirmsThemWithOneVerdict(t *testing.T) {
	p, gateway, _ := newGateways()
	var pops []*call.Request
	for range 6 * mostEarly {
		pops = append(pops, gateway.pop("wallet", nil))
	}
	for group := range slices.Chunk(pops, mostEarly) {
		gateway.expectChain(t, mostEarly)
		if locks := p.records.Locks(); len(locks) > mostAnnounced && p.r.HasAnnounced(locks[mostAnnounced].Version) {
			t.Fatalf("the backups have heard of over %d open pops", mostAnnounced)
		}
		p.expectEnded(t, append(group, p.deliver(group[mostEarly-1]))...)
	}
	p.expectLocksAfter(t, 0, 0, 0)
}

func TestReplyWaitsForTheVerdictOfAnotherGateway(t *testing.T) {
	p, one, other := newGateways()
	one.pop("wallet", nil)
	second := one.pop("wallet", nil)
	third := other.pop("wallet", nil)
	one.pop("wallet", nil)
	one.expectChain(t, 2)
	other.expectChain(t, 0)
	p.deliver(second)
	other.expectChain(t, 1)
	one.expectChain(t, 0)
	p.deliver(third)
	one.expectChain(t, 1)
}

// Such a gateway would pass the replies on in any order, or after round trips in which the backups already counted them as delivered.
func TestGatewayOfRelease04GetsItsRepliesOneAtATime(t *testing.T) {
	p, gateway, _ := newGateways()
	first, second := gateway.pop("wallet", nil), gateway.pop("wallet", nil)
	first.PopOwner.SendEarly, second.PopOwner.SendEarly = nil, nil
	if p.expectEnded(t, first); p.r.HasAnnounced(p.records.Locks()[1].Version) {
		t.Error("the backups have been told of the second pop")
	}
	p.expectEnded(t, p.deliver(first), second)
}

func TestPopsOverAWithdrawnOneAreAnsweredAnew(t *testing.T) {
	p, gateway, _ := newGateways()
	first := gateway.pop("wallet", nil)
	gateway.pop("wallet", nil)
	gateway.pop("wallet", nil)
	gateway.expectChain(t, 3)
	dropped := p.records.Locks()
	first.Abandoned.Store(true)
	p.withdraw(first)
	gateway.expectChain(t, 2)
	if locks := p.records.Locks(); len(locks) != 2 || slices.Contains(dropped, locks[0]) {
		t.Errorf("the locks are %v, and were %v", locks, dropped)
	}
}

// The gateway may have delivered the first pop by a reply that did not name its run.
func TestEarlyReplyIsRepeatedWithoutItsConditionOnceThatHolds(t *testing.T) {
	p, gateway, _ := newGateways()
	first := gateway.pop("wallet", nil)
	gateway.pop("wallet", nil)
	gateway.expectChain(t, 2)
	p.deliver(first)
	p.expectLocksAfter(t, briefWait, 1, 0)
	gateway.expectChain(t, 1)
}

// The later pops were accepted before it froze. That must not have them released to it, one second after the other.
func TestFrozenGatewayCostsOnlyTheRepliesThatItWasSent(t *testing.T) {
	p, gateway, _ := newGateways()
	for range 3 * mostEarly {
		gateway.pop("wallet", nil)
	}
	gateway.expectChain(t, mostEarly)
	for _, o := range p.r.inflight.offers {
		o.PopOwner.Ask = func(func()) {}
	}
	p.expectLocksAfter(t, wantedPatience/2, 3*mostEarly, 0)
	p.expectLocksAfter(t, wantedPatience, 2*mostEarly, mostEarly)
	p.expectLocksAfter(t, 2*briefWait, 0, mostEarly)
	gateway.expectChain(t, 0)
}

func TestRepliesThatHoldUpNobodyStayOpenWhileTheirGatewayIsFrozen(t *testing.T) {
	p, gateway, _ := newGateways()
	for range mostEarly {
		gateway.pop("wallet", nil)
	}
	gateway.expectChain(t, mostEarly)
	p.expectLocksAfter(t, 2*wantedPatience, mostEarly, 0)
}

func TestPipelinedPopsShareACommitAndTheFateOfThoseBeforeThem(t *testing.T) {
	p, gateway, _ := newGateways()
	first := gateway.pop("wallet", nil)
	for i := range 2 * twophase.MostStacked {
		gateway.pop(fmt.Sprint("{wallet}", i), first)
	}
	gateway.expectChain(t, mostEarly)
	if over := p.records.Over(p.records.Locks()[0]); len(over) != twophase.MostStacked-1 {
		t.Errorf("%d pops depend on the first", len(over))
	}
}

func TestDeepPipelinesOfPopsTakeTurnsAndKeepTheStackFull(t *testing.T) {
	p, gateway, _ := newGateways()
	const pipelines, depth = 4, 2 * twophase.MostStacked
	var pops [pipelines][]*call.Request
	for i := range pops {
		pops[i] = []*call.Request{gateway.pop("wallet", nil)}
		for range depth {
			pops[i] = append(pops[i], gateway.pop("wallet", pops[i][0]))
		}
		p.r.host.pass(time.Millisecond)
	}
	for range pipelines + 1 {
		p.run(8*stepTime, func() {})
		locks := p.records.Locks()
		if len(locks) != twophase.MostStacked {
			t.Fatalf("the stack has %d pops", len(locks))
		}
		p.deliver(&call.Request{PopName: locks[len(locks)-1].Attempt})
	}
	for i := range pops {
		if !pops[i][1].Logged {
			t.Errorf("pipeline %d has not had its turns", i)
		}
	}
}

func TestExpiredPopStaysInALineThatMoves(t *testing.T) {
	p := newSuccessor()
	last, next := p.fillStack(t)
	for range twophase.MostStacked {
		p.take()
	}
	expired := p.take()
	expired.Expire()
	p.expectEnded(t, p.deliver(last), next)
	if p.r.admission.tick(); len(p.ended) > 0 {
		t.Errorf("it has ended with outcome %d", expired.Outcome)
	}
}
