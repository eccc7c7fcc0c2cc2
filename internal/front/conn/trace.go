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
	// Until something is consumed, it has the rest of the trace before.
	hash       xxhash.Digest
	lead, head uint64
	restBytes  int
	hasLead    bool
	endsLead   bool // the command being dispatched does
	isJoined   bool // see resends.Fingerprint

	// mayContinue says that the client may have been answered between two buffers of one pipeline, whose resend then begins earlier.
	mayContinue bool
	// followsReads says the same of a client that sends whole commands, if the piece before had no plain write by which to know it.
	followsReads bool
	// followsMove says that this may be a part of a pipeline that a cluster client has divided anew.
	followsMove bool
	// leadCameAt is when the first plain write was first looked at, and thawedAt the end of any freeze just before.
	// hasNotices says that it need not wait for notices any more.
	leadCameAt, thawedAt time.Duration
	hasNotices           bool

	// hasPlainUpdate says that a plain write does more than take data.
	hasPlainWrite, hasPlainUpdate bool
	// hasRun says that a plain write has had a reply that is no refusal, and hasTaken that a reply is the only copy of some data.
	hasRun, hasTaken bool
	// lastTaken is the number of the latest command with such a reply.
	lastTaken uint64

	beginnings     []beginning
	unanswered     unanswered
	kept           keptWrites
	firstRepliedAt time.Duration
	lateAnswer
	// hasParked says that the client has asked to wait.
	hasParked bool
	// mayHaveRead says that the client left just after its last replies were sent, and leftOldReplies that it had long not read any.
	mayHaveRead, leftOldReplies bool
	// stoodStill says that a reply has kept the client waiting for more than one notice, and stoodSince when the latest such wait began.
	stoodStill bool
	stoodSince time.Duration

	// slow is nil unless notice has been given, and the last word is still to come.
	slow *slowPipeline
}

type slowPipeline struct {
	id                      uint64
	receipt                 resends.Receipt
	firstPostedAt, postedAt time.Duration
	state                   resends.State
	// firstPart is one more than the place of the write that has such a notice.
	firstPart int
}

// beginPipeline is called when input comes from a client that is owed no reply. Unread is how much.
func (c *Conn) beginPipeline(unread int) {
	if c.deadline.behindSince != 0 || c.session.Transaction.Open() {
		return
	}
	t := &c.trace
	if t.unanswered.replied > 0 { // that such a client sends more does not show that it has read its late replies
		t.hasTaken = false
		return
	}
	if t.slow != nil {
		c.endNotices(resends.Harmless)
	}
	now := c.worker.now
	c.twin.carryOver(t.consumed, now)
	c.twin.hasWritten = c.twin.hasWritten || t.hasLead
	*t = trace{
		beganAt: now, firstByte: c.received - uint64(unread), hash: t.hash, beginnings: c.beginningsOfNext(), kept: t.kept.emptied(),
		mayContinue:  t.consumed > 0 && t.consumed%clientBufferBytes == 0,
		followsReads: t.consumed >= clientBufferBytes && !t.hasPlainUpdate && now-t.beganAt < c.noticePeriod() && !c.resendsSingly(),
	}
}

// noteConsumed is told of the input that a plain connection is done with, and whether more is at hand.
func (t *trace) noteConsumed(data []byte, hasMore bool) {
	if t.consumed == 0 {
		t.extendBeginning(&t.hash, data)
		t.hash.Reset()
	}
	t.consumed += uint64(len(data))
	if t.hasLead {
		data = data[:min(len(data), resends.MostComparedBytes-t.restBytes)]
		if missing := resends.HeadBytes - t.restBytes; missing > 0 && missing <= len(data) {
			head := t.hash
			_, _ = head.Write(data[:missing]) // it never fails
			t.head = head.Sum64()
		}
		t.restBytes += len(data)
	}
	_, _ = t.hash.Write(data) // it never fails
	if t.endsLead {
		t.lead, t.hasLead, t.endsLead, t.isJoined = t.hash.Sum64(), true, false, hasMore && t.consumed < packetBytes
		t.hash.Reset()
	}
}

func (t *trace) hashSoFar() xxhash.Digest {
	if t.consumed == 0 {
		return *xxhash.New()
	}
	return t.hash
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
	if op.Takes && refusal == command.NotRefused && !op.isNull() {
		t.hasTaken, t.lastTaken = true, max(t.lastTaken, op.Number)
	}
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

func (c *Conn) beginNotices() {
	if c.trace.slow == nil {
		c.trace.slow = &slowPipeline{id: rand.Uint64(), firstPostedAt: c.worker.now}
	}
}

// reviewTrace posts whatever notice is due, and sees to it that it is called for the next.
func (c *Conn) reviewTrace() {
	t, now := &c.trace, c.worker.now
	if t.hasPlainUpdate && c.leftAt == 0 && !c.IsDeserted() && c.isNoticeDue() {
		c.socket.lookForHangUp() // this process may have been paused
	}
	c.followOldestWrite()
	t.hasParked = t.hasParked || len(c.parked) > 0
	var due time.Duration
	if !c.gaveUp && c.leftAt == 0 && c.state == serving && c.mayResend() && (c.owesReplies() || c.mayBeCrossing()) {
		if due = t.beganAt + c.noticePeriod(); now >= due {
			c.beginNotices()
		}
	}
	if t.slow != nil {
		due = c.postDueNotice()
	}
	c.reviewTraceBy(due)
}

func (c *Conn) isNoticeDue() bool {
	t, now := &c.trace, c.worker.now
	if t.slow != nil {
		return now >= min(c.traceDueAt, t.slow.postedAt+c.noticePeriod())
	}
	return now-t.beganAt >= c.noticePeriod() && c.mayResend() && c.owesReplies()
}

// postDueNotice returns when to call it again, unless it has had the last word.
func (c *Conn) postDueNotice() (due time.Duration) {
	t, s, now, period := &c.trace, c.trace.slow, c.worker.now, c.noticePeriod()
	switch {
	case c.leftAt != 0 && c.hasUncoveredInput():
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
	case c.owesReplies() || c.mayBeCrossing():
		if s.postedAt == 0 || now-s.postedAt >= period || s.state == resends.Harmless && t.hasPlainUpdate {
			c.postNotice(c.presence())
		}
		if !c.owesReplies() {
			return min(s.postedAt+period, t.answeredAt+t.crossingTime())
		}
		return s.postedAt + period
	default:
		c.endNotices(resends.Harmless)
	}
	return 0
}

// hasUncoveredInput reports whether more will run than a notice would cover. That of a single write is only made when it starts.
func (c *Conn) hasUncoveredInput() bool {
	return c.state == serving && !c.stopped && !c.inputEnded && c.socket.hasInput() || c.heldBack && c.resendsSingly()
}

// presence allows for a hang-up that is stuck behind input which is not being read. Output would draw a reset from such a client.
func (c *Conn) presence() resends.State {
	if c.heldBack && !c.congested() && c.worker.now-c.sentLastAt >= c.noticePeriod() && c.socket.hasInput() {
		return resends.Unsure
	}
	return resends.Waiting
}

func (c *Conn) source() uint64 { return xxhash.Sum64String(c.session.Source()) }

// fingerprint lacks the origin.
func (t *trace) fingerprint() resends.Fingerprint {
	return resends.Fingerprint{Lead: t.lead, Head: t.head, Rest: t.hash.Sum64(), RestBytes: uint32(t.restBytes), IsJoined: t.isJoined}
}

func (c *Conn) withOrigin(f resends.Fingerprint) resends.Fingerprint {
	f.Lead = resends.LeadOf(f.Lead, c.session.Pool())
	return f
}

func (c *Conn) postNotice(state resends.State) {
	t, s := &c.trace, c.trace.slow
	if c.replies.head != nil && c.worker.now-c.headSince >= c.noticePeriod()*3/2 && (c.leftAt == 0 || c.leftAt == c.worker.now) {
		t.stoodStill, t.stoodSince = true, c.headSince
	}
	notice := resends.Notice{ID: s.id} // it only shows that the other gateways can be reached
	switch {
	case !t.hasPlainUpdate:
	case !c.resendsSingly():
		notice.State, notice.Bytes, notice.Fingerprint = state, c.received-t.firstByte, c.withOrigin(t.fingerprint())
		notice.IsWhole = notice.Bytes == t.consumed && t.restBytes < resends.MostComparedBytes
		c.postParts(state)
	case len(t.unanswered.writes) > 0:
		notice.State, notice.Bytes, notice.Fingerprint = state, 1, c.postWrites(state)
	}
	s.state, s.postedAt = notice.State, c.worker.now
	c.post(notice, &s.receipt)
	if c.resendsSingly() {
		c.postPart(0, notice.State, partsToCome, 0)
	}
	if c.leftAt != 0 && state == resends.Harmless { // the earlier pieces have run
		state = resends.Left
	}
	c.postBeginnings(t.beginnings, state, s.id)
}

// post soon takes back the notice of a client that may have had its replies. Only a prompt twin is likelier its resend than not.
func (c *Conn) post(notice resends.Notice, receipt *resends.Receipt) {
	registry := c.worker.server.config.Resends
	t, at := &c.trace, c.worker.server.started.Add(c.worker.now)
	notice.Source, notice.StoodStill = c.source(), (t.stoodStill || t.heldByFault) && !c.leftInTime() && registry.Exchange != nil && !notice.OnlyHolds
	registry.Post(notice, at, receipt)
	if t.mayHaveRead {
		notice.State = resends.Harmless
		c.worker.after(c.worker.server.config.PlainWriteTimeout/3, func() { registry.Post(notice, at, nil) })
	}
}

func (c *Conn) endNotices(last resends.State) {
	c.postNotice(last)
	c.trace.slow = nil
}

// keepsWordings is false for a client that says itself where its pipelines begin.
func (c *Conn) keepsWordings() bool { return !c.order.tagged && c.order.declared.first == 0 }

// wordingOf must be called before the server changes a command.
func (c *Conn) wordingOf(parsed *command.Command) (wording command.Wording) {
	if c.session.Transaction.Open() {
		wording = c.blockStart.wording
	}
	if c.keepsWordings() && parsed.Spec != nil {
		wording.Add(parsed.Spec, parsed.Args)
	}
	return wording
}
