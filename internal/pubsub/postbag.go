package pubsub

import (
	"context"
	"errors"
	"slices"

	"lanternfall.example/tallow/internal/proto/resp"
)

// windowBytes bounds a link's unanswered copies, and also those that it has yet to send of messages that are published already.
const windowBytes = 4 << 20

// firstWindowBytes is that bound on a link that has not shown its speed. Copies that wait on a slow wire come late, and go twice.
const firstWindowBytes = 64 << 10

// A parcel is one copy of a letter.
type parcel struct {
	*letter
	box      *outbox
	to       *route
	queuedAt instant
	round    int // of its route
}

// A postbag holds a link's copies until its hub's clock is known, and there is room in its window.
type postbag struct {
	queue                  []parcel
	queuedBytes, sentBytes int
	// widening is what the link has earned beyond firstWindowBytes, by prompt answers since its last errLate.
	widening int
	// keptBytes is what was left of the queue when it was last weeded.
	keptBytes int
	// reached is when the copy was queued that the hub answered last, at reachedAt.
	reached, reachedAt instant
}

func (p *postbag) window() int { return firstWindowBytes + p.widening }

func (l *uplink) enqueue(p parcel) {
	if l.queuedBytes > 2*l.keptBytes+windowBytes {
		l.weed()
	}
	l.queue, l.queuedBytes = append(l.queue, p), l.queuedBytes+p.bytes()
	l.sendQueued()
}

// weed drops the copies that nobody waits for, from the queue of a hub that has fallen behind.
func (l *uplink) weed() {
	l.queue = slices.DeleteFunc(l.queue, func(p parcel) bool {
		if p.done == nil {
			l.queuedBytes -= p.bytes()
			p.to.owed--
		}
		return p.done == nil
	})
	l.keptBytes = l.queuedBytes
}

func (l *uplink) dequeue() parcel {
	p := l.queue[0]
	l.queue[0], l.queue, l.queuedBytes = parcel{}, l.queue[1:], l.queuedBytes-p.bytes()
	l.keptBytes = min(l.keptBytes, l.queuedBytes)
	return p
}

func (l *uplink) sendQueued() {
	for len(l.queue) > 0 && l.sentBytes < l.window() && l.isLive() {
		if !l.offset.isFresh(l.relay.now()) {
			if l.probes == 0 {
				l.probe(nil)
			}
			return
		}
		if p := l.dequeue(); p.hasFailed {
			p.to.owed--
		} else if p.round < p.to.round { // it has been queued again
			l.relay.settle(l, p, 0, nil, errLate)
		} else {
			l.transmit(p)
		}
	}
}

// failQueued follows the end of the link.
func (l *uplink) failQueued() {
	for len(l.queue) > 0 {
		l.relay.settle(l, l.dequeue(), 0, nil, context.Cause(l.Life()))
	}
}

func (l *uplink) transmit(p parcel) {
	l.limitPost(p)
	l.sentBytes += p.bytes()
	p.onWire++
	l.ask(request(askPost, p.topic(), p.Payload, l.offset.toHub(p.stamp).encode()), func(asked instant, answer resp.Value, err error) {
		l.sentBytes -= p.bytes()
		p.onWire--
		isLate := errors.Is(err, errLate)
		if err == nil || isLate {
			l.limit.noteAnswer(asked, l.relay.now())
			l.reached, l.reachedAt = p.queuedAt, l.relay.now()
		}
		var named set
		if parts := answer.Elements; len(parts) == 3 {
			answer, named = parts[0], parseSet(parts[2].Text())
			l.offset.note(asked, instant(parts[1].Int), l.relay.now())
		}
		if isLate {
			l.widening = 0
			l.startAgain(p)
		} else if l.relay.now()-asked < lateAfter {
			l.widening = min(l.widening+p.bytes(), windowBytes-firstWindowBytes)
		}
		l.relay.settle(l, p, answer.Int, named, err)
		l.sendQueued()
	})
}
