package backup

import (
	"bytes"
	"slices"
	"testing"

	"lanternfall.example/tallow/internal/exec/transfer"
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
		payload := command.NamePop(pop.AppendPayload(nil), []byte(names.Next()), nil)
		var take command.Call
		if err := take.Decode(payload); err != nil {
			t.Fatal(err)
		}
		step := twophase.StepOfPop(&take)
		records = records.WithLock(twophase.NewLock(payload, &take, step, twophase.Terms{}))
		for _, step.Commit = range verdicts[i] {
			later = append(later, call.Entry{Position: clustermap.Position{Seq: clustermap.Seq(len(later) + 1)}, Payload: step.AppendPayload(nil, nil)})
		}
	}
	takes := popsAt(clustermap.Position{}, records)
	if err := takes.read(func(yield func([]call.Entry, error) bool) { yield(later, nil) }); err != nil {
		t.Fatal(err)
	}
	for i, lock := range records.Locks() {
		if runs := takes.conclude().Confirms(lock); runs != (len(verdicts[i]) == 0 || verdicts[i][0]) {
			t.Errorf("after the verdicts %v, the take runs: %v", verdicts[i], runs)
		}
	}
}

// Three pops of one list are open at the cut.
func TestStackAtACutRunsAsFarAsItCanHaveBeenDelivered(t *testing.T) {
	type verdict struct {
		take int
		runs bool
	}
	const partition = 3
	var records *twophase.Records
	for i := range 3 {
		pop, _ := command.Parse([][]byte{[]byte("LPOP"), []byte("q")})
		payload := command.NamePop(pop.AppendPayload(nil), []byte(requestid.NewGenerator().Next()), nil)
		var take command.Call
		if err := take.Decode(payload); err != nil {
			t.Fatal(err)
		}
		records = records.WithLock(twophase.NewLock(payload, &take, twophase.StepOfPop(&take), twophase.Terms{Version: uint64(i + 1)}))
	}
	locks := records.Locks()
	naming := func(p clustermap.PartitionID, lock *twophase.Lock) *deliveredPops {
		return &deliveredPops{[]string{transfer.NameOfPop(p, lock)}}
	}
	for name, c := range map[string]struct {
		delivered *deliveredPops
		verdicts  []verdict
		run       int
	}{
		"the cut has no note":            {nil, nil, 3},
		"the primary could not tell":     {naming(partition, nil), nil, 3},
		"no reply had left":              {new(deliveredPops), nil, 0},
		"another partition's had left":   {naming(partition+1, locks[0]), nil, 0},
		"one reply had left":             {naming(partition, locks[0]), nil, 1},
		"it was withdrawn":               {naming(partition, locks[0]), []verdict{{0, false}}, 0},
		"one was delivered later":        {new(deliveredPops), []verdict{{0, true}}, 1},
		"only the second has a verdict":  {new(deliveredPops), []verdict{{1, true}}, 2},
		"the second was started again":   {nil, []verdict{{0, false}, {1, true}}, 0},
		"the second takes the third off": {nil, []verdict{{1, false}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var later []call.Entry
			for i, v := range c.verdicts {
				step := twophase.FinishOfPop(locks[v.take].Attempt, locks[v.take].Slot, v.runs)
				later = append(later, call.Entry{Position: clustermap.Position{Seq: clustermap.Seq(i + 1)}, Payload: step.AppendPayload(nil, nil)})
			}
			takes := popsAt(clustermap.Position{}, records)
			if err := takes.read(func(yield func([]call.Entry, error) bool) { yield(later, nil) }); err != nil {
				t.Fatal(err)
			}
			takes.leaveOutUndelivered(partition, c.delivered)
			concluded := takes.conclude()
			if run := slices.DeleteFunc(slices.Clone(locks), func(lock *twophase.Lock) bool { return !concluded.Confirms(lock) }); !slices.Equal(run, locks[:c.run]) {
				t.Errorf("%d takes run, want the first %d", len(run), c.run)
			}
		})
	}
}
