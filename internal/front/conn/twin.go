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
	// leads are those by which its notice may go.
	leads      []uint64
	wantsInput bool
	timed      bool
	// judged is the number of the latest command that has had its verdict.
	judged uint64
	// doubtfulBytes is how much of the pipeline may have run before, and refusedAt when a write was last refused for that.
	doubtfulBytes uint64
	refusedAt     time.Duration
	// firstWriteAt is zero until a client that resends singly has sent a plain write.
	firstWriteAt time.Duration
	// hasWritten says that an earlier pipeline has had a plain write.
	hasWritten bool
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
		c.trace.followsMove = c.movedWithin(longestStaleRoutes)
		w.waitsSince, w.leads = now, c.leadsOf(input[:size], wording.Hash())
	}
	arrival := resends.Arrival{Source: c.source(), Waited: now - w.waitsSince, Rest: func() []byte { return c.withReadAhead(input[size:]) }}
	if silence := now - c.receivedAt; silence > 0 && !c.socket.hasInput() {
		arrival.Silence = silence
	}
	verdict := resends.Run
	for i := 0; i < len(w.leads) && verdict == resends.Run; i++ {
		arrival.Lead = w.leads[i]
		verdict, w.doubtfulBytes = registry.Judge(arrival)
	}
	if verdict == resends.Resent { // the notice of a part does not count the reads before it
		w.doubtfulBytes = max(w.doubtfulBytes, c.trace.consumed+1)
	}
	if verdict == resends.Run || verdict == resends.Resent {
		w.waitsSince, w.leads, w.wantsInput, w.judged = 0, nil, false, c.commands+1
		return false
	}
	c.askAgainSoon(arrival.Waited, verdict == resends.ReadOn)
	return true
}

// leadsOf is given the bytes and the wording of the command that ends the lead.
func (c *Conn) leadsOf(last []byte, wording uint64) (leads []uint64) {
	if c.resendsSingly() || c.trace.followsMove {
		leads = append(leads, c.fingerprintOf(partsToCome, 0).Lead)
	}
	if c.resendsSingly() {
		return append(leads, c.fingerprintOf(unansweredPart, wording).Lead)
	}
	hash := c.trace.hashSoFar()
	_, _ = hash.Write(last) // it never fails
	leads = append(leads, resends.LeadOf(hash.Sum64(), c.session.Pool()))
	if !c.twin.hasWritten && !c.session.ResendsWholePipelines() {
		leads = append(leads, c.fingerprintOf(firstPart, wording).Lead)
	}
	return leads
}

func (c *Conn) askAgainSoon(waited time.Duration, wantsInput bool) {
	w := &c.twin
	if w.wantsInput = wantsInput; !w.timed {
		w.timed = true
		c.worker.after(min(max(waited/4, shortestTwinPoll), longestTwinPoll), func() {
			w.timed = false
			c.touch()
		})
	}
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
	return c.startsPlainWrite(parsed) && (op.keepWrite(wording.Hash()) || c.inResend())
}

// inResend reports whether the next command may belong to a resend that has been recognised. No refusal may say that it has not run.
func (c *Conn) inResend() bool {
	return c.trace.consumed < c.twin.doubtfulBytes || c.twin.refusedAt != 0 && c.mayBeResendingSingly()
}

func (c *Conn) isRefusingResend() bool {
	return c.twin.refusedAt != 0 && c.worker.now-c.twin.refusedAt < longestResendPause
}

// refuseResent leaves the write in doubt on this connection too, since its client may hang up once more.
func (c *Conn) refuseResent(op *Call, parsed *command.Command) {
	c.twin.refusedAt = c.worker.now
	if c.leftAt == 0 {
		c.beginNotices() // in place of the notice that it has used up
	}
	if parsed.Spec.Is(command.RunsBlock) {
		c.exec(op, errResent)
		return
	}
	c.noteWrite(true, false)
	op.barFollowers()
	op.Refuse(errResent.Error())
}
