package pipeline

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file keeps the timeout.
//
// The timeout watches only the reply that the client needs next, so a long pipeline that moves is never cut short. Once
// that has stood still for the timeout, its command is expired. Its partition then says what it knows, unless it is running
// the command or working through a queue before it. If that answer is a failure, the pipeline has timed out. All its other
// commands are then expired too, each as soon as it is a timeout old and has had a short while to run. So one stuck
// partition does not fail the commands to others, on a connection that many callers share. If one that was dispatched in that
// second round times out as well, the input that is still unread is refused.

const (
	// poll is how often commands are looked at that are near a deadline.
	poll = 25 * time.Millisecond
	// shortWhile divides the timeout.
	shortWhile = 6
)

type deadlines struct {
	// sent has the traits of all that the client has sent since it was last owed no reply.
	sent Traits
	// usesIDs says that its latest write had a request ID.
	usesIDs bool
	// hasTaken says that a reply since then is the only copy of some data.
	hasTaken bool
	// opening is the first of those commands, until its reply has been sent.
	opening uint64

	// movedAt is when the next reply last came nearer.
	movedAt time.Duration
	// lastExpired is the latest command that has been expired, and timedOutAt when the latest pipeline to time out first did so.
	lastExpired uint64
	timedOutAt  time.Duration
	// resumeAt is when replies that are being kept must leave.
	resumeAt time.Duration
}

// beginPipeline is called when input comes from a client that is owed no reply.
func (p *Pipeline) beginPipeline() {
	p.sent, p.hasTaken, p.opening = 0, false, p.count+1
	if p.open.newest == nil {
		p.chainedRanges = 0
		p.forgetRefusals()
	}
}

func (p *Pipeline) noteWrite(traits Traits) {
	if p.sent |= traits; traits&(PlainWrite|WriteWithID) != 0 {
		p.usesIDs = traits&WriteWithID != 0
	}
}

// IsPatient reports whether the next command, with some traits, should wait out an overload and not be refused.
// A client that uses request IDs can retry safely, and is better served by a quick refusal than by a growing backlog.
// It is patient only for a while after a long run of refusals.
func (p *Pipeline) IsPatient(next Traits) bool {
	return p.mode == Ordered && ((p.sent|next)&PlainWrite != 0 || !p.usesIDs && next&WriteWithID == 0 || p.patience > 0 && p.since > p.highest)
}

// HasPlainWrite reports whether the client has sent one since it was last owed no reply.
func (p *Pipeline) HasPlainWrite() bool { return p.sent&PlainWrite != 0 }

// NoteTaken says that a reply is the only copy of some data.
func (p *Pipeline) NoteTaken() { p.hasTaken = true }

// IsImpatient reports whether a client that gave up on the pipeline would repeat a write, or drop something that it has taken.
func (p *Pipeline) IsImpatient() bool { return p.sent&PlainUpdate != 0 || p.hasTaken }

// NoteProgress says that the client has output left to read, and so is not waiting for the server.
func (p *Pipeline) NoteProgress(now time.Duration) {
	p.movedAt = now
	p.noteReading(now, p.arrival.earliest+call.LateWrite)
}

// noteReturn counts the return of each part of a command as progress. One that pauses the pipeline is for the next command.
func (p *Pipeline) noteReturn(c *Command) {
	if head := p.replies.head; head != nil && c.Is(part) && c.whole == head.whole && c != p.blocker {
		p.movedAt = p.now
	}
	if c.Is(Blocking) { // the commands behind it have waited by their client's choice
		p.arrival.sentAt = p.now
	}
}

// awaited returns the command whose reply is next, or else what the next one must wait for before it can be dispatched.
func (p *Pipeline) awaited() *Command {
	if p.replies.head == nil && p.blocker != nil && p.blocker.Is(part) {
		return p.blocker
	}
	return p.replies.head
}

// canTimeOut counts input that has not been dispatched as a plain write, since it may have one.
func (p *Pipeline) canTimeOut() bool {
	head := p.awaited()
	return p.mode == Ordered && (p.HasPlainWrite() || p.reading != caughtUp) && p.open.underWay > 0 && head != nil && !head.Is(Blocking)
}

// Due returns when Tick should next be called, or zero if it need not be. Any call of another method may change that.
func (p *Pipeline) Due() (due time.Duration) {
	switch {
	case p.client != present && p.open.underWay > 0:
		return p.now + poll
	case !p.canTimeOut():
	case p.awaited().sentAt < p.timedOutAt:
		due = p.now + poll
	default:
		due = max(p.movedAt+p.timeout, p.now+poll)
	}
	if p.resumeAt > p.now && (due == 0 || p.resumeAt < due) {
		return p.resumeAt
	}
	return due
}

// Tick applies the deadlines. The owner should then try to send replies.
func (p *Pipeline) Tick(now time.Duration) {
	p.now = now
	if p.client != present {
		p.dropUnwanted()
	}
	if !p.canTimeOut() {
		return
	}
	if broken.Rule("C1 progress is half forgotten") {
		p.movedAt -= poll
	}
	head := p.awaited()
	standsStill := !head.HasReply() && now-p.movedAt >= p.timeout && now-head.DispatchedAt >= p.timeout/shortWhile && !broken.Rule("C1 nothing times out")
	if !standsStill && head.sentAt >= p.timedOutAt {
		return
	}
	for c := range p.Started() {
		c.Impatient.Store(p.IsImpatient()) // a pop that is awaited keeps its whole pipeline waiting
		isOverdue := c.sentAt < p.timedOutAt && now-c.sentAt >= p.timeout && now-c.runningSince >= p.timeout/shortWhile
		hasBegun := c.state == Running || c.state == Waiting && c.spread != nil
		if (isOverdue || standsStill && c.whole <= head.whole) && hasBegun && !c.Is(Blocking) && !c.HasExpired() && p.owner.Expire(c) {
			c.Expire()
			p.lastExpired = max(p.lastExpired, c.whole)
		}
	}
}

// noteTimeout is told of each refusal, and reports whether the input that is still unread must be refused with it.
func (p *Pipeline) noteTimeout(c *Command) (endsPipeline bool) {
	switch {
	case c.whole > p.lastExpired || c.outcome == command.Redirected || c.outcome == command.OutOfTurn:
		return false
	case c.sentAt >= p.timedOutAt:
		p.timedOutAt = p.now
		return false
	}
	return p.reading != caughtUp && c.DispatchedAt >= p.timedOutAt
}
