package serve

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// expectLocksAfter lets only the takes age.
func (p *lockingPrimary) expectLocksAfter(t *testing.T, wait time.Duration, locks int, swept uint64) {
	t.Helper()
	p.backup.SetSilent(false)
	for range wait / p.r.host.tuning.Tick {
		p.r.tickPops()
	}
	p.run(4*stepTime, func() {})
	if got := len(p.records.Locks()); got != locks || p.r.host.stats.PopsSwept != swept {
		t.Fatalf("%d takes are open and %d were run unconfirmed, want %d and %d", got, p.r.host.stats.PopsSwept, locks, swept)
	}
}

// popByGateway returns what has the gateway accept the reply, once it has been asked.
func (p *lockingPrimary) popByGateway() (take *call.Request, accept *func()) {
	take, accept = p.take(), new(func())
	take.PopOwner = &call.PopOwner{Ask: func(given func()) { *accept = given }}
	return take, accept
}

// stack has so many takes share a commit.
func (p *lockingPrimary) stack(t *testing.T, count int) (takes []*call.Request) {
	t.Helper()
	for range count {
		takes = append(takes, p.take())
	}
	p.expectEnded(t, takes[0])
	return takes
}

func TestReplyOfATakeWaitsForItsGatewayAndForABackup(t *testing.T) {
	p := newSuccessor()
	take, accept := p.popByGateway()
	p.expectEnded(t)
	p.missesReleases = true
	p.backup.HearReleases(false)
	for range 2 {
		(*accept)()
		p.expectEnded(t)
	}
	p.missesReleases = false
	p.expectEnded(t, take)
}

func TestTakeIsWithdrawnIfItsGatewayFallsSilentWhileTheBackupsAreTold(t *testing.T) {
	p := newSuccessor()
	_, accept := p.popByGateway()
	p.expectEnded(t)
	(*accept)()
	p.expectEnded(t)
	p.r.inflight.offers[0].Abandoned.Store(true)
	p.expectLocksAfter(t, 2*briefWait, 0, 0)
}

func TestSlowGatewayHasItsFullTimeForEachAnswer(t *testing.T) {
	p := newSuccessor()
	take, accept := p.popByGateway()
	p.expectEnded(t)
	p.do("GET wallet", nil)
	for range 2 {
		p.expectLocksAfter(t, wantedPatience*2/3, 1, 0)
		(*accept)()
		p.r.reviewOffers()
	}
	if p.expectEnded(t, take); take.Outcome != call.Done {
		t.Errorf("the take ended with outcome %d", take.Outcome)
	}
}

func TestTakeOfASilentGatewayIsWithdrawn(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(stockedPrimary, *call.Request)
		patience  time.Duration
	}{
		"unwanted": {func(stockedPrimary, *call.Request) {}, DefaultTuning().Hold},
		"wanted":   {func(p stockedPrimary, _ *call.Request) { p.do("GET wallet", nil) }, wantedPatience},
		"closed":   {func(_ stockedPrimary, take *call.Request) { take.Abandoned.Store(true) }, briefWait},
	} {
		t.Run(name, func(t *testing.T) {
			p := newSuccessor()
			take, accept := p.popByGateway()
			p.expectEnded(t)
			c.meanwhile(p, take)
			p.expectLocksAfter(t, c.patience/2, 1, 0)
			for range c.patience / p.r.host.tuning.Tick {
				p.r.tickPops()
			}
			(*accept)() // too late
			p.r.reviewOffers()
			take.Abandoned.Store(true)
			if p.expectLocksAfter(t, 0, 0, 0); take.Outcome != call.Unavailable {
				t.Errorf("the take ended with outcome %d", take.Outcome)
			}
		})
	}
}

func TestReleasedTakeIsSweptOnlyOnceItHasHeldUpAPartitionThatServes(t *testing.T) {
	p := newSuccessor()
	p.expectEnded(t, p.take())
	p.expectLocksAfter(t, wantedPatience/2, 1, 0)
	p.do("GET wallet", nil)
	p.r.Config().Phase = clustermap.Levelling
	for range staleAge / p.r.host.tuning.Tick {
		p.r.tickPops()
	}
	p.r.Config().Phase = clustermap.Active
	p.expectLocksAfter(t, wantedPatience/4, 1, 0)
	p.expectLocksAfter(t, wantedPatience/4, 0, 1)
}

func TestTakesThatHoldUpNobodyStayOpenUnlessTheyAreMany(t *testing.T) {
	p := newSuccessor()
	for i := range mostStale + 2 {
		p.expectEnded(t, p.takeFrom(string(rune('a'+i))))
	}
	p.expectLocksAfter(t, staleAge/2, mostStale+2, 0)
	p.expectLocksAfter(t, 3*staleAge, mostStale, 2)
}

// No entry commits once the line is in the log.
func TestPopsInASlowLineShareOneCommitAtLevel6(t *testing.T) {
	p := newSuccessor()
	p.fixture.SetLevels(clustermap.Level6, clustermap.Level6)
	line := p.stack(t, 40)
	for i, take := range line[1:] {
		p.deliver(line[i])
		p.r.reviewOffers()
		p.backup.HearReleases(true)
		if p.r.reviewOffers(); !slices.Equal(p.ended, line[1:i+2]) || take.Outcome != call.Done || take.PopName == nil {
			t.Fatalf("after %d verdicts, %d more pops have their replies", i+1, len(p.ended))
		}
	}
}

func TestSlowLinePassesAFullWindow(t *testing.T) {
	p := newSuccessor()
	const workers = 40
	first, waiting := p.fillStack(t)
	waiting.PopOwner = new(call.PopOwner)
	for range workers - 1 {
		p.take().PopOwner = new(call.PopOwner)
	}
	p.r.host.pass(briefWait)
	p.r.window.entryCost = mostAhead / (2 * (workers + twophase.MostStacked))
	p.deliver(first)
	before := p.r.End().Seq
	p.r.admission.dispatchHeld()
	if logged := p.r.End().Seq - before; logged != workers || p.r.window.isOpen() {
		t.Errorf("%d takes were logged, and the window is open: %t", logged, p.r.window.isOpen())
	}
}

func TestTakesOverAWithdrawnOneStartAgainInOrder(t *testing.T) {
	p := newSuccessor()
	line := p.stack(t, 3)
	before := p.r.End().Seq
	verdict := twophase.FinishOfPop(line[0].PopName, clustermap.SlotOf("wallet"), false)
	p.expectEnded(t, p.send(verdict.AppendPayload(nil, nil), true, nil), line[1])
	if logged := p.r.End().Seq - before; logged != 3 {
		t.Errorf("%d entries were logged, want the verdict and two takes", logged)
	}
	p.expectEnded(t, p.deliver(line[1]), line[2])
}

func TestVerdictOnATakeHoldsForThoseUnderIt(t *testing.T) {
	p := newSuccessor()
	p.deliver(p.stack(t, 3)[2])
	p.expectLocksAfter(t, 0, 0, 0)
}

func TestNothingPassesATakeOfItsConnectionThatMayStartAgain(t *testing.T) {
	p := newSuccessor()
	take, accept := p.popByGateway()
	write := &call.Request{Write: true, Conn: take.Conn, Behind: true, Turn: take.Turn, Payload: blockOf("INCR other").AppendPayload(nil)}
	write.Number++
	p.r.host.Submit(write)
	for range 2 {
		p.expectEnded(t)
		(*accept)()
	}
	p.expectEnded(t, take)
	p.expectEnded(t, p.deliver(take), write)
}

// succeed has the primary die with its offers, and take over again as a replica that has heard what its backup had.
func (p *lockingPrimary) succeed(isSure bool) {
	p.r.inflight.offers, p.r.inflight.offerByLock, p.r.lead.pops = nil, nil, nil
	p.backup.ShareReleases(isSure)
	p.r.inheritPops()
}

func TestTakeOfASilentGatewayIsWithdrawnIfItsPrimaryDies(t *testing.T) {
	for name, released := range map[string]int{"alone": 0, "before another that was released": 1} {
		t.Run(name, func(t *testing.T) {
			p := newSuccessor()
			p.popByGateway()
			p.expectEnded(t)
			for range released {
				p.expectEnded(t, p.takeFrom("other"))
			}
			p.succeed(true)
			p.do("GET wallet", nil)
			p.expectLocksAfter(t, wantedPatience, released, 0)
		})
	}
}

// The mark first leaves it out, since a later take is released before it.
func TestTakeThatWasReleasedLateRunsIfItsPrimaryDies(t *testing.T) {
	p := newSuccessor()
	take, accept := p.popByGateway()
	p.expectEnded(t)
	p.expectEnded(t, p.takeFrom("other"))
	p.missesReleases = true
	for range 2 {
		(*accept)()
		p.expectEnded(t)
	}
	p.missesReleases = false
	p.expectEnded(t, take)
	p.succeed(true)
	p.do("GET wallet", nil)
	p.expectLocksAfter(t, wantedPatience, 1, 1)
}

// lossOfAJob has another request want the key of a pop whose client has had no reply. It returns nil unless that pop runs.
func (p *lockingPrimary) lossOfAJob(how string) error {
	p.do("GET wallet", nil)
	for range wantedPatience / p.r.host.tuning.Tick {
		p.r.tickPops()
	}
	if p.r.host.stats.PopsSwept == 0 {
		return nil
	}
	return errors.New(how + ", and the pop has run")
}

// The partition has seen the same as if the job had been delivered.
func TestLimitOwnerThatFailsInItsLastRoundTripLosesItsJob(t *testing.T) {
	p := newSuccessor()
	take, accept := p.popByGateway()
	for range 2 {
		p.expectEnded(t)
		(*accept)()
	}
	p.expectEnded(t, take)
	knownbug.ExpectLimit(t, p.lossOfAJob("the gateway passed nothing on"))
}

// The backups have heard the same as if the gateway had answered again.
func TestOpenBugGatewayThatFailsBetweenItsAnswersLosesItsJobIfItsPrimaryDies(t *testing.T) {
	p := newSuccessor()
	_, accept := p.popByGateway()
	p.expectEnded(t)
	(*accept)()
	p.expectEnded(t)
	p.succeed(true)
	knownbug.Expect(t, "Q2", p.lossOfAJob("no primary released the reply"))
}

// What the backups have heard is only in their memory.
func TestOpenBugSilentGatewayLosesItsJobIfItsPrimaryDiesAndABackupRestarts(t *testing.T) {
	p := newSuccessor()
	p.popByGateway()
	p.expectEnded(t)
	p.succeed(false)
	knownbug.Expect(t, "Q2", p.lossOfAJob("no replica was told of a release"))
}

// Its withdrawal can't get out, and the next primary may run the pop.
func TestCutOffNodeKeepsAnImpatientClientWaitingForAPopThatBackupsMayHaveHeardOf(t *testing.T) {
	p := newSuccessor()
	p.missesReleases = true
	p.backup.HearReleases(false)
	announced, held := p.take(), p.take()
	for _, take := range []*call.Request{announced, held} {
		take.Removes = true
		take.Impatient.Store(true)
		take.Expire()
	}
	p.expectEnded(t)
	p.r.host.pass(2 * p.r.host.tuning.Hold)
	if p.r.tickOffers(); announced.Outcome != 0 || held.Outcome != call.Unknown {
		t.Errorf("the first pop has outcome %d, and the one over it %d", announced.Outcome, held.Outcome)
	}
}

// The backup has heard of the release, but its answer is lost. So the next primary may run the pop.
func TestCutOffNodeWhoseCopyIsReplacedAsksWhetherItsPopHasRun(t *testing.T) {
	for name, c := range map[string]struct {
		then        func(h *Host, take *call.Request, answer func(twophase.Outcome))
		want        call.Outcome
		isImpatient bool
	}{
		"it has":          {func(_ *Host, _ *call.Request, answer func(twophase.Outcome)) { answer(twophase.Ended) }, call.Done, false},
		"it is withdrawn": {func(_ *Host, _ *call.Request, answer func(twophase.Outcome)) { answer(twophase.Done) }, call.Unknown, false},
		"the client leaves": {func(h *Host, take *call.Request, answer func(twophase.Outcome)) {
			take.Abandoned.Store(true)
			h.tickStrays()
			answer(twophase.Ended)
		}, call.Unknown, false},
		"nobody answers": {func(h *Host, _ *call.Request, _ func(twophase.Outcome)) {
			h.pass(longestDoubt)
			h.tickStrays()
		}, call.Unknown, false},
		"an impatient client has time left": {func(_ *Host, _ *call.Request, answer func(twophase.Outcome)) { answer(twophase.Ended) }, call.Done, true},
		"an impatient client's time ends": {func(h *Host, _ *call.Request, answer func(twophase.Outcome)) {
			h.pass(h.tuning.Hold)
			h.tickStrays()
			answer(twophase.Ended)
		}, call.Done, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newSuccessor()
			p.missesReleases = true
			p.backup.HearReleases(false)
			take := p.take()
			var answer func(twophase.Outcome)
			take.Removes, take.PopOwner = true, &call.PopOwner{Withdraw: func(verdict twophase.Step, answered func(twophase.Outcome)) {
				if answer = answered; verdict.Commit || !slices.Equal(verdict.Attempt, take.PopName) {
					t.Errorf("its verdict is %+v", verdict)
				}
			}}
			p.expectEnded(t)
			take.Reply.Body = []byte("+job\r\n")
			take.Impatient.Store(c.isImpatient)
			p.r.Interrupt(replica.EpochEnded)
			p.r.Interrupt(replica.CopyLost)
			p.r.Close()
			if p.r.host.tickStrays(); len(p.ended) > 0 {
				t.Fatalf("it has ended with outcome %d, and not asked", take.Outcome)
			}
			if behind := (call.Turn{Refusals: take.Refusals, Number: take.Number + 1, Since: take.Number}); !behind.FollowsRefusalIn(take.Partition) {
				t.Error("a command that was sent behind it may run")
			}
			c.then(p.r.host, take, answer)
			if hasReply := len(take.Reply.Body) > 0; len(p.ended) != 1 || take.Outcome != c.want || hasReply != (c.want == call.Done) {
				t.Errorf("it has ended %d times, with outcome %d and %q", len(p.ended), take.Outcome, take.Reply.Body)
			}
		})
	}
}

func TestSetsOfTakesHaveExceptionsOnlyFromLevel6(t *testing.T) {
	for level, want := range map[clustermap.Level]int{clustermap.Level5: 0, clustermap.Level6: 1} {
		p := newSuccessor()
		p.fixture.SetLevels(level, level)
		p.expectEnded(t, p.takeFrom("a"), p.takeFrom("b"))
		locks := p.r.host.Machine.Blocks(p.r.id).Locks()
		if set := p.r.setOfOnly([]uint64{max(locks[0].Version, locks[1].Version)}); len(set.Except) != want {
			t.Errorf("at level %d the set of the later of two open takes is %+v", level, set)
		}
	}
}
