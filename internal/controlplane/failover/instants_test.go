package failover

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

// cutAt returns one at which both logs end in epoch 1.
func cutAt(unixMilli int64, seq clustermap.Seq) *clustermap.Cut {
	end := clustermap.Position{Epoch: 1, Seq: seq}
	return &clustermap.Cut{Time: unixMilli, Ends: clustermap.Ends{end, end}}
}

// takeCut has a standby hear a cut at once, at a time of its own.
func (s *script) takeCut(source *script, cut *clustermap.Cut, ownTime int64) {
	s.director.HearCut(cut, SourceMapOf(source.state.Map), control.Period{From: ownTime, To: ownTime}, nil)
	s.settle()
}

func TestAnInstantComesWithItsSettingsWhateverTheSourceDoesNext(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	source.mustOrder(Order{Events: &EventsOrder{Notify: new(clustermap.NotifyExpired)}})
	standby.hold(a, syncedTo(6))
	standby.hold(b, syncedTo(6))
	standby.director.HearCut(cutAt(6, 6), SourceMapOf(source.state.Map), control.Period{From: 6, To: 6}, nil)
	standby.director.HearSource(SourceMapOf(newRegion(t, 3).state.Map), nil)
	standby.settle()
	if standby.expectInstant(6); standby.state.Map.Events.Notify != clustermap.NotifyExpired {
		t.Error("the standby has the instant with older settings")
	}
}

func TestAStandbyLearnsItsSourcesControllers(t *testing.T) {
	source, standby := newPair(t)
	moved := []string{"a:1", "b:1", "c:1"}
	source.apply(&Command{Founding: &Founding{Era: 9, Controllers: moved}})
	if standby.catchUp(source, 5); !slices.Equal(standby.standby().Seeds, moved) {
		t.Errorf("it knows %v", standby.standby().Seeds)
	}
}

func TestLagAndPromotionAllowForTheDifferenceOfTheClocks(t *testing.T) {
	const taken, day = 1e12, 24 * time.Hour
	for _, clocks := range []struct{ ahead, laterStep time.Duration }{{0, 0}, {10 * day, 0}, {-time.Hour, 0}, {0, 10 * day}, {0, -time.Hour}, {day, -day}} {
		source, standby := newPair(t)
		standby.hold(a, syncedTo(5))
		standby.hold(b, syncedTo(5))
		cut := cutAt(taken, 5)
		cut.Stepped = 77
		standby.takeCut(source, cut, taken+clocks.ahead.Milliseconds())
		standby.apply(&Command{Clock: &clustermap.ClockChange{Step: clocks.laterStep.Milliseconds()}})
		source.apply(&Command{Clock: &clustermap.ClockChange{Step: 5000}}) // which no entry up to the instant knows of
		standby.director.HearSource(SourceMapOf(source.state.Map), nil)
		standby.settle()
		skew := clocks.ahead + clocks.laterStep
		if lag := standby.state.Map.StandbyLag(taken + (skew + time.Minute).Milliseconds()); lag != time.Minute {
			t.Errorf("%v: a minute later the lag is %v", clocks, lag)
		}
		standby.expectRole(standby.orderTwice(standby.promoteOrder(0)), clustermap.Promoting)
		if step := standby.state.Map.LoggedClock().Stepped - cut.Stepped; step != skew.Milliseconds() {
			t.Errorf("%v: the partitions log a step of %d ms", clocks, step)
		}
	}
}

func TestASourceThatHasHandedOverKeepsItsOwnTime(t *testing.T) {
	source, standby := newPair(t)
	source.expectRole(source.orderTwice(source.yieldOrder(standby)), clustermap.Yielding)
	standby.hold(a, syncedTo(5))
	standby.hold(b, syncedTo(5))
	cut := cutAt(1e12, 5)
	cut.Yield = source.standby().Changed
	standby.takeCut(source, cut, 2e12)
	source.expectRole(source.orderTwice(source.handOverOrder(standby)), clustermap.Follows)
	if skew := source.state.Map.StandbySkew(); skew != 0 {
		t.Errorf("it takes itself to be %v ahead of its own last cut", skew)
	}
}

func TestANewInstantClearsTheDoubtsOfARestart(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	standby.apply(&Command{Founding: &Founding{Era: 9}})
	standby.state.Doubt(false)
	standby.director = NewDirector(standby.state, standby.now)
	standby.wipe(b)
	standby.wipe(c)
	for node := a; node <= c; node++ {
		standby.hold(node, control.Holding{Discarded: true})
		standby.hold(node, syncedTo(5))
	}
	if len(standby.director.Doubts()[0]) == 0 {
		t.Fatal("two empty disks leave no doubt")
	}
	standby.catchUp(source, 6)
	if standby.pass(idleReviewInterval); len(standby.state.Doubts) > 0 {
		t.Errorf("a promotion would wait for %v", standby.director.Doubts())
	}
}

func TestAStandbyKeepsWhatItsSourceHasLost(t *testing.T) {
	source, standby := newPair(t)
	standby.hold(c, syncedTo(9))
	standby.catchUp(source, 9)
	for i, seq := range []clustermap.Seq{4, 20} { // it starts on old folders with the same map, and then takes writes
		end := clustermap.Position{Epoch: 2, Seq: seq}
		standby.takeCut(source, &clustermap.Cut{Time: int64(100 + i), Ends: clustermap.Ends{end, end}}, 100)
		standby.director = NewDirector(standby.state, standby.now)
	}
	lost := syncedTo(9)
	lost.Lost = true
	for node := a; node <= c; node++ {
		standby.hold(node, lost)
	}
	standby.director.HearSource(SourceMapOf(source.state.Map), nil)
	if slices.ContainsFunc(standby.partition().Replicas, func(r clustermap.Replica) bool { return r.Discard }) || standby.director.PeerTrouble() != errSourceWentBack.Error() {
		t.Fatalf("it has %+v, and the trouble %q", standby.partition().Replicas, standby.director.PeerTrouble())
	}
	standby.followAtALoss(source, "that its source has lost")
	standby.expectDiscarded(0, 1)
}

func TestAPromotedClusterIsDueItsSourcesArchive(t *testing.T) {
	source, standby := newPair(t)
	standby.hold(a, syncedTo(5))
	standby.hold(b, syncedTo(5))
	cut := cutAt(5, 5)
	cut.Archived = true
	standby.takeCut(source, cut, 5)
	standby.expectRole(standby.orderTwice(standby.promoteOrder(0)), clustermap.Promoting)
	for _, lag := range []time.Duration{time.Hour, time.Second} {
		standby.report(a, control.Report{Usage: &control.Usage{Archives: []control.ArchiveReport{{Lag: lag, Restorable: control.Period{To: 1}}}}})
		if standby.pass(idleReviewInterval); standby.standby().Promotion.LacksArchive != (lag == time.Hour) {
			t.Errorf("with an archive that is %v behind, it has %+v", lag, standby.standby().Promotion)
		}
	}
}

func TestBelowLevel7AnInstantHasOnlyWhatRelease05Reads(t *testing.T) {
	source, standby := newPair(t)
	source.state.Map.Level, standby.state.Map.Level = clustermap.Level6, clustermap.Level6
	standby.director.ControllersLevel = clustermap.Level6
	standby.hold(a, syncedTo(5))
	standby.hold(b, syncedTo(5))
	standby.takeCut(source, &clustermap.Cut{Time: 5, Ends: cutAt(5, 5).Ends, Stepped: 1, Archived: true}, 99)
	if instant := standby.standby().Instant; instant.Taken != 0 || instant.Stepped != 0 || instant.Archived {
		t.Errorf("it is %+v", instant)
	}
}

// expectDiscarded checks which partitions have a replica that is to be deleted.
func (s *script) expectDiscarded(want ...clustermap.PartitionID) {
	s.Helper()
	var got []clustermap.PartitionID
	for _, p := range s.state.Map.Partitions {
		if slices.ContainsFunc(p.Replicas, func(r clustermap.Replica) bool { return r.Discard }) {
			got = append(got, p.ID)
		}
	}
	if !slices.Equal(got, want) {
		s.Fatalf("it discards the partitions %v; want %v", got, want)
	}
}

// raiseGeneration leaves partition 1 as a forced recovery does.
func (s *script) raiseGeneration() {
	e := &edit{State: s.state, before: s.state.Map}
	p := e.changePartition(1)
	p.Epoch = p.Epoch.NextGeneration()
}

func TestAnOldSourceDropsTheGenerationsThatItsSuccessorNeverSaw(t *testing.T) {
	for _, isDirect := range []bool{true, false} {
		source, successor := newPair(t)
		other := newStandby(t, 4, source)
		successor.catchUp(source, 5)
		successor.expectRole(successor.orderTwice(successor.promoteOrder(0)), clustermap.Promoting)
		source.raiseGeneration()
		other.catchUp(source, 5)
		if isDirect {
			other.followAtALoss(successor, "its whole copy")
			other.expectDiscarded(0, 1)
		} else {
			successor.skipPromotion()
			next := newStandby(t, 3, successor)
			next.expectRole(next.orderTwice(successor.handOver(next, 7)), clustermap.Promoting)
			next.standby().Promotion.Generation, successor = 2, next
			next.standby().Promotion.Layout = clustermap.Stamp{} // as after a switch below level 7, or else everything would go
		}
		source.expectRole(source.orderTwice(successor.notice(0)), clustermap.Replaced)
		source.followAtALoss(successor, "every write that it took after")
		source.expectDiscarded(1)
	}
}

// It may have used an epoch again that is in its successor's logs, for other entries.
func TestAnOldSourceOnOldFoldersDropsEverything(t *testing.T) {
	for _, era := range []clustermap.EraID{0, 9} {
		source, successor := newPair(t)
		old := source.state.Map
		source.raiseGeneration()
		successor.catchUp(source, 5)
		successor.expectRole(successor.orderTwice(successor.promoteOrder(0)), clustermap.Promoting)
		followed := source.state.Map.Version
		if source.state.Map = old; era != 0 { // it goes on to other maps of the same versions
			for source.state.Map.Version <= followed {
				source.apply(&Command{Founding: &Founding{Era: era}})
			}
		}
		source.followAtALoss(successor, "every write that it took after")
		source.expectDiscarded(0, 1)
	}
}

// The last promotion has noted another cluster's map, so nothing shows that the old source has not gone back.
func TestAnOldSourceDropsEverythingAfterAFurtherSwitch(t *testing.T) {
	source, successor := newPair(t)
	successor.catchUp(source, 5)
	successor.expectRole(successor.orderTwice(successor.promoteOrder(0)), clustermap.Promoting)
	successor.skipPromotion()
	next := newStandby(t, 3, successor)
	next.expectRole(next.orderTwice(successor.handOver(next, 7)), clustermap.Promoting)
	source.expectRole(source.orderTwice(next.notice(0)), clustermap.Replaced)
	source.followAtALoss(next, "every write that it took after")
	source.expectDiscarded(0, 1)
}

func TestAnOldSourceKeepsAGenerationFromBeforeThePromotion(t *testing.T) {
	source, successor := newPair(t)
	source.raiseGeneration()
	successor.catchUp(source, 5)
	successor.expectRole(successor.orderTwice(successor.promoteOrder(0)), clustermap.Promoting)
	source.followAtALoss(successor, "every write that it took after")
	source.expectDiscarded()
}

func TestForgetWithoutAnInstantErasesNothing(t *testing.T) {
	source, successor := newPair(t)
	successor.catchUp(source, 5)
	successor.expectRole(successor.orderTwice(successor.promoteOrder(0)), clustermap.Promoting)
	source.followAtALoss(successor, "every write that it took after")
	order, before := source.forgetOrder(), source.state.Map
	if err := source.orderTwice(order); !errors.Is(err, ErrNotOneInstant) || source.state.Map != before {
		t.Fatalf("got %v, and map %d after %d", err, source.state.Map.Version, before.Version)
	}
	order.Forget.AcceptsLoss = true
	source.expectRole(source.orderTwice(order), clustermap.Serves)
	source.expectDiscarded()
	epoch := source.partition().Epoch
	source.answer(a, 3)
	source.answer(b, 4)
	source.expectStuck(epoch)
	source.answer(c, 9)
	if source.expect(epoch, clustermap.Levelling, c); epoch.Generation() <= successor.standby().Promotion.Generation {
		t.Errorf("it goes on in its successor's generation, at %v", epoch)
	}
}

// restartFrom starts every node again, and has the first partition go on from logs of some length.
func (s *script) restartFrom(seq clustermap.Seq) {
	s.restart(a, b, c)
	for node := a; node <= c; node++ {
		s.answer(node, seq)
	}
	s.activate()
}

func (s *script) activate() {
	leader := s.partition().Leader.Node
	s.record(leader, leader%3+1, (leader+1)%3+1)
}

// stopsAt has a standby hear a cut in which the source's logs have grown past the instant.
func (s *script) stopsAt(source *script) bool {
	end := clustermap.Position{Epoch: source.partition().Epoch, Seq: 30}
	s.takeCut(source, &clustermap.Cut{Time: 100, Ends: clustermap.Ends{end, end}}, 100)
	return hasStopped(s.state.Map)
}

func TestAStandbyStopsThoughItsSourceHasOutgrownItsRollback(t *testing.T) {
	for length, stops := range map[clustermap.Seq]bool{4: true, 8: true, 9: false, 12: false} {
		source, standby := newPair(t)
		standby.catchUp(source, 9)
		source.restartFrom(length)
		leader := source.partition().Leader.Node
		source.resign(leader, 0) // an ordinary failover leaves the evidence
		for node := a; node <= c; node++ {
			source.answer(node, 20)
		}
		if source.activate(); source.partition().Phase != clustermap.Active || standby.stopsAt(source) != stops {
			t.Errorf("after a restart from entry %d, the standby has stopped: %t", length, !stops)
		}
	}
}

func TestAnInstantFromAfterARestartIsNotHeldAgainstIt(t *testing.T) {
	source, standby := newPair(t)
	source.restartFrom(4)
	end := clustermap.Position{Epoch: source.partition().Epoch, Seq: 9}
	standby.hold(a, control.Holding{Synced: []clustermap.Position{end}})
	standby.hold(b, control.Holding{Synced: []clustermap.Position{end}})
	standby.takeCut(source, &clustermap.Cut{Time: 9, Ends: clustermap.Ends{end, end}}, 9)
	if standby.expectInstant(9); standby.stopsAt(source) {
		t.Error("the standby has stopped")
	}
}

func TestARestartInASuccessorsFormerLifeIsNotHeldAgainstIt(t *testing.T) {
	successor := newRegion(t, 1)
	successor.restartFrom(4)
	p := (&edit{State: successor.state, before: successor.state.Map}).changePartition(0)
	if p.Epoch = p.Epoch.NextGeneration(); SourceMapOf(successor.state.Map).hasResumedShortOf(cutAt(9, 9)) {
		t.Error("its old source would stop following it")
	}
}

func TestOpenBugASecondRestartHidesASourcesRollback(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 9)
	source.restartFrom(4)
	source.restartFrom(20)
	var symptom error
	if !standby.stopsAt(source) {
		symptom = errors.New("the standby goes on following a source that has lost entries 5 to 9")
	}
	knownbug.Expect(t, "standby-follows-a-rollback", symptom)
}

func TestOpenBugOneReplicaHoldsTheInstantDuringANewCopy(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 9)
	lost := syncedTo(9)
	lost.Lost = true
	for node := a; node <= c; node++ {
		standby.hold(node, lost)
	}
	var symptom error
	if kept := slices.DeleteFunc(slices.Clone(standby.partition().Replicas), func(r clustermap.Replica) bool { return r.Discard }); len(kept) < 2 {
		symptom = errors.New("one lost disk would leave the standby with no instant")
	}
	knownbug.Expect(t, "standby-one-holder", symptom)
}

func TestOpenBugTwoStandbysArePromotedWhileTheirSourceIsAway(t *testing.T) {
	source, first := newPair(t)
	second := newStandby(t, 3, source)
	first.catchUp(source, 5)
	second.catchUp(source, 5)
	var symptom error
	if first.orderTwice(first.promoteOrder(0)) == nil && second.orderTwice(second.promoteOrder(0)) == nil {
		symptom = errors.New("both take writes")
	}
	knownbug.Expect(t, "two-successors", symptom)
}
