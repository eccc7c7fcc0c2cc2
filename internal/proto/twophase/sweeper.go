package twophase

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	// SweepInterval is how often a node looks at its records.
	SweepInterval = 50 * time.Millisecond
	// A coordinator has LockPatience to free a lock, and CommitPatience to have a commit record forgotten.
	LockPatience, CommitPatience = 500 * time.Millisecond, time.Second
	// sweepAgain is how long an errand is given before it is repeated.
	sweepAgain = 150 * time.Millisecond
)

// A Sweeper stands in for coordinators that have died (T11). It never decides by itself: it asks a lock's pivot
// to give up, and passes on the answer (T6). Time says only when to ask. The zero value is ready.
type Sweeper struct {
	chores map[any]*chore // by *Lock or *Commit
	round  int
}

// A chore is what a Sweeper knows of one record.
type chore struct {
	lock   *Lock
	commit *Commit
	// unfinished are the commit's writers that have yet to answer.
	unfinished []clustermap.Slot
	due        time.Duration
	round      int // in which the record was last seen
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
func (s *Sweeper) Visit(errands []Errand, records *Records, leads bool, now time.Duration) []Errand {
	for _, lock := range records.Locks() {
		if c := s.choreFor(lock, now+LockPatience); leads && c.comesDue(now) {
			c.lock = lock
			errands = append(errands, c.errand(Step{Kind: GiveUp, Slot: lock.Pivot, Attempt: lock.Attempt}))
		}
	}
	for _, commit := range records.Commits() {
		if c := s.choreFor(commit, now+CommitPatience); leads && c.comesDue(now) {
			if c.commit == nil {
				c.commit, c.unfinished = commit, slices.Clone(commit.Writers)
			}
			errands = c.settleCommit(errands)
		}
	}
	return errands
}

func (s *Sweeper) choreFor(record any, due time.Duration) *chore {
	if s.chores == nil {
		s.chores = map[any]*chore{}
	}
	c := s.chores[record]
	if c == nil {
		c = &chore{due: due}
		s.chores[record] = c
	}
	c.round = s.round
	return c
}

func (c *chore) comesDue(now time.Duration) bool {
	if now < c.due {
		return false
	}
	c.due = now + sweepAgain
	return true
}

func (c *chore) settleCommit(errands []Errand) []Errand {
	if len(c.unfinished) == 0 { // T8
		return append(errands, c.errand(Step{Kind: Forget, Slot: c.commit.Pivot, Attempts: [][]byte{c.commit.Attempt}}))
	}
	for _, slot := range c.unfinished {
		errands = append(errands, c.errand(Step{Kind: Finish, Slot: slot, Attempt: c.commit.Attempt, Commit: true}))
	}
	return errands
}

// EndRound follows a Visit to each partition that has records, and forgets those that are gone.
func (s *Sweeper) EndRound() {
	for record, c := range s.chores {
		if c.round != s.round {
			delete(s.chores, record)
		}
	}
	s.round++
}

// IsFor reports whether two errands are for the same record. Those of different ones may have the same step.
func (e *Errand) IsFor(other Errand) bool { return e.chore == other.chore }

// Next returns the errands that follow from an answer.
func (e *Errand) Next(outcome Outcome) []Errand {
	switch c := e.chore; {
	case e.Kind == GiveUp:
		return []Errand{c.errand(Step{Kind: Finish, Slot: c.lock.Slot, Attempt: e.Attempt, Commit: outcome == Committed})}
	case e.Kind == Finish && slices.Contains(c.unfinished, e.Slot):
		c.unfinished = slices.DeleteFunc(c.unfinished, func(slot clustermap.Slot) bool { return slot == e.Slot })
		if len(c.unfinished) == 0 {
			return c.settleCommit(nil)
		}
	}
	return nil
}
