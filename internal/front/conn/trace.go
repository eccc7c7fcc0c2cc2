package conn

import (
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"lanternfall.example/tallow/internal/front/resends"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file gives notice of a slow pipeline, so that its resend can be recognised. Package resends has the rules.

const (
	// oldestResent is longer than any client waits for a pipeline before it resends. A connection that many callers share may never end one.
	oldestResent = time.Minute
	// longestWithdrawal is how long a resend waits to learn that the writes of its first attempt have all been refused.
	longestWithdrawal = 1500 * time.Millisecond
	// crossingTime is how long replies and a hang-up may be on their way together, as through a busy proxy.
	crossingTime = 250 * time.Millisecond
	// clientBufferBytes divides the size of the buffers through which go-redis and Jedis write.
	clientBufferBytes = 4 << 10
	// packetBytes fit in one packet on any network.
	packetBytes = 1000
)

// A trace follows a plain client's pipeline, which is all that it has sent since it was last owed nothing.
type trace struct {
	beganAt time.Duration
	// firstByte is where it begins in the connection's input, and consumed how much of it the connection is done with.
	firstByte, consumed uint64
	// hash has the bytes up to the end of the first plain write, and then starts again for the rest. Lead is what it had by then.
	hash, lead xxhash.Digest
	restBytes  int
	hasLead    bool
	endsLead   bool // the command being dispatched does
	isJoined   bool // see resends.Fingerprint

	// mayContinue says that the client may have been answered between two buffers of one pipeline, whose resend then begins earlier.
	mayContinue bool

	// hasPlainUpdate says that a plain write does more than take data.
	hasPlainWrite, hasPlainUpdate bool
	// hasRun says that a plain write has had a reply that is no refusal, and hasTaken that a reply is the only copy of some data.
	hasRun, hasTaken bool

	beginnings []beginning
	unanswered unanswered
	// mayHaveRead says that the client left just after its last replies were sent.
	mayHaveRead bool
	// stoodStill says that a reply has kept the client waiting for more than one notice.
	stoodStill bool

	// slow is nil unless notice has been given, and the last word is still to come.
	slow *slowPipeline
}

type slowPipeline struct {
	id                      uint64
	receipt                 resends.Receipt
	firstPostedAt, postedAt time.Duration
	state                   resends.State
}

// beginPipeline is called when input comes from a client that is owed no reply. Unread is how much.
func (c *Conn) beginPipeline(unread int) {
	if c.deadline.behindSince != 0 || c.session.Transaction.Open() {
		return
	}
	t := &c.trace
	if t.slow != nil {
		c.endNotices(resends.Harmless)
	}
	c.twin.carryOver(t.consumed, c.worker.now)
	mayContinue := t.consumed > 0 && t.consumed%clientBufferBytes == 0
	*t = trace{beganAt: c.worker.now, firstByte: c.received - uint64(unread), mayContinue: mayContinue, beginnings: c.beginningsOfNext()}
	t.hash.Reset()
}

// noteConsumed is told of the input that a plain connection is done with, and whether more is at hand.
func (t *trace) noteConsumed(data []byte, hasMore bool) {
	t.consumed += uint64(len(data))
	if t.hasLead {
		data = data[:min(len(data), resends.MostComparedBytes-t.restBytes)]
		t.restBytes += len(data)
	}
	_, _ = t.hash.Write(data) // it never fails
	if t.endsLead {
		t.lead, t.hasLead, t.endsLead, t.isJoined = t.hash, true, false, hasMore && t.consumed < packetBytes
		t.hash.Reset()
	}
}

// noteWrite is told whether the command or block being dispatched is a plain write, and whether it does no more than take data.
func (c *Conn) noteWrite(isPlain, onlyTakes bool) {
	t := &c.trace
	t.hasPlainWrite, t.hasPlainUpdate = t.hasPlainWrite || isPlain, t.hasPlainUpdate || isPlain && !onlyTakes
}

// noteOutcome is told of each call that has its final reply.
func (op *Call) noteOutcome() {
	t := &op.conn.trace
	if !op.Write || op.hasID || t.hasRun && !op.Takes {
		return
	}
	refusal := op.refusal()
	t.hasRun = t.hasRun || mayHaveRun(refusal)
	t.hasTaken = t.hasTaken || op.Takes && refusal == command.NotRefused && !op.isNull()
}

func mayHaveRun(refusal command.Refusal) bool {
	return !refusal.InvitesRetry() && refusal != command.Redirected
}

// noticePeriod is the age from which a pipeline is slow, and the time between its notices.
func (c *Conn) noticePeriod() time.Duration {
	return min(c.worker.server.config.PlainWriteTimeout, DefaultPlainWriteTimeout) / 3
}

// mayResend counts unread input as a plain write, since it may have one.
// Tallow's own client resends under request IDs, and one that waits in a blocking command has no timer running.
func (c *Conn) mayResend() bool {
	isPatient := c.order.tagged || len(c.parked) > 0 || c.worker.now-c.trace.beganAt >= oldestResent
	return (c.trace.hasPlainWrite || c.heldBack) && !isPatient
}

func (c *Conn) owesReplies() bool { return c.replies.head != nil || c.heldBack || c.congested() }

// noteLeaving is told of a hang-up. A client that sends and closes its side at once may still read its replies.
func (c *Conn) noteLeaving(end hangUp, wasOwed bool) {
	t := &c.trace
	hadWaited := c.gaveUp || end.silence >= shortestWait || !c.heldBack && c.worker.now-end.ago-c.receivedAt >= shortestWait
	hasLeft := end.isReset || hadWaited && (wasOwed || end.crossedOutput)
	isSlow := t.slow != nil || wasOwed && max(c.worker.now-t.beganAt, end.silence) >= c.noticePeriod()
	if (hasLeft || c.mayHaveCrossed()) && isSlow && c.leftAt == 0 && c.mayResend() {
		c.leftAt, t.mayHaveRead = c.worker.now, !hasLeft
		c.beginNotices()
		c.reviewTrace()
	}
}

// mayHaveCrossed reports whether a client that hangs up now may have timed out as its replies were sent. A proxy takes those either way.
func (c *Conn) mayHaveCrossed() bool {
	return !c.owesReplies() && c.sentLastAt-c.trace.beganAt >= 3*c.noticePeriod() && c.session.Origin() != ""
}

func (c *Conn) beginNotices() {
	if c.trace.slow == nil {
		c.trace.slow = &slowPipeline{id: rand.Uint64(), firstPostedAt: c.worker.now}
	}
}

// reviewTrace posts whatever notice is due, and keeps one timer running for the next. That is not stopped, so most requests set none.
func (c *Conn) reviewTrace() {
	c.followOldestWrite()
	t, now := &c.trace, c.worker.now
	due := t.beganAt + c.noticePeriod()
	if t.slow == nil && (c.gaveUp || c.leftAt != 0 || c.state != serving || !c.mayResend() || !c.owesReplies()) {
		return
	}
	if t.slow != nil || now >= due {
		c.beginNotices()
		if due = c.postDueNotice(); t.slow == nil {
			return
		}
	}
	if c.traceDueAt <= now || due < c.traceDueAt {
		c.traceDueAt = due
		c.worker.after(due-now, func() {
			if c.touch(); c.trace.slow != nil && !c.IsDeserted() {
				c.socket.lookForHangUp() // this process may have been paused
			}
		})
	}
}

// postDueNotice returns when to call it again, unless it has had the last word.
func (c *Conn) postDueNotice() (due time.Duration) {
	t, s, now, period := &c.trace, c.trace.slow, c.worker.now, c.noticePeriod()
	switch {
	case c.leftAt != 0 && c.state == serving && !c.stopped && !c.inputEnded && c.socket.hasInput(): // that will run too
		if s.state != resends.Unsure || now-s.postedAt >= period {
			c.postNotice(resends.Unsure)
		}
		return now + period
	case c.leftAt != 0 && (t.hasRun || now-c.leftAt >= longestWithdrawal):
		c.endNotices(resends.Left)
	case c.leftAt != 0 && (c.started.first != nil || c.heldBack):
		if s.state != resends.Unsure {
			c.postNotice(resends.Unsure)
		}
		return c.leftAt + longestWithdrawal
	case c.leftAt != 0, c.state != serving, !c.mayResend():
		c.endNotices(resends.Harmless)
	case c.owesReplies():
		if s.postedAt == 0 || now-s.postedAt >= period || s.state == resends.Harmless && t.hasPlainUpdate {
			c.postNotice(c.presence())
		}
		return s.postedAt + period
	case now-c.sentLastAt < crossingTime: // the last replies may yet cross a hang-up
		return c.sentLastAt + crossingTime
	default:
		c.endNotices(resends.Harmless)
	}
	return 0
}

// presence allows for a hang-up that is stuck behind input which is not being read. Output would draw a reset from such a client.
func (c *Conn) presence() resends.State {
	if c.heldBack && !c.congested() && c.worker.now-c.sentLastAt >= c.noticePeriod() && c.socket.hasInput() {
		return resends.Unsure
	}
	return resends.Waiting
}

func (c *Conn) source() uint64 { return xxhash.Sum64String(c.session.Source()) }

func (c *Conn) fingerprint() resends.Fingerprint {
	t := &c.trace
	return resends.Fingerprint{Lead: resends.LeadOf(t.lead, c.session.Pool()), Rest: t.hash.Sum64(), RestBytes: uint32(t.restBytes), IsJoined: t.isJoined}
}

func (c *Conn) postNotice(state resends.State) {
	t, s := &c.trace, c.trace.slow
	t.stoodStill = t.stoodStill || c.replies.head != nil && c.worker.now-c.headSince >= c.noticePeriod()*3/2
	notice := resends.Notice{ID: s.id} // it only shows that the other gateways can be reached
	switch {
	case !t.hasPlainUpdate:
	case !c.resendsSingly():
		notice.State, notice.Bytes, notice.Fingerprint = state, c.received-t.firstByte, c.fingerprint()
		notice.IsWhole = notice.Bytes == t.consumed && t.restBytes < resends.MostComparedBytes
	case len(t.unanswered.writes) > 0:
		notice.State, notice.Bytes, notice.Fingerprint = state, 1, c.postWrites(state)
	}
	s.state, s.postedAt = notice.State, c.worker.now
	c.post(notice, &s.receipt)
	if c.leftAt != 0 && state == resends.Harmless { // the earlier pieces have run
		state = resends.Left
	}
	c.postBeginnings(t.beginnings, state)
}

// post soon takes back the notice of a client that may have had its replies. Only a prompt twin is likelier its resend than not.
func (c *Conn) post(notice resends.Notice, receipt *resends.Receipt) {
	registry := c.worker.server.config.Resends
	notice.Source, notice.StoodStill = c.source(), c.trace.stoodStill && registry.Exchange != nil
	registry.Post(notice, receipt)
	if c.trace.mayHaveRead {
		notice.State = resends.Harmless
		c.worker.after(c.worker.server.config.PlainWriteTimeout/3, func() { registry.Post(notice, nil) })
	}
}

func (c *Conn) endNotices(last resends.State) {
	c.postNotice(last)
	c.trace.slow = nil
}
