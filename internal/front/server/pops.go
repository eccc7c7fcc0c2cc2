package server

import (
	"bytes"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// namePop makes a routed call provisional in case it pops, if its connection or its gateway will give a verdict. The ID may be nil.
func (h *handler) namePop(op *conn.Call, kind command.PopKind, id []byte) {
	var name []byte
	switch backend := h.server.backend; {
	case kind == command.NoPop:
	case requestid.IsProvisional(id):
		name, op.PopOwner = bytes.Clone(id), op.NewPopOwner()
	case op.NeedsVerdict:
		own, slot := h.server.popNames.Append(nil, requestid.Dating{Time: backend.Time()}), op.Slot
		name, op.PopOwner = own, &call.PopOwner{Withdraw: backend.Conclude, IsEarly: op.WatchTurn()}
		op.HasLocked = &op.PopOwner.HasLocked
		op.Verdict = func(delivered bool) {
			if delivered || op.PopName != nil { // by a confirmation the call may have been reused
				backend.Conclude(twophase.FinishOfPop(own, slot, delivered), nil)
			}
		}
	}
	if kind == command.MayPop {
		op.TrialName = name
	} else {
		op.PopName = name
	}
}

// deferPop has an earlier command, a provisional pop, withdrawn and run again.
func (h *handler) deferPop(op *conn.Call, tag int64) {
	h.conn.Defer(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}

// accept lets the reply of an earlier command, a provisional pop, be released.
func (h *handler) accept(op *conn.Call, tag int64) {
	h.conn.Accept(tag)
	op.Answer(resp.AppendOK(op.Reply.Body))
}
