package serve

import (
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func (p *lockingPrimary) openShare(attempt, line string) {
	step := twophase.Step{Kind: twophase.Prepare, Slot: clustermap.SlotOf("wallet"), Attempt: []byte("1-" + attempt), IsOpen: true}
	p.send(step.AppendPayload(nil, blockOf(line)), true, nil)
}

func (p *lockingPrimary) finishAfter(attempt, earlier string) *call.Request {
	step := twophase.Step{
		Kind: twophase.Finish, Slot: clustermap.SlotOf("wallet"), Attempt: []byte("1-" + attempt), Commit: true, IsOpen: true,
		Turn: twophase.Turn{Time: 1, After: []byte("1-" + earlier)},
	}
	return p.send(step.AppendPayload(nil, nil), true, nil)
}

// settleSharing forgets the requests that have ended so far.
func (p *lockingPrimary) settleSharing() {
	p.run(4*stepTime, func() {})
	p.ended = nil
}

func TestPipelineOnAHeldKeyWaitsOnlyForTheSharesThatItFound(t *testing.T) {
	p := newLockingPrimary()
	p.openShare("found", "INCR wallet")
	first := p.do("INCR wallet", nil)
	second := p.do("INCR wallet", first)
	p.openShare("later", "INCR wallet")
	p.settleSharing()
	p.expectEnded(t, p.finishAfter("found", "none"), first, second)
}

// The first command may have seen the later share's block, on its own key.
func TestCommandOnAnotherKeyArrivesOnlyWhenTheOneBeforeItHasStarted(t *testing.T) {
	p := newLockingPrimary()
	p.openShare("found", "INCR wallet")
	first := p.do("INCR wallet", nil)
	second := p.do("INCR {wallet}gems", first)
	p.openShare("later", "INCR {wallet}gems")
	p.settleSharing()
	p.expectEnded(t, p.finishAfter("found", "none"), first)
	p.ended = nil
	p.expectEnded(t, p.finishAfter("later", "found"), second)
}

func TestOneReviewLetsAWholeChainOfFinishesGo(t *testing.T) {
	p := newLockingPrimary()
	attempts := []string{"a", "b", "c", "d"}
	for _, attempt := range attempts {
		p.openShare(attempt, "INCR wallet")
	}
	p.settleSharing()
	for i := len(attempts) - 1; i >= 0; i-- {
		p.finishAfter(attempts[i], append([]string{"none"}, attempts...)[i])
	}
	if p.r.admission.reviewLocked(); p.r.admission.held.locked.Len() > 0 {
		t.Errorf("%d Finishes wait for another review", p.r.admission.held.locked.Len())
	}
}

func TestFinishesFollowTheirPivotsOrder(t *testing.T) {
	p := newLockingPrimary()
	for _, attempt := range []string{"c", "a", "b"} {
		p.openShare(attempt, "INCR wallet")
	}
	p.settleSharing()
	c, b := p.finishAfter("c", "b"), p.finishAfter("b", "a")
	p.expectEnded(t)
	holdsUp := slices.DeleteFunc(slices.Clone(p.records.Locks()), func(lock *twophase.Lock) bool { return !p.r.host.HoldsUp(p.r.id, lock) })
	if len(holdsUp) != 1 || string(holdsUp[0].Attempt) != "1-a" {
		t.Errorf("%d locks are to be swept early, want only the first block's", len(holdsUp))
	}
	p.expectEnded(t, p.finishAfter("a", "none"), b, c)
}
