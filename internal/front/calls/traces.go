package calls

import (
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file begins and ends the traces of sampled calls.

// beginTrace passes over the commands that wait by their clients' choice, and the parts of commands.
func (op *Call) beginTrace() {
	ln, w := op.line, op.worker
	if op.Trace != nil || op.spec == nil || op.spec == tallowSpec || op.spec.Is(command.Blocks) {
		return
	}
	now := w.host.Clock()
	op.Trace = w.sampler.Start(op.spec.Name, now)
	op.Trace.Spent = stages.Times{stages.Socket: ln.place.SocketWait(), stages.Connection: now - ln.receivedAt}
}

// traceAnswer is told when a call has its reply.
func (op *Call) traceAnswer() {
	if trace := op.Trace; trace != nil {
		trace.Enter(stages.Reply)
		trace.Refused = op.refusal() != command.NotRefused
	}
}

// endTraces takes those of the calls that have been released, once their replies have been written.
func (w *Worker) endTraces() {
	for _, trace := range w.ended {
		w.counters.Stages.Add(trace)
	}
	w.ended = w.ended[:0]
}
