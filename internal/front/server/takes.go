package server

import (
	"bytes"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// nameTake makes a routed call that is revocable provisional, if its connection or its gateway will give a verdict. The ID may be nil.
func (h *handler) nameTake(op *conn.Call, id []byte) {
	switch backend := h.server.backend; {
	case requestid.IsProvisional(id):
		op.Take = bytes.Clone(id)
	case op.Provisional:
		op.Take = h.server.takeNames.Append(nil, requestid.Dating{Time: backend.Time()})
		op.Verdict = func(delivered bool) {
			if op.Take != nil {
				backend.Conclude(twophase.FinishOfTake(op.Take, op.Slot, delivered))
			}
		}
	}
}
