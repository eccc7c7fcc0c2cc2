package gateway

import (
	"bytes"
	"fmt"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/script"
)

// A script whose keys span slots runs at the gateway, and holds locks meanwhile. It must not outlast the nodes' patience with those.
// Each of these steps is 32 of the script's own.
const maxScriptSteps, maxScriptBytes = 200_000, 32 << 20

var errScriptTooCostly = command.Error(fmt.Sprintf(
	"%s about 6 million steps and %d bytes at most, so nothing was changed; give its keys one {hash tag}",
	command.ErrScriptTooCostly, maxScriptBytes))

// A scriptRun implements script.Host. It is also the panic that ends it at a limit.
type scriptRun struct {
	call    func(*command.Command) []byte
	budget  *budget.Budget
	steps   int
	bytes   int64
	refusal command.Error
}

// interpret is a coordinator.Interpreter. The library has put the text in place of any digest that it knows.
func (g *gateway) interpret(cmd *command.Command, seed uint64, call func(*command.Command) []byte) (reply []byte, err error) {
	if cmd.Spec.Is(command.NamesScript) {
		return nil, command.ErrNoScript
	}
	source := g.scripts.Cache.ByText(cmd.Args[1])
	if source == nil {
		source = script.NewSource(cmd.Args[1])
	}
	program, failure := g.scripts.Cache.Compile(source, clustermap.NewestLevel)
	if failure != "" {
		return resp.AppendError(nil, failure.Error()), nil
	}
	run := &scriptRun{call: call, budget: g.server.Budget()}
	defer func() {
		run.budget.Add(-run.bytes)
		if cause := recover(); cause != nil && cause != run {
			panic(cause)
		}
		if run.refusal != "" {
			err = run.refusal
		}
	}()
	request := script.Request{Seed: seed, ReadOnly: !cmd.Spec.Is(command.Write), Logs: true}
	request.Keys, request.Args = cmd.ScriptInput()
	request.Restrictions, request.OnDenial = cmd.Restrictions(), g.users.directory.Log.AddFromScript
	run.refusal = program.Run(run, &request, func(whole []byte) { reply = bytes.Clone(whole) })
	return reply, nil
}

// Call charges for the command and its reply, which the coordinator keeps.
func (r *scriptRun) Call(cmd *command.Command) []byte {
	r.Charge(int64(sizeOf(cmd.Args)))
	reply := r.call(cmd)
	r.Charge(int64(len(reply)))
	return reply
}

func (r *scriptRun) Step(count int) {
	r.steps += count
	r.require(r.steps <= maxScriptSteps, errScriptTooCostly)
}

func (r *scriptRun) Charge(bytes int64) {
	r.require(r.bytes+bytes <= maxScriptBytes, errScriptTooCostly)
	r.require(r.bytes+bytes <= budget.ChargeUnit || r.budget.Free() >= bytes, command.ErrNoMemoryForRequest)
	r.bytes += bytes
	r.budget.Add(bytes)
}

func (r *scriptRun) Compute(steps int, work func()) {
	r.Step(steps)
	work()
}

// Detach has nothing to do, since the script has a goroutine of its own.
func (r *scriptRun) Detach() {}

func (r *scriptRun) require(condition bool, refusal command.Error) {
	if !condition {
		r.refusal = refusal
		panic(r)
	}
}
