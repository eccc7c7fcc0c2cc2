package server

import (
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/resp"
)

// limitStart handles TALLOW BY, by which a gateway keeps a write from starting after its cancel was sent, though not yet read.
func (h *handler) limitStart(op *conn.Call, unixMilli int64, isJudgedNow bool) {
	now := h.server.backend.Time()
	h.roundsStartBy.Store(unixMilli)
	switch left := time.UnixMilli(unixMilli).Sub(time.UnixMilli(now)); {
	case unixMilli == 0, isJudgedNow && left >= 0:
		h.startBy = 0
	case left < 0:
		h.startBy = -1
	default:
		h.startBy = h.conn.Now() + min(left, 24*time.Hour)
	}
	op.Answer(resp.AppendInt(op.Reply.Body, now))
}

func (h *handler) isLate(op *conn.Call) bool {
	return h.isPastStart() && op.Is(pipeline.PlainWrite|pipeline.WriteWithID)
}

func (h *handler) isPastStart() bool { return h.startBy != 0 && h.conn.Now() > h.startBy }
