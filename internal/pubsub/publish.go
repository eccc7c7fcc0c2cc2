package pubsub

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/duplex"
)

const (
	// mostUnsentBytes bounds the messages that a relay has not had answered.
	mostUnsentBytes = 64 << 20
	// mostLettersOut bounds an outbox's letters that have gone to its hubs and are not finished. Only those are ever in
	// doubt, reviewed, or sent again when the set changes, so none of that takes longer as the line grows.
	mostLettersOut = 1024
	// doubtTime is how long a message that some hub may have taken is sent again. It outlasts a failover.
	doubtTime = 10 * time.Second
)

const (
	errTooMuchUnsent command.Error = "TRYAGAIN too many messages are on their way; this one was not sent"
	// ErrMayBeSent is the outcome of a message that too few hubs have answered for.
	ErrMayBeSent command.Error = "UNKNOWN the message may or may not have been sent"
)

// An outbox has a slot's messages that are not published yet. Each goes to all of its hubs, in order.
type outbox struct {
	slot clustermap.Slot
	// letters have gone out, and those that are waiting follow as they make room.
	letters, waiting []*letter
	routes           []*route
	// reviews runs Relay.review for as long as there are letters.
	reviews *time.Timer
	// lost stands for the logged messages that found no room. It is sent once the rest have been.
	lost *letter
	// posted counts the letters that have gone out.
	posted uint64
	// verified is the latest answer about its set. isVerifying says that the last question has had none.
	verified       verification
	isVerifying    bool
	verifyingSince instant
}

// A route is an outbox's dealings with one hub.
type route struct {
	address string
	link    *uplink
	// owed counts the copies that have no answer yet.
	owed int
	// set is the one that the hub named last.
	set set
	// isSpoilt says that the hub has refused a letter, or named another set, since it was sent all of them.
	isSpoilt bool
	// round counts how often all have been sent again for errLate. The hub has been told of those up to toldRound.
	round, toldRound int
}

type letter struct {
	command.Message
	stamp
	// number is its place among its outbox's letters, from 1.
	number uint64
	// A logged letter is never given up, since its call has committed.
	isLogged bool
	// claims are for the logged messages that it stands for, until it is published.
	claims   []claim
	postedAt instant
	// lateAt is when a hub must no longer take it, if it has been withdrawn by then. It is zero for a logged one.
	lateAt instant
	// linedUpAt is when it went out or was renewed, and movedAt when a hub last answered a copy that had been queued by then.
	// Its time limits count from the latter, so a long line that moves is never cut short.
	linedUpAt, movedAt instant
	// done is nil once it has been called.
	done func(subscribers int64, err error)

	receipts    []receipt
	subscribers int64
	// awaited has a link for each copy that has no answer yet.
	awaited []*uplink
	// onWire counts those of them that have left, and mayBeSent says that one was lost with its link.
	onWire     int
	mayBeSent  bool
	refusal    error
	wasRenewed bool
	// hasFailed keeps the copies that are still queued from leaving.
	hasFailed bool
}

// A receipt says that a hub has passed a message on, and which is the slot's set by its map.
type receipt struct {
	address string
	set     set
	at      instant
}

func bytesOf(m command.Message) int { return 256 + len(m.Channel) + len(m.Payload) }

func (m *letter) bytes() int { return bytesOf(m.Message) }

func (m *letter) topic() Topic {
	return topicOf(m.Message)
}

func (m *letter) isTakenBy(address string) bool {
	return slices.ContainsFunc(m.receipts, func(r receipt) bool { return r.address == address })
}

// isPublished is the rule for that: a whole set has taken the message, or most of one that its primary has since verified.
func (box *outbox) isPublished(m *letter, by set) bool {
	isWhole := by.count(func(address string) bool { return m.agrees(address, by) }) == len(by)
	return by != nil && (isWhole || box.verified.covers(m, by))
}

// agrees reports whether a hub has taken the message, and named the set.
func (m *letter) agrees(address string, named set) bool {
	return slices.ContainsFunc(m.receipts, func(c receipt) bool { return c.address == address && slices.Equal(c.set, named) })
}

// majority returns a set of which most agree, or nil.
func (m *letter) majority() set {
	for _, first := range m.receipts {
		if first.set.count(func(address string) bool { return m.agrees(address, first.set) }) >= first.set.majority() {
			return first.set
		}
	}
	return nil
}

func (m *letter) isInDoubt() bool { return m.mayBeSent || m.onWire > 0 || len(m.receipts) > 0 }

// Publish sends a message, which it keeps. No subscriber gets it twice. Done must neither block nor use the relay, and may be called at once.
// After withdraw, no more copies leave, and the outcome is ErrMayBeSent unless there has been one.
// Those that have left are refused once lateIn has passed, or soon after the withdrawal if that is later.
func (r *Relay) Publish(message command.Message, lateIn time.Duration, done func(subscribers int64, err error)) (withdraw func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := &letter{Message: message, stamp: stamp{at: r.now()}, lateAt: max(r.now()+lateIn, 1), done: done}
	r.post(m)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if m.done != nil {
			r.finish(m, 0, ErrMayBeSent)
			r.dropFinished(r.outboxes[clustermap.SlotOf(m.Channel)])
		}
	}
}

func (r *Relay) post(m *letter) {
	slot := clustermap.SlotOf(m.Channel)
	if r.unsentBytes > mostUnsentBytes && m.role != slotNotice {
		if m.done(0, errTooMuchUnsent); m.isLogged {
			r.reportLoss(slot, m)
		}
		return
	}
	if m.id = m.ID; m.id.Number == 0 {
		r.lastID.Number++
		m.id = r.lastID
	}
	m.postedAt = r.now()
	r.unsentBytes += m.bytes()
	box := r.outboxes[slot]
	if box == nil {
		box = r.openOutbox(slot)
	}
	box.waiting = append(box.waiting, m)
	if r.sendWaiting(box); len(box.routes) == 0 {
		r.locate(m.Channel)
	}
}

func (r *Relay) sendWaiting(box *outbox) {
	for len(box.waiting) > 0 && len(box.letters) < mostLettersOut {
		m := box.waiting[0]
		box.waiting[0], box.waiting = nil, box.waiting[1:]
		box.posted++
		m.number, box.letters = box.posted, append(box.letters, m)
		for _, to := range box.routes {
			r.send(box, to, m)
		}
		m.linedUpAt = r.now()
		m.movedAt = m.linedUpAt
	}
}

// refuseWaiting is for a line that has stopped. The letters that have not gone out are in no doubt.
func (r *Relay) refuseWaiting(box *outbox) {
	box.waiting = slices.DeleteFunc(box.waiting, func(m *letter) bool {
		if !m.isLogged && r.now()-m.postedAt >= patience {
			r.finish(m, 0, ErrNoHub)
		}
		return m.done == nil
	})
}

// reportLoss has the subscribers of a slot closed. It takes one letter, however many messages are lost.
func (r *Relay) reportLoss(slot clustermap.Slot, lost *letter) {
	m := &letter{Message: command.Message{Channel: lost.Channel}, stamp: stamp{at: r.now(), role: slotNotice}, isLogged: true, done: func(int64, error) {}}
	box := r.outboxes[slot]
	if box != nil && box.lost != nil {
		m.claims = box.lost.claims
	}
	if slices.ContainsFunc(m.claims, func(c claim) bool { return c.backlog == lost.claims[0].backlog }) {
		lost.releaseClaims() // the earlier one holds the floor lower
	}
	if m.claims = append(m.claims, lost.claims...); box != nil {
		box.lost = m
	} else {
		r.post(m)
	}
}

func (m *letter) releaseClaims() {
	for _, c := range m.claims {
		c.release()
	}
	m.claims = nil
}

func (r *Relay) openOutbox(slot clustermap.Slot) *outbox {
	box, hubs := &outbox{slot: slot}, r.lastSets[slot]
	if hubs == nil {
		hubs = r.guess(slot)
	}
	r.outboxes[slot] = box
	r.addRoutes(box, hubs)
	box.reviews = time.AfterFunc(retryPause, func() { r.review(box) })
	return box
}

func (r *Relay) addRoutes(box *outbox, hubs set) {
	for _, address := range hubs {
		if !slices.ContainsFunc(box.routes, func(to *route) bool { return to.address == address }) {
			to := &route{address: address}
			box.routes = append(box.routes, to)
			r.send(box, to, box.letters...)
		}
	}
}

// send starts a new link with the oldest letter, so that no hub gets them out of order.
func (r *Relay) send(box *outbox, to *route, letters ...*letter) {
	l := r.uplinkTo(to.address)
	if !l.isLive() {
		return
	}
	if to.link != l {
		to.link, to.isSpoilt, letters = l, false, box.letters
	}
	for _, m := range letters {
		if m.done != nil {
			to.owed++
			m.awaited = append(m.awaited, l)
			l.enqueue(parcel{m, box, to, r.now(), to.round})
		}
	}
}

// settle takes the outcome of one copy.
func (r *Relay) settle(l *uplink, p parcel, subscribers int64, named set, err error) {
	m, to := p.letter, p.to
	to.owed--
	i := slices.Index(m.awaited, l)
	m.awaited = slices.Delete(m.awaited, i, i+1)
	if m.done == nil {
		return
	}
	if err != nil {
		lost, _ := errors.AsType[duplex.LostError](err)
		to.isSpoilt = to.isSpoilt || !errors.Is(err, errLate)
		m.mayBeSent, m.refusal = m.mayBeSent || lost.MayHaveArrived, cmp.Or(m.refusal, lastingRefusal(err))
	} else {
		to.set, to.isSpoilt = named, to.isSpoilt || to.set != nil && !slices.Equal(to.set, named)
		m.receipts = slices.DeleteFunc(m.receipts, func(r receipt) bool { return r.address == to.address })
		m.receipts, m.subscribers = append(m.receipts, receipt{to.address, named, r.now()}), max(m.subscribers, subscribers)
		r.addRoutes(p.box, named)
		r.renew(p.box, m)
	}
	r.judge(p.box, m)
	r.dropFinished(p.box)
}

// renew sends a letter once more to the hubs that took it well before its majority was complete.
// In between, a subscriber may have regained those hubs and lost the last.
func (r *Relay) renew(box *outbox, m *letter) {
	isOld := func(c receipt) bool { return r.now()-c.at > retryPause }
	if m.wasRenewed || m.majority() == nil {
		return
	}
	if m.wasRenewed = true; slices.ContainsFunc(m.receipts, isOld) {
		m.receipts, m.mayBeSent = slices.DeleteFunc(m.receipts, isOld), true
		for _, to := range box.routes {
			if !m.isTakenBy(to.address) && !slices.Contains(m.awaited, to.link) {
				r.send(box, to, m)
			}
		}
		m.linedUpAt = r.now()
	}
}

// judge finishes a letter whose outcome is known. One that is published still waits for the prompt hubs,
// or a message that it has caused could pass it at one of those.
func (r *Relay) judge(box *outbox, m *letter) {
	by, isAwaited := m.majority(), slices.ContainsFunc(m.awaited, (*uplink).isPrompt)
	isPublished := box.isPublished(m, by)
	if by != nil && !isPublished && !isAwaited {
		r.verifyOutbox(box, m, by)
	}
	for _, l := range m.awaited {
		if l.reached <= m.linedUpAt {
			m.movedAt = max(m.movedAt, l.reachedAt)
		}
	}
	waited, isOver := r.now()-m.movedAt, r.life.Err() != nil
	switch {
	case isPublished:
		if !isAwaited {
			r.lastSets[box.slot] = by
			r.finish(m, m.subscribers, nil)
		}
	case m.isLogged && !isOver:
	case m.isInDoubt():
		if waited >= doubtTime || isOver {
			r.finish(m, 0, ErrMayBeSent)
		}
	case m.refusal != nil && !isAwaited, waited >= patience, isOver:
		r.finish(m, 0, cmp.Or(m.refusal, error(ErrNoHub)))
	}
}

// judgeOldest finishes letters from the oldest on, as far as their outcomes are known.
func (r *Relay) judgeOldest(box *outbox) {
	for _, m := range box.letters {
		if m.done != nil {
			r.judge(box, m)
		}
		if m.done != nil {
			break
		}
	}
	r.dropFinished(box)
}

func (r *Relay) finish(m *letter, subscribers int64, err error) {
	r.unsentBytes -= m.bytes()
	if m.hasFailed = err != nil; !m.hasFailed {
		m.releaseClaims()
	}
	m.done(subscribers, err)
	m.done = nil
}

func (r *Relay) dropFinished(box *outbox) {
	for len(box.letters) > 0 && box.letters[0].done == nil {
		box.letters[0], box.letters = nil, box.letters[1:]
	}
	if r.sendWaiting(box); len(box.letters) == 0 {
		box.reviews.Stop()
		if delete(r.outboxes, box.slot); box.lost != nil {
			r.post(box.lost)
		}
	}
}

// review ends the waits that are over. If the oldest letter is stuck, it tries again.
func (r *Relay) review(box *outbox) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(box.letters) == 0 {
		return
	}
	for _, m := range box.letters {
		if m.done != nil {
			r.judge(box, m)
		}
	}
	if r.now()-box.letters[0].movedAt >= patience {
		r.refuseWaiting(box)
	}
	box.letters = slices.DeleteFunc(box.letters, func(m *letter) bool { return m.done == nil })
	if r.dropFinished(box); len(box.letters) == 0 {
		return
	}
	box.reviews.Reset(retryPause)
	oldest := box.letters[0]
	by := oldest.majority()
	isOnItsWay := by != nil && slices.ContainsFunc(oldest.awaited, (*uplink).isPrompt) || r.now()-oldest.linedUpAt < retryPause
	if isOnItsWay {
		return
	}
	r.resend(box)
	r.addRoutes(box, r.guess(box.slot))
	r.locate(oldest.Channel)
}

// resend tries again at each hub that owes no answer.
func (r *Relay) resend(box *outbox) {
	for _, to := range box.routes {
		switch {
		case to.owed > 0:
		case to.isSpoilt:
			to.isSpoilt = false
			r.send(box, to, box.letters...)
		default:
			r.send(box, to, box.letters[0]) // to learn whether the set has changed
		}
	}
}
