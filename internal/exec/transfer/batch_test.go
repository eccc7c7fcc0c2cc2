package transfer

import "testing"

func TestLaterRoundTakesOverUnlessThePartitionIsFilled(t *testing.T) {
	emptied := Place{Attempt: 7, Number: 1}
	early := emptied.NextRound(1<<64 - 1)
	late := early.Next().NextRound(0)
	next := emptied
	for i, step := range []struct {
		batch Place
		taken bool
	}{
		{early.Next(), false}, {early, true}, {early, false}, {early.Next(), true}, {Place{Attempt: 7}, false},
		{late.Last(), false}, {late, true}, {early.Next().Next(), false}, {early.Last(), false},
		{late.Last(), true}, {late.NextRound(0), false},
	} {
		if taken := step.batch.IsDue(next); taken != step.taken {
			t.Fatalf("batch %d: taken is %v", i, taken)
		} else if taken {
			next = step.batch.Next()
		}
	}
	if next.Number != Filled {
		t.Errorf("the partition awaits %x", next.Number)
	}
}
