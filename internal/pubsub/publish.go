package pubsub

import (
	"context"
	"errors"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/duplex"
)

// mostUnsentBytes bounds the messages that a relay has not had answered.
const mostUnsentBytes = 64 << 20

const (
	errTooMuchUnsent command.Error = "TRYAGAIN too many messages are on their way; this one was not sent"
	errMayBeSent     command.Error = "UNKNOWN the message may or may not have been sent"
)

// An outbox keeps the order of the messages to one slot. Those under way are all on one link, where a refusal
// also refuses what follows. It then sends nothing until all have been answered, and starts again from the oldest.
type outbox struct {
	slot     clustermap.Slot
	link     *uplink
	underWay int
	// isStalled lasts from a refusal until then. Meanwhile new messages wait behind the refused ones.
	isStalled        bool
	refused, waiting []*letter
}

type letter struct {
	command.Message
	postedAt time.Time
	// mayBeSent makes each further attempt a repeat.
	mayBeSent bool
	// wasHeld says that an attempt has waited out a hub's absence.
	wasHeld bool
	done    func(subscribers int64, err error)
}

func (m *letter) bytes() int { return 256 + len(m.Channel) + len(m.Payload) }

func (m *letter) stamp() stamp {
	if m.mayBeSent {
		return stamp{m.ID, max(time.Since(m.postedAt), 1)}
	}
	return stamp{id: m.ID}
}

// deadline leaves a message time to outlast a silent hub.
func (m *letter) deadline() time.Time {
	if m.mayBeSent || m.wasHeld {
		return m.postedAt.Add(standbyTime)
	}
	return m.postedAt.Add(patience)
}

// Publish sends a message, which it keeps. No subscriber gets it twice. Done must neither block nor use the relay, and may be called at once.
func (r *Relay) Publish(message command.Message, done func(subscribers int64, err error)) {
	r.post(&letter{Message: message, postedAt: time.Now(), done: done})
}

func (r *Relay) post(m *letter) {
	slot := clustermap.SlotOf(m.Channel)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unsentBytes > mostUnsentBytes {
		m.done(0, errTooMuchUnsent)
		return
	}
	if m.ID.Number == 0 {
		r.lastID.Number++
		m.ID = r.lastID
	}
	r.unsentBytes += m.bytes()
	box := r.outboxes[slot]
	if box == nil {
		box = &outbox{slot: slot}
		r.outboxes[slot] = box
	}
	if box.isStalled {
		box.waiting = append(box.waiting, m)
		return
	}
	r.send(box, m)
}

func (r *Relay) send(box *outbox, m *letter) {
	name, topic := askPublishNext, Topic{Channel, m.Channel}
	if box.underWay++; box.underWay == 1 {
		name, box.link = askPublish, r.uplinkTo(r.cluster.Owner(box.slot))
	}
	if m.Sharded {
		topic.Kind = Shard
	}
	stamp, sentAt := m.stamp().encode(), time.Now()
	box.link.Send(request(name, topic, m.Payload, stamp[:]), func(reply []byte, err error) {
		subscribers, err := valueOf(reply, err)
		r.mu.Lock()
		defer r.mu.Unlock()
		m.wasHeld = m.wasHeld || time.Since(sentAt) >= leastAbsence
		r.settle(box, m, subscribers.Int, err)
	})
}

func (r *Relay) settle(box *outbox, m *letter, subscribers int64, err error) {
	lost, _ := errors.AsType[duplex.LostError](err)
	// A hub that was replaced while it hung still takes its backlog, though its subscribers have left it.
	isDoubtful := err == nil && r.cluster.Owner(box.slot) != box.link.address
	m.mayBeSent = m.mayBeSent || lost.MayHaveArrived || isDoubtful
	if isSent := err == nil && !isDoubtful; isSent || lastingRefusal(err) != nil {
		r.finish(m, subscribers, lastingRefusal(err))
	} else {
		box.isStalled, box.refused = true, append(box.refused, m)
	}
	switch box.underWay--; {
	case box.underWay > 0:
	case box.isStalled:
		go r.resend(box, box.refused[0])
	default:
		delete(r.outboxes, box.slot)
	}
}

func (r *Relay) finish(m *letter, subscribers int64, err error) {
	r.unsentBytes -= m.bytes()
	if err != nil && m.mayBeSent {
		err = errMayBeSent
	}
	m.done(subscribers, err)
}

func (r *Relay) resend(box *outbox, oldest *letter) {
	ctx, cancel := context.WithDeadline(r.life, oldest.deadline())
	defer cancel()
	if r.cluster.Locate(ctx, oldest.Channel); r.cluster.Owner(box.slot) == box.link.address {
		time.Sleep(retryPause)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	letters := slices.Concat(box.refused, box.waiting)
	box.isStalled, box.refused, box.waiting = false, nil, nil
	for _, m := range letters {
		if hasTimeLeft := r.life.Err() == nil && time.Now().Before(m.deadline()); hasTimeLeft || ctx.Err() == nil {
			r.send(box, m)
		} else {
			r.finish(m, 0, errNoHub)
		}
	}
	if box.underWay == 0 {
		delete(r.outboxes, box.slot)
	}
}
