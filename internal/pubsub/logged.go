package pubsub

import (
	"context"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A logged message dates from when its entry was first applied, since until then a subscriber could read the data as it was.
// A node that another primary may have forestalled knows only bounds for that. It asks the hubs whether they have had the message.

// quickestFailover is less than it takes to replace a primary.
const quickestFailover = 50 * time.Millisecond

// A loggedLetter has the earliest time that it can have, until it is posted.
type loggedLetter struct {
	*letter
	appliedAt instant
}

func (m loggedLetter) mayBeForestalled() bool {
	return m.role != original || m.appliedAt-m.at >= quickestFailover
}

// PublishLogged is Publish for a call that the node took at one time, and had applied at another. It goes on for as long as it takes.
func (r *Relay) PublishLogged(message command.Message, took, applied time.Time, done func()) {
	r.postLogged(message, original, took, applied, done)
}

func (r *Relay) postLogged(message command.Message, role role, logged, applied time.Time, done func()) {
	switch message.Loss {
	case command.ChannelLost:
		role = max(role, notice)
	case command.SlotLost:
		role = slotNotice
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	m := loggedLetter{appliedAt: applied.Sub(r.start), letter: &letter{
		Message: message, stamp: stamp{at: logged.Sub(r.start), role: role}, isLogged: true, done: func(int64, error) { done() },
	}}
	slot := clustermap.SlotOf(m.Channel)
	m.claims = []claim{r.backlogOf(m.ID.Partition()).add(unsentMessage{m.ID, slot, role == slotNotice})}
	waiting, isAsking := r.undated[slot]
	if !isAsking && !m.mayBeForestalled() || r.unsentBytes > mostUnsentBytes {
		r.postDated(m, false)
		return
	}
	r.undated[slot], r.unsentBytes = append(waiting, m), r.unsentBytes+m.bytes()
	if !isAsking {
		go r.dateAll(slot)
	}
}

func (r *Relay) postDated(m loggedLetter, wasSent bool) {
	if m.role != original {
		m.slack = repeatSlack
	}
	switch {
	case wasSent && m.role == slotNotice:
		m.releaseClaims()
		return
	case wasSent && m.role != original: // a subscriber from within the clocks' error may have heard it at another relay
		m.at, m.doubt, m.slack = m.at-repeatSlack, repeatSlack, 0
	case wasSent:
	case m.role == original:
		m.at = m.appliedAt
	default: // the last primary's own subscribers may still have heard it
		m.doubt = m.appliedAt - m.at
	}
	r.post(m.letter)
}

// dateAll posts a slot's undated letters, in order. If the hubs don't answer, the letters count as unsent.
func (r *Relay) dateAll(slot clustermap.Slot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for batch := r.undated[slot]; len(batch) > 0; batch = r.undated[slot] {
		r.undated[slot] = nil
		r.mu.Unlock()
		taken, topic := map[uint64]uint64{}, topicOf(batch[0].Message)
		_ = r.persist(r.life, []Topic{topic}, func(ctx context.Context) error { return r.ask(ctx, r.inquiries(topic, batch, taken)...) })
		r.mu.Lock()
		for _, m := range batch {
			r.unsentBytes -= m.bytes()
			r.postDated(m, m.mayBeForestalled() && m.ID.Number <= taken[m.ID.Source])
		}
	}
	delete(r.undated, slot)
}

// inquiries returns the questions that fill in the highest number taken from each of some letters' sources.
func (r *Relay) inquiries(topic Topic, letters []loggedLetter, taken map[uint64]uint64) (questions []question) {
	hubs, isAsked := r.guess(topic.slot()), map[uint64]bool{}
	for _, m := range letters {
		if source := m.ID.Source; m.mayBeForestalled() && !isAsked[source] {
			isAsked[source] = true
			take := func(answer resp.Value) { taken[source] = max(taken[source], uint64(answer.Int)) }
			questions = append(questions, question{hubs, hubs.majority(), request(askTaken, topic, strconv.AppendUint(nil, source, 10)), take})
		}
	}
	return questions
}

// A ledger has the highest number that a hub has taken in each of the latest lanes.
type ledger struct{ recent, older map[lane]uint64 }

func (l *ledger) highest(in lane) uint64 { return max(l.recent[in], l.older[in]) }

func (l *ledger) note(in lane, number uint64) {
	const generation = 1 << 14
	if l.recent == nil || len(l.recent) == generation {
		l.recent, l.older = map[lane]uint64{}, l.recent
	}
	l.recent[in] = max(l.highest(in), number)
}
