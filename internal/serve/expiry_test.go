package serve

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/workcount"
)

func (p *testPrimary) submitExpired(request *call.Request, hasExpired bool) *call.Request {
	h := p.r.host
	request.Payload = []byte("call")
	h.startPeriod(h.tuning.FlushTime)
	h.Submit(request)
	if hasExpired {
		request.Expire()
	}
	return request
}

func (p *testPrimary) expectAfterBriefWait(t *testing.T, requests []*call.Request, want ...call.Outcome) {
	t.Helper()
	p.r.host.pass(briefWait)
	p.r.admission.tick()
	var got []call.Outcome
	for _, request := range requests {
		got = append(got, request.Outcome)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the outcomes are %v, want %v", got, want)
	}
}

func TestStartedRequestsEndByTheirExpiry(t *testing.T) {
	p := newTestPrimary()
	requests := []*call.Request{
		p.submitExpired(&call.Request{Conn: 1, Write: true, Takes: true}, true),
		p.submitExpired(&call.Request{Conn: 2, Write: true, Takes: true}, true),
		p.submitExpired(&call.Request{Conn: 3, Write: true}, true),
		p.submitExpired(&call.Request{Conn: 5}, true),
		p.submitExpired(&call.Request{Conn: 6, Write: true}, false),
	}
	requests[0].Impatient.Store(true)
	requests[1].Impatient.Store(true)
	p.r.host.pass(250 * time.Millisecond) // and briefWait more must end it
	if p.r.admission.tick(); requests[2].Outcome != 0 {
		t.Fatal("a write that had just been logged got no time to commit")
	}
	p.expectAfterBriefWait(t, requests, 0, 0, call.Unknown, call.Unavailable, 0)
	p.fixture.CommitUpTo(p.r.inflight.writes.Front().at.Seq)
	p.backup.SetSilent(true)
	p.expectAfterBriefWait(t, requests, 0, call.Unknown, call.Unknown, call.Unavailable, 0)
}

func TestHeldRequestsEndByTheirExpiry(t *testing.T) {
	p, ofGateway := newTestPrimary(), call.Turn{InRuns: true, Refusals: new(call.Refusals)}
	p.r.running = &runningCall{}
	requests := []*call.Request{
		p.submitExpired(&call.Request{Conn: 1, Write: true}, true),
		p.submitExpired(&call.Request{Conn: 3, Turn: ofGateway}, false),
		p.submitExpired(&call.Request{Conn: 3, Turn: ofGateway, Write: true}, true),
		p.submitExpired(&call.Request{Conn: 3, Turn: ofGateway}, false),
	}
	p.expectAfterBriefWait(t, requests, call.Busy, 0, call.Busy, 0)
	if held := p.r.admission.held.Len(); held != 2 || p.r.host.held != 2 {
		t.Errorf("%d requests count as held", held)
	}
}

func TestExpiredRequestKeepsItsPlaceWhileItsQueueMoves(t *testing.T) {
	p, ofGateway := newTestPrimary(), call.Turn{InRuns: true, Refusals: new(call.Refusals)}
	p.r.running = &runningCall{}
	requests := []*call.Request{
		p.submitExpired(&call.Request{Conn: 1, Write: true}, true),
		p.submitExpired(&call.Request{Conn: 2, Turn: ofGateway}, false),
		p.submitExpired(&call.Request{Conn: 2, Turn: ofGateway, Write: true}, true),
	}
	p.r.host.pass(briefWait)
	p.r.admission.held.movedAt = p.r.host.now
	p.expectAfterBriefWait(t, requests, 0, 0, 0)
	p.r.host.pass(stillQueue - briefWait)
	p.expectAfterBriefWait(t, requests, call.Busy, 0, call.Busy)
}

func TestExpiredWriteIsAwaitedWhileTheLogBeforeItIsApplied(t *testing.T) {
	p := newTestPrimary()
	p.submitExpired(&call.Request{Conn: 1, Write: true}, false)
	earlier := p.r.inflight.writes.Front().at.Seq
	requests := []*call.Request{p.submitExpired(&call.Request{Conn: 2, Write: true}, true)}
	p.r.host.pass(commitWait)
	p.fixture.CommitUpTo(earlier)
	p.r.apply()
	p.expectAfterBriefWait(t, requests, 0)
	p.r.host.pass(stillQueue - briefWait)
	p.expectAfterBriefWait(t, requests, call.Unknown)
}

func TestTickTakesNoLongerWithADeeperBacklog(t *testing.T) {
	if workcount.Rerun(t) {
		return
	}
	workOfTick := func(held int) time.Duration {
		p, turn := newTestPrimary(), call.Turn{InRuns: true, Refusals: new(call.Refusals)}
		p.r.running = &runningCall{}
		for range held {
			p.submitExpired(&call.Request{Conn: 1, Turn: turn, Write: true}, false)
		}
		p.r.host.pass(briefWait)
		return workcount.Of(func() { p.r.admission.tick() })
	}
	if shallow, deep := workOfTick(10), workOfTick(10_000); deep > 2*shallow {
		t.Errorf("a tick took %v with a shallow backlog, and %v with a deep one", shallow, deep)
	}
}

func TestExpiredPopIsAwaitedInAnOutageUnlessItIsImpatient(t *testing.T) {
	p := newTestPrimary()
	pops := []*call.Request{
		p.submitExpired(&call.Request{Conn: 1, Write: true, Takes: true}, true),
		p.submitExpired(&call.Request{Conn: 2, Write: true, Takes: true}, true),
	}
	pops[0].Impatient.Store(true)
	p.expectAfterBriefWait(t, pops, 0, 0)
	p.r.host.pass(time.Second)
	p.expectAfterBriefWait(t, pops, call.Unknown, 0)
	p.backup.SetSilent(true)
	p.expectAfterBriefWait(t, pops, call.Unknown, 0)
	p.r.host.pass(p.r.host.tuning.Hold)
	p.expectAfterBriefWait(t, pops, call.Unknown, call.Unknown)
}
