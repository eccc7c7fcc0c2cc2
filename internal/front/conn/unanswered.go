package conn

import (
	"cmp"
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/front/resends"
)

// A client that shares one connection among its callers has no pipelines. On its next connection it first sends the commands
// that were unanswered, and then those that have been called since. So each of its writes is recognised by itself.
// While the client waits, only the oldest has a notice, and its new connections are held up until the others have theirs.

// unanswered has the plain writes of such a client that it would send again.
type unanswered struct {
	writes []awaitedWrite
	// replied counts the first of them, whose late replies have been sent since repliedAt, and may cross a hang-up.
	replied   int
	repliedAt time.Duration
}

type awaitedWrite struct {
	number, wording uint64
	sentAt          time.Duration
}

func (c *Conn) resendsSingly() bool { return c.keepsWordings() && c.session.ResendsOnlyUnanswered() }

// awaitWrite is told of each plain write that such a client sends, and reports whether it may have run on its last connection.
func (op *Call) awaitWrite(wording uint64) (isResent bool) {
	c, w, now := op.conn, &op.conn.twin, op.worker.now
	u := &c.trace.unanswered
	u.writes = append(u.writes, awaitedWrite{op.Number, wording, op.sentAt})
	switch {
	case w.firstWriteAt == 0: // waitsAsTwin has judged it
		w.firstWriteAt, isResent, w.doubtfulBytes = now, w.doubtfulBytes > 0, 0
	case c.mayBeResendingSingly():
		isResent = c.claimPart(unansweredPart, wording)
	}
	return isResent
}

func (c *Conn) mayBeResendingSingly() bool {
	w := &c.twin
	return w.firstWriteAt != 0 && c.worker.now-max(w.firstWriteAt, w.refusedAt) < longestResendPause && !c.worker.server.config.Resends.IsEmpty()
}

// timedOutBeforeResend reports whether a hang-up has come before the writes that such a client may be resending were all judged,
// as behind a slow INFO or read. It will connect again for as long as that lasts.
func (c *Conn) timedOutBeforeResend(end hangUp) bool {
	hasTimedOut := c.owesReplies() && len(c.parked) == 0 && c.waitBefore(end) >= 3*c.noticePeriod()
	return c.resendsSingly() && (c.twin.firstWriteAt == 0 || c.heldBack) && hasTimedOut
}

// noteReplied is told of each reply that has been added to the output.
func (c *Conn) noteReplied(op *Call) {
	c.trace.firstRepliedAt = cmp.Or(c.trace.firstRepliedAt, c.worker.now)
	c.trace.kept.noteReplied(op.Number, c.worker.now)
	switch u := &c.trace.unanswered; {
	case u.replied == len(u.writes) || u.writes[u.replied].number > op.Number:
	case u.replied > 0:
		u.replied++
	case c.leftAt != 0 || c.worker.now-op.sentAt >= c.noticePeriod():
		u.replied, u.repliedAt = 1, c.worker.now
	default:
		u.writes = u.writes[1:]
	}
}

// followOldestWrite has the trace begin where a resend would.
func (c *Conn) followOldestWrite() {
	t, u := &c.trace, &c.trace.unanswered
	if u.replied > 0 && c.leftAt == 0 && c.worker.now-u.repliedAt >= c.trace.crossingTime() {
		if t.slow != nil {
			c.endNotices(resends.Harmless)
		}
		u.writes, u.replied = u.writes[u.replied:], 0
		c.trace.lateAnswer = lateAnswer{}
	}
	if len(u.writes) > 0 {
		t.beganAt = u.writes[0].sentAt
		if next := c.replies.head; next != nil { // the client's timer runs for a read too
			t.beganAt = min(t.beganAt, cmp.Or(next.sentAt, t.beganAt))
		}
	}
}

// postWrites posts the notices of all but the oldest write if the client has left, and returns the fingerprint of that one.
func (c *Conn) postWrites(state resends.State) resends.Fingerprint {
	writes := c.trace.unanswered.writes
	if state == resends.Left {
		for _, write := range writes[1:] {
			c.post(resends.Notice{ID: rand.Uint64(), State: state, Fingerprint: c.fingerprintOf(unansweredPart, write.wording), Bytes: 1}, nil)
		}
	}
	return c.fingerprintOf(unansweredPart, writes[0].wording)
}
