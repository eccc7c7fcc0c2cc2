package serve

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// In a grantingPrimary's Machine, a write whose payload starts with "large" needs a grant to itself, and the script "endless" meets a limit.
type grantingPrimary struct {
	*testPrimary
	waits, refuses  bool
	stopped, raised bool
	ran             []string
}

func newGrantingPrimary() *grantingPrimary {
	p := &grantingPrimary{testPrimary: newTestPrimary()}
	p.r.host.Machine = p
	return p
}

func (p *grantingPrimary) AwaitsDiskSpace(clustermap.PartitionID, *call.Call) bool { return p.waits }

func (*grantingPrimary) DiskClaimOf(*call.Call) call.DiskClaim { return call.DiskClaim{} }

func (p *grantingPrimary) Admit(_ clustermap.PartitionID, c *call.Call, _ int64, reply *call.Reply) bool {
	if p.stopped || c.DiskNeed > 0 {
		c.Grant = call.GrantPayload(clustermap.DiskGrant{Growth: c.DiskNeed})
	}
	if p.refuses && c.DiskNeed > 0 {
		reply.Body = resp.AppendError(reply.Body, "OOM no room")
		return false
	}
	return true
}

func (p *grantingPrimary) Apply(_ clustermap.PartitionID, _ *call.Entry, c *call.Call, _ *call.Reply, _ *call.Slice) (call.Progress, error) {
	switch {
	case c.Kind == call.Grant:
		grant, _ := c.DiskGrant()
		p.stopped, p.raised = false, grant.Growth > 0
	case p.stopped:
	case string(c.Payload) == "endless":
		p.stopped = true
		return call.Stopped, nil
	case strings.HasPrefix(string(c.Payload), "large") && !p.raised:
		p.stopped, c.DiskNeed = true, 1
		return call.OverGrant, nil
	default:
		p.ran, p.raised = append(p.ran, string(c.Payload)), false
	}
	return call.Finished, nil
}

func (p *grantingPrimary) send(payload string, request *call.Request) *call.Request {
	request.Write, request.Behind, request.Payload = true, true, []byte(payload)
	p.r.host.startPeriod(p.r.host.tuning.FlushTime)
	p.r.host.Submit(request)
	return request
}

func (p *grantingPrimary) settle() { p.run(20*stepTime, func() {}) }

func TestWritesKeepTheirOrderWhenOneExceedsTheGrant(t *testing.T) {
	for _, waits := range []bool{false, true} {
		p, buffers := newGrantingPrimary(), budget.New(1<<30)
		p.waits, p.replyBytes = waits, 1<<20
		want := []string{"first", "large", "behind", "later"}
		for _, payload := range want[:3] {
			p.send(payload, &call.Request{Allowance: &call.Allowance{Budget: buffers, Limit: 1 << 30}})
		}
		p.run(stepTime, func() {})
		p.send("later", &call.Request{})
		p.waits = false
		p.settle()
		for _, request := range p.ended {
			request.RefundReply()
		}
		if served, _ := p.tally(); !slices.Equal(p.ran, want) || served != len(want) || buffers.Free() != 1<<30 {
			t.Errorf("%q ran, %d were answered, and %d bytes are still reserved", p.ran, served, 1<<30-buffers.Free())
		}
	}
}

func TestWritesKeepTheirOrderBehindAnotherClientsRefusedScript(t *testing.T) {
	p := newGrantingPrimary()
	p.send("endless", &call.Request{Conn: 1})
	script := p.r.End().Seq
	p.send("skipped", &call.Request{})
	p.fixture.CommitUpTo(script)
	p.r.apply()
	p.send("later", &call.Request{})
	p.settle()
	if !slices.Equal(p.ran, []string{"skipped", "later"}) || len(p.ended) != 3 {
		t.Errorf("%q ran, and %d were answered", p.ran, len(p.ended))
	}
}

// A primary can't tell a gateway's cancel, after which the reply is still wanted, from a hang-up.
func TestCancelledPopThatExceedsTheGrantStillRuns(t *testing.T) {
	p := newGrantingPrimary()
	pop := p.send("large", &call.Request{Takes: true})
	pop.Abandoned.Store(true)
	p.settle()
	if pop.Outcome != call.Done || len(p.ran) != 1 {
		t.Errorf("it ended as %v, and %q ran", pop.Outcome, p.ran)
	}
}

func TestDeclaredWriteDoesNotPassOneThatFindsNoDiskSpace(t *testing.T) {
	p, turn := newGrantingPrimary(), call.Turn{Refusals: new(call.Refusals), Number: 1, Since: 1, Declared: true, InRuns: true}
	p.refuses = true
	p.send("large", &call.Request{Turn: turn})
	turn.Number++
	behind := p.send("behind", &call.Request{Turn: turn})
	p.send("other", &call.Request{Conn: 1})
	p.settle()
	if behind.Outcome != call.OutOfTurn || !slices.Equal(p.ran, []string{"other"}) {
		t.Errorf("it ended as %v, and %q ran", behind.Outcome, p.ran)
	}
}

func TestPushDoesNotPassAWriteThatFindsNoDiskSpace(t *testing.T) {
	p, refusals := newGrantingPrimary(), new(call.Refusals)
	p.refuses = true
	send := func(number uint64, payload string, stage, awaits command.Stage) *call.Request {
		return p.send(payload, &call.Request{Turn: call.Turn{Refusals: refusals, Number: number, Since: 1}, Stage: stage, Awaits: awaits})
	}
	send(1, "large", command.DataStage, command.NoStage)
	send(2, "write", command.DataStage, command.NoStage)
	push := send(3, "push", command.LastStage, command.LastStage-1)
	behind := send(4, "behind the push", command.DataStage, command.NoStage)
	p.settle()
	if push.Outcome != call.OutOfTurn || behind.Outcome != call.OutOfTurn || !slices.Equal(p.ran, []string{"write"}) {
		t.Errorf("they ended as %v and %v, and %q ran", push.Outcome, behind.Outcome, p.ran)
	}
}

func TestWriteThatWaitsForDiskSpaceIsAnsweredBeforeItTimesOut(t *testing.T) {
	p := newGrantingPrimary()
	p.waits, p.refuses = true, true
	large := p.send("large", &call.Request{})
	p.run(2*p.r.host.tuning.Hold, func() {})
	if large.Outcome != call.Done || len(p.ran) > 0 {
		t.Errorf("it ended as %v, and %q ran", large.Outcome, p.ran)
	}
}

func TestPipelineOfWritesThatAllExceedTheGrantIsLoggedOnlyAFewTimes(t *testing.T) {
	const writes = 200
	p := newGrantingPrimary()
	for i := range writes {
		p.send(fmt.Sprint("large", i), &call.Request{})
	}
	p.run(5*writes*stepTime, func() {})
	if len(p.ran) != writes || p.r.End().Seq > 8*writes {
		t.Errorf("%d ran, in %d entries", len(p.ran), p.r.End().Seq)
	}
}

func TestPipelineThatKeepsMovingThroughStopsDoesNotTimeOut(t *testing.T) {
	p := newGrantingPrimary()
	writes := []string{"a", "b", "c", "large", "behind"}
	p.waits = true // so each starts alone, after half of the hold
	for _, payload := range writes {
		p.send(payload, &call.Request{})
	}
	p.run(6*p.r.host.tuning.Hold, func() { p.r.admission.tick() })
	if !slices.Equal(p.ran, writes) {
		t.Errorf("only %q ran", p.ran)
	}
}
