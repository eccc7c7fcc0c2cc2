package twophase

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A gateway has several generators.
func nameFromThisProcess() string { return requestid.NewGenerator().Next() }
func nameFromAnother() string     { return "1-~0~elsewhere" }

func TestSweepWaitsLongerForACoordinatorThatGoesOn(t *testing.T) {
	for _, c := range []struct{ diesAt, want time.Duration }{
		{0, lockPatience}, {time.Second, time.Second + lockPatience}, {time.Minute, mostPatience},
	} {
		var sweeper Sweeper
		own, other := nameFromThisProcess, nameFromAnother
		lockOf := func(name func() string) *Lock {
			attempt := []byte(name())
			return NewLock(attempt, &command.Call{}, &Step{Attempt: attempt}, Terms{})
		}
		old, now := lockOf(own), time.Duration(0)
		for ; ; now += SweepInterval {
			records := new(Records).WithLock(old).WithLock(lockOf(other))
			if now <= c.diesAt {
				records = records.WithLock(lockOf(own))
			}
			sweeper.Visit(nil, new(Records).WithLock(lockOf(own)), func() bool { return false }, now) // on a backup that lags
			errands := sweeper.Visit(nil, records, func() bool { return true }, now)
			if sweeper.EndRound(); len(errands) > 0 {
				if len(errands) > 1 || errands[0].Kind != GiveUp || !slices.Equal(errands[0].Attempt, old.Attempt) {
					t.Errorf("the errands are %+v", errands)
				}
				break
			}
		}
		if now != c.want {
			t.Errorf("a coordinator that dies at %v has its first lock swept at %v, want %v", c.diesAt, now, c.want)
		}
	}
}

func TestVerdictIsRepeatedUntilItsFirstAnswerHasBeenPassedOn(t *testing.T) {
	var sweeper Sweeper
	var answers []Outcome
	errand := sweeper.Insist(FinishOfPop([]byte(nameFromThisProcess()), 0, false), func(answer Outcome) { answers = append(answers, answer) })
	repeats := sweeper.Insistent(nil)
	errand.Next(&Answer{Outcome: Ended})
	repeats[0].Next(&Answer{Outcome: Done})
	if left := sweeper.Insistent(nil); !slices.Equal(answers, []Outcome{Ended}) || len(left) > 0 {
		t.Errorf("its owner was told %v, and %d are still repeated", answers, len(left))
	}
}
