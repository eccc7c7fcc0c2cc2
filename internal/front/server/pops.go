package server

import (
	"bytes"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// namePop makes a routed call that is revocable provisional, if its connection or its gateway will give a verdict. The ID may be nil.
func (h *handler) namePop(op *conn.Call, id []byte) {
	switch backend := h.server.backend; {
	case requestid.IsProvisional(id):
		op.PopName, op.PopOwner = bytes.Clone(id), op.NewPopOwner(requestid.AcceptsEarlyReplies(id))
	case op.Provisional:
		op.PopName = h.server.popNames.Append(nil, requestid.Dating{Time: backend.Time()})
		name, slot := op.PopName, op.Slot
		op.PopOwner = &call.PopOwner{Withdraw: backend.Conclude}
		op.Verdict = func(delivered bool) {
			if op.PopName != nil && (op.PopOwner.HasLocked || !delivered) {
				backend.Conclude(twophase.FinishOfPop(name, slot, delivered), nil)
			}
		}
	}
}

// accept lets the reply of an earlier command, a provisional pop, be released.
func (h *handler) accept(op *conn.Call, tag int64) {
	h.conn.Accept(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}
