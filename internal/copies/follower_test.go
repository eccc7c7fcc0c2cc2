package copies

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/changes"
)

// A chainScene has a follower that is up to date with a ring.
type chainScene struct {
	*testing.T
	ring     changes.Ring
	follower Follower[int]
	now      time.Duration
	reads    int
}

func newChainScene(t *testing.T) *chainScene {
	s := &chainScene{T: t, ring: changes.Ring{Limit: 1 << 20}, follower: Follower[int]{Chain: 1}}
	s.ring.Restart(1)
	for range 2 {
		cursor := s.readAndPull()
		s.expect(cursor, s.answer(cursor), true, s.reads)
	}
	return s
}

func (s *chainScene) write() {
	s.ring.Add(changes.List{}.WithScore([]byte("m"), 1), s.ring.Head()+1)
}

func (s *chainScene) readAndPull() changes.Cursor {
	s.Helper()
	s.reads++
	s.follower.Arrive(s.reads, new(Place), false, s.now)
	s.now += IdleSpacing
	if due, isWanted := s.follower.Due(s.now); !isWanted || due > s.now {
		s.Fatalf("read %d must wait for an earlier pull", s.reads)
	}
	cursor, _ := s.follower.Pull(s.now)
	return cursor
}

func (s *chainScene) answer(cursor changes.Cursor) changes.Pull {
	return s.ring.Pull(nil, cursor, changes.State{Version: s.ring.Head(), Level: 1})
}

func (s *chainScene) expect(cursor changes.Cursor, pull changes.Pull, accepted bool, covered ...int) {
	s.Helper()
	if work := s.follower.Receive(cursor.Ticket, &pull, s.now, nil); (len(work) > 0) != accepted || accepted && !slices.Equal(work[0].Reads, covered) {
		s.Fatalf("%+v gives %+v", pull, work)
	}
}

func TestPullsUnderWayBringEachChangeOnce(t *testing.T) {
	s := newChainScene(t)
	var cursors []changes.Cursor
	var pulls []changes.Pull
	for i := range mostUnderWay {
		s.write()
		cursors = append(cursors, s.readAndPull())
		s.answer(cursors[i]) // a read may run twice
		if pulls = append(pulls, s.answer(cursors[i])); len(pulls[i].List) != len(pulls[0].List) {
			t.Fatalf("pull %d has %d bytes, and the first %d", i, len(pulls[i].List), len(pulls[0].List))
		}
	}
	for i, cursor := range cursors {
		s.expect(cursor, pulls[i], true, 3+i)
	}
}

func TestNoReplyTakesACopyBack(t *testing.T) {
	small := func(cursor changes.Cursor, version changes.Version) changes.Pull {
		return changes.Pull{Kind: changes.Whole, From: cursor.Version, State: changes.State{Version: version, Level: 1}}
	}
	t.Run("behind later changes", func(t *testing.T) {
		s := newChainScene(t)
		first, second := s.readAndPull(), s.readAndPull()
		s.write()
		s.expect(first, s.answer(first), true, 3)
		s.expect(second, small(second, 1), false)
	})
	t.Run("behind a new start at the same version", func(t *testing.T) { // as after a forced recovery
		s := newChainScene(t)
		first, second := s.readAndPull(), s.readAndPull()
		s.write()
		s.expect(first, small(first, 1), true, 3)
		s.expect(second, s.answer(second), false)
	})
}

func TestNoChangesPassAMarkWhoseReplyIsLate(t *testing.T) {
	s, place := newChainScene(t), new(Place)
	var marks [2]changes.Cursor
	var replies [2]changes.Pull
	for i := range marks {
		s.follower.Arrive(10+i, place, false, s.now)
		_, marks[i], _ = s.follower.Write(place, s.now)
		replies[i] = s.answer(marks[i])
		s.write()
		s.follower.Wrote(false, s.now)
	}
	s.follower.Arrive(12, place, false, s.now)
	if _, isWanted := s.follower.Due(s.now + time.Second); isWanted {
		t.Error("a plain pull may leave")
	}
	s.expect(marks[1], replies[1], false)
	s.expect(marks[0], replies[0], true, 10)
	last := s.readAndPull()
	s.expect(last, s.answer(last), true, 11)
}

func TestReadsStayWhileASlowPrimaryAnswers(t *testing.T) {
	s := newChainScene(t)
	first, _ := s.readAndPull(), s.readAndPull()
	s.now += Patience
	s.expect(first, s.answer(first), true, 3)
	if s.now += Patience / 2; len(s.follower.Expire(s.now, nil)) > 0 || s.follower.IsStalled(s.now) {
		t.Error("reads are relayed, although the queue moves")
	}
	if s.now += Patience / 2; len(s.follower.Expire(s.now, nil)) == 0 || !s.follower.IsStalled(s.now) {
		t.Error("reads stay, although nothing moves")
	}
}

func TestAFollowerThatIsBehindPullsAsOftenAsItMay(t *testing.T) {
	s := newChainScene(t)
	for range 10 * changes.PullBytes / len("mmmmm") {
		s.write()
	}
	cursor := s.readAndPull()
	s.now += time.Second
	s.expect(cursor, s.answer(cursor), true)
	s.follower.Pull(s.now)
	if due, isWanted := s.follower.Due(s.now); !isWanted || due != s.now+leastSpacing {
		t.Errorf("the next pull is due in %v, and wanted: %t", due-s.now, isWanted)
	}
}

// A lateReply is on its way until it is due.
type lateReply struct {
	due    time.Duration
	ticket changes.Ticket
	pull   changes.Pull
}

// A mark that has its reply may wait long for its changes. If that kept others from leaving, the copy would never catch up.
func TestACopyThatIsBehindItsMarksCatchesUp(t *testing.T) {
	const trip, step, changesInStep = 50 * time.Millisecond, leastSpacing, 200
	s, place := newChainScene(t), new(Place)
	s.ring.Limit = 64 << 20
	for range 40 * changes.PullBytes / len("mmmmm") {
		s.write()
	}
	var replies []lateReply
	s.follower.Write(place, s.now)
	s.follower.Arrive(0, place, false, s.now)
	for end := s.now + 20*trip; s.now < end; s.now += step {
		for range changesInStep {
			s.write()
		}
		if due, isWanted := s.follower.Due(s.now); isWanted && due <= s.now {
			cursor, _ := s.follower.Pull(s.now)
			replies = append(replies, lateReply{s.now + trip, cursor.Ticket, s.answer(cursor)})
		}
		if len(replies) > mostUnderWay {
			t.Fatalf("%d pulls are under way", len(replies))
		}
		for ; len(replies) > 0 && replies[0].due <= s.now; replies = replies[1:] {
			s.follower.Receive(replies[0].ticket, &replies[0].pull, s.now, nil)
			if replies[0].pull.Kind == changes.Present {
				return
			}
		}
	}
	t.Errorf("the copy is %d changes behind", s.ring.Head()-s.follower.State().Version)
}

// A reply that stops short of the present makes its reads wait for another. So a long trip needs more pulls, if many changes come in it.
func TestPullsKeepUpWithABusyBoardOverALongTrip(t *testing.T) {
	const trip, step, changesInStep = 70 * time.Millisecond, leastSpacing, 250
	s := newChainScene(t)
	s.ring.Limit = 64 << 20
	var replies []lateReply
	var longest time.Duration
	for began := s.now; s.now < began+30*trip; s.now += step {
		for range changesInStep {
			s.write()
		}
		s.follower.Arrive(int(s.now), new(Place), false, s.now)
		if due, isWanted := s.follower.Due(s.now); isWanted && due <= s.now {
			cursor, _ := s.follower.Pull(s.now)
			replies = append(replies, lateReply{s.now + trip, cursor.Ticket, s.answer(cursor)})
		}
		for ; len(replies) > 0 && replies[0].due <= s.now; replies = replies[1:] {
			for _, batch := range s.follower.Receive(replies[0].ticket, &replies[0].pull, s.now, nil) {
				if len(batch.Reads) > 0 && s.now > began+10*trip {
					longest = max(longest, s.now-time.Duration(batch.Reads[0]))
				}
			}
		}
	}
	if longest == 0 || longest > trip+trip/pullsInTrip {
		t.Errorf("a read has waited %v, where a trip takes %v", longest, trip)
	}
}
