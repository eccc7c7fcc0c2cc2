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
	payload, share := decode("SET wallet 1")
	records := new(Records).WithLock(NewLock(payload, share, &Step{}, Terms{OwnTime: 100}))
	var gate Gate
	for _, c := range []struct {
		line         string
		step         *Step
		arrived, now int64
		want         Verdict
	}{
		{"KEYS *", nil, 101, 101, Hold},
		{"KEYS *", nil, 99, 101, Pass},
		{"KEYS *", nil, 101, 100 + stuckMilliseconds, Pass},
		{"SET other 1", &Step{Kind: Prepare, Wait: true}, 0, 0, Pass},
		{"FLUSHALL", nil, 99, 100 + stuckMilliseconds, Hold},
		{"SET other 1", &Step{Kind: Prepare, Wait: true}, 0, 0, Refuse},
	} {
		_, visiting := decode(c.line)
		if got := gate.Judge(records, &Visitor{Call: visiting, Step: c.step, Logged: visiting.Writes, Arrived: c.arrived, Now: c.now}); got != c.want {
			t.Errorf("%+v: the verdict is %d", c, got)
		}
	}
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
