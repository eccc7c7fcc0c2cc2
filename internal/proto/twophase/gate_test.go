package twophase

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/proto/command"
)

func TestCallsOnAllKeysWaitForTheLocksThatTheyFind(t *testing.T) {
	decode := func(line string) ([]byte, *command.Call) {
		cmd, _ := command.Parse(bytes.Fields([]byte(line)))
		payload, c := cmd.AppendPayload(nil), new(command.Call)
		if err := c.Decode(payload); err != nil {
			t.Fatal(err)
		}
		return payload, c
	}
	lockOf := func(attempt string) *Lock {
		payload, share := decode("SET " + attempt + " 1")
		return NewLock(payload, share, &Step{Attempt: share.Commands[0].Key}, Terms{OwnTime: 100})
	}
	found := lockOf("found")
	records := new(Records).WithLock(found)
	later := records.WithLock(lockOf("later"))
	var gate Gate
	expect := func(records *Records, v *Visitor, want Verdict) {
		t.Helper()
		if got := gate.Judge(records, v); got != want {
			t.Errorf("%s at %d: the verdict is %d, want %d", v.Call.Commands[0].Args, v.Now, got, want)
		}
	}
	visitor := func(line string, step *Step, now int64) *Visitor {
		_, c := decode(line)
		return &Visitor{Call: c, Step: step, Logged: c.Writes, Arrived: now, Now: now}
	}
	for _, now := range []int64{99, 101, 60_000} { // a new primary's clock may be behind the lock's time
		scan := visitor("KEYS *", nil, now)
		expect(records, scan, Hold)
		expect(later.WithoutLock(found).WithLock(lockOf("found")), scan, Hold)
		expect(later.WithoutLock(found), scan, Pass)
	}
	prepare := visitor("SET other 1", &Step{Kind: Prepare, Wait: true}, 0)
	expect(records, prepare, Pass)
	expect(records, visitor("FLUSHALL", nil, 60_000), Hold)
	expect(records, prepare, Refuse)
}

func TestSweepTurnsAwayTheWaitersOfItsCoordinator(t *testing.T) {
	var gate Gate
	paused, other := nameFromThisProcess, nameFromAnother
	visitor := func(kind Kind, name func() string, at int64) *Visitor {
		return &Visitor{Call: &command.Call{}, Step: &Step{Kind: kind, Attempt: []byte(name()), Wait: true, Swept: kind == Finish}, Arrived: at, Now: at}
	}
	gate.NoteLogged(1, visitor(Finish, paused, 500))
	for v, want := range map[*Visitor]Verdict{visitor(Prepare, paused, 1): Refuse, visitor(Prepare, other, 1): Pass, visitor(Prepare, paused, 501): Pass} {
		if got := gate.Judge(nil, v); got != want {
			t.Errorf("%s, which arrived at %d, has the verdict %d", v.Step.Attempt, v.Arrived, got)
		}
	}
}

// It would meet that lock again, and stop the log ahead of the verdict that frees it, for ever.
func TestPopThatHasMetALockOnAnUndeclaredKeyWaitsForIt(t *testing.T) {
	pop := func(name, line string) (payload []byte, c *command.Call) {
		cmd, _ := command.Parse(bytes.Fields([]byte(line)))
		payload, c = command.NamePop(cmd.AppendPayload(nil), []byte(name), nil), new(command.Call)
		if err := c.Decode(payload); err != nil {
			t.Fatal(err)
		}
		return payload, c
	}
	payload, holder := pop("1-holder", "LPOP {q}done")
	records := new(Records).WithLock(NewLock(payload, holder, StepOfPop(holder), Terms{}))
	_, script := pop("1-script", "EVAL return 1 {q}jobs")
	v := &Visitor{Call: script, PopName: script.PopName, StackLimit: MostStacked, Logged: true, Met: []byte("{q}done")}
	if locked, free := new(Gate).Judge(records, v), new(Gate).Judge(nil, v); locked != Hold || free != Pass {
		t.Errorf("the verdict is %d while the key is locked, and then %d", locked, free)
	}
}
