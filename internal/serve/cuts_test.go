package serve

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// expectDelivered takes nil for all takes.
func expectDelivered(t *testing.T, ends *Ends, want ...*call.Request) {
	t.Helper()
	var got []*twophase.Lock
	for _, lock := range ends.Delivered {
		got = append(got, lock)
	}
	if !slices.EqualFunc(got, want, func(lock *twophase.Lock, take *call.Request) bool {
		return lock == nil && take == nil || lock != nil && take != nil && string(lock.Attempt) == string(take.PopName)
	}) {
		t.Errorf("the cut counts %d takes as delivered, which are not the %d wanted", len(got), len(want))
	}
}

func TestCutCountsOnlyTakesThatWereAnsweredByItsInstant(t *testing.T) {
	p := newSuccessor()
	p.popByGateway()
	early := p.takeFrom("early")
	p.expectEnded(t, early)
	late := p.takeFrom("late")
	unheld, held := p.r.host.Ends(), p.r.host.HoldEnds()
	p.expectEnded(t, late)
	unheld.Check()
	held.Check()
	expectDelivered(t, unheld, early)
	expectDelivered(t, held, early, late)
}

func TestCutLearnsOfAVerdictThatFollowsIt(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		p := newSuccessor()
		take := p.take()
		p.expectEnded(t, take)
		ends := p.r.host.Ends()
		if ends.Check(); !ends.ExpectsVerdict() {
			t.Error("the cut does not wait for the verdict")
		}
		verdict := twophase.FinishOfPop(take.PopName, clustermap.SlotOf("wallet"), isDelivered)
		if p.expectEnded(t, p.send(verdict.AppendPayload(nil, nil), true, nil)); ends.ExpectsVerdict() {
			t.Error("the cut still waits")
		}
		if isDelivered {
			expectDelivered(t, ends, take)
		} else {
			expectDelivered(t, ends)
		}
	}
}

func TestCutCountsEveryTakeOfAPrimaryThatHasYetToInheritThem(t *testing.T) {
	p := newSuccessor()
	p.fixture.SetMarker(p.r.Marker() + 1)
	expectDelivered(t, p.r.host.Ends(), nil)
}

func TestCutLeavesOutAHeldPopDuringALongCall(t *testing.T) {
	p := newSuccessor()
	p.popByGateway()
	p.expectEnded(t, p.takeFrom("released"))
	p.r.running = new(runningCall)
	named := 0
	for _, lock := range p.r.host.Ends().Delivered {
		if named++; lock == nil || !lock.Covers([]byte("released")) {
			t.Errorf("the cut names %v", lock)
		}
	}
	if named != 1 {
		t.Errorf("the cut names %d pops", named)
	}
}

func TestCutLeavesOutAnInheritedPopOnceThatProvesToHaveBeenHeld(t *testing.T) {
	p := newSuccessor()
	p.popByGateway()
	p.expectEnded(t)
	p.succeed(true)
	ends := p.r.host.Ends()
	if !ends.ExpectsVerdict() {
		t.Error("the cut does not wait for the pop's verdict")
	}
	p.run(4*stepTime, func() {})
	p.expectLocksAfter(t, briefWait, 0, 0)
	for _, lock := range ends.Delivered {
		t.Errorf("the cut names %v", lock)
	}
}

func TestCutBeforeANewPrimarysFirstEntryLearnsWhichPopsItInherits(t *testing.T) {
	p := newSuccessor()
	p.popByGateway()
	released := p.takeFrom("released")
	p.expectEnded(t, released)
	marker := p.r.Marker()
	p.fixture.SetMarker(p.r.Applied() + 1)
	ends := p.r.host.Ends()
	if !ends.ExpectsVerdict() {
		t.Error("the cut does not wait for that entry")
	}
	p.fixture.SetMarker(marker)
	p.succeed(true)
	p.run(4*stepTime, func() {})
	p.expectLocksAfter(t, briefWait, 1, 0)
	expectDelivered(t, ends, released)
}

func TestCutNamesNoPopOfAPrimaryThatHasBeenDeposed(t *testing.T) {
	p := newSuccessor()
	p.expectEnded(t, p.take())
	ends := p.r.host.HoldEnds()
	p.fixture.Depose()
	ends.Check()
	expectDelivered(t, ends)
}
