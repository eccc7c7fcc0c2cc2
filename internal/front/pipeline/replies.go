package pipeline

import (
	"iter"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file keeps the replies in the order in which they are to leave.

// A replyQueue is a first-in, first-out list of commands.
type replyQueue struct{ head, tail *Command }

func (q *replyQueue) push(c *Command) {
	if q.head == nil {
		q.head = c
	} else {
		q.tail.nextReply = c
	}
	q.tail = c
}

func (q *replyQueue) pop() *Command {
	first := q.head
	if q.head = first.nextReply; q.head == nil {
		q.tail = nil
	}
	return first
}

// Next returns the command whose reply is to leave next, whether or not it has one yet, or nil.
func (p *Pipeline) Next() *Command { return p.replies.head }

// HasUnsentRefusal reports whether a reply that holds back later commands is still in the queue.
func (p *Pipeline) HasUnsentRefusal() bool {
	return p.replies.head != nil && p.replies.head.Number <= p.highest
}

// owesTaken reports whether the reply of a pop that has taken effect is still in the queue. Nothing may keep that back.
func (p *Pipeline) owesTaken() bool {
	return p.replies.head != nil && p.replies.head.Number <= p.lastTaken
}

// Awaited returns the Number of the command without whose outcome the next reply can't leave.
func (c *Command) Awaited() uint64 { return c.whole }

// Sent says that all of the next reply is in the owner's output. It reports whether that holds back commands until it has left.
func (p *Pipeline) Sent(now time.Duration) (isRefusal bool) {
	c := p.replies.pop()
	p.now, p.movedAt = now, now
	p.noteReading(now, c.LateAt())
	p.close(c)
	if c.state = Finished; !c.Is(holdsBack) || p.mode != Ordered {
		return false
	}
	if p.undelivered == 0 {
		p.undelivered = c.Number
	}
	if c.Is(follower) {
		p.followedAt = now
	} else {
		p.causedAt = now
	}
	return true
}

// A Verdict says how the next reply is to be sent.
type Verdict uint8

// Outside a drain, only a refusal that is the first reply of its pipeline gets another than AsItIs.
const (
	AsItIs Verdict = iota
	// AsUnknown has it begin with UnknownPrefix.
	AsUnknown
	// NotYet keeps it, until more has happened.
	NotYet
)

// UnknownPrefix makes a refusal into a reply that every library leaves to its caller.
const UnknownPrefix = "UNKNOWN this command was refused, but later writes of its pipeline may have run: "

// Judge must be asked before the next reply is sent.
//
// Some libraries send a whole pipeline again if its first reply invites a retry, and so would repeat the plain writes
// that have run. If there may be any, that reply becomes UNKNOWN. Otherwise those that are still unread are refused.
func (p *Pipeline) Judge(now time.Duration) Verdict {
	first := p.replies.head
	if p.reading == draining && !p.owesTaken() {
		return NotYet
	}
	if first.Number != p.opening || broken.Rule("C4 a first refusal is sent as it is") || !first.outcome.InvitesRetry() {
		return AsItIs
	}
	verdict := first.judgeLaterWrites()
	if verdict == NotYet {
		if p.resumeAt <= p.movedAt || p.resumeAt <= first.DispatchedAt {
			p.resumeAt = now + p.timeout/shortWhile
		}
		if now < p.resumeAt {
			return NotYet
		}
		verdict = AsUnknown
	}
	if p.opening = 0; verdict == AsItIs {
		p.firstRefused = first.Number
		p.noteHoldsBack(first)
	}
	return verdict
}

// judgeLaterWrites returns NotYet if the only plain writes in doubt are ones that their partition is about to refuse.
func (c *Command) judgeLaterWrites() Verdict {
	verdict := AsItIs
	for later := c.nextReply; later != nil; later = later.nextReply {
		switch {
		case !later.Is(PlainWrite), later.state == Refusing, later.outcome.InvitesRetry(), later.outcome == command.Redirected:
		case later.Is(follower) && later.state.isUnderWay():
			verdict = NotYet
		default:
			return AsUnknown
		}
	}
	return verdict
}

// Merge removes the latest command from the queue if it comes right behind run, whose reply the owner will then extend. It reports whether it did.
func (p *Pipeline) Merge(run, latest *Command) bool {
	if run.nextReply != latest || p.replies.tail != latest {
		return false
	}
	run.nextReply, p.replies.tail = nil, run
	return true
}

// Withhold takes back the reply of a MULTI that has not been sent, until the owner answers it again after its EXEC.
// It returns the commands between the two.
func (p *Pipeline) Withhold(multi, exec *Command) iter.Seq[*Command] {
	multi.state, multi.whole = Received, exec.Number
	return func(yield func(*Command) bool) {
		for c := multi.nextReply; c != exec && yield(c); c = c.nextReply {
		}
	}
}

// Interject has a part sent as an extra reply, under the tag of a command that is under way.
func (p *Pipeline) Interject(extra, c *Command) {
	extra.Number, extra.Tag = c.Number, c.Tag
	p.Answer(extra, false)
}

// Disconnect says that the socket has been closed. It yields the commands that were queued for their replies.
func (p *Pipeline) Disconnect() iter.Seq[*Command] {
	p.client, p.readsUntil = disconnected, 0
	return func(yield func(*Command) bool) {
		for p.replies.head != nil && yield(p.replies.pop()) {
		}
	}
}
