package failover

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func newRegion(t *testing.T, id clustermap.ClusterID) *script {
	s := newScript(t)
	s.state.Map.Cluster = id
	s.apply(&Command{Level: clustermap.NewestLevel, Founding: &Founding{Era: clustermap.EraID(id)}})
	return s
}

func (s *script) standby() *clustermap.Standby { return &s.state.Map.Standby }

// orderTwice gives an order as a command does whose first attempt got no answer.
func (s *script) orderTwice(order StandbyOrder) error {
	s.Helper()
	err := s.apply(&Command{Order: &Order{Standby: &order}}).OrderErr
	role, term := s.standby().Role, s.standby().Term
	if again := s.apply(&Command{Order: &Order{Standby: &order}}).OrderErr; (again == nil) != (err == nil) || s.standby().Role != role || s.standby().Term != term {
		s.Fatalf("the order gave %v, and then %v and %+v", err, again, s.standby())
	}
	return err
}

func (s *script) expectRole(err error, role clustermap.Role) {
	s.Helper()
	if err != nil || s.standby().Role != role {
		s.Fatalf("the role is %s (%v); want %s", s.standby().Role, err, role)
	}
}

func (s *script) followOrder(source *script) StandbyOrder {
	return StandbyOrder{Follow: &Follow{Source: SourceMapOf(source.state.Map), Seeds: []string{"source"}, Closed: s.state.Map.Restore.Attempt}}
}

// followAtALoss has the cluster refuse to follow, with the reason, until the order accepts the loss.
func (s *script) followAtALoss(source *script, dropped string) {
	s.Helper()
	order, before := s.followOrder(source), s.state.Map
	if err := s.orderTwice(order); err == nil || !strings.Contains(err.Error(), dropped) || s.state.Map != before {
		s.Fatalf("got %v, and map %d after %d; want a refusal with %q", err, s.state.Map.Version, before.Version, dropped)
	}
	order.Follow.AcceptsLoss = true
	s.expectRole(s.orderTwice(order), clustermap.Follows)
	s.expectRole(s.orderTwice(s.followOrder(source)), clustermap.Follows) // a repeat drops nothing more
}

// newPair returns a standby whose replicas have all been emptied.
func newPair(t *testing.T) (source, standby *script) {
	source = newRegion(t, 1)
	return source, newStandby(t, 2, source)
}

func newStandby(t *testing.T, id clustermap.ClusterID, source *script) *script {
	standby := newRegion(t, id)
	standby.mustOrder(Order{Restore: &RestoreStep{To: clustermap.Restore{Attempt: 9, Step: 1}}})
	standby.expectRole(standby.orderTwice(standby.followOrder(source)), clustermap.Follows)
	for node := a; node <= c; node++ {
		standby.hold(node, control.Holding{Discarded: true})
	}
	return standby
}

// hold has a node say the same of both its replicas.
func (s *script) hold(node clustermap.NodeID, holding control.Holding) {
	var report control.Report
	for _, p := range s.state.Map.Partitions {
		replica, _ := p.Replica(node)
		holding.Partition, holding.Since = p.ID, replica.Since
		report.Holdings = append(report.Holdings, holding)
	}
	s.report(node, report)
	s.pass(idleReviewInterval)
}

func syncedTo(seq clustermap.Seq) control.Holding {
	return control.Holding{Synced: []clustermap.Position{{Epoch: 1, Seq: seq}}}
}

func (s *script) hearCut(source *script, seq clustermap.Seq) {
	end := clustermap.Position{Epoch: 1, Seq: seq}
	cut := &clustermap.Cut{Time: int64(seq), Ends: clustermap.Ends{end, end}, Stepped: source.state.Map.LoggedClock().Stepped}
	if source.standby().Role == clustermap.Yielding {
		cut.Yield = source.standby().Changed
	}
	s.director.HearCut(cut, SourceMapOf(source.state.Map), control.Period{From: cut.Time, To: cut.Time}, nil)
	s.settle()
}

func (s *script) catchUp(source *script, seq clustermap.Seq) {
	s.hold(a, syncedTo(seq))
	s.hold(b, syncedTo(seq))
	s.hearCut(source, seq)
}

func (s *script) expectInstant(seq clustermap.Seq) {
	s.Helper()
	if instant := s.standby().Instant; instant == nil || instant.Ends[0].Seq != seq {
		s.Fatalf("the instant is %v; want entry %d", instant, seq)
	}
}

func (s *script) yieldOrder(successor *script) StandbyOrder {
	return StandbyOrder{Yield: &Succession{Source: s.state.Map.Cluster, Successor: successor.state.Map.Cluster, Basis: s.standby().Changed}}
}

func (s *script) handOverOrder(successor *script) StandbyOrder {
	order := s.followOrder(successor)
	order.Follow.Last = successor.standby().Instant
	return order
}

func (s *script) promoteOrder(yield clustermap.Version) StandbyOrder {
	return StandbyOrder{Promote: &Promote{Began: s.standby().Began, Yield: yield}}
}

func (s *script) forgetOrder() StandbyOrder {
	return StandbyOrder{Forget: &Forget{Began: s.standby().Began}}
}

func TestWrongOrdersForAPairChangeNothing(t *testing.T) {
	source, standby := newPair(t)
	other, narrow := newRegion(t, 3), newRegion(t, 4)
	narrow.state.Map.Partitions = narrow.state.Map.Partitions[:1]
	for _, wrong := range []struct {
		at    *script
		order StandbyOrder
		want  string
	}{
		{source, source.followOrder(source), "can't follow itself"},
		{source, source.followOrder(standby), `its role is "follows"`},
		{source, source.followOrder(other), "a restore has come between"}, // it has not been found empty
		{source, source.followOrder(narrow), "the source has 1 partitions"},
		{source, source.promoteOrder(0), "role has changed"},
		{standby, standby.followOrder(other), "follows another source"},
		{standby, standby.promoteOrder(0), "no instant"},
		{standby, standby.yieldOrder(other), "can't hand over"},
		{other, source.yieldOrder(standby), "another cluster"},
	} {
		before := wrong.at.state.Map
		if err := wrong.at.orderTwice(wrong.order); err == nil || !strings.Contains(err.Error(), wrong.want) || wrong.at.state.Map != before {
			t.Errorf("got %v, and map %d after %d; want %q", err, wrong.at.state.Map.Version, before.Version, wrong.want)
		}
	}
	for _, order := range []Order{{Users: &clustermap.Users{}}, {Hot: &HotOrder{Key: []byte("k")}}, {Restore: &RestoreStep{To: clustermap.Restore{Attempt: 1}}}} {
		if err := standby.apply(&Command{Order: &order}).OrderErr; err == nil || !strings.Contains(err.Error(), "is a standby") {
			t.Errorf("%+v: %v", order, err)
		}
	}
}

func TestSettingsFollow(t *testing.T) {
	source, standby := newPair(t)
	var users clustermap.Users
	users.Add(clustermap.UserRecord{Name: "game", Rules: []string{"on"}})
	source.mustOrder(Order{Users: &users})
	source.mustOrder(Order{Hot: &HotOrder{Key: []byte("season"), Edges: 1}})
	source.mustOrder(Order{Events: &EventsOrder{Notify: new(clustermap.NotifyExpired)}})
	source.apply(&Command{Clock: &clustermap.ClockChange{Step: 5000}})
	standby.apply(&Command{Clock: &clustermap.ClockChange{Step: -300}})
	standby.catchUp(source, 5)
	m, theirs := standby.state.Map, source.state.Map
	if !bytes.Equal(m.Users.Table, users.Table) || m.Events.Notify != clustermap.NotifyExpired || len(m.Hot) != 1 || m.Hot[0].Wanted != 1 || m.Hot[0].Edges != nil {
		t.Errorf("the standby has the users %q, %+v and the hot slots %+v", m.Users.Table, m.Events, m.Hot)
	}
	standby.expectRole(standby.orderTwice(standby.promoteOrder(0)), clustermap.Promoting)
	standby.state.Map.Clock.Epoch = theirs.Clock.Epoch
	if logged := standby.state.Map.LoggedClock(); logged.Stepped != 5000 || logged.Epoch == theirs.LoggedClock().Epoch || standby.state.Map.Clock.Stepped != -300 {
		t.Errorf("the partitions go from the clock %+v to %+v", theirs.LoggedClock(), logged)
	}
}

func TestAReportOfADiscardedCopyCountsForNothing(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	standby.hold(c, syncedTo(9))
	late := standby.director.partitions[0].holders
	var report control.Report
	for _, p := range standby.state.Map.Partitions {
		holding := late[len(late)-1].Holding
		holding.Partition = p.ID
		report.Holdings = append(report.Holdings, holding)
	}
	standby.hold(c, control.Holding{Lost: true})
	standby.hold(c, control.Holding{Discarded: true})
	standby.report(c, report)
	standby.hold(a, syncedTo(9))
	standby.hearCut(source, 9)
	standby.expectInstant(5)
	standby.hold(c, syncedTo(9))
	standby.expectInstant(9)
}

func TestAStandbyThatIsFarBehindStillAdvances(t *testing.T) {
	const behind = 1000
	source, standby := newPair(t)
	standby.catchUp(source, 1)
	for seq := clustermap.Seq(2); seq < 3*behind; seq++ {
		standby.hearCut(source, seq)
	}
	standby.hold(a, syncedTo(2*behind))
	standby.hold(b, syncedTo(2*behind))
	if seq, kept := standby.standby().Instant.Ends[0].Seq, len(standby.director.standby.cuts); seq < 2*behind-behind/4 || kept > 64 {
		t.Errorf("the instant is entry %d, with %d cuts kept", seq, kept)
	}
}

func TestASourceOnOldFoldersIsFollowedOnlyOnAnOrder(t *testing.T) {
	source, standby := newPair(t)
	old := newRegion(t, 1)
	source.mustOrder(Order{Deposals: []Deposal{{Epoch: 1}}})
	standby.catchUp(source, 5)
	old.apply(&Command{Founding: &Founding{Era: 77}})
	for range 5 {
		old.restart(spare)
	}
	standby.catchUp(old, 9)
	if standby.expectInstant(5); !strings.Contains(standby.director.PeerTrouble(), "old folders") {
		t.Errorf("the trouble is %q", standby.director.PeerTrouble())
	}
	standby.followAtALoss(old, "the writes up to 1970-01-01T00:00:00.005Z")
	if standby.standby().Instant != nil || !standby.partition().Replicas[0].Discard {
		t.Errorf("it keeps %v and %+v", standby.standby().Instant, standby.partition())
	}
}

func TestASwitchNeverHasTwoClustersServe(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	firstYield := source.yieldOrder(standby)
	source.expectRole(source.orderTwice(firstYield), clustermap.Yielding)
	if err := source.orderTwice(source.handOverOrder(standby)); !errors.Is(err, ErrRoleChanged) {
		t.Fatalf("a hand-over before the last cut: %v", err)
	}
	standby.catchUp(source, 6)
	firstHandOver := source.handOverOrder(standby)

	// The switch is called off, and its orders come late.
	source.expectRole(source.orderTwice(source.forgetOrder()), clustermap.Serves)
	if err := source.orderTwice(firstYield); !errors.Is(err, ErrRoleChanged) {
		t.Fatalf("a late order to yield: %v", err)
	}
	source.expectRole(source.orderTwice(source.yieldOrder(standby)), clustermap.Yielding)
	if err := source.orderTwice(firstHandOver); !errors.Is(err, ErrRoleChanged) {
		t.Fatalf("a hand-over at an earlier switch's cut: %v", err)
	}

	standby.catchUp(source, 7)
	callOff := source.forgetOrder()
	source.expectRole(source.orderTwice(source.handOverOrder(standby)), clustermap.Follows)
	if err := source.orderTwice(callOff); !errors.Is(err, ErrRoleChanged) {
		t.Fatalf("calling it off too late: %v", err)
	}
	source.expectInstant(7)
	standby.expectRole(standby.orderTwice(standby.promoteOrder(source.standby().Instant.Yield)), clustermap.Promoting)
	if own := standby.standby(); !own.Promotion.Switched || own.Term != source.standby().Term || len(OwedNotices(standby.state.Map)) > 0 || source.partition().Replicas[0].Discard {
		t.Errorf("the successor has %+v, and the source %+v", own, source.standby())
	}
}

func TestAnOldSourceIsReplacedAndFollowsWithItsLogs(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	standby.expectRole(standby.orderTwice(standby.promoteOrder(0)), clustermap.Promoting)
	notice := standby.notice(0)
	source.expectRole(source.orderTwice(notice), clustermap.Replaced)
	source.expect(2, clustermap.Sealing, 0)
	standby.director.HearNotice(source.state.Map.Cluster, nil)
	if standby.pass(idleReviewInterval); len(OwedNotices(standby.state.Map)) > 0 {
		t.Error("the successor goes on telling it")
	}
	source.followAtALoss(standby, "every write that it took after 1970-01-01T00:00:00.005Z")
	source.expectRole(source.orderTwice(notice), clustermap.Follows)
	if source.standby().Instant != nil || source.partition().Replicas[0].Discard {
		t.Errorf("it has %v and %+v", source.standby().Instant, source.partition())
	}
}

func TestASourceThatHasNotHeardOfItsSuccessorFollowsOnlyAtALoss(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	standby.expectRole(standby.orderTwice(standby.promoteOrder(0)), clustermap.Promoting)
	source.followAtALoss(standby, "every write that it took after 1970-01-01T00:00:00.005Z")
}

func TestASecondStandbyLosesSomethingOnlyIfItWasAheadOfAnHeir(t *testing.T) {
	source, heir := newPair(t)
	level, ahead := newStandby(t, 3, source), newStandby(t, 4, source)
	heir.catchUp(source, 5)
	level.catchUp(source, 5)
	ahead.catchUp(source, 6)
	heir.expectRole(heir.orderTwice(heir.promoteOrder(0)), clustermap.Promoting)
	level.expectRole(level.orderTwice(level.followOrder(heir)), clustermap.Follows)
	ahead.followAtALoss(heir, "from 1970-01-01T00:00:00.005Z to 1970-01-01T00:00:00.006Z")

	// A source that yields takes no writes, so its later cuts have nothing more.
	source, heir = newPair(t)
	ahead = newStandby(t, 3, source)
	heir.catchUp(source, 5)
	ahead.catchUp(source, 7)
	heir.expectRole(heir.orderTwice(source.handOver(heir, 6)), clustermap.Promoting)
	ahead.expectRole(ahead.orderTwice(ahead.followOrder(heir)), clustermap.Follows)
}

func TestAForgottenStandbyKeepsItsInstantAndTellsNobody(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	standby.expectRole(standby.orderTwice(standby.forgetOrder()), clustermap.Promoting)
	standby.expectInstant(5)
	if mustBeEmpty, err := CheckFollow(source.state.Map, SourceMapOf(standby.state.Map)); !mustBeEmpty || err != nil || len(OwedNotices(standby.state.Map)) > 0 {
		t.Errorf("it passes for the source's successor: %v", err)
	}
}

// notice returns the order for one of the old sources that the cluster must tell.
func (s *script) notice(i int) StandbyOrder {
	s.Helper()
	owed := OwedNotices(s.state.Map)
	if i >= len(owed) {
		s.Fatalf("it owes only the notices %v", owed)
	}
	return *Notice(s.state.Map, owed[i]).Standby
}

// handOver takes a switch up to its last order, which it returns.
func (s *script) handOver(successor *script, seq clustermap.Seq) StandbyOrder {
	s.Helper()
	s.expectRole(s.orderTwice(s.yieldOrder(successor)), clustermap.Yielding)
	successor.catchUp(s, seq)
	s.expectRole(s.orderTwice(s.handOverOrder(successor)), clustermap.Follows)
	return successor.promoteOrder(s.standby().Instant.Yield)
}

func TestASecondSuccessorLearnsThatItIsOne(t *testing.T) {
	for name, givePlace := range map[string]func(source, first *script){
		"switched": func(source, first *script) { source.handOver(first, 6) },
		"replaced": func(source, first *script) {
			first.expectRole(first.orderTwice(first.promoteOrder(0)), clustermap.Promoting)
			source.expectRole(source.orderTwice(first.notice(0)), clustermap.Replaced)
		},
	} {
		source, first := newPair(t)
		second := newStandby(t, 3, source)
		first.catchUp(source, 5)
		second.catchUp(source, 5)
		givePlace(source, first)
		if err := CheckSource(second.state.Map, SourceMapOf(source.state.Map)); !errors.Is(err, ErrSucceeded) {
			t.Errorf("%s: the second standby finds %v", name, err)
		}
		second.expectRole(second.orderTwice(second.promoteOrder(0)), clustermap.Promoting) // as if it was cut off
		second.director.HearNotice(source.state.Map.Cluster, source.orderTwice(second.notice(0)))
		second.pass(idleReviewInterval)
		if trouble := second.director.PeerTrouble(); trouble != ErrRival.Error() || source.standby().Peer != first.state.Map.Cluster {
			t.Errorf("%s: its trouble is %q, and the source has %+v", name, trouble, source.standby())
		}
	}
}

func TestAnOldSourceIsToldByWhicheverClusterServes(t *testing.T) {
	old, heir := newPair(t)
	heir.catchUp(old, 5)
	heir.expectRole(heir.orderTwice(heir.promoteOrder(0)), clustermap.Promoting)
	heir.skipPromotion()
	next := newStandby(t, 3, heir)
	next.catchUp(heir, 6)

	heir.expectRole(heir.orderTwice(heir.yieldOrder(next)), clustermap.Yielding)
	heir.expectRole(heir.orderTwice(heir.forgetOrder()), clustermap.Serves)
	heir.notice(0) // calling a switch off forgets only that

	next.expectRole(next.orderTwice(heir.handOver(next, 7)), clustermap.Promoting)
	old.expectRole(old.orderTwice(next.notice(0)), clustermap.Replaced)
	old.followAtALoss(next, "every write that it took after the instant")
	if next.expectRole(next.orderTwice(next.forgetOrder()), clustermap.Promoting); len(OwedNotices(next.state.Map)) > 0 {
		t.Error("it has not forgotten the old source")
	}
}

func TestASwitchCannotEndOnceItsSourceHasTakenItsPlaceBack(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 5)
	last := source.handOver(standby, 6)
	source.expectRole(source.orderTwice(source.promoteOrder(0)), clustermap.Promoting)
	standby.expectRole(standby.orderTwice(source.notice(0)), clustermap.Follows)
	if err := standby.orderTwice(last); !errors.Is(err, ErrRoleChanged) {
		t.Errorf("both serve, and each takes itself to be alone: %v", err)
	}
}

func TestResendsAreAwaitedAcrossASwitch(t *testing.T) {
	source, heir := newPair(t)
	heir.catchUp(source, 5)
	heir.expectRole(heir.orderTwice(heir.promoteOrder(0)), clustermap.Promoting)
	first := heir.state.Map.Settings().IDHold
	for i, step := range []struct{ switchAt, heldAt int64 }{{first.Until - 2, 5}, {first.Until - 1, 5}, {first.Until, first.Until}} {
		heir.skipPromotion()
		next := newStandby(t, clustermap.ClusterID(3+i), heir)
		next.expectRole(next.orderTwice(heir.handOver(next, clustermap.Seq(step.switchAt))), clustermap.Promoting)
		if hold := next.state.Map.Settings().IDHold; hold.At != step.heldAt || hold.Until < first.Until {
			t.Errorf("after the hold %v, a switch at %d has %v", first, step.switchAt, hold)
		}
		heir = next
	}
}

func TestAPartitionIsAsReadyAsItsBestHolderOfTheInstant(t *testing.T) {
	source, standby := newPair(t)
	standby.catchUp(source, 9)
	for _, step := range []struct {
		node               clustermap.NodeID
		synced             clustermap.Seq
		readyTo, wantedAll int64
	}{{a, 9, 3, 3}, {c, 8, 8, 3}, {b, 9, 7, 7}} {
		holding := syncedTo(step.synced)
		holding.ReadyTo = step.readyTo
		if standby.hold(step.node, holding); standby.director.ReadyTo() != step.wantedAll {
			t.Errorf("after %+v, it is ready to %d", step, standby.director.ReadyTo())
		}
	}
}

// skipPromotion has a promoted cluster serve, in the epoch that the scripted cuts name.
func (s *script) skipPromotion() {
	s.standby().Role = clustermap.Serves
	clear(s.state.Failovers)
	for _, p := range s.state.Map.Partitions {
		p.Phase, p.Epoch = clustermap.Active, 1
	}
}

func TestASourceHandsOverOnlyAtTheEndOfItsLogs(t *testing.T) {
	source, standby := newPair(t)
	source.expectRole(source.orderTwice(source.yieldOrder(standby)), clustermap.Yielding)
	standby.catchUp(source, 6)
	source.mustOrder(Order{Deposals: []Deposal{{Epoch: 1}}})
	if err := source.orderTwice(source.handOverOrder(standby)); err == nil || source.standby().Role != clustermap.Yielding {
		t.Errorf("it has handed over at a cut from before a failover (%v)", err)
	}
}
