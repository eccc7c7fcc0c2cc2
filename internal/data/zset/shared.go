package zset

// A shared set is read by other goroutines, at the instants that its owner seals. While members only come or change their scores,
// the owner queues those moves, for whoever first needs an instant to make. A removal shuts the readers out.

const (
	// leastDeferring is the size from which moves are queued. The queue would outweigh a much smaller set.
	leastDeferring = 1 << 12
	// leastCalm is how many changes in a row must have been fit for the queue. One that is emptied more often only costs time.
	leastCalm = 128
)

// A Gate stands between a shared set's owner and its readers.
type Gate interface {
	// CatchUp returns once the last sealed Instant has been reached.
	CatchUp()
	// Exclude is CatchUp that also keeps the readers out, until after the next Seal.
	Exclude()
}

// sharing belongs to the owner.
type sharing struct {
	gate Gate
	// queue may have moves only while deferring is set.
	queue     *moveQueue
	deferring bool
	// unsealed says that the set has changed since the last Seal.
	unsealed bool
	calm     int
}

// Share has the set pass through a gate from now on.
func (s *SortedSet) Share(gate Gate) {
	if s.shared == nil {
		s.shared = new(sharing)
	}
	s.shared.gate = gate
}

// Unshare undoes Share. The readers must be shut out.
func (s *SortedSet) Unshare() {
	if q := s.queue(); q != nil {
		if q.makeMoves(q.queued); q.failed() {
			return // so that its next use panics
		}
	}
	s.shared = nil
}

// queue returns nil unless moves are being queued.
func (s *SortedSet) queue() *moveQueue {
	if s.shared == nil || !s.shared.deferring {
		return nil
	}
	return s.shared.queue
}

// ordered returns the form, with every member in its place.
func (s *SortedSet) ordered() form {
	if s.shared != nil && s.shared.unsealed {
		s.takeOver()
	} else if q := s.queue(); q != nil {
		s.shared.gate.CatchUp()
		q.mustBeSound()
	}
	return s.form
}

// takeOver precedes whatever could not wait in the queue.
func (s *SortedSet) takeOver() {
	h := s.shared
	if h == nil {
		return
	}
	h.gate.Exclude()
	if q := s.queue(); q != nil {
		q.makeMoves(q.queued)
		q.mustBeSound()
	}
	h.deferring, h.calm = false, 0
}

func (s *SortedSet) updateShared(member []byte, c change) (old float64, existed bool) {
	h := s.shared
	h.unsealed = true
	if q := s.queue(); q != nil {
		if q.isFull() {
			h.gate.CatchUp()
		}
		if !q.isFull() {
			return q.update(member, c)
		}
		s.takeOver()
	}
	h.gate.Exclude()
	h.calm++
	return s.updateForm(member, c)
}

// Seal returns a shared set as it is now. That is valid until a later Instant is reached, or the gate shuts the readers out.
func (s *SortedSet) Seal() Instant {
	h := s.shared
	h.unsealed = false
	if x, large := s.form.(*indexed); large && !h.deferring && h.calm >= leastCalm && x.len() >= leastDeferring {
		if h.queue == nil {
			h.queue = new(moveQueue)
		}
		h.queue.begin(x)
		h.deferring = true
	}
	instant := Instant{set: SortedSet{form: s.form, limits: s.limits}, queue: s.queue()}
	if h.deferring {
		instant.round, instant.moves = h.queue.round, h.queue.queued
	}
	return instant
}

// An Instant is a shared set at one moment, which its tree may have yet to reach. The zero Instant has no set.
type Instant struct {
	set   SortedSet
	queue *moveQueue
	round uint64
	moves moveCount
}

// Backlog counts the moves that Reach would have to make, for the latest Instant.
func (i *Instant) Backlog() int {
	if i.queue == nil {
		return 0
	}
	return int(i.moves - i.queue.made.Load())
}

// Prepare shortens Reach, and lets the readers of an earlier Instant go on. One goroutine at a time may call either.
func (i *Instant) Prepare() {
	if i.queue != nil {
		i.queue.prepareMoves(i.moves)
	}
}

// Reach brings the tree to the instant. The readers must be shut out.
func (i *Instant) Reach() {
	if i.queue != nil {
		i.queue.makeMoves(i.moves)
	}
}

// Set returns a set that any goroutine may read once the instant has been reached, or nil if there is none.
func (i *Instant) Set() *SortedSet {
	if i.set.form == nil || i.queue != nil && i.queue.failed() {
		return nil
	}
	return &i.set
}
