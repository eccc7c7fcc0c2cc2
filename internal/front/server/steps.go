package server

import (
	"sync"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

var stepCheckers = sync.Pool{New: func() any { return new(twophase.Checker) }}

// runStep submits a step of a block across slots. Its payload goes into the log as it is, so it is checked here.
func (h *handler) runStep(op *conn.Call, parsed *command.Command) {
	payload, slot := parsed.Args[2], clustermap.SlotOf(parsed.Key)
	checker := stepCheckers.Get().(*twophase.Checker)
	kind, err := checker.Check(payload, slot)
	if err == nil {
		share, step := checker.Checked()
		payload, err = h.conn.AuthorizeStep(payload, share, step, h.server.currentMap().Level)
		if err == nil && kind == twophase.Peek {
			payload, err = twophase.ReadOfPeek(share)
		}
	}
	stepCheckers.Put(checker)
	switch count := h.server.partitionCount(); {
	case err != nil:
		op.Refuse(err.Error())
	case kind.Settles() && count > 0: // shedding it would keep keys locked
		op.Slot, op.Partition = slot, slot.Partition(count)
		op.Submit(payload, true)
	case !h.routeToKey(op, parsed.Key):
	case kind == twophase.Peek:
		op.Then = answerPeek
		op.Submit(payload, false)
	default:
		op.Submit(payload, true)
	}
}

func answerPeek(op *conn.Call) {
	span := op.Reply.Span
	op.Answer(twophase.AnswerPeek(op.Reply.Body, !op.DropRest(), span))
}
