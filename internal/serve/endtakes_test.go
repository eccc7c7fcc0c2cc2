package serve

import (
	"errors"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// expectDelivered takes nil for all takes.
func expectDelivered(t *testing.T, ends *Ends, want ...*call.Request) {
	t.Helper()
	var got []*twophase.Lock
	for _, lock := range ends.Delivered {
		got = append(got, lock)
	}
	if !slices.EqualFunc(got, want, func(lock *twophase.Lock, take *call.Request) bool {
		return lock == nil && take == nil || lock != nil && take != nil && string(lock.Attempt) == string(take.Take)
	}) {
		t.Errorf("the cut counts %d takes as delivered, which are not the %d wanted", len(got), len(want))
	}
}

func TestCutCountsOnlyTakesThatWereAnsweredByItsInstant(t *testing.T) {
	p := newSuccessor()
	p.takeByGateway()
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
		verdict := twophase.FinishOfTake(take.Take, clustermap.SlotOf("wallet"), isDelivered)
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

// The take's reply has not left, but its primary is in the middle of a long call, or has just taken over.
func TestOpenBugCutCountsAHeldTakeIfItsPrimaryCannotTell(t *testing.T) {
	for name, meanwhile := range map[string]func(stockedPrimary){
		"long call": func(p stockedPrimary) { p.r.running = new(runningCall) },
		"failover":  func(p stockedPrimary) { p.succeed(true) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newSuccessor()
			p.takeByGateway()
			p.expectEnded(t)
			meanwhile(p)
			var symptom error
			for range p.r.host.Ends().Delivered {
				symptom = errors.New("no primary released the reply, and an archive that ends at the cut runs the take")
			}
			knownbug.Expect(t, "T32", symptom)
		})
	}
}
