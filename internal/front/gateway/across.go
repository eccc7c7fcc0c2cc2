package gateway

import (
	"lanternfall.example/tallow/internal/client/coordinator"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// An across is a connection's block or command that runs atomically across slots, while it does.
// It starts when the earlier commands have returned, and the later ones wait for it.
type across struct {
	op          *conn.Call
	transaction *driver.Transaction
}

func (*handler) RunsAcrossSlots(spec *command.Spec) bool {
	return coordinator.Supports(spec) || spec.Is(command.RunsScript)
}

func (h *handler) CheckQueued(_ *conn.Call, parsed *command.Command) error {
	if parsed.SpansSlots() && !h.RunsAcrossSlots(parsed.Spec) {
		return command.ErrCrossSlot
	}
	return nil
}

func (h *handler) RunAcrossSlots(op *conn.Call, parsed *command.Command) {
	switch h.useProtocol(); {
	case parsed.Spec.Is(command.Blocks):
		h.runBlocking(op, parsed)
	case splits(parsed):
		h.runSplit(op, parsed)
	default:
		h.runAtomically(op, parsed.AppendPayload(nil), parsed.Key)
	}
}

// runAtomically starts the command or block in a payload, which it keeps.
func (h *handler) runAtomically(op *conn.Call, payload, firstKey []byte) {
	call := new(command.Call)
	if err := call.Decode(payload); err != nil {
		op.Refuse("ERR " + err.Error())
		return
	}
	op.Slot = clustermap.SlotOf(firstKey)
	if h.shed(op, op.Slot, call.Writes) || !op.Span(call.Writes) {
		return
	}
	op.HoldBackLaterCommands()
	op.Start(2*len(payload), call.Writes) // its steps hold a copy
	op.Then = func(*conn.Call) {
		h.across = across{}
		if op.Err() == nil {
			op.AnswerRendered(op.Reply.Body)
		} else {
			op.Answer(op.Reply.Body)
		}
	}
	h.across = across{op, h.stream.InTurn(op.Turn).ForPop(h.popOf(op)).ForwardAcross(h.conn.Waiting(), h.relay(op), call, h.shard.interpret)}
}
