package records_test

import (
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/coroutine"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/testing/knownbug"
	"lanternfall.example/tallow/internal/testing/storetest"
)

// A holder is a call that takes some memory, and then stays paused.
type holder struct {
	*coroutine.Coroutine
	holds bool
	woken chan struct{}
}

func startHolder(t *testing.T, core *storetest.Core, id records.PartitionID, bytes int64) *holder {
	t.Helper()
	h := &holder{woken: make(chan struct{})}
	h.Coroutine = coroutine.New(func() {
		tx := core.Store.Partition(id).Read()
		defer tx.Abandon()
		defer func() {
			if cause := recover(); cause != (coroutine.Stopped{}) {
				t.Errorf("the call ended with %v", cause)
			}
		}()
		tx.RunOn(h.Coroutine)
		tx.Hold(bytes)
		for h.holds = true; ; {
			tx.Step(1)
		}
	})
	core.Do(func() { h.Run(time.Millisecond, func() { close(h.woken) }) })
	t.Cleanup(func() { core.Do(h.Stop) })
	return h
}

func TestCallsOfAFewMegabytesDoNotWaitForOneThatHoldsMuch(t *testing.T) {
	core := openWithMemory(t, 360<<20)
	startHolder(t, core, 0, 60<<20)
	if startHolder(t, core, 1, 60<<20).holds {
		t.Error("two calls have outgrown the pool")
	}
	var held []*holder
	for id := range records.PartitionID(6) {
		if held = append(held, startHolder(t, core, 2+id, 4<<20)); !held[id].holds {
			t.Fatalf("call %d waits", id)
		}
	}
	last := startHolder(t, core, 8, 5<<20)
	if last.holds {
		t.Fatal("a call took more of the pool than it left")
	}
	core.Do(held[0].Stop)
	select {
	case <-last.woken:
	case <-time.After(time.Minute):
		t.Error("a call goes on waiting although the pool has room")
	}
}

func TestShortJobDoesNotWaitForTheEndOfLongOnes(t *testing.T) {
	core := openWithMemory(t, 8<<20)
	began := make(chan struct{}, 3)
	for id := range records.PartitionID(cap(began)) {
		core.Do(func() {
			core.Store.Partition(id).StartJob(func(j *records.Job) {
				for began <- struct{}{}; t.Context().Err() == nil; {
					j.Step(1 << 10)
				}
			})
		})
		select {
		case <-began:
		case <-time.After(time.Minute):
			t.Fatalf("job %d has not begun", id)
		}
	}
}

func TestOpenBugVeryLargeCallWaitsForALongOneThatHoldsAsMuch(t *testing.T) {
	core := openWithMemory(t, 360<<20)
	startHolder(t, core, 0, 30<<20)
	var symptom error
	if !startHolder(t, core, 1, 30<<20).holds {
		symptom = errors.New("it waits for another partition's call to end")
	}
	knownbug.Expect(t, "U6", symptom)
}
