package driver

import (
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A primary keeps a job only for the waiters that have reached it, and they travel on another link than a gateway's other pops.
// So such a pop is not sent while an earlier waiter of its slot is on its way back, as after a failover or a move.
// A node says nothing when it parks a round. But it takes a link's commands in order, so a read behind the round tells.

// returnPause is how often a pop looks whether the waiters are back.
const returnPause = 5 * time.Millisecond

// followsWaiters reports whether a request could pass one. A pop in doubt is let go, since it may have locked the key that they need.
func (q *partitionQueue) followsWaiters(r *request) bool {
	if !r.taking.Takes || r.mode != forwarded || r.isInDoubt() || len(r.key) == 0 {
		return false
	}
	all, primary := &q.client.identity.waitLines, q.client.router.primary(q.partition)
	all.mu.Lock()
	defer all.mu.Unlock()
	isAway := func(protocol resp.Protocol) bool { return all.lines[lineKey{r.slot, protocol}].isAwayFrom(primary, r) }
	return isAway(resp.RESP2) || isAway(resp.RESP3)
}

// pauseForWaiters has the queue start again shortly. Nothing may be in flight.
func (q *partitionQueue) pauseForWaiters() {
	q.state = resting
	q.client.after(jitter(returnPause), q.wake)
}

// isAwayFrom reports whether a waiter that is older than a pop is not known to be at a node. The line may be nil.
func (l *waitLine) isAwayFrom(address string, pop *request) bool {
	if l == nil {
		return false
	}
	var unconfirmed []*sentRound
	for p := l.last; p != nil; p = p.ahead {
		switch {
		case p.joinedAt > pop.submitted, p.isServed.Load(), p.round == nil && !p.returns:
		case !p.round.isLive() || p.round.site.address != address:
			return true
		case p.returns && !p.round.isParked:
			unconfirmed = append(unconfirmed, p.round)
		}
	}
	if len(unconfirmed) > 0 && l.asksOn != unconfirmed[0].link {
		l.askWhetherParked(unconfirmed, pop.key)
	}
	return len(unconfirmed) > 0
}

func (l *waitLine) askWhetherParked(rounds []*sentRound, key []byte) {
	link := rounds[0].link
	l.asksOn = link
	link.Send(resp.AppendCommand(nil, []byte("EXISTS"), key), func(reply []byte, err error) {
		l.all.mu.Lock()
		defer l.all.mu.Unlock()
		if l.asksOn == link {
			l.asksOn = nil
		}
		for _, round := range rounds {
			round.isParked = round.isParked || round.link == link && err == nil && !mayPass(Reply(reply).Err())
		}
	})
}

// noteServed says whether the waiter's latest round has given it a reply to return.
func (p *linePlace) noteServed(isServed bool) {
	if p != nil {
		p.isServed.Store(isServed)
	}
}
