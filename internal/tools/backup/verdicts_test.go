package backup

import (
	"bytes"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

func TestFirstVerdictPastTheCutDecidesATake(t *testing.T) {
	verdicts, names := [][]bool{{}, {true}, {false}, {false, true}, {true, false}}, requestid.NewGenerator()
	var records *twophase.Records
	var later []call.Entry
	for i := range verdicts {
		pop, _ := command.Parse([][]byte{[]byte("LPOP"), bytes.Repeat([]byte("q"), i+1)})
		payload := command.NameTake(pop.AppendPayload(nil), []byte(names.Next()))
		var take command.Call
		if err := take.Decode(payload); err != nil {
			t.Fatal(err)
		}
		step := twophase.StepOfTake(&take)
		records = records.WithLock(twophase.NewLock(payload, &take, step, twophase.Terms{}))
		for _, step.Commit = range verdicts[i] {
			later = append(later, call.Entry{Position: clustermap.Position{Seq: clustermap.Seq(len(later) + 1)}, Payload: step.AppendPayload(nil, nil)})
		}
	}
	takes := takesAt(clustermap.Position{}, records)
	if err := takes.read(func(yield func([]call.Entry, error) bool) { yield(later, nil) }); err != nil {
		t.Fatal(err)
	}
	for i, lock := range records.Locks() {
		if runs := takes.conclude().Confirms(lock); runs != (len(verdicts[i]) == 0 || verdicts[i][0]) {
			t.Errorf("after the verdicts %v, the take runs: %v", verdicts[i], runs)
		}
	}
}
