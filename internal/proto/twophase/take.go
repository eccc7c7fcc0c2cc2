package twophase

import (
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// MaxTakeBytes is the longest payload of a provisional take. Its lock keeps a copy in memory.
const MaxTakeBytes = 256 << 10

// FinishOfTake returns the verdict on a provisional take. The name must be a request ID.
func FinishOfTake(name []byte, slot clustermap.Slot, delivered bool) Step {
	id, _ := requestid.Parse(name)
	era, _ := id.Era()
	return Step{Kind: Finish, Slot: slot, Pivot: slot, Attempt: name, Era: era, Commit: delivered, date: id.Time}
}

// StepOfTake returns a step that names a provisional take as an attempt.
func StepOfTake(c *command.Call) *Step { return new(FinishOfTake(c.Take, slotOf(c), true)) }

func slotOf(c *command.Call) (slot clustermap.Slot) {
	for key := range c.Keys() {
		return clustermap.SlotOf(key)
	}
	return 0
}

func (v *Visitor) isNewTake(records *Records) bool {
	return v.Take != nil && records.LockOf(&Step{Slot: slotOf(v.Call), Attempt: v.Take}) == nil
}

// Insist returns the errand for a verdict that the node could not log itself. Insistent repeats that until it has been answered.
func (s *Sweeper) Insist(verdict Step) Errand {
	errand := Errand{verdict, new(chore)}
	s.verdicts = append(s.verdicts, errand)
	return errand
}

// Insistent appends the verdicts that have yet to be answered.
func (s *Sweeper) Insistent(errands []Errand) []Errand {
	s.verdicts = without(s.verdicts, 0, func(e Errand) bool { return e.chore.isAnswered })
	return append(errands, s.verdicts...)
}
