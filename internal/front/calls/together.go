package calls

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/front/transport"
)

// An edge spends more on packets and wake-ups than on its requests. So once calls at copies have become slow, it lets them
// share both: a reply waits for those that are close behind it, and the loop naps. journal/busy-edges.md has the gain of each.

const (
	// A call that returns within promptReply changes nothing. A slower one's reply may be held for half of the excess, up to longestHold.
	promptReply, longestHold = 8 * time.Millisecond, 25 * time.Millisecond
	// mostTogether replies are enough for one write.
	mostTogether = 64
)

// A hold keeps a line's replies until the next is there too. The zero hold has not begun.
type hold struct{ length, until time.Duration }

// spareAcks has the socket do so while a call is at a copy. That returns without more input, unless it waits behind a long reply
// which the client will read only once it has written everything.
func (ln *Line) spareAcks() {
	if ln.closed {
		return
	}
	if spares := ln.atCopies > 0 && !ln.IsCongested(); spares != ln.sparesAcks {
		ln.sparesAcks = spares
		if socket, canPoll := ln.socket.(transport.Pollable); canPoll {
			socket.SpareAcks(spares)
		}
	}
}

// holdsReplies reports whether those that are ready wait for a call that was sent soon after the first of them.
func (ln *Line) holdsReplies(heldBack bool) bool {
	w, first, h := ln.worker, ln.nextReply(), ln.hold
	if ln.hold = (hold{}); heldBack || !first.sendable() || first.Way() == 0 || w.loop == nil || ln.HasBacklog() || ln.HasLeft() {
		return false
	}
	if h.until == 0 {
		h.length = min((w.now-first.DispatchedAt-promptReply)/2, longestHold)
		h.until = w.now + h.length
	}
	if w.now >= h.until {
		return false
	}
	w.allowNaps()
	if next := ln.pipe.NextAwaitedAside(mostTogether); next == nil || next.DispatchedAt-first.DispatchedAt >= h.length {
		return false
	}
	if ln.hold = h; !ln.isHolding {
		ln.isHolding, w.holding = true, append(w.holding, ln)
	}
	return true
}

// endHolds needs no timer. A worker with slow calls has many turns, and its heartbeat brings one in a stall.
func (w *Worker) endHolds() {
	w.holding = slices.DeleteFunc(w.holding, func(ln *Line) bool {
		if ln.isHolding = w.now < ln.hold.until; !ln.isHolding && ln.hold.until != 0 {
			ln.Touch()
		}
		return !ln.isHolding
	})
}
