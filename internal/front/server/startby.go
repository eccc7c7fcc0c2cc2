package server

import (
	"errors"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file keeps a plain write from starting late, once its client has left. Its time is asked twice: as a gateway's
// write is read, when it is refused, and as any write is about to enter the log, when it waits for a [call.Lease].

// A startLimit is when a connection's writes may start.
type startLimit struct {
	// readBy is when those that are read come too late, and startBy when they need the lease. Zero is never.
	readBy, startBy time.Duration
	// lease is nil until a stock client's first plain write, or a gateway's first TALLOW LEASE.
	lease *call.Lease
}

// limitStart handles TALLOW BY, by which a gateway keeps a write from starting after its cancel was sent, though not yet read.
func (h *handler) limitStart(op *conn.Call, unixMilli int64, isJudgedNow bool) {
	now, limit := h.server.backend.Time(), &h.start
	h.roundsStartBy.Store(unixMilli)
	if limit.readBy, limit.startBy = 0, 0; unixMilli != 0 {
		limit.startBy = h.localTime(unixMilli, now)
	}
	switch {
	case unixMilli != 0 && unixMilli < now:
		limit.readBy = -1
	case !isJudgedNow:
		limit.readBy = limit.startBy
	}
	op.Answer(resp.AppendInt(op.Reply.Body, now))
}

// localTime turns a time of the cluster's into one of the connection's, which is never zero.
func (h *handler) localTime(unixMilli, now int64) time.Duration {
	const day = 24 * time.Hour
	return max(h.conn.Now()+min(max(time.UnixMilli(unixMilli).Sub(time.UnixMilli(now)), -day), day), 1)
}

func (h *handler) isLate(op *conn.Call) bool {
	return h.isPastStart() && op.Is(pipeline.PlainWrite|pipeline.WriteWithID)
}

func (h *handler) isPastStart() bool { return h.start.readBy != 0 && h.conn.Now() > h.start.readBy }

// takeLease answers "TALLOW LEASE asOf until".
func (h *handler) takeLease(op *conn.Call, args [][]byte) {
	asOf, asOfErr := strconv.ParseUint(string(args[0]), 10, 63)
	until, untilErr := strconv.ParseUint(string(args[1]), 10, 63)
	switch now := h.server.backend.Time(); {
	case errors.Join(asOfErr, untilErr) != nil:
		op.Refuse(command.ErrNotInteger.Error())
	case !h.conn.Tagged():
		op.Refuse("ERR TALLOW LEASE must follow TALLOW TAGGED")
	case h.server.currentMap().Level < clustermap.Level7:
		op.Refuse("ERR leases need feature level 7")
	default:
		if h.start.lease == nil {
			h.start.lease = &call.Lease{Clock: h.conn.Clock()}
		}
		h.renewLease(h.localTime(int64(asOf), now), h.localTime(int64(until), now))
		op.Answer(resp.AppendInt(op.Reply.Body, now))
	}
}

func (h *handler) renewLease(asOf, until time.Duration) {
	if lease := h.start.lease; lease.Renew(asOf, until) {
		h.server.backend.Post(lease.Wake)
	}
}

// limit gives a call that is bound for the core its time. One that blocks is cancelled at a hang-up, whatever its age.
func (h *handler) limit(op *conn.Call) {
	switch limit := &h.start; {
	case h.conn.Tagged():
		if limit.startBy != 0 && limit.lease != nil && limit.lease.Ask == nil {
			op.Lease, op.StartBy = limit.lease, limit.startBy
		}
	case op.IsPart(), op.Is(pipeline.PlainWrite) && !op.Is(pipeline.Blocking):
		if limit.lease == nil {
			renew := func() { h.renewLease(h.conn.Now(), h.conn.Now()+call.LeaseTime) }
			limit.lease = &call.Lease{Clock: h.conn.Clock(), Ask: func() { h.conn.AfterLook(renew) }}
		}
		op.Lease, op.StartBy = limit.lease, op.LateAt()
	}
}
