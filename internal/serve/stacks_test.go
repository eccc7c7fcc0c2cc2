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

// A testGateway answers every question at once, unless it is frozen.
type testGateway struct {
	p        stockedPrimary
	process  string
	isFrozen bool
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
		PopOwner: &call.PopOwner{Ask: func(accept func()) {
			if !g.isFrozen {
				accept()
			}
		}},
	}
	p.r.host.Submit(request)
	return request
}

// expectAtRisk checks how many open pops would run if their owners and the primary died.
func (p *lockingPrimary) expectAtRisk(t *testing.T, want int) {
	t.Helper()
	atRisk := 0
	for _, lock := range p.records.Locks() {
		if p.r.HasAnnounced(lock.Version) {
			atRisk++
		}
	}
	if atRisk != want {
		t.Fatalf("the backups have heard of %d open pops, want %d", atRisk, want)
	}
}

func newGateways() (p stockedPrimary, one, other *testGateway) {
	p = newSuccessor()
	return p, &testGateway{p: p, process: "ONEGATEW"}, &testGateway{p: p, process: "OTHERGAT"}
}

func (p *lockingPrimary) withdraw(pop *call.Request) *call.Request {
	verdict := twophase.FinishOfPop(pop.PopName, clustermap.SlotOf("wallet"), false)
	return p.send(verdict.AppendPayload(nil, nil), true, nil)
}

func TestOnlyOnePopOfAKeyIsEverAtRisk(t *testing.T) {
	p, one, other := newGateways()
	var pops []*call.Request
	for range 4 {
		own := p.take()
		own.PopOwner = &call.PopOwner{Withdraw: func(twophase.Step, func(twophase.Outcome)) {}}
		pops = append(pops, own, one.pop("wallet", nil), one.pop("wallet", nil), one.pop("wallet", nil), other.pop("wallet", nil))
	}
	p.expectEnded(t, pops[0])
	for i, next := range pops[1:] {
		p.expectAtRisk(t, 1)
		p.expectEnded(t, p.deliver(pops[i]), next)
	}
}

func TestGatewayIsAskedAheadOnlyBehindAPopOfItsOwn(t *testing.T) {
	p, one, other := newGateways()
	first, second := one.pop("wallet", nil), one.pop("wallet", nil)
	other.pop("wallet", nil)
	p.expectEnded(t, first)
	if offers := p.r.inflight.offers; !offers[0].isAccepted || offers[1].isAsked {
		t.Fatalf("the second pop is accepted: %t, and the third asked for: %t", offers[0].isAccepted, offers[1].isAsked)
	}
	if p.expectEnded(t, p.deliver(first), second); p.r.inflight.offers[0].isAsked {
		t.Error("the other gateway has been asked before its turn")
	}
}

func TestPopsOverAWithdrawnOneAreAnsweredAnew(t *testing.T) {
	p, gateway, _ := newGateways()
	first, second := gateway.pop("wallet", nil), gateway.pop("wallet", nil)
	gateway.pop("wallet", nil)
	p.expectEnded(t, first)
	dropped := p.records.Locks()
	p.expectEnded(t, p.withdraw(first), second)
	if locks := p.records.Locks(); len(locks) != 2 || slices.Contains(dropped, locks[0]) {
		t.Errorf("the locks are %v, and were %v", locks, dropped)
	}
}

// The second pop was accepted before it froze. That must not have it released a second later.
func TestFrozenGatewayCostsOneJobAtMost(t *testing.T) {
	p, gateway, _ := newGateways()
	const workers = 24
	first := gateway.pop("wallet", nil)
	for range workers - 1 {
		gateway.pop("wallet", nil)
	}
	p.expectEnded(t, first)
	gateway.isFrozen = true
	p.expectLocksAfter(t, wantedPatience/2, workers, 0)
	p.expectLocksAfter(t, wantedPatience, workers-1, 1)
	p.expectAtRisk(t, 0)
	p.expectLocksAfter(t, 2*briefWait, 0, 1)
}

func TestReplyThatHoldsUpNobodyStaysOpenWhileItsGatewayIsFrozen(t *testing.T) {
	p, gateway, _ := newGateways()
	p.expectEnded(t, gateway.pop("wallet", nil))
	p.expectLocksAfter(t, 2*wantedPatience, 1, 0)
}

func TestPipelinedPopsShareACommitAndTheFateOfThoseBeforeThem(t *testing.T) {
	p, gateway, _ := newGateways()
	first := gateway.pop("wallet", nil)
	for i := range twophase.MostStacked - 1 {
		gateway.pop(fmt.Sprint("{wallet}", i), first)
	}
	p.expectEnded(t, first)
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

func TestLongLineOfPopsOutlastsEveryTimeoutWhileItMoves(t *testing.T) {
	p := newSuccessor()
	h := p.r.host
	line := p.stack(t, 3*twophase.MostStacked)
	for _, pop := range line {
		pop.Expire()
	}
	for i := range 2 * h.tuning.Hold / briefWait {
		h.pass(briefWait)
		p.backup.SetSilent(false)
		p.expectEnded(t, p.deliver(line[i]), line[i+1])
		p.r.admission.tick()
	}
	h.pass(2 * wantedPatience)
	p.backup.SetSilent(false)
	if p.r.admission.tick(); line[len(line)-1].Outcome != call.Busy {
		t.Errorf("in a line that stands still, the last pop has outcome %d", line[len(line)-1].Outcome)
	}
}

// The primary dies with a verdict in its log, and no replica remembers what it had heard.
func TestRestartOfEveryReplicaCostsAStackOneJobAtMost(t *testing.T) {
	p := newSuccessor()
	line := p.stack(t, 20)
	p.expectEnded(t, p.deliver(line[0]), line[1])
	p.deliver(line[1])
	for range 2 {
		p.r.reviewOffers()
		p.backup.HearReleases(true)
	}
	if len(p.ended) > 0 {
		t.Fatal("a reply has left before the verdict under it has committed")
	}
	p.expectEnded(t, p.r.inflight.writes.Front().Request, line[2])
	p.succeed(false)
	p.do("GET wallet", nil)
	p.expectLocksAfter(t, wantedPatience, 0, 1)
}

func TestGatewayThatFreezesDuringTheCommitOfItsVerdictGetsNoFurtherReply(t *testing.T) {
	p, gateway, _ := newGateways()
	first := gateway.pop("wallet", nil)
	gateway.pop("wallet", nil)
	p.expectEnded(t, first)
	verdict := p.deliver(first)
	for range 2 {
		p.r.reviewOffers()
		p.backup.HearReleases(true)
	}
	gateway.isFrozen = true
	p.r.host.pass(briefWait)
	p.expectEnded(t, verdict)
}

func TestPushWaitsForOnlyAFewPopsOfAShortLine(t *testing.T) {
	p := newSuccessor()
	p.r.host.tuning.Stack = DefaultTuning().Stack
	line := p.stack(t, 16)
	push := p.do("RPUSH wallet job", nil)
	for _, pop := range line[:p.r.host.tuning.Stack] {
		p.deliver(pop)
		p.run(4*stepTime, func() {})
	}
	if push.Outcome != call.Done {
		t.Errorf("the push has outcome %d", push.Outcome)
	}
}

func TestExpiredPushWaitsForAStackThatMoves(t *testing.T) {
	p := newSuccessor()
	line := p.stack(t, 3)
	p.do("RPUSH wallet job", nil).Expire()
	p.expectEnded(t, p.deliver(line[0]), line[1])
	if p.r.admission.tick(); len(p.ended) > 0 {
		t.Errorf("it has ended with outcome %d", p.ended[0].Outcome)
	}
}

// Nothing else may give the partition another step.
func TestNodesOwnPopIsReleasedInTheStepThatAppliesTheVerdictUnderIt(t *testing.T) {
	p := newSuccessor()
	line := p.stack(t, 2)
	verdict := p.deliver(line[0])
	for range 2 {
		p.r.reviewOffers()
		p.backup.HearReleases(true)
	}
	p.r.host.pass(briefWait)
	if p.run(stepTime, func() {}); !slices.Equal(p.ended, []*call.Request{verdict, line[1]}) {
		t.Errorf("%d requests have ended", len(p.ended))
	}
}

func TestPopThatIsEarlyInItsPipelineGivesWayUntilItsTurn(t *testing.T) {
	p, one, other := newGateways()
	early, next := one.pop("wallet", nil), other.pop("wallet", nil)
	early.PopOwner.IsDeferred.Store(true)
	p.r.host.pass(time.Millisecond)
	p.expectEnded(t, next)
	p.expectEnded(t, p.deliver(next), early)
}
