package pubsub

import (
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A message is withdrawn when its publisher has left, but a copy may lie in the socket of a hub that has stalled. So a link
// carries a time, after which its hub refuses the copies that follow. The relay sends again those that are still wanted.
// No later message of that slot may pass them, so the hub refuses those too, until the relay says that it is starting again.

const errLate command.Error = "TRYAGAIN this message reached its hub too late"

// limitSlack is how much sooner than it must a copy may be refused, so that one time serves many.
const limitSlack = 100 * time.Millisecond

// A sendLimit is a relay's side of that.
type sendLimit struct {
	// by is the time in force, or zero.
	by instant
	// trips are how long the last two copies took to be answered that were sent one after the other's answer. A slow link needs
	// that much more time. One alone may only show that the hub had stalled.
	trips      [2]time.Duration
	answeredAt instant
}

func (s *sendLimit) noteAnswer(asked, now instant) {
	if asked >= s.answeredAt {
		s.trips, s.answeredAt = [2]time.Duration{s.trips[1], now - asked}, now
	}
}

// windowTime is how long a link may take over a full window.
const windowTime = 2 * time.Second

// allowance is how long the next copy may need to reach its hub, although nothing has stalled.
func (l *uplink) allowance() time.Duration {
	ahead := windowTime * time.Duration(l.sentBytes) / time.Duration(l.window())
	return call.LeaseTime + ahead + 2*min(l.limit.trips[0], l.limit.trips[1])
}

// limitPost precedes each copy. One that is past its time has not been withdrawn, and so its publisher is still there.
func (l *uplink) limitPost(p parcel) {
	limit, wanted := &l.limit, p.lateAt
	if wanted != 0 {
		wanted = max(wanted, l.relay.now()+l.allowance())
	}
	startsAgain := p.round > p.to.toldRound
	if !startsAgain && limit.by <= wanted && limit.by >= wanted-limitSlack {
		return
	}
	var hubs instant
	if limit.by = 0; wanted != 0 {
		limit.by = wanted - limitSlack/2
		hubs = max(limit.by+l.offset.most, 1)
	}
	name := askLimit
	if startsAgain {
		name, p.to.toldRound = askAgain, p.round
	}
	l.ask(request(name, p.topic(), strconv.AppendInt(nil, int64(hubs), 10)), func(instant, resp.Value, error) {}) // an older hub refuses it
}

// startAgain follows errLate, and queues anew the slot's messages that the hub lacks, unless an earlier refusal has.
func (l *uplink) startAgain(p parcel) {
	if p.round != p.to.round {
		return
	}
	p.to.round++
	for _, m := range p.box.letters {
		if !m.isTakenBy(p.to.address) {
			m.linedUpAt = l.relay.now()
			l.relay.send(p.box, p.to, m)
		}
	}
}

// A postLimit is a hub's side.
type postLimit struct {
	by instant
	// stopped has the slots of which it has refused a copy.
	stopped map[clustermap.Slot]bool
}

// setLimit answers askLimit and askAgain.
func (l *Link) setLimit(request string, topic Topic, by []byte) error {
	hubs, err := strconv.ParseUint(string(by), 10, 63)
	if err != nil || l.hub.currentMap().Level < clustermap.Level7 {
		return errBadRequest
	}
	if l.limit.by = instant(hubs); request == askAgain {
		delete(l.limit.stopped, topic.slot())
	}
	return nil
}

// refuses reports whether a copy has come too late, or follows one that has.
func (p *postLimit) refuses(slot clustermap.Slot, now instant) bool {
	if p.by != 0 && now > p.by {
		if p.stopped == nil {
			p.stopped = map[clustermap.Slot]bool{}
		}
		p.stopped[slot] = true
	}
	return p.stopped[slot]
}
