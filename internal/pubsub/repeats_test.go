package pubsub

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestAMessagePassesOnceHoweverMuchIsForgotten(t *testing.T) {
	first := func(number uint64) stamp { return stamp{id: command.MessageID{Source: 1, Number: number}} }
	repeat := func(number uint64) stamp { return stamp{first(number).id, time.Second} }
	for _, others := range []uint64{0, generationSize, 3 * generationSize} {
		var f duplicateFilter
		if !f.admit(repeat(1)) || !f.admit(first(3)) {
			t.Fatal("a new message was dropped")
		}
		for number := range others {
			f.admit(stamp{id: command.MessageID{Source: 2, Number: number + 1}})
		}
		if f.admit(first(1)) || f.admit(repeat(1)) || f.admit(repeat(3)) {
			t.Errorf("after %d others, a message passed twice", others)
		}
		if !f.admit(first(2)) || !f.admit(repeat(4)) {
			t.Errorf("after %d others, a late first attempt or a new repeat was dropped", others)
		}
		if held := len(f.recent) + len(f.older); held > 2*generationSize {
			t.Errorf("%d messages are remembered", held)
		}
	}
}

func TestARepeatReachesOnlyThoseWhoHadSubscribed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, early, late := NewRelay(t.Context(), nil), NewInbox(func() {}, nil), NewInbox(func() {}, nil)
		r.join(early, Topic{Channel, "news"})
		time.Sleep(2 * time.Second)
		r.join(late, Topic{Channel, "news"})
		r.deliver(Channel, stamp{command.MessageID{Number: 1}, time.Second}, nil, []byte("news"), nil)
		if toEarly, toLate := len(early.TakeAll()), len(late.TakeAll()); toEarly != 1 || toLate != 0 {
			t.Errorf("the early subscriber got %d messages, and the late one %d", toEarly, toLate)
		}
	})
}

// A repeat's age leaves out its time on the way, so it may seem younger than a subscription that followed it.
func TestARepeatNeverFollowsALaterMessage(t *testing.T) {
	for _, topic := range []Topic{{Channel, "news"}, {Pattern, "*"}} {
		synctest.Test(t, func(t *testing.T) {
			r, inbox := NewRelay(t.Context(), nil), NewInbox(func() {}, nil)
			r.join(inbox, topic)
			time.Sleep(time.Second)
			for _, step := range []struct {
				id      command.MessageID
				age     time.Duration
				channel string
				arrives bool
			}{
				{command.MessageID{Source: 1, Number: 2}, 0, "news", true},
				{command.MessageID{Source: 1, Number: 4}, 0, "other", topic.Kind == Pattern},
				{command.MessageID{Source: 1, Number: 1}, time.Second, "news", false},
				{command.MessageID{Source: 1, Number: 3}, time.Second, "news", true},
				{command.MessageID{Source: 2, Number: 1}, time.Second, "news", true},
			} {
				r.deliver(Channel, stamp{step.id, step.age}, []resp.Value{{Kind: resp.Bulk, Bytes: []byte("*")}}, []byte(step.channel), nil)
				if arrived := len(inbox.TakeAll()) == 1; arrived != step.arrives {
					t.Errorf("for %v, %+v arrived: %v", topic, step, arrived)
				}
			}
		})
	}
}
