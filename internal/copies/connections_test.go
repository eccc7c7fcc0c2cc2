package copies

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/data/changes"
)

// An order is a command of a simulated connection.
type order struct {
	from *connection
	seat Seat
	// It has arrived and ended at these places in the timeline. A write that has taken effect has made the state at ranAt.
	arrived, ended, ranAt int
	digest                uint64
	upsets                int // of the world, when it arrived
	hasEnded, hasFailed   bool
}

type connection struct {
	lane Lane[*order]
	// open has its commands that are not checked yet, and the last that is has taken effect at shown.
	open  []*order
	shown int
}

// A parcel is a write, or else a mark.
type parcel struct {
	write *order
	mark  changes.Cursor
	// It has run, or has ended with some other fate.
	hasRun bool
	fate   *Fate
	reply  changes.Pull
}

// A streamModel keeps a driver's promises: parcels run in order and once, and none runs behind one that has failed.
type streamModel struct {
	parcels   []*parcel
	unsent    *parcel // the latest pull, while that has not left
	hasFailed bool
}

func (s *streamModel) add(p *parcel) {
	if s.parcels = append(s.parcels, p); p.write == nil {
		s.unsent = p
	}
}

func (w *world) send(h *holder, kind Kind) {
	c := &h.connections[w.random.IntN(len(h.connections))]
	isSetBack := slices.ContainsFunc(h.queue, func(b Batch[read]) bool { return b.Pull == nil || b.Pull.Kind == changes.Lost })
	if !c.lane.Takes(kind) || kind == Write && (isSetBack || h.board.Phase() != Exact || !h.follower.TakesWrites(w.now)) {
		return
	}
	o := &order{from: c, arrived: len(w.key.timeline) - 1, upsets: w.upsets}
	o.seat, _ = c.lane.Enter(kind)
	if c.open = append(c.open, o); kind != Write {
		h.follower.Arrive(read{order: o}, &c.lane.Place, h.stream.unsent != nil, w.now)
		return
	}
	isFirst, mark, hasMark := h.follower.Write(&c.lane.Place, w.now)
	if h.stream.hasFailed = h.stream.hasFailed && !isFirst; hasMark {
		h.stream.add(&parcel{mark: mark})
		w.seen["a write has needed a mark"]++
	}
	h.stream.add(&parcel{write: o})
}

// runStream has the primary take the next parcel.
func (w *world) runStream(h *holder) {
	s := &h.stream
	at := slices.IndexFunc(s.parcels, func(p *parcel) bool { return !p.hasRun && p.fate == nil })
	if at < 0 || w.key.isLocked {
		return
	}
	p := s.parcels[at]
	if s.unsent == p {
		s.unsent = nil
	}
	if p.write == nil && !s.hasFailed {
		p.reply = w.key.pull(p.mark)
		s.hasFailed = p.reply.Kind == changes.Lost
	}
	if p.hasRun = !s.hasFailed; s.hasFailed {
		p.fate = new(Relay)
	} else if p.write != nil {
		w.run(p.write)
	}
}

func (w *world) run(write *order) {
	w.key.write(false, 1+w.random.IntN(3))
	write.ranAt = len(w.key.timeline) - 1
}

// answerStream delivers a reply, which now and then passes another.
func (w *world) answerStream(h *holder) {
	at := 0
	if w.chance(4) {
		at = w.random.IntN(4)
	}
	s := &h.stream
	if at >= len(s.parcels) || !s.parcels[at].hasRun && s.parcels[at].fate == nil || w.now < h.pausedUntil {
		return
	}
	p := s.parcels[at]
	switch s.parcels = slices.Delete(s.parcels, at, at+1); {
	case p.write == nil && p.fate == nil:
		w.receive(h, p.mark.Ticket, &p.reply)
	case p.write == nil:
		h.queue = h.follower.Fail(p.mark.Ticket, w.now, h.queue)
	case p.fate == nil:
		w.finish(p.write)
	default:
		w.handBack(p.write, *p.fate)
	}
	if p.write != nil {
		h.follower.Wrote(p.fate != nil, w.now)
	}
}

func (w *world) strikeStream(h *holder) {
	s := &h.stream
	switch w.random.IntN(8) {
	case 0: // an overload
		s.hasFailed = s.hasFailed || len(s.parcels) > 0
	case 1: // a timeout
		w.upsets++
		for _, p := range s.parcels {
			p.fate, s.hasFailed, s.unsent = new(InDoubt), true, nil
		}
	default: // the replies are lost, and resends get the stored ones
		for _, p := range s.parcels {
			if p.hasRun && p.write == nil {
				p.reply.Kind, p.reply.From, p.reply.Version, p.reply.List = changes.Marked, 0, p.reply.Latest, nil
				w.seen["a mark's stored reply"]++
			}
		}
	}
}

func (w *world) expire(h *holder, now time.Duration) {
	for _, b := range h.follower.Expire(now, nil) {
		for _, r := range b.Reads {
			if r.order != nil && slices.ContainsFunc(r.from.open, func(o *order) bool { return o.seat.Kind == Write && o.seat.number > r.seat.number }) {
				w.fault = errors.Join(w.fault, errors.New("a read is given up, although a write has passed it"))
			}
		}
		h.queue = append(h.queue, b)
	}
}

func (w *world) finish(o *order) {
	w.end(o)
	if o.from.lane.Finish(o.seat) {
		w.drain(o.from)
	}
}

func (w *world) handBack(o *order, fate Fate) {
	if o.from.lane.HandBack(o.seat, o, fate) {
		w.drain(o.from)
	}
}

// drain lets a read be lost for an upset that came after an earlier command, since it is handed back behind that one (F4).
func (w *world) drain(c *connection) {
	hasCause := false
	c.lane.Drain(func(o *order, fate Fate) {
		hasCause = hasCause || o.upsets != w.upsets
		switch o.hasFailed = fate != Relay; {
		case fate == Passed && !hasCause:
			w.fault = errors.Join(w.fault, errors.New("a read is lost without cause"))
		case fate == Passed:
			w.seen["a read that is lost"]++
		case o.hasFailed:
		case o.seat.Kind == Write:
			w.run(o)
			w.seen["a write that is relayed"]++
		default:
			o.digest = w.key.timeline[len(w.key.timeline)-1]
		}
		w.end(o)
		c.lane.Leave()
	})
}

// end checks that the connection's commands can have taken effect in their order, each between its arrival and its end.
func (w *world) end(o *order) {
	o.ended, o.hasEnded = len(w.key.timeline)-1, true
	for c := o.from; len(c.open) > 0 && c.open[0].hasEnded; c.open = c.open[1:] {
		switch o = c.open[0]; {
		case o.ranAt > c.shown:
			c.shown = o.ranAt
			if slices.ContainsFunc(c.open, func(later *order) bool { return later.seat.Kind != Write && later.arrived < o.ranAt }) {
				w.seen["a read has come behind an unfinished write"]++
			}
		case o.ranAt != 0:
			w.fault = errors.Join(w.fault, fmt.Errorf("write %d has passed an earlier command", o.seat.number))
		case !o.hasFailed:
			c.shown = max(c.shown, o.arrived)
			later := slices.Index(w.key.timeline[min(c.shown, o.ended+1):o.ended+1], o.digest)
			if c.shown += later; later < 0 {
				w.fault = errors.Join(w.fault, fmt.Errorf("read %d is not linearizable, or out of order", o.seat.number))
			}
		}
	}
}
