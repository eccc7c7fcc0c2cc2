package server

import (
	"bytes"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// nameTake makes a routed call that is revocable provisional, if its connection or its gateway will give a verdict. The ID may be nil.
func (h *handler) nameTake(op *conn.Call, id []byte) {
	switch backend := h.server.backend; {
	case requestid.IsProvisional(id):
		op.Take, op.Taker = bytes.Clone(id), op.NewTaker(requestid.AcceptsEarlyReplies(id))
	case op.Provisional:
		op.Take = h.server.takeNames.Append(nil, requestid.Dating{Time: backend.Time()})
		name, slot := op.Take, op.Slot
		op.Taker = &call.Taker{Withdraw: func() { backend.Conclude(twophase.FinishOfTake(name, slot, false)) }}
		op.Verdict = func(delivered bool) {
			if op.Take != nil {
				backend.Conclude(twophase.FinishOfTake(name, slot, delivered))
			}
		}
	}
}

// accept lets the reply of an earlier command, a provisional take, be released.
func (h *handler) accept(op *conn.Call, tag int64) {
	h.conn.Accept(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}
