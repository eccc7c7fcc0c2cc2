package pubsub

import (
	"context"
	"errors"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A relay that does without some member of a set may be talking to hubs that have been cut off and replaced.
// So it has the set verified by its primary (see verifier.go): a publisher before it reports success, and a
// subscriber every few seconds. While the whole set answers, none of this runs.

// A verification says that one of some sets was in force after an outbox's first letters had been posted.
type verification struct {
	letters uint64
	// recorded is nil if the hubs can't verify yet, as during an upgrade from release 0.4. A majority must then do.
	recorded set
	// proposed is the set that the primary has asked for, if any.
	proposed set
}

// covers reports whether a letter that most of a set have taken is sure to meet each subscriber's majority.
func (v verification) covers(m *letter, by set) bool {
	meetsProposed := v.proposed == nil || v.proposed.count(m.isTakenBy)+v.proposed.majority() > len(v.proposed)
	return m.number <= v.letters && (v.recorded == nil || slices.Equal(v.recorded, by)) && meetsProposed
}

// verifyOutbox asks the hubs of a set about all letters so far, on behalf of one. It repeats a question only after a pause.
func (r *Relay) verifyOutbox(box *outbox, m *letter, hubs set) {
	if isRepeat := box.isVerifying || m.number <= box.verified.letters; isRepeat && r.now()-box.verifyingSince < retryPause {
		return
	}
	box.isVerifying, box.verifyingSince = true, r.now()
	v := verification{letters: box.posted}
	take := func(answer resp.Value) {
		if sets := append(texts(answer.Elements), "", ""); sets[0] != "" {
			v.recorded, v.proposed = set(nil).with(parseSet(sets[0])...), set(nil).with(parseSet(sets[1])...)
		}
	}
	go func() {
		if r.askToVerify(r.life, question{hubs, 1, slotRequest(askVerify, box.slot), take}) == nil {
			r.locked(func() { r.takeVerification(box, hubs, v) })
		}
	}()
}

func (r *Relay) takeVerification(box *outbox, asked set, v verification) {
	if len(box.letters) == 0 || v.letters < box.verified.letters {
		return
	}
	box.verified, box.isVerifying = v, false
	r.addRoutes(box, v.proposed)
	if v.recorded != nil && !slices.Equal(v.recorded, asked) { // the receipts so far name a set that has ended
		r.addRoutes(box, v.recorded)
		for _, to := range box.routes {
			to.isSpoilt = true
		}
		r.resend(box)
	}
	r.judgeOldest(box)
}

func (r *Relay) watchIfIncomplete(g *group) {
	if !g.isWatched && g.needsVerification() {
		g.isWatched = true
		go r.watchSets(g)
	}
}

// watchSets runs while a covered group lacks some member of its sets. It ends the group's subscribers unless those can be verified.
func (r *Relay) watchSets(g *group) {
	for isWatching := true; isWatching; {
		select {
		case <-r.life.Done():
			return
		case <-time.After(patience / 2):
		}
		isVerified := r.verifyGroup(g)
		r.locked(func() {
			if !isVerified {
				r.uncover(g)
			}
			g.isWatched = g.needsVerification()
			isWatching = g.isWatched
		})
	}
}

// verifyGroup keeps trying for long enough to outlast a failover.
func (r *Relay) verifyGroup(g *group) bool {
	ctx, cancel := context.WithTimeout(r.life, patience)
	defer cancel()
	for ctx.Err() == nil {
		var questions []question
		r.locked(func() { questions = g.verifications() })
		if r.askToVerify(ctx, questions...) == nil {
			return true
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryPause):
		}
	}
	return r.life.Err() != nil // a relay that has ended has nobody to tell
}

// incompleteSets returns the sets of which some member is unheard.
func (g *group) incompleteSets() (sets []set) {
	for _, s := range g.seats {
		for _, members := range s.sets {
			if g.heard(members, anySeat) < len(members) {
				sets = append(sets, members)
			}
		}
	}
	slices.SortFunc(sets, slices.Compare)
	return slices.CompactFunc(sets, slices.Equal)
}

func (g *group) needsVerification() bool { return g.coveredAt != never && len(g.incompleteSets()) > 0 }

// verifications returns a question for each incomplete set, to its members that are heard.
func (g *group) verifications() (questions []question) {
	for _, members := range g.incompleteSets() {
		wire := request(askVerifyAll, Topic{}, []byte(members.String()))
		if g.id != allPatterns {
			wire = slotRequest(askVerify, clustermap.Slot(g.id))
		}
		heard := slices.DeleteFunc(slices.Clone(members), func(address string) bool { return g.heard(set{address}, anySeat) == 0 })
		questions = append(questions, question{heard, 1, wire, func(resp.Value) {}})
	}
	return questions
}

// askToVerify is [Relay.ask] for verifications. A hub that can't verify at its release or level counts as giving an empty answer.
func (r *Relay) askToVerify(ctx context.Context, questions ...question) error {
	return r.aside.askWith(ctx, (*uplink).askToVerify, questions)
}

// askToVerify passes by the link's count of answers, since the hub answers these requests out of turn.
func (l *uplink) askToVerify(wire []byte, done func(asked instant, answer resp.Value, err error)) {
	asked := l.relay.now()
	l.Send(wire, func(reply []byte, lost error) {
		answer, err := valueOf(reply, lost)
		if errors.Is(err, errBadRequest) {
			answer, err = resp.Value{}, nil
		}
		l.relay.locked(func() { done(asked, answer, err) })
	})
}
