package script_test

// These tests hold each function and instruction to its price. Their durations are those of package workcount, and owe nothing to a clock.

import (
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
	"lanternfall.example/tallow/internal/testing/workcount"
)

type form struct{ name, turn, source string }

func costliestForms(t *testing.T) (forms []form) {
	for _, line := range scriptsIn(t, "costliest.txt") {
		parts := strings.Split(line, "|")
		source := "local N={} for i=1,7000 do N[i]=i+0.1 end "
		for _, text := range []string{"S=('x'):rep(16e6)", "D=('1'):rep(2e6)"} {
			if strings.Contains(line, text[:1]) {
				source += "local " + text + " "
			}
		}
		source += parts[1] + " redis.call('get','start') while true do " + parts[2] + " end"
		for name := range strings.FieldsSeq(parts[0]) {
			if strings.Contains(line, "F") {
				forms = append(forms, form{name, parts[2], "local F=" + name + " " + source})
			} else {
				forms = append(forms, form{name, parts[2], source})
			}
		}
	}
	return forms
}

func TestEveryFunctionAndInstructionHasACostliestForm(t *testing.T) {
	forms := costliestForms(t)
	for _, name := range script.BuiltinNames() {
		if !slices.ContainsFunc(forms, func(f form) bool { return f.name == name }) {
			t.Errorf("%s is not in costliest.txt", name)
		}
	}
	measured, compiled := map[int]bool{}, map[int]bool{}
	for _, f := range forms {
		mustCompile(t, f.source).NoteOpcodes(measured)
	}
	for _, source := range append(scriptsIn(t, "same_as_valkey.txt"), randomScripts(t, "grammar_language.txt", 5, 1, 500)...) {
		if program, _ := script.Compile(source, clustermap.NewestLevel); program != nil {
			program.NoteOpcodes(compiled)
		}
	}
	unmetered := []int{lua.OP_SETGLOBAL, lua.OP_SETTABLE, lua.OP_SETTABLEKS, lua.OP_NEWTABLE, lua.OP_SETLIST, lua.OP_CONCAT, lua.OP_MOD, lua.OP_POW}
	for opcode := range 1 << 6 {
		if isUnmetered := slices.Contains(unmetered, opcode); isUnmetered && (compiled[opcode] || measured[opcode]) {
			t.Errorf("instruction %d should have been rewritten as a call", opcode)
		} else if !isUnmetered && !measured[opcode] && (compiled[opcode] || opcode <= lua.OP_NOP) {
			t.Errorf("instruction %d is not in costliest.txt", opcode)
		}
	}
}

func mustCompile(t *testing.T, source string) *script.Program {
	program, failure := script.Compile(source, clustermap.NewestLevel)
	if failure != "" {
		t.Fatalf("%s\n%s", source, failure)
	}
	return program
}

// A stretch is what a script does between two calls of its host.
type stretch struct {
	steps             int
	isStart, isOnCore bool
}

// A stepper hands control back at each call, with the steps so far and where the next stretch runs.
type stepper func(stretch) bool

func (s stepper) pause(next stretch) {
	if !s(next) {
		panic(s)
	}
}

func (s stepper) Step(count int) { s.pause(stretch{steps: 32 * count, isOnCore: true}) }
func (s stepper) Charge(int64)   { s.Step(0) }
func (s stepper) Detach()        { s.pause(stretch{}) }

func (s stepper) Call(cmd *command.Command) []byte {
	s.pause(stretch{isStart: string(cmd.Key) == "start", isOnCore: true})
	return resp.AppendNull(nil)
}

func (s stepper) Compute(steps int, work func()) {
	s.pause(stretch{isOnCore: steps <= 256})
	work()
	s.Step(0)
}

func measure(t *testing.T, program *script.Program) (perStep, longestTurn time.Duration) {
	next, stop := iter.Pull(func(yield func(stretch) bool) {
		defer func() { _ = recover().(stepper) }()
		refusal := program.Run(stepper(yield), new(script.Request), func(reply []byte) { t.Errorf("it replied %.200q", reply) })
		if refusal != "" && !strings.HasPrefix(string(refusal), "OOM") {
			t.Error(refusal)
		}
		panic(stepper(yield))
	})
	defer stop()
	// Work is paid for just before or after it is done, so the count ends between two ordinary batches.
	const leastSteps, mostSteps, longBatch = 200_000, 30_000_000, 1 << 14
	var total time.Duration
	var steps, shortBatches int
	for now, hasStarted, goesOn := (stretch{}), false, true; goesOn && (steps < leastSteps || shortBatches < 2 && steps < mostSteps); {
		wasOnCore := now.isOnCore
		work := workcount.Of(func() { now, goesOn = next() })
		if wasOnCore {
			longestTurn = max(longestTurn, work)
		}
		if hasStarted {
			total, steps = total+work, steps+now.steps
		}
		if hasStarted = hasStarted || now.isStart; now.steps > longBatch {
			shortBatches = 0
		} else if now.steps > 0 {
			shortBatches++
		}
	}
	return total / time.Duration(max(steps, 1)), longestTurn
}

func TestEveryFunctionPaysForItsWorkAndKeepsItsTurnsShort(t *testing.T) {
	const machine = "github.com/yuin/gopher-lua"
	if workcount.RerunWithModule(t, machine, machine, machine+"/parse", ".") {
		return
	}
	// The count has each call cost 10 ns, so it overstates the virtual machine's work several times.
	const dearestStep, longestTurn = 500 * time.Nanosecond, 2 * time.Millisecond
	for _, f := range slices.CompactFunc(costliestForms(t), func(a, b form) bool { return a.source == b.source }) {
		t.Run(f.name, func(t *testing.T) {
			perStep, turn := measure(t, mustCompile(t, f.source))
			if t.Logf("%s: %v a step, %v a turn:%s", f.name, perStep, turn, f.turn); perStep > dearestStep || turn > longestTurn {
				t.Fail()
			}
		})
	}
}
