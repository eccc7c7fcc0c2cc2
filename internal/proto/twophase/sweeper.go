package twophase

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
)

const (
	// SweepInterval is how often a node looks at its records.
	SweepInterval = 100 * time.Millisecond
	// A record is swept once its coordinator has made no new one here for some patience, or else at mostPatience.
	// Under overload every attempt is slow, and to give them all up would leave none to commit.
	lockPatience, commitPatience, mostPatience = 400 * time.Millisecond, time.Second, 3 * time.Second
	// sweepAgain is how long an errand is given before it is repeated.
	sweepAgain = 200 * time.Millisecond
)

// A Sweeper stands in for coordinators that have died (T11). It never decides by itself: it asks a lock's pivot
// to give up, and passes on the answer (T6). Time says only when to ask. The zero value is ready.
type Sweeper struct {
	// HoldsUp, if set, is the Gate's of an open lock's partition. Such a lock is swept sooner, since that can abort nothing.
	HoldsUp func(*Lock) bool

	chores       map[any]*chore          // by *Lock or *Commit
	coordinators map[string]*coordinator // by the process in their attempts' names
	round        int
	verdicts     []Errand // see Insist
}

type coordinator struct {
	// activeAt is when its latest record was first seen, in a partition led here.
	activeAt time.Duration
	round    int
}

// A chore is what a Sweeper knows of one record.
type chore struct {
	lock   *Lock
	commit *Commit
	// unfinished are the commit's writers that have yet to answer.
	unfinished []clustermap.Slot
	// order is the commit's, if its shares are open.
	order            Order
	coordinator      *coordinator
	since, notBefore time.Duration
	round            int // in which the record was last seen
	// isAnswered says that one of its errands has had an answer.
	isAnswered bool
	answered   func(Outcome) // is nil but for a verdict
}

// An Errand is a step for the primary of its slot. It may be lost.
type Errand struct {
	Step
	chore *chore
}

func (c *chore) errand(step Step) Errand {
	step.Swept = true
	return Errand{step, c}
}

// Visit appends the errands that one partition's records call for. A backup has none, but notes
// the records' ages, so that it need not wait again if it takes over.
func (s *Sweeper) Visit(errands []Errand, records *Records, leads func() bool, now time.Duration) []Errand {
	for _, lock := range records.Locks() {
		if lock.IsPop {
			continue
		}
		c := s.choreFor(lock, lock.Attempt, leads, now)
		isUrgent := lock.IsOpen && now >= max(c.since+SweepInterval, c.notBefore) && s.HoldsUp != nil && s.HoldsUp(lock)
		if c.comesDue(now, lockPatience, isUrgent) && leads() && !broken.Rule("T11 locks are not swept") {
			c.lock = lock
			step := Step{Kind: GiveUp, Slot: lock.Pivot, Attempt: lock.Attempt}
			if broken.Rule("T6 a sweep frees a lock without asking") {
				step.Kind, step.Slot = Finish, lock.Slot
			}
			errands = append(errands, c.errand(step))
		}
	}
	for _, commit := range records.Commits() {
		if c := s.choreFor(commit, commit.Attempt, leads, now); c.comesDue(now, commitPatience, false) && leads() && !broken.Rule("T11 commit records are not swept") {
			if c.commit == nil {
				c.commit, c.unfinished = commit, slices.Clone(commit.Writers)
				if commit.Time != 0 {
					c.order = records.OrderOf(commit)
				}
			}
			if broken.Rule("T8 a sweep forgets an old commit record") {
				c.unfinished = nil
			}
			errands = c.settleCommit(errands)
		}
	}
	return errands
}

func (s *Sweeper) choreFor(record any, attempt []byte, leads func() bool, now time.Duration) *chore {
	if s.chores == nil {
		s.chores, s.coordinators = map[any]*chore{}, map[string]*coordinator{}
	}
	c := s.chores[record]
	if c == nil {
		name := requestid.ProcessOf(attempt)
		c = &chore{since: now, coordinator: s.coordinators[string(name)]}
		if c.coordinator == nil {
			c.coordinator = new(coordinator)
			s.coordinators[string(name)] = c.coordinator
		}
		if s.chores[record] = c; leads() { // a backup may apply an entry long after it was sent
			c.coordinator.activeAt = now
		}
	}
	c.round, c.coordinator.round = s.round, s.round
	return c
}

func (c *chore) comesDue(now, patience time.Duration, isUrgent bool) bool {
	if now < c.notBefore || !isUrgent && now < min(max(c.since, c.coordinator.activeAt)+patience, c.since+mostPatience) {
		return false
	}
	c.notBefore = now + sweepAgain
	return true
}

func (c *chore) settleCommit(errands []Errand) []Errand {
	if len(c.unfinished) == 0 { // T8
		return append(errands, c.errand(Step{Kind: Forget, Slot: c.commit.Pivot, Attempts: [][]byte{c.commit.Attempt}}))
	}
	for _, slot := range c.unfinished {
		errands = append(errands, c.errand(finishOf(c.commit.Attempt, slot, true, &c.order)))
	}
	return errands
}

// finishOf takes a zero order unless the attempt has committed with open shares.
func finishOf(attempt []byte, slot clustermap.Slot, commit bool, order *Order) Step {
	return Step{Kind: Finish, Slot: slot, Attempt: attempt, Commit: commit, IsOpen: order.Time != 0, Turn: order.TurnIn(slot)}
}

// EndRound follows a Visit to each partition that has records, and forgets those that are gone.
func (s *Sweeper) EndRound() {
	maps.DeleteFunc(s.chores, func(_ any, c *chore) bool { return c.round != s.round })
	maps.DeleteFunc(s.coordinators, func(_ string, c *coordinator) bool { return c.round != s.round })
	s.round++
}

// IsFor reports whether two errands are for the same record. Those of different ones may have the same step.
func (e *Errand) IsFor(other Errand) bool { return e.chore == other.chore }

// Next returns the errands that follow from an answer.
func (e *Errand) Next(answer *Answer) []Errand {
	if c := e.chore; !c.isAnswered && c.answered != nil {
		c.answered(answer.Outcome)
	}
	e.chore.isAnswered = true
	switch c := e.chore; {
	case e.Kind == GiveUp:
		return []Errand{c.errand(finishOf(e.Attempt, c.lock.Slot, answer.HasCommitted(), &answer.Order))}
	case e.Kind == Finish && answer.Outcome == Done && slices.Contains(c.unfinished, e.Slot):
		c.unfinished = slices.DeleteFunc(c.unfinished, func(slot clustermap.Slot) bool { return slot == e.Slot })
		if len(c.unfinished) == 0 {
			return c.settleCommit(nil)
		}
	}
	return nil
}
