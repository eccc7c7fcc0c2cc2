package serve

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// In a tryingPrimary's Machine, each script has the conduct that the test chooses.
type tryingPrimary struct {
	stockedPrimary
	conduct call.Conduct
	// runs has T for each run on trial, P for each provisional one, and F for each other.
	runs string
}

func newTryingPrimary(level clustermap.Level) *tryingPrimary {
	p := &tryingPrimary{stockedPrimary: newSuccessor()}
	p.r.host.Machine = p
	p.fixture.SetLevels(level, level)
	return p
}

func (p *tryingPrimary) Apply(id clustermap.PartitionID, e *call.Entry, c *call.Call, reply *call.Reply, slice *call.Slice) (call.Progress, error) {
	if c.Kind != call.Command || !c.RunsScripts() {
		return p.stockedPrimary.Apply(id, e, c, reply, slice)
	}
	switch reply.Conduct = p.conduct; {
	case c.IsOnTrial:
		if p.runs += "T"; p.conduct == call.Popped {
			return call.OverGrant, nil
		}
	case c.PopName == nil:
		p.runs += "F"
	default:
		if p.runs += "P"; p.conduct == call.Popped {
			return p.stockedPrimary.Apply(id, e, c, reply, slice)
		}
	}
	return call.Finished, nil
}

func (p *tryingPrimary) script(text string, after *call.Request) *call.Request {
	p.number++
	turn := call.Turn{Refusals: new(call.Refusals), Number: p.number, Since: p.number}
	if after != nil {
		turn.Refusals, turn.Since = after.Refusals, after.Since
	}
	request := &call.Request{
		Write: true, Takes: true, MayPop: true, Conn: turn.Since, Behind: after != nil, Turn: turn,
		Payload: blockOf("EVAL " + text + " 1 {wallet}" + text).AppendPayload(nil), TrialName: fmt.Append(nil, "1-", p.number),
	}
	p.r.host.Submit(request)
	return request
}

// expectRuns has a script called and delivered.
func (p *tryingPrimary) expectRuns(t *testing.T, text string, conduct call.Conduct, want string) {
	t.Helper()
	p.conduct, p.runs = conduct, ""
	request := p.script(text, nil)
	if p.expectEnded(t, request); p.runs != want {
		t.Fatalf("%s has had the runs %q, want %q", text, p.runs, want)
	}
	if p.records.HasLocks() {
		p.expectEnded(t, p.deliver(request))
	}
}

func TestScriptIsProvisionalFromItsFirstPopUntilItHasLongOnlyUpdated(t *testing.T) {
	p := newTryingPrimary(clustermap.Level7)
	p.expectRuns(t, "take", call.Idle, "T")
	p.expectRuns(t, "take", call.Popped, "TP")
	p.expectRuns(t, "award", call.Updated, "T")
	p.expectRuns(t, "take", call.Popped, "P")
	for range updatesPerPopper {
		p.expectRuns(t, "take", call.Idle, "P")
		p.expectRuns(t, "take", call.Updated, "P")
	}
	p.expectRuns(t, "take", call.Updated, "T")
}

func TestScriptIsProvisionalBelowLevel7UntilItIsSeenToUpdate(t *testing.T) {
	p := newTryingPrimary(clustermap.Level6)
	p.expectRuns(t, "take", call.Idle, "P")
	p.expectRuns(t, "take", call.Popped, "P")
	p.expectRuns(t, "award", call.Updated, "P")
	p.expectRuns(t, "award", call.Updated, "F")
}

// A connection lets scripts pass each other, so only the primary can hold the second back.
func TestScriptBehindAPopWaitsForItsVerdict(t *testing.T) {
	for delivered, want := range map[bool]call.Outcome{true: call.Done, false: call.OutOfTurn} {
		p := newTryingPrimary(clustermap.Level7)
		p.expectRuns(t, "take", call.Popped, "TP")
		pop := p.script("take", nil)
		behind := p.script("award", pop)
		p.expectEnded(t, pop)
		p.conduct = call.Updated
		verdict := twophase.FinishOfPop(pop.PopName, clustermap.SlotOf("wallet"), delivered)
		p.send(verdict.AppendPayload(nil, nil), true, nil)
		if p.run(8*stepTime, func() {}); behind.Outcome != want {
			t.Errorf("behind a pop that was delivered: %t, the script has outcome %d", delivered, behind.Outcome)
		}
	}
}

func TestFinalPopNeverEndsInDoubtWhileItsClientWaits(t *testing.T) {
	p := newSuccessor()
	pop := &call.Request{Write: true, Takes: true, Removes: true, Conn: 1, Payload: blockOf("GETDEL wallet").AppendPayload(nil)}
	pop.Impatient.Store(true)
	p.r.host.Submit(pop)
	pop.Expire()
	p.backup.SetSilent(true)
	p.r.host.pass(2 * p.r.host.tuning.Hold)
	if p.r.admission.tick(); !pop.Logged || len(p.ended) > 0 {
		t.Errorf("it is logged: %t, and has outcome %d", pop.Logged, pop.Outcome)
	}
}
