package calls

import (
	"bytes"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// count adds a command that has its final answer to the statistics, once.
func (op *Call) count() {
	w, spec := op.worker, op.spec
	message, failed := op.errorMessage()
	if op.spec = nil; failed {
		w.counters.NoteError(message)
	}
	switch {
	case spec == nil:
	case failed && (op.has(invalid) || op.shared != nil || op.wasTurnedAway()):
		w.counters.NoteRejection(spec)
	case spec.Is(command.Blocks) || spec == tallowSpec: // it waits by its client's choice
		w.counters.NoteRun(spec, failed, op.Ran, 0)
	default:
		w.counters.NoteRun(spec, failed, op.Ran, w.now-op.SentAt())
	}
}

// countShed counts a command that is refused without a call.
func (w *Worker) countShed(spec *command.Spec) {
	w.counters.NoteError(overloadedReply[1:])
	if spec != nil {
		w.counters.NoteRejection(spec)
	}
}

func (op *Call) wasTurnedAway() bool {
	refusal := op.refusal()
	return refusal != command.NotRefused && refusal != command.InDoubt
}

// errorMessage returns what the call's reply begins with, if that is an error.
func (op *Call) errorMessage() (message []byte, isError bool) {
	switch {
	case op.shared != nil:
		return bytes.CutPrefix(op.shared, []byte("-"))
	case op.rendered:
		return bytes.CutPrefix(op.Reply.Body, []byte("-"))
	case resp.IsError(op.Reply.Body):
		item, _ := resp.CutNeutral(op.Reply.Body, resp.RESP2)
		return item.Bytes, true
	}
	return nil, false
}

var tallowSpec = command.Lookup([]byte("tallow"))
