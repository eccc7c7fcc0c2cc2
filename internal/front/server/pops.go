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
		op.PopName, op.PopOwner = bytes.Clone(id), op.NewPopOwner()
	case op.Provisional:
		name, slot := h.server.popNames.Append(nil, requestid.Dating{Time: backend.Time()}), op.Slot
		op.PopName, op.PopOwner = name, &call.PopOwner{Withdraw: backend.Conclude}
		op.HasLocked = &op.PopOwner.HasLocked
		op.Verdict = func(delivered bool) { backend.Conclude(twophase.FinishOfPop(name, slot, delivered), nil) }
	}
}

// accept lets the reply of an earlier command, a provisional pop, be released.
func (h *handler) accept(op *conn.Call, tag int64) {
	h.conn.Accept(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}
