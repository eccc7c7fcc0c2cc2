package pipeline

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// These tests fix what the simulator leaves open: it has one node to redirect to, and allows each reply a whole timeout.

// A scene is a connection whose clock is set by hand, in tenths of the timeout. Each of its writes has a partition to itself.
type scene struct {
	Owner                // nil, since no write waits
	pipe                 Pipeline
	now                  time.Duration
	hasUnread, hasUnsent bool
	hiddenFor            time.Duration
	unanswered           []*Command
}

func newScene() *scene {
	s := new(scene)
	s.pipe.Init(s, 10*time.Second)
	return s.at(0)
}

func (*scene) Expire(*Command) bool { return true }
func (s *scene) HasDelivered() bool { return !s.hasUnsent }
func (s *scene) Backlog() Backlog {
	return Backlog{IsEmpty: !s.hasUnread, End: 1, HiddenFor: s.hiddenFor}
}

func (s *scene) at(tenths int) *scene {
	s.now = time.Hour + time.Duration(tenths)*time.Second
	return s
}

func (s *scene) arrive() *scene {
	s.pipe.Arrive(s.now, s.now, false)
	return s
}

func (s *scene) add(traits Traits, staging command.Staging) *Command {
	c := new(Command)
	s.pipe.Add(c, s.now)
	s.pipe.Describe(c, PlainWrite|PlainUpdate|traits, staging, nil)
	return c
}

// write starts the next plain write, unless the pipeline refuses it.
func (s *scene) write() (started bool) {
	var staging command.Staging
	staging.AddWrite(0)
	c := s.add(0, staging)
	c.Partition, c.Slot, c.Write = clustermap.PartitionID(c.Number), clustermap.Slot(c.Number), true
	if s.pipe.TakeTurn(c) != (Refusal{}) || s.pipe.Admit(c) != (Refusal{}) {
		return false
	}
	s.pipe.Start(c)
	s.unanswered = append(s.unanswered, c)
	return s.pipe.Pass(c, false)
}

// answer sends the reply of the oldest write.
func (s *scene) answer(outcome command.Refusal) {
	c := s.unanswered[0]
	s.unanswered = s.unanswered[1:]
	s.pipe.Settle(c, outcome, s.now)
	s.pipe.Answer(c, false)
	s.pipe.BeforeSending(s.now, s.hasUnread)
	s.pipe.Sent(s.now)
	s.pipe.AfterSending()
}

func (s *scene) expectExpired(t *testing.T, want ...bool) {
	t.Helper()
	s.pipe.Tick(s.now)
	var got []bool
	for _, c := range s.unanswered {
		got = append(got, c.HasExpired())
	}
	if !slices.Equal(got, want) {
		t.Fatalf("at %v the writes have expired: %v, want %v", s.now-time.Hour, got, want)
	}
}

func TestTimeoutEndsTheRestOfItsPipelineSoon(t *testing.T) {
	s := newScene().arrive()
	s.hasUnread = true
	s.write()
	s.write()
	s.at(10).expectExpired(t, true, false)
	s.answer(command.InDoubt)
	if !s.write() {
		t.Fatal("the first timeout refused all that is unread")
	}
	s.at(11).expectExpired(t, true, false)
	s.answer(command.InDoubt)
	if !s.write() {
		t.Fatal("a timeout of the first round refused all that is unread")
	}
	s.at(12).expectExpired(t, true, false)
	s.answer(command.InDoubt)
	if s.write() {
		t.Fatal("the pipeline gets a third round")
	}
}

func TestTimeoutSparesALaterCallerOnTheSameConnection(t *testing.T) {
	s := newScene()
	s.arrive().write()
	s.at(8).arrive().write()
	s.at(10).expectExpired(t, true, false)
	s.answer(command.InDoubt)
	s.at(17).expectExpired(t, false)
	s.at(18).expectExpired(t, true)
}

func TestEachReplyRenewsTheTimeout(t *testing.T) {
	s := newScene().arrive()
	s.write()
	s.write()
	s.at(9).expectExpired(t, false, false)
	s.answer(command.NotRefused)
	s.at(18).expectExpired(t, false)
	s.at(19).expectExpired(t, true)
}

// A message that went along with one of two writes could pass the other.
func TestAMessageFollowsRedirectsOnlyToOneNode(t *testing.T) {
	targets := []clustermap.NodeID{1, 2, 2}
	for _, answered := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}} {
		for since, want := range map[uint64]Refusal{1: outOfTurn, 2: {command.Redirected, 3, 2}, 4: {}} {
			s := newScene().arrive()
			for range targets {
				s.write()
			}
			for _, i := range answered {
				s.unanswered[i].MovedTo = targets[i]
				s.pipe.Settle(s.unanswered[i], command.Redirected, s.now)
			}
			message := s.add(Message|Publisher, command.Staging{})
			message.Since, message.Partition = since, NoPartition
			if got := s.pipe.Admit(message); got != want {
				t.Errorf("with answers in the order %v, a message behind the writes from %d got %+v", answered, since, got)
			}
		}
	}
}

func TestInputThatPiledUpBehindARefusalIsNotDrained(t *testing.T) {
	s := newScene().arrive()
	s.hasUnread = true
	for range 3 {
		s.write()
	}
	s.at(10).answer(command.Unavailable)
	if s.at(11).answer(command.OutOfTurn); s.pipe.IsDraining() {
		t.Fatal("the commands to other partitions that were sent before the refusal are refused")
	}
	s.pipe.Consume(1) // from here on, the input has come after that
	if s.at(12).answer(command.OutOfTurn); !s.pipe.IsDraining() {
		t.Error("the chain of refusals has no end")
	}
}

func TestADrainBeginsOnAFullNetworkAndGetsMoreTimeUntilItEnds(t *testing.T) {
	s := newScene().arrive()
	s.hasUnread, s.hasUnsent = true, true
	for range 3 {
		s.write()
	}
	s.at(10).answer(command.Unavailable)
	s.at(11).answer(command.OutOfTurn)
	s.pipe.Consume(1)
	s.at(12).answer(command.OutOfTurn)
	s.hasUnread = false
	for _, lasts := range []time.Duration{longestChain, 2 * longestChain, 4 * longestChain} {
		if s.pipe.BeforeSending(s.now+lasts-1, false) || !s.pipe.BeforeSending(s.now+lasts, false) || s.pipe.drained != 0 {
			t.Fatalf("while refusals are on their way, a drain does not last for %v and then fail", lasts)
		}
		s.now += lasts
		s.pipe.beginDrain()
	}
	if s.hasUnsent = false; !s.pipe.BeforeSending(s.now, false) || s.pipe.drained != s.pipe.count {
		t.Error("the drain has no end")
	}
}

// A long run of refusals leaves in pieces, and the client resends the first before the last has left.
func TestResendsThatLieUnreadAfterADrainFollowNothing(t *testing.T) {
	s := newScene().arrive()
	s.pipe.beginDrain()
	s.pipe.StopForDrain(s.add(0, command.Staging{}))
	if !s.at(1).pipe.BeforeSending(s.now, false) {
		t.Fatal("the drain has no end")
	}
	s.hasUnread = true
	s.at(2).pipe.BeforeSending(s.now, false)
	s.pipe.AfterSending()
	s.at(3).arrive().pipe.Consume(0)
	if !s.write() {
		t.Fatal("the first resend is refused for the drain's sake")
	}
	if sentAt := s.unanswered[0].SentAt(); sentAt != s.at(1).now {
		t.Errorf("it counts as sent at %v, and not at the drain's end", sentAt-time.Hour)
	}
}

func TestOldWritesOfAHalfClosedClientRunWhileItsRepliesLeave(t *testing.T) {
	const pace = call.LateWrite / 2
	for name, end := range map[string]func(*scene){
		"a stall": func(s *scene) { s.now += call.LateWrite },
		"a reset": func(s *scene) { s.pipe.Disconnect() },
	} {
		s := newScene().arrive()
		s.pipe.HangUp(s.now)
		for i := range 10 {
			if !s.write() {
				t.Fatalf("rule 2: write %d is dropped", i)
			}
			s.now += pace
			s.answer(command.NotRefused)
		}
		if end(s); s.write() {
			t.Errorf("an old write starts after %s", name)
		}
	}
}

// Input that a full socket has kept out may have been sent long ago, by a client that has left since.
func TestInputBehindAFullSocketIsAsOldAsTheLastSignOfItsClient(t *testing.T) {
	s := newScene().arrive()
	s.hasUnread, s.hiddenFor = true, 3*time.Second
	s.at(3).pipe.BeforeSending(s.now, true)
	s.pipe.AfterSending()
	s.pipe.HangUp(s.now)
	if s.pipe.Consume(1); s.write() {
		t.Error("the write counts as young")
	}
}
