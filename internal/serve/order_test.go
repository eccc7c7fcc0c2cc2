package serve

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/replog"
)

// submit sends a request of one connection, which follows the one numbered since.
func (p *testPrimary) submit(turn call.Turn, number, since uint64, write bool) *call.Request {
	turn.Number, turn.Since = number, since
	request := &call.Request{Write: write, Behind: number > 1, Conn: 1, Turn: turn, Payload: []byte("call")}
	p.r.host.startPeriod(p.r.host.tuning.FlushTime)
	p.r.host.Submit(request)
	return request
}

func TestRefusalRunsDownAChainOfRequests(t *testing.T) {
	p, turn := newTestPrimary(), call.Turn{Refusals: new(call.Refusals), Declared: true}
	(&call.Request{Turn: call.Turn{Refusals: turn.Refusals, Number: 1}}).NoteRefusal()
	for number := uint64(2); number < 5; number++ {
		if got := p.submit(turn, number, number-1, true).Outcome; got != call.OutOfTurn {
			t.Fatalf("request %d ended as %d", number, got)
		}
	}
}

// Nothing is confirmed or committed here, as when both backups are frozen.
func TestRequestsBehindAnExpiredOneEndWithIt(t *testing.T) {
	p, turn := newTestPrimary(), call.Turn{Refusals: new(call.Refusals)}
	h := p.r.host
	first := p.submit(turn, 1, 1, false)
	h.pass(time.Second)
	write, last, other := p.submit(turn, 2, 1, true), p.submit(turn, 3, 1, false), p.write(2)
	p.r.inflight.expire(h.now - time.Second)
	got := []call.Outcome{first.Outcome, write.Outcome, last.Outcome, other.Outcome}
	if want := []call.Outcome{call.Unknown, call.Unknown, call.Unavailable, 0}; !slices.Equal(got, want) {
		t.Errorf("the outcomes are %v, want %v", got, want)
	}
}

func TestLoggedReadThatOutlastsTheWriteBehindItIsInDoubtToo(t *testing.T) {
	p := newTestPrimary()
	r := p.r
	read, write := &call.Request{Conn: 1}, &call.Request{Conn: 1, Write: true}
	read.Number, write.Number = 1, 2
	r.running = &runningCall{entry: &replog.Entry{}, pending: pending{Request: read}}
	r.inflight.writes.Push(pending{Request: write})
	r.inflight.expire(r.host.now)
	r.giveUpEntry(r.running)
	if read.Outcome != call.Unknown || write.Outcome != call.Unknown {
		t.Errorf("the read ended as %v, and the write behind it as %v", read.Outcome, write.Outcome)
	}
}
