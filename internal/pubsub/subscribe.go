package pubsub

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// An audience is a relay's subscribers to one topic.
type audience struct {
	topic Topic
	group *group
	terms map[*Inbox]term
	// ended is why it is no longer in its group.
	ended error
	merger
}

// A term is when a subscription was asked for, and when it was confirmed.
type term struct{ askedAt, confirmedAt instant }

const never instant = math.MaxInt64

// Subscribe has the messages of some topics put in an inbox, which must have none of them yet.
// When it returns, that holds for all that are published from then on until the inbox is ended, or else it has changed nothing.
func (r *Relay) Subscribe(ctx context.Context, inbox *Inbox, topics []Topic) error {
	if slices.ContainsFunc(topics, func(t Topic) bool { return len(t.Name) > command.MaxChannelBytes }) {
		return command.ErrChannelTooLong
	}
	audiences := make([]*audience, len(topics))
	for i, topic := range topics {
		audiences[i] = r.join(inbox, topic)
	}
	err := r.await(ctx, func(w *wait) (bool, error) { return r.confirm(w, inbox, audiences) })
	if err != nil {
		for _, topic := range topics {
			r.Unsubscribe(inbox, topic)
		}
	}
	return err
}

func (r *Relay) join(inbox *Inbox, topic Topic) *audience {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.groups[topic.group()]
	if g == nil {
		g = &group{id: topic.group(), audiences: map[Topic]*audience{}, seats: map[string]*seat{}, coveredAt: never}
		r.groups[g.id] = g
	}
	a := g.audiences[topic]
	if a == nil {
		a = &audience{topic: topic, group: g, terms: map[*Inbox]term{}, merger: merger{beganAt: r.now()}}
		g.audiences[topic] = a
	}
	a.terms[inbox] = term{r.now(), never}
	r.announceAll(a)
	return a
}

func (r *Relay) audienceOf(topic Topic) *audience {
	if g := r.groups[topic.group()]; g != nil {
		return g.audiences[topic]
	}
	return nil
}

func (r *Relay) audienceSize(topic Topic) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.audienceOf(topic); a != nil {
		return int64(len(a.terms))
	}
	return 0
}

// Unsubscribe ends a subscription, if there is one. No more of its messages are put in the inbox.
func (r *Relay) Unsubscribe(inbox *Inbox, topic Topic) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.audienceOf(topic); a != nil {
		delete(a.terms, inbox)
		r.announceAll(a)
	}
}

// expel ends the inboxes of some of an audience's subscriptions.
func (r *Relay) expel(a *audience, cause error, isAffected func(term) bool) {
	size := len(a.terms)
	for inbox, t := range a.terms {
		if isAffected(t) {
			inbox.end(cause)
			delete(a.terms, inbox)
		}
	}
	if len(a.terms) != size {
		r.announceAll(a)
	}
}

func (t term) isConfirmed() bool { return t.confirmedAt != never }

// dissolve ends an audience that a hub will not serve. Those who still await their confirmation get an error in its place.
func (r *Relay) dissolve(a *audience, cause error) {
	if r.expel(a, cause, term.isConfirmed); len(a.terms) > 0 {
		clear(a.terms)
		r.announceAll(a)
	}
	a.ended = cause
}

// announceAll follows each change of an audience's size, and forgets one that is empty.
func (r *Relay) announceAll(a *audience) {
	g := a.group
	for _, s := range g.seats {
		r.announce(s.link, a, len(a.terms))
	}
	if len(a.terms) == 0 {
		delete(g.audiences, a.topic)
	}
	if len(g.audiences) == 0 {
		for _, s := range g.seats {
			r.detach(g, s.link)
		}
		delete(r.groups, g.id)
	}
}

func (r *Relay) announce(l *uplink, a *audience, size int) {
	l.ask(request(askSubscribe, a.topic, strconv.AppendInt(nil, int64(size), 10)), func(_ instant, answer resp.Value, err error) {
		if answer.Kind == resp.Error {
			r.dissolve(a, err)
		}
	})
}

// confirm is the rule for that: most of each set have the subscriptions. It waits for the other hubs too while they are prompt.
func (r *Relay) confirm(w *wait, inbox *Inbox, audiences []*audience) (bool, error) {
	groups := map[*group]Topic{}
	for _, a := range audiences {
		if a.ended != nil {
			return false, a.ended
		}
		if _, isMember := a.terms[inbox]; isMember {
			groups[a.group] = a.topic
		}
	}
	for g := range groups {
		r.connect(g)
	}
	isAwaited, isCovered := false, true
	for g, topic := range groups {
		for _, s := range g.seats {
			isAwaited = w.awaits(s.link, s.requests) || isAwaited
		}
		if !g.hasMajority(func(s *seat) bool { return w.hasHeard(s.link) }) {
			if isCovered = false; len(g.seats) == 0 || r.now()-w.beganAt >= retryPause {
				r.locate(topic.guide())
			}
		}
	}
	switch {
	case isAwaited:
		return false, nil
	case !isCovered:
		return false, w.refusal
	}
	now := r.now()
	for _, a := range audiences {
		if t, isMember := a.terms[inbox]; isMember {
			a.terms[inbox], a.group.coveredAt = term{t.askedAt, now}, min(a.group.coveredAt, now)
		}
	}
	for g := range groups {
		r.watchIfIncomplete(g)
	}
	return true, nil
}

// Sync returns once the prompt hubs know of all changes to the subscriptions so far.
func (r *Relay) Sync(ctx context.Context) error {
	var busy []*uplink
	r.locked(func() {
		for _, l := range r.uplinks {
			if len(l.owed) > 0 {
				busy = append(busy, l)
			}
		}
	})
	return r.await(ctx, func(w *wait) (bool, error) {
		busy = slices.DeleteFunc(busy, func(l *uplink) bool { return !w.awaits(l, 0) })
		return len(busy) == 0, nil
	})
}

// A wait follows the hubs' progress on behalf of one caller.
type wait struct {
	beganAt instant
	// probed has, for each link, how many requests it had had with the wait's probe.
	probed map[*uplink]int
	// refusal is the cluster's, of a link.
	refusal error
	woken   chan struct{}
}

// awaits reports whether a hub should yet be waited for. That is for the requests from before the wait, and at least so many.
func (w *wait) awaits(l *uplink, requests int) bool {
	if w.probed[l] < max(requests, 1) {
		l.probe(func(lost error) {
			w.refusal = cmp.Or(w.refusal, lastingRefusal(lost))
			select {
			case w.woken <- struct{}{}:
			default:
			}
		})
		w.probed[l] = l.asked()
	}
	return !w.hasHeard(l) && l.isPrompt()
}

func (w *wait) hasHeard(l *uplink) bool { return l.answered >= w.probed[l] }

// await runs a check, with the mutex, whenever a hub has answered or some time has passed, until it holds or fails.
func (r *Relay) await(ctx context.Context, check func(*wait) (bool, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*patience, ErrNoHub)
	defer cancel()
	w := &wait{beganAt: r.now(), probed: map[*uplink]int{}, woken: make(chan struct{}, 1)}
	for ctx.Err() == nil && r.life.Err() == nil {
		r.mu.Lock()
		holds, err := check(w)
		if r.mu.Unlock(); holds || err != nil {
			return err
		}
		select {
		case <-w.woken:
		case <-ctx.Done():
		case <-time.After(retryPause / 4):
		}
	}
	return cmp.Or(context.Cause(r.life), context.Cause(ctx))
}
