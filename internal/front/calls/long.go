package calls

import (
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A tagged connection is shared by many callers, so one long reply must not occupy it. Such a
// reply is set aside and announced with errLong, and the client asks for each piece by its tag.

const (
	errLong       = "LONG fetch the reply with TALLOW MORE"
	errNoSuchLong = "ERR no reply of that number waits to be fetched"
	errManyLong   = "TRYAGAIN too many long replies wait to be fetched; this one was dropped"
	// maxLongReplies bounds the reads that one connection has set aside, since each costs the writers of its key some time.
	maxLongReplies = 4096
	// pieceBytes is about the length of a piece. A stream takes idleStreamBytes until it makes its first.
	pieceBytes, idleStreamBytes = 256 << 10, 1 << 10
	// longWriteReplyBytes is the length from which a write's reply is set aside, so that it waits here for a slow reader.
	longWriteReplyBytes = 1 << 20
	// cutBytes is about how much of a reply that is at hand goes in one piece.
	cutBytes = 768 << 10
)

// A longReply is a call that has been set aside. Its memory counts in the server's budget but not
// for its connection, whose other callers must not be paused for it.
type longReply struct {
	op      *Call
	ofWrite bool
	bytes   int64
	begun   bool
	// unsent is the rest of op.Reply.Body. It is rendered piece by piece, so that it is never held twice.
	unsent resp.Cutter
	// neglect looks now and then at how long ago the client last asked.
	neglect *time.Timer
	askedAt time.Duration
	dropped bool
}

// SendLongRepliesInPieces makes a tagged connection set its long replies aside for SendPiece.
func (ln *Line) SendLongRepliesInPieces() {
	if ln.longReplies == nil {
		ln.longReplies = map[int64]*longReply{}
	}
}

// isLong reports whether the call's reply is one to set aside.
func (op *Call) isLong() bool {
	long := op.Reply.More != nil || op.Write && !op.rendered && len(op.Reply.Body) >= longWriteReplyBytes
	return long && op.Tag != pipeline.Untagged && op.line.longReplies != nil
}

// setAside moves the call's reply to a part of its own, and leaves the announcement in its place.
func (op *Call) setAside() {
	ln, tag, size := op.line, op.Tag, op.Reply.Bytes()+idleStreamBytes
	stopping := op.InRuns && ln.worker.host.Draining.Load() // the stop waits for the reads that are set aside
	lacksMemory := !ln.worker.host.Budget.Fits(size) || ln.IsOverrun()
	if !op.Write && (stopping || lacksMemory || len(ln.longReplies) >= maxLongReplies) {
		reason := command.ErrNoMemoryForReply
		if op.InRuns { // its client sends it again, and no write before that
			reason = errManyLong
		}
		op.refuseReply(reason)
		return
	}
	op.RefundReply()
	long := &longReply{op: ln.NewPart(nil), ofWrite: op.Write, askedAt: ln.worker.now}
	long.op.protocol = op.protocol
	long.op.Reply, op.Reply = op.Reply, long.op.Reply
	op.Reply.Body = resp.AppendError(op.Reply.Body, errLong)
	long.charge(size)
	long.neglect = ln.worker.After(ln.worker.host.StallCheckPeriod(), func() { ln.checkForNeglect(tag) })
	ln.longReplies[tag] = long
}

func (long *longReply) charge(bytes int) {
	long.bytes += int64(bytes)
	long.op.line.worker.host.Budget.Add(int64(bytes))
}

// checkForNeglect drops a long reply whose client has stalled. That may wait for its turn in a pipeline for any time, so it is
// enough that the client is heard from. A gateway waits StallTimeout for its own client, and should be the one to give up.
func (ln *Line) checkForNeglect(tag int64) {
	long, host := ln.longReplies[tag], ln.worker.host
	if long == nil {
		return
	}
	now := ln.worker.now
	silent := now-max(ln.receivedAt, long.askedAt) >= 2*host.StallTimeout
	crowds := long.begun && !long.ofWrite && now-long.askedAt >= BriefStall && host.Budget.Overrun()
	if !long.op.pulling && (silent || crowds) {
		ln.dropLong(tag)
		return
	}
	long.neglect.Reset(ln.worker.host.StallCheckPeriod())
}

// SendPiece answers ask with the next piece of a long reply in wire form, as a bulk string, or with a null at its end.
func (ln *Line) SendPiece(ask *Call, tag int64) {
	long := ln.longReplies[tag]
	if long == nil || long.op.pulling {
		ask.Refuse(errNoSuchLong)
		return
	}
	op := long.op
	then := func(err error) { long.pulled(ask, tag, err) }
	switch {
	case !long.unsent.Done():
		long.passPiece(ask)
	case len(op.Reply.Body) > 0:
		then(nil)
	case op.Reply.More == nil:
		ln.dropLong(tag)
		ask.Answer(resp.AppendNull(ask.Reply.Body))
	default:
		if !long.begun {
			long.begun = true
			long.charge(pieceBytes)
		}
		op.pulling = true
		op.Pull(then)
	}
}

func (long *longReply) pulled(ask *Call, tag int64, err error) {
	op := long.op
	op.pulling = false
	switch {
	case long.dropped:
		op.Release()
		ask.Refuse(errNoSuchLong)
	case err != nil:
		op.line.dropLong(tag)
		ask.Refuse("ERR " + err.Error())
	default:
		long.unsent = resp.Cut(op.Reply.Body)
		long.passPiece(ask)
	}
}

// passPiece answers ask with the start of what is unsent. A reply that has begun is never refused.
func (long *longReply) passPiece(ask *Call) {
	op := long.op
	size := min(len(op.Reply.Body), cutBytes)
	piece := long.unsent.Next(buffers.Grow(nil, size+size/8), size)
	wire := resp.Render(buffers.Grow(nil, size+size/8), piece, op.protocol)
	if long.unsent.Done() {
		long.unsent, op.Reply.Body = resp.Cutter{}, buffers.Recycle(op.Reply.Body, maxPooledBytes)
	}
	long.askedAt, ask.notes = ask.line.worker.now, ask.notes|isPiece
	ask.Answer(resp.AppendBulk(buffers.Grow(ask.Reply.Body, len(wire)+size/16), wire))
	buffers.Recycle(piece, 0)
	buffers.Recycle(wire, 0)
}

// dropLong ends a long reply, if there is one with that tag.
func (ln *Line) dropLong(tag int64) {
	long := ln.longReplies[tag]
	if long == nil {
		return
	}
	delete(ln.longReplies, tag)
	long.neglect.Stop()
	long.dropped = true
	ln.worker.host.Budget.Add(-long.bytes)
	if !long.op.pulling {
		long.op.Release()
	}
	ln.Touch()
}

// HasLongReplies reports whether any is set aside.
func (ln *Line) HasLongReplies() bool { return len(ln.longReplies) > 0 }

// DropLongReplies ends them all.
func (ln *Line) DropLongReplies() {
	for tag := range ln.longReplies {
		ln.dropLong(tag)
	}
}

// Pieces yields a reply in wire form that another process still holds.
type Pieces interface {
	// Next calls done once, on any goroutine. The piece is valid only during that call.
	Next(done func(piece []byte, more bool, err error))
	// Close gives up on the rest.
	Close()
}

// FinishInPieces is Finish for a reply that is fetched as the client reads it.
func (op *Call) FinishInPieces(pieces Pieces) {
	op.pieces, op.rendered = pieces, true
	op.Finish(op.Reply.Body[:0])
}

func (ln *Line) urgeFirst() {
	if ln.repliesInPieces == 0 || ln.forwarder == nil {
		return
	}
	if first := ln.nextReply(); first != nil && first.Write && !first.HasReply() && !first.Urgent.Swap(true) {
		ln.forwarder.Urge(first)
	}
}

// pullPiece is Pull for a call that has Pieces.
func (op *Call) pullPiece(done func(error)) {
	ln, body := op.line, op.Reply.Body
	op.pieces.Next(func(piece []byte, more bool, err error) {
		body := append(body, piece...)
		ln.Post(func() {
			op.Reply.Body = body
			if !more {
				op.pieces = nil
			}
			ln.Touch()
			done(err)
		})
	})
}
