package conn

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/front/resends"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file holds back a pipeline that looks like a slow one, and refuses its plain writes if it is a resend.

const (
	errResent command.Error = "UNKNOWN the same commands came on a connection that hung up before their replies, and may have run; they were not run again"

	// A twin asks the registry again after a quarter of the time that it has waited, within these bounds.
	shortestTwinPoll, longestTwinPoll = 5 * time.Millisecond, 100 * time.Millisecond
	// longestResendPause is the time after which a client is taken to have sent all of its resend.
	longestResendPause = time.Second
)

// A twin is a connection's dealings with the notices of others.
type twin struct {
	// waitsSince is zero unless the pipeline's first plain write is held back.
	waitsSince time.Duration
	lead       uint64
	wantsInput bool
	timed      bool
	// judged is the number of the latest command that has had its verdict.
	judged uint64
	// doubtfulBytes is how much of the pipeline may have run before, and refusedAt when a write was last refused for that.
	doubtfulBytes uint64
	refusedAt     time.Duration
	// firstWriteAt is zero until a client that resends singly has sent a plain write.
	firstWriteAt time.Duration
	// askedInfo is all that shows an older ioredis, which names no library but begins each connection with INFO.
	askedInfo bool
}

// carryOver is told how long a pipeline was when the next begins. Refusals are so quick that they can catch up with a client in mid-resend.
func (w *twin) carryOver(consumed uint64, now time.Duration) {
	if now-w.refusedAt >= longestResendPause {
		w.doubtfulBytes = 0
	}
	w.doubtfulBytes -= min(w.doubtfulBytes, consumed)
}

// endsLead reports whether a command is the first plain write of a plain client's pipeline.
func (c *Conn) endsLead(parsed *command.Command) bool {
	return !c.trace.hasLead && !c.order.tagged && c.startsPlainWrite(parsed)
}

func (c *Conn) startsPlainWrite(parsed *command.Command) bool {
	return !c.session.Transaction.Queues(parsed.Spec) && c.isPlainWrite(parsed)
}

// waitsAsTwin reports whether the command that ends the lead can't start yet. It is the first size bytes of the input at hand.
func (c *Conn) waitsAsTwin(input []byte, size int, wording command.Wording) bool {
	w, now, registry := &c.twin, c.worker.now, c.worker.server.config.Resends
	if w.waitsSince == 0 {
		if registry.IsEmpty() || w.judged > c.commands || w.doubtfulBytes > 0 || w.firstWriteAt != 0 {
			return false
		}
		hash := c.trace.hash
		_, _ = hash.Write(input[:size]) // it never fails
		w.waitsSince, w.lead = now, resends.LeadOf(hash, c.session.Pool())
		if c.resendsSingly() {
			w.lead = c.fingerprintOf(wording.Hash()).Lead
		}
	}
	arrival := resends.Arrival{Lead: w.lead, Source: c.source(), Waited: now - w.waitsSince, Rest: func() []byte { return c.withReadAhead(input[size:]) }}
	if silence := now - c.receivedAt; silence > 0 && !c.socket.hasInput() {
		arrival.Silence = silence
	}
	verdict, bytes := registry.Judge(arrival)
	if verdict == resends.Run || verdict == resends.Resent {
		*w = twin{timed: w.timed, askedInfo: w.askedInfo, judged: c.commands + 1, doubtfulBytes: bytes}
		return false
	}
	if w.wantsInput = verdict == resends.ReadOn; !w.timed {
		w.timed = true
		c.worker.after(min(max(arrival.Waited/4, shortestTwinPoll), longestTwinPoll), func() {
			w.timed = false
			c.touch()
		})
	}
	return true
}

// withReadAhead adds to the input at hand as much as a notice may cover.
func (c *Conn) withReadAhead(input []byte) []byte {
	input = slices.Clip(input)
	for _, piece := range c.ahead.input.segments {
		if len(input) >= resends.MostComparedBytes {
			break
		}
		input = append(input, piece.data...)
	}
	return input
}

// isResent reports whether the command being dispatched is a plain write that may have run on another connection.
func (c *Conn) isResent(op *Call, parsed *command.Command, wording command.Wording) bool {
	if c.resendsSingly() {
		return c.startsPlainWrite(parsed) && op.awaitWrite(wording.Hash())
	}
	return c.inResend() && c.startsPlainWrite(parsed)
}

// inResend reports whether the next command may belong to a resend that has been recognised. No refusal may say that it has not run.
func (c *Conn) inResend() bool {
	return c.trace.consumed < c.twin.doubtfulBytes || c.twin.refusedAt != 0 && c.mayBeResendingSingly()
}

// refuseResent leaves the write in doubt on this connection too, since its client may hang up once more.
func (c *Conn) refuseResent(op *Call, parsed *command.Command) {
	c.twin.refusedAt = c.worker.now
	if parsed.Spec.Is(command.RunsBlock) {
		c.exec(op, errResent)
		return
	}
	c.noteWrite(true, false)
	op.barFollowers()
	op.Refuse(errResent.Error())
}
