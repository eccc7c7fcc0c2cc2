package pipeline

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
)

// This file works out, for each command, which replies had left when it arrived, and how long ago that can have been.
//
// While the owner keeps up with its client, both are known as the input is read. While it is behind, input lies unread,
// so the pipeline notes from time to time how much has arrived. What lies beyond such a mark came later.

const (
	// mostMarks bounds those. Without a mark, input counts as older than it is.
	mostMarks = 256
	// longestChain is how long commands may be refused only for following one another, and also how long a drain may take at first.
	// Each drain that runs out of time doubles that for the next, up to longestDrain, since the client may have much to resend.
	longestChain, longestDrain = 250 * time.Millisecond, 8 * time.Second
	// mostDrainRounds bounds how often a drain goes on. A client with a fixed window may stop at the same place in a pipeline each time.
	mostDrainRounds = 8
)

// A readState says whether input is waiting.
type readState uint8

const (
	// caughtUp: all input has been dispatched, except perhaps the start of a request.
	caughtUp readState = iota
	// behind: some has not.
	behind
	// draining: all input is refused, and no reply leaves but for a pop's sake, until nothing is left unanswered.
	draining
)

// An arrival is when a command reached the socket.
type arrival struct {
	// sentAt is the best estimate, and earliest allows for a process that was kept from reading.
	sentAt, earliest time.Duration
}

// A mark says that the input from an offset on arrived after some time.
type mark struct {
	offset uint64
	// seenAt is earlier than at if a hang-up may have been hidden. The client may have sent that input, and left, so long ago.
	at, seenAt time.Duration
	// since is the oldest command whose reply had not left then. It is zero if the client may have been kept from sending more.
	since uint64
}

// A span is a range of command numbers. The zero value is empty.
type span struct{ first, last uint64 }

func (s span) has(number uint64) bool { return s.first <= number && number <= s.last }

type input struct {
	// since and arrival are those of the next command. A since of zero follows nothing.
	since   uint64
	arrival arrival
	// declared has the commands that TALLOW PIPELINE has announced.
	declared span

	reading readState
	marks   []mark
	// awaitsSince says that the last mark gets its since once the replies have left.
	awaitsSince bool

	// undelivered is the first command whose refusal has been Sent, and may not have left the machine.
	undelivered uint64
	// causedAt is when a command was last refused in its own right, or such a refusal Sent, and followedAt when a follower's was.
	causedAt, followedAt time.Duration
	// drained is the last command of the latest drain. No later command follows that, except in its declared pipeline.
	drained uint64
	// drainGoesOnTo is the end of that pipeline. Its rest is refused, and would begin another chain, so the drain goes on as that
	// arrives. It could not have waited for it, since the client may need replies before it sends more.
	drainGoesOnTo uint64
	drainRounds   int
	// failedDrain is how long the latest drain had, if that was not enough.
	failedDrain time.Duration
	// isDrainDue says that a spread block has just been refused for overload.
	isDrainDue bool
}

// A Backlog is the input that the owner has not dispatched.
type Backlog struct {
	// IsEmpty says that there is none, not even the start of a request. The other fields are then unset.
	IsEmpty bool
	// End counts all the bytes that have reached the socket, read or not.
	End uint64
	// MayBlockClient says that the socket may be full, so that more input could have arrived had it been read.
	MayBlockClient bool
	// HiddenFor is how long a hang-up may have lain behind input that did not fit in the socket.
	HiddenFor time.Duration
}

// Arrive says that the owner has read input, which reached the socket no sooner than earliest.
// MidRequest says that this continues earlier input.
func (p *Pipeline) Arrive(now, earliest time.Duration, midRequest bool) {
	if p.reading != caughtUp {
		return
	}
	p.arrival = arrival{now, earliest}
	isIdle := p.replies.head == nil
	if isIdle {
		p.movedAt = now
	}
	if midRequest || p.mode != Ordered {
		return
	}
	if p.since == 0 || !broken.Rule("C4 later commands are not new") {
		p.since = p.oldestUnseen()
	}
	if isIdle {
		p.beginPipeline()
	}
}

// oldestUnseen returns the number of the oldest command whose outcome the client can't know yet, which may be the next.
func (p *Pipeline) oldestUnseen() uint64 {
	if p.undelivered != 0 && (p.owner.HasDelivered() || broken.Rule("C4 a refusal counts as read once it is in the output")) {
		p.undelivered = 0
	}
	oldest := p.count + 1
	if p.undelivered != 0 {
		oldest = p.undelivered
	} else if head := p.replies.head; head != nil {
		oldest = head.Number
	}
	return max(oldest, p.drained+1)
}

// Consume says that the next request begins at an offset in the connection's input.
// A request that lies across a mark shows that its client was in the middle of writing, so what follows it counts as sent with it.
func (p *Pipeline) Consume(offset uint64) {
	for len(p.marks) > 0 && p.marks[0].offset <= offset {
		m := p.marks[0]
		p.marks, p.arrival = p.marks[1:], arrival{max(m.at, p.arrival.sentAt), max(m.seenAt, p.arrival.earliest)}
		if m.offset == offset && m.since != 0 {
			p.since = m.since
		}
	}
}

// BeforeSending must be called before replies are sent, since input that comes after them may be the client's answer.
// HeldBack says that the owner has input which it could not dispatch. It reports whether replies may be sent.
func (p *Pipeline) BeforeSending(now time.Duration, heldBack bool) bool {
	p.now = now
	if p.mode != Ordered || p.reading == caughtUp && !heldBack && !p.HasUnsentRefusal() {
		return true
	}
	backlog := p.owner.Backlog()
	if p.isDrainDue && !backlog.IsEmpty && p.reading != draining {
		p.beginDrain()
	}
	p.isDrainDue = false
	if head := p.replies.head; head != nil && head.Number > p.drained && head.Number <= p.drainGoesOnTo && p.mayDrain() {
		p.reading, p.resumeAt = draining, now+p.drainTime()
	}
	if p.reading == draining {
		isDone := backlog.IsEmpty && p.open.newest == nil && p.owner.HasDelivered()
		if !isDone && now < p.resumeAt && !p.HasLeft() {
			return p.owesTaken()
		}
		if p.drainGoesOnTo, p.drainRounds = 0, p.drainRounds+1; isDone && p.drainRounds < mostDrainRounds {
			p.drainGoesOnTo = p.declared.last
		}
		if p.causedAt, p.reading, p.failedDrain = now, behind, p.drainTime(); isDone {
			p.drained, p.failedDrain = p.count, 0
			p.since, p.arrival = p.drained+1, arrival{now, now} // the resends may lie unread when the next reply leaves, and then pass by Arrive
		}
	}
	if backlog.IsEmpty || broken.Rule("C4 unread input counts as new") {
		p.reading, p.marks = caughtUp, nil
		return true
	}
	if p.reading == caughtUp {
		p.reading = behind
	}
	if last := len(p.marks) - 1; last >= 0 && (p.marks[last].offset == backlog.End || last == mostMarks) {
		p.marks = p.marks[:last]
	}
	p.marks, p.awaitsSince = append(p.marks, mark{offset: backlog.End, at: now, seenAt: now - backlog.HiddenFor}), !backlog.MayBlockClient
	return true
}

// AfterSending must be called once replies have been sent. It begins a drain if one is needed.
// A chain is measured by when its commands arrived, or a drain would refuse all the input that has piled up behind a stuck write.
func (p *Pipeline) AfterSending() {
	if p.awaitsSince {
		p.awaitsSince, p.marks[len(p.marks)-1].since = false, p.oldestUnseen()
	}
	if p.followedAt != p.now || p.arrival.sentAt-p.causedAt < longestChain {
		return
	}
	if goesOn := p.reading == behind || p.HasUnsentRefusal() || !p.owner.HasDelivered(); goesOn && !broken.Rule("C4 a chain of refusals never ends") {
		p.beginDrain()
	}
}

// beginDrain does so if it may. Earlier refusals may still be on their way, as on a full network they always are.
func (p *Pipeline) beginDrain() {
	if p.mayDrain() && !p.declared.has(p.count+1) {
		p.reading, p.resumeAt, p.drainRounds = draining, p.now+p.drainTime(), 0
	}
}

func (p *Pipeline) mayDrain() bool {
	return p.mode == Ordered && !p.HasLeft() && p.reading != draining && p.blocker == nil
}

// drainTime leaves a client without request IDs its answer before it gives up.
func (p *Pipeline) drainTime() time.Duration {
	longest := longestDrain
	if !p.usesIDs || p.HasPlainWrite() {
		longest = p.timeout / 2
	}
	return max(min(2*p.failedDrain, longest), longestChain)
}

// IsDraining reports whether the owner must refuse all input, whatever pauses the pipeline, and go on sending the output that it has. It may do so through AddToDrain.
func (p *Pipeline) IsDraining() bool { return p.reading == draining }

// StopForDrain is StopAll for a command that is refused in a drain.
func (p *Pipeline) StopForDrain(c *Command) {
	c.traits |= follower
	p.StopAll(c)
}

// AddToRun numbers a command that is refused along with the one before it, which has been given to StopAll.
// The reply of that one includes its refusal.
func (p *Pipeline) AddToRun() {
	p.count++
	p.countRefusal()
	p.barrier.number, p.highest = p.count, p.count
}

// Declare says that the next so many commands are one pipeline. Each follows the refusals among them, however late it arrives.
func (p *Pipeline) Declare(count uint64) { p.declared = span{p.count + 1, p.count + count} }

// FollowTag says that the next command or block of a tagged connection follows those from a tag on. It reports false if no command has that.
func (p *Pipeline) FollowTag(tag int64) bool {
	if tag >= p.nextTag {
		return false
	}
	p.since = p.count + 1 - uint64(p.nextTag-tag)
	return true
}

// BeginRun has an EXEC that follows nothing name its MULTI, as the rest of its run will.
func (p *Pipeline) BeginRun(exec *Command, multi uint64) {
	if p.mode >= Runs && p.since == 0 {
		p.since, exec.Since = multi, multi
	}
}

// EndFollowing is called after each command or block. FollowTag covers only one.
func (p *Pipeline) EndFollowing() {
	if p.mode != Ordered {
		p.since = 0
	}
}

// SentAt returns when the client sent the next command, as far as is known.
func (p *Pipeline) SentAt() time.Duration { return p.arrival.sentAt }

// SentAt is [Pipeline.SentAt] for a command that has been dispatched.
func (c *Command) SentAt() time.Duration { return c.sentAt }
