package twophase

import (
	"bytes"

	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// MaxPopBytes is the longest payload of a provisional pop. Its lock keeps a copy in memory, and as many bytes of undeclared keys.
const MaxPopBytes = 256 << 10

// FinishOfPop returns the verdict on a provisional pop. The name must be a request ID.
func FinishOfPop(name []byte, slot clustermap.Slot, delivered bool) Step {
	id, _ := requestid.Parse(name)
	era, _ := id.Era()
	return Step{Kind: Finish, Slot: slot, Pivot: slot, Attempt: name, Era: era, Commit: delivered, date: id.Time}
}

// InquiryOfPop returns a withdrawal that is answered with Ended if the pop has run without its owner (P6).
func InquiryOfPop(lock *Lock) Step {
	withdrawal := FinishOfPop(lock.Attempt, lock.Slot, false)
	withdrawal.Age = lock.Time() * 1000
	return withdrawal
}

// StepOfPop returns a step that names a provisional pop as an attempt.
func StepOfPop(c *command.Call) *Step { return new(FinishOfPop(c.PopName, slotOf(c), true)) }

func slotOf(c *command.Call) (slot clustermap.Slot) {
	for key := range c.Keys() {
		return clustermap.SlotOf(key)
	}
	return 0
}

func (v *Visitor) isNewPop(records *Records) bool {
	return v.PopName != nil && records.LockOf(&Step{Slot: slotOf(v.Call), Attempt: v.PopName}) == nil
}

func (l *Lock) appendPop(dst []byte) []byte {
	if dst = wire.AppendUint(dst, uint64(l.Work)); l.Settings.Level < clustermap.Level7 {
		return dst
	}
	dst = wire.AppendUint(dst, uint64(len(l.Undeclared)))
	for _, name := range l.Undeclared {
		dst = wire.AppendBytes(dst, name)
	}
	return dst
}

// readPop returns the lock with what appendPop has written.
func (l *Lock) readPop(in *wire.Reader) *Lock {
	if l.Work = int64(in.Uint()); l.Settings.Level < clustermap.Level7 {
		return l
	}
	var names [][]byte
	for left := in.Count(); left > 0 && in.Err() == nil; left-- {
		names = append(names, bytes.Clone(in.Bytes()))
	}
	return l.WithUndeclared(names)
}

// Insist returns the errand for a verdict that the node could not log itself. Insistent repeats that until it has been answered.
// The first answer goes to answered.
func (s *Sweeper) Insist(verdict Step, answered func(Outcome)) Errand {
	errand := Errand{verdict, &chore{answered: answered}}
	s.verdicts = append(s.verdicts, errand)
	return errand
}

// Insistent appends the verdicts that have yet to be answered.
func (s *Sweeper) Insistent(errands []Errand) []Errand {
	s.verdicts = without(s.verdicts, 0, func(e Errand) bool { return e.chore.isAnswered })
	return append(errands, s.verdicts...)
}
