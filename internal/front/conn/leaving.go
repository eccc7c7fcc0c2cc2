package conn

import "time"

// This file decides whether a client that hangs up has had its replies. It can time out after they have been sent.

const (
	// briefCrossing is how long replies and a hang-up are on their way together, as through a busy proxy.
	briefCrossing = 250 * time.Millisecond
	// longCrossing also covers a client or proxy that is kept from running. It is for replies that a fault has kept past the deadline.
	longCrossing = 3 * time.Second
	// pooledAge is that from which a connection is taken to be kept for further use, and not closed after each.
	pooledAge = 2 * time.Second
	// kernelTick bounds the error in the time of a hang-up.
	kernelTick = 10 * time.Millisecond
)

// An OutageWatcher is a Handler that can tell a fault from a cluster that is only slow.
type OutageWatcher interface {
	// SeesOutage reports whether some partition has been out in the last seconds.
	SeesOutage() bool
}

// A lateAnswer is the latest output for a slow pipeline with a plain write. The zero value is none.
type lateAnswer struct {
	answeredAt  time.Duration
	heldByFault bool
}

func (a lateAnswer) crossingTime() time.Duration {
	if a.heldByFault {
		return longCrossing
	}
	return briefCrossing
}

func (c *Conn) sawFault() bool {
	watcher, isOne := c.handler.(OutageWatcher)
	return isOne && watcher.SeesOutage() || c.movedWithin(c.worker.now-c.trace.beganAt)
}

// noteAnswer is told that replies of a pipeline with a plain write have left. The process may have been paused since its turn began.
func (c *Conn) noteAnswer() {
	t, now := &c.trace, time.Since(c.worker.server.started)
	if age := now - t.beganAt; age >= c.noticePeriod() && (t.slow != nil || !t.hasParked) {
		t.lateAnswer = lateAnswer{now, t.heldByFault || age >= 3*c.noticePeriod() && c.sawFault()}
	}
}

// mayBeCrossing reports whether late replies may not have reached the client yet.
func (c *Conn) mayBeCrossing() bool {
	t := &c.trace
	return t.answeredAt != 0 && c.worker.now-t.answeredAt < t.crossingTime()
}

// noteLeaving is told of a hang-up. A client that sends and closes its side at once may still read its replies.
func (c *Conn) noteLeaving(end hangUp, wasOwed bool) {
	t := &c.trace
	hadWaited := c.gaveUp || end.silence >= shortestWait || !c.heldBack && c.hungUpAt(end)-c.receivedAt >= shortestWait
	if c.resendsSingly() { // its other callers go on sending while it waits, and the reply that it gave up on may be ready by now
		hadWaited = hadWaited || c.hungUpAt(end)-t.beganAt >= shortestWait
	}
	mayHaveCrossed := c.mayHaveCrossed()
	sentTooLate := time.Since(c.worker.server.started)-max(c.sentLastAt, t.answeredAt) < end.ago-kernelTick // such output may not have reached the kernel yet
	hasLeft := end.isReset || hadWaited && (wasOwed || end.crossedOutput || sentTooLate) || mayHaveCrossed && t.heldByFault
	isSlow := t.slow != nil || c.mayBeCrossing() || wasOwed && max(c.worker.now-t.beganAt, end.silence) >= c.noticePeriod()
	if frozen := c.worker.server.recentFreeze(); frozen.ended != 0 && t.firstByte > 0 {
		isSlow = isSlow || wasOwed || c.sentLastAt >= frozen.began-pulsePeriod
	}
	if (hasLeft || mayHaveCrossed) && isSlow && c.leftAt == 0 && c.mayResend() {
		c.leftAt, t.mayHaveRead = c.worker.now, !hasLeft
		t.leftOldReplies = end.isReset && c.worker.now-c.sentLastAt >= c.noticePeriod() && c.session.Origin() == ""
		c.beginNotices()
		c.reviewTrace()
	}
}

// leftInTime reports whether the client has hung up before any stock client times out. Most such are cancelled calls, which are not resent.
func (c *Conn) leftInTime() bool {
	return c.leftAt != 0 && c.leftAt-c.trace.beganAt < 3*c.noticePeriod()
}

// mayHaveCrossed reports whether a client that hangs up now may have timed out as its replies were sent. A proxy takes those either way.
// One that connects for each use always hangs up then.
func (c *Conn) mayHaveCrossed() bool {
	t := &c.trace
	isPooled := c.session.Origin() != "" || t.heldByFault && t.beganAt-c.opened >= pooledAge
	return !c.owesReplies() && (t.heldByFault || t.answeredAt-t.beganAt >= 3*c.noticePeriod()) && isPooled
}
