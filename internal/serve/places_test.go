package serve

import (
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// round sends a round of a wait for the key q, which began at some time and has some left.
func (p *lockingPrimary) round(since, limit time.Duration) *call.Request {
	return p.pop("BLPOP q 0", &call.Wait{Mode: call.WaitOneRound, Since: since, Limit: limit})
}

// endRound also logs a write, whose commit confirms the round's reply.
func (p *lockingPrimary) endRound(request *call.Request, isCutShort bool) {
	request.Wait.IsCutShort.Store(isCutShort)
	request.Wait.Ended.Store(true)
	request.Wait.Review()
	p.settleSharing()
	p.pop("SET other 1", nil)
	p.settleSharing()
}

// tickFor lets some time pass, in which only the timers run.
func (p *lockingPrimary) tickFor(length time.Duration) {
	p.r.host.pass(length)
	p.r.admission.tickPlaces()
}

func TestRecalledWaiterKeepsItsPlace(t *testing.T) {
	p, _ := parkWaiters()
	old, _ := p.round(1, time.Hour), p.round(2, time.Hour)
	p.endRound(old, true)
	push := p.pop("RPUSH q job", nil)
	p.expectEnded(t, p.pop("RPUSH other job", nil))
	p.expectEnded(t, push, p.round(1, time.Hour))
}

func TestRoundThatIsSentTwiceFillsOnlyOnePlace(t *testing.T) {
	p, _ := parkWaiters()
	old, young := p.round(1, time.Hour), p.round(2, time.Hour)
	p.endRound(old, true)
	p.endRound(young, true)
	cancelled := p.round(2, time.Hour)
	cancelled.Abandoned.Store(true)
	p.endRound(cancelled, false)
	p.round(2, time.Hour)
	push := p.pop("RPUSH q job", nil)
	p.expectEnded(t)
	p.expectEnded(t, push, p.round(1, time.Hour))
}

func TestPlaceIsGivenUpIfItsWaiterDoesNotReturn(t *testing.T) {
	for limit, kept := range map[time.Duration]time.Duration{time.Hour: placePatience, placePatience / 4: placePatience / 4} {
		p, _ := parkWaiters()
		old, young := p.round(1, limit), p.round(2, time.Hour)
		p.endRound(old, true)
		push := p.pop("RPUSH q job", nil)
		p.expectEnded(t)
		p.tickFor(kept)
		p.expectEnded(t, push, young)
	}
}

func TestWaiterWhoseTimeIsOverKeepsNoPlace(t *testing.T) {
	p, _ := parkWaiters()
	old, young := p.round(1, time.Hour), p.round(2, time.Hour)
	p.endRound(old, false)
	p.expectEnded(t, p.pop("RPUSH q job", nil), young)
}

func TestNextPrimaryKeepsThePlacesOfTheLastOnesWaiters(t *testing.T) {
	last, _ := parkWaiters("BLPOP direct 0")
	last.round(1, time.Hour)
	last.round(2, time.Hour)
	last.fixture.Drain()
	end := last.r.End().Seq
	for range 2 {
		last.r.admission.handOverPlaces()
	}
	if last.r.End().Seq != end+1 {
		t.Fatalf("%d entries have been logged", last.r.End().Seq-end)
	}
	last.fixture.CommitUpTo(end + 1)
	entry := last.r.Committed()[0]

	next, _ := parkWaiters()
	entry.Epoch, entry.Time = next.r.Epoch()-1, next.r.host.Now()
	next.r.admission.inheritPlaces(&entry, entry.Payload)
	push, pop := next.pop("RPUSH q job", nil), next.pop("DEL q", nil)
	next.round(2, time.Hour)
	next.expectEnded(t, next.pop("RPUSH direct job", nil))
	next.expectEnded(t, push, next.round(1, time.Hour), pop)
}

func TestNoPlacesAreLoggedBelowLevel7(t *testing.T) {
	p, _ := parkWaiters()
	p.fixture.SetLevels(clustermap.Level6, clustermap.Level6)
	p.round(1, time.Hour)
	p.fixture.Drain()
	end := p.r.End().Seq
	if p.r.admission.handOverPlaces(); p.r.End().Seq != end {
		t.Error("an entry has been logged that release 0.5 can't read")
	}
}

// A round names no earlier one. So one that the last primary has refused before it ever waited looks like one that comes back.
func TestOpenBugNewWaiterFillsThePlaceOfAnOlderOne(t *testing.T) {
	p, _ := parkWaiters()
	p.endRound(p.round(1, time.Hour), true)
	p.round(2, time.Hour)
	var symptom error
	if push := p.pop("RPUSH q job", nil); push.Logged {
		symptom = errors.New("the job goes to the new waiter while the older one is on its way")
	}
	knownbug.Expect(t, "M12", symptom)
}
