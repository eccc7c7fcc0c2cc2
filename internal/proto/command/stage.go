package command

import "errors"

// A Stage orders the writes of one pipeline. A call that hands work to others waits for the earlier
// calls of lower stages. It does not wait for its own, or a thousand pushes to different keys would take a thousand commits.
type Stage uint8

// A block that hands over work and also writes data is a stage below the bare command, which therefore waits for it.
const (
	// NoStage is that of a call which changes nothing.
	NoStage Stage = iota
	// DataStage has the writes that are in no other.
	DataStage
	addsWithDataStage
	// addsStage has what is marked MayEnqueue, and score updates, which such a call does not wait for.
	addsStage
	pushesWithDataStage
	// LastStage has what is marked Enqueues. Nothing waits for it.
	LastStage
)

// Staging follows the commands of one call, to find its Stage.
type Staging struct{ data, scores, adds, pushes bool }

// Add notes the call's next command.
func (s *Staging) Add(c *Command) {
	if c.HasEffect() {
		s.AddWrite(c.Spec.Flags)
	}
}

// AddWrite is Add for a command that changes data or publishes, by its flags alone.
func (s *Staging) AddWrite(flags Flags) {
	switch {
	case flags&Enqueues != 0:
		s.pushes = true
	case flags&MayEnqueue != 0:
		s.adds = true
	case flags&RunsScript != 0:
		s.data, s.adds = true, true
	case flags&AddsScores != 0:
		s.scores = true
	default:
		s.data = true
	}
}

// Stage returns the call's stage.
func (s Staging) Stage() Stage {
	switch {
	case s.pushes && s == Staging{pushes: true}:
		return LastStage
	case s.pushes:
		return pushesWithDataStage
	case s.adds && s.data:
		return addsWithDataStage
	case s.data:
		return DataStage
	case s.adds || s.scores:
		return addsStage
	}
	return NoStage
}

// Awaits returns the highest stage that the call waits for, which is NoStage unless it hands over work.
func (s Staging) Awaits() Stage {
	if s.pushes || s.adds {
		return s.Stage() - 1
	}
	return NoStage
}

// HasData reports whether the call writes more than the work that it hands over.
func (s Staging) HasData() bool { return s.data }

// Staging returns that of the command by itself.
func (c *Command) Staging() (s Staging) {
	s.Add(c)
	return s
}

// IsTooLong reports whether Parse has refused a command for its length, or that of an argument.
func IsTooLong(err error) bool {
	return errors.Is(err, errKeyTooLong) || errors.Is(err, errMemberTooLong) || errors.Is(err, ErrValueTooLong) ||
		errors.Is(err, ErrScriptTooLong) || errors.Is(err, errCallTooLarge)
}
