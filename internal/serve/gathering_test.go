package serve

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// In a stockedPrimary's Machine every key is a long list.
type stockedPrimary struct{ *lockingPrimary }

func (stockedPrimary) EmptyReply(clustermap.PartitionID, *call.Call, int64) []byte { return nil }
func (stockedPrimary) ReportChanges(clustermap.PartitionID, func([]byte))          {}

func (stockedPrimary) Stock(clustermap.PartitionID, []byte) call.Stock {
	return call.Stock{Type: "list", Elements: 100}
}

func newSuccessor() stockedPrimary {
	p := stockedPrimary{newLockingPrimary()}
	p.r.host.Machine = p
	p.do("RPUSH q a", p.do("RPUSH q b", nil))
	p.run(4*stepTime, func() {})
	p.fixture.SetMarker(p.r.Applied())
	p.ended, p.r.lead.servesSince = nil, p.r.host.now
	return p
}

// pop sends a command on a connection of its own. Its wait may be nil.
func (p *lockingPrimary) pop(line string, wait *call.Wait) *call.Request {
	cmd, _ := command.Parse(bytes.Fields([]byte(line)))
	p.number++
	turn := call.Turn{Refusals: new(call.Refusals), Number: p.number, Since: p.number}
	request := &call.Request{Write: true, Takes: true, Conn: p.number, Turn: turn, Payload: cmd.AppendPayload(nil), Wait: wait}
	p.r.host.Submit(request)
	return request
}

func TestNewPrimaryServesWaitersByAgeAndNotAsTheyCome(t *testing.T) {
	p := newSuccessor()
	young, old := p.pop("BLPOP q 0", &call.Wait{Age: time.Second}), p.pop("BLPOP q 0", &call.Wait{Age: time.Minute})
	p.expectEnded(t, p.do("RPUSH q c", nil))
	p.r.host.pass(gatheringTime)
	fresh := p.pop("BLPOP q 0", new(call.Wait))
	p.r.admission.tickWaiters()
	p.expectEnded(t, old, young, fresh)
	p.expectEnded(t, p.pop("BLPOP q 0", new(call.Wait)))
}

func TestOpenBugWaiterThatReturnsLateIsPassed(t *testing.T) {
	p := newSuccessor()
	young := p.pop("BLPOP q 0", &call.Wait{Age: time.Second})
	p.r.host.pass(gatheringTime)
	p.r.admission.tickWaiters()
	old := p.pop("BLPOP q 0", &call.Wait{Age: time.Minute})
	p.run(8*stepTime, func() {})
	var symptom error
	if slices.Equal(p.ended, []*call.Request{young, old}) {
		symptom = errors.New("a waiter of a second was served before one of a minute")
	}
	knownbug.Expect(t, "M12", symptom)
}

func TestPopThatCannotWaitDoesNotPassGatheredWaiters(t *testing.T) {
	p := newSuccessor()
	young, old := p.pop("BLPOP q 0", &call.Wait{Age: time.Second}), p.pop("BLPOP q 0", &call.Wait{Age: time.Minute})
	p.expectEnded(t, old, young, p.pop("LPOP q", nil))
}

func TestWaitersThatComeBackToAnElementAreServedByAgeAndDelayNoNewOne(t *testing.T) {
	p := newSuccessor()
	p.r.host.pass(gatheringTime)
	young, old := p.pop("BLPOP q 0", &call.Wait{Mode: call.WaitOneRound, Age: time.Second}), p.pop("BLPOP q 0", &call.Wait{Mode: call.WaitOneRound, Age: time.Hour})
	p.expectEnded(t)
	p.expectEnded(t, old, young, p.pop("BLPOP q 0", &call.Wait{Mode: call.WaitOneRound}))
}

func TestPrimaryThatHasSentItsWaitersAwayGathersThemAgain(t *testing.T) {
	p := newSuccessor()
	dismissed := p.pop("BLPOP q 0", new(call.Wait))
	p.r.host.pass(time.Minute)
	p.backup.SetCounts(false)
	p.r.admission.sweepWaiters()
	p.backup.SetCounts(true)
	p.pop("BLPOP q 0", new(call.Wait))
	p.expectEnded(t, dismissed)
}

func TestPrimaryThatWasPausedGathersItsWaitersAgain(t *testing.T) {
	p := newSuccessor()
	p.r.host.SetTime(time.Minute)
	p.pop("BLPOP q 0", new(call.Wait))
	p.expectEnded(t)
}

// In a fillingPrimary's Machine the keys are empty until the whole log has been applied.
type fillingPrimary struct{ stockedPrimary }

func (p fillingPrimary) EmptyReply(clustermap.PartitionID, *call.Call, int64) []byte {
	if p.r.Applied() == p.r.End().Seq {
		return nil
	}
	return roundOver
}

func (fillingPrimary) Stock(clustermap.PartitionID, []byte) call.Stock {
	return call.Stock{Type: "list", Elements: 1}
}

func TestGatheredPeekerIsToldOfAPushThatOutlastsTheGathering(t *testing.T) {
	p := fillingPrimary{newSuccessor()}
	p.r.host.Machine = p
	a := &p.r.admission
	peeker, push := p.pop("BLPOP q 0", &call.Wait{Mode: call.WaitToPeek}), p.do("RPUSH q c", nil)
	p.r.host.pass(gatheringTime)
	a.tickWaiters()
	p.expectEnded(t, push)
	a.waiters.noteChange([]byte("q"))
	a.serveWaiters()
	p.expectEnded(t, peeker)
}

func TestWaiterKeepsItsAgeWhileItIsHeld(t *testing.T) {
	p := newSuccessor()
	p.backup.SetCounts(false)
	old := p.pop("BLPOP q 0", &call.Wait{Age: time.Second})
	p.r.host.pass(gatheringTime / 2)
	young := p.pop("BLPOP q 0", &call.Wait{Age: time.Second + gatheringTime/4})
	p.backup.SetCounts(true)
	p.expectEnded(t)
	p.r.host.pass(gatheringTime)
	p.r.admission.tickWaiters()
	p.expectEnded(t, old, young)
}

func TestWaiterThatNamesItsBeginningKeepsItsPlaceHoweverLateItComes(t *testing.T) {
	p := newSuccessor()
	p.r.host.waitersOffset = time.Second / 2
	young, old := p.pop("BLPOP q 0", &call.Wait{Since: 2}), p.pop("BLPOP q 0", &call.Wait{Since: 1})
	p.r.host.pass(gatheringTime)
	p.r.admission.tickWaiters()
	p.expectEnded(t, old, young)
}
