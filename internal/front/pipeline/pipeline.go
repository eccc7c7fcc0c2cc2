// Package pipeline decides, for one client connection, when each command may run, when it times out, which commands a
// refusal holds back, and in which order the replies leave. It keeps the contract in docs/guarantees.md. It does no I/O
// and reads no clock: its [Owner] tells it what happens and when, so a simulator can drive it from a seed.
//
// # The life of a command
//
// Each command is in one [State] at a time:
//
//	         Add            Start, Pass                 Settle           Answer            Sent
//	input ───────> Received ───────────> Running ─────> Returned ─────> Answered ────────> Finished
//	                  │        │            ^              ^       └──> Streaming ───────────┘
//	                  │        └──> Waiting ┴> Refusing ───┘
//	                  └────────────────────────────────────┘  answered or refused at once
//
// Commands to different partitions run at the same time, and their replies leave in the order of the requests. A
// partition keeps the order of what it is sent, so a command is Waiting only if an earlier one might still fail in a way
// that makes it harmful: a DEL must not destroy what the GET before it then fails to deliver, and a job must not be
// pushed before its data is written. order.go lists these waits.
//
// # Refusals
//
// A client sends a refused command again. If a later command to the same partition had run meanwhile, the two would have
// swapped. The server can't know which replies its client has read, but it knows which have not left yet. So each command
// is stamped with Since, the number of the oldest command whose reply had not left when it arrived (input.go), and it is
// refused if a command to its partition with that number or a higher one has been (refusals.go). Those already Running
// are refused by their partition, by the same stamp.
//
// Such a follower's refusal holds back later commands in its turn. A client that never stops sending could so be
// refused for good, after one refusal. When that has gone on for a while, the pipeline drains: it keeps all replies and
// refuses all input until nothing is left unanswered, and then lets everything leave together. It does so at once behind a spread block
// that is refused for overload, since to refuse a backlog of those one by one, again and again, would fill its loop.
// What comes after a long run of refusals is not refused for overload, so that each resend of a backlog gets further.
//
// # Time
//
// A plain write is a write or PUBLISH without a request ID. If it is sent twice it runs twice, so two deadlines keep a
// resend from meeting the original:
//
//   - A pipeline with a plain write is answered once it has made no progress for the timeout, which is before stock
//     clients give up and resend (deadlines.go).
//   - Once its client has left, a plain write may not start later than [call.LateWrite] after it reached the socket (presence.go).
//
// # What it does not do
//
// Release 0.4 also compared the bytes of pipelines to recognise resends, made a connection repeat its refused commands,
// and kept refusals until the client had paused. Each guessed what a client meant, and failed some that meant otherwise.
// journal/contract.md has the history.
//
// Tallow's own client shares one connection among many callers. It tags its commands, gets each reply as soon as that is
// ready, states Since itself, and keeps its own time. See [Mode].
package pipeline

import (
	"iter"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// An Owner carries out a pipeline's decisions. No method may call the pipeline back.
type Owner interface {
	// Send passes a command that has been Waiting on to its partition.
	Send(c *Command)
	// IsStale reports whether a command whose turn has come has waited so long in an overload that it should be refused instead.
	IsStale(c *Command) bool
	// Refuse has a command that has been Waiting return with an error soon.
	Refuse(c *Command, reason command.Error)
	// Expire has a Running command return with what is known of it, unless it is making progress.
	// If it reports false it has done nothing, and is asked again later.
	Expire(c *Command) bool
	// Cancel keeps a Running command from taking effect, if that has not begun. It must still return.
	Cancel(c *Command)
	// Assure sets aside memory for the longest reply of a Running read, if it can, so that the read can't fail for its size.
	Assure(c *Command) bool
	// Claim offers a spread block its turn. isClear says that no earlier command of its partition is open, and isAwaited that later ones wait.
	Claim(c *Command, isClear, isAwaited bool) Claim
	// Backlog describes the input that has not been dispatched.
	Backlog() Backlog
	// HasDelivered reports whether all replies for which [Pipeline.Sent] returned true have left this machine.
	HasDelivered() bool
}

// A Mode is what a client has said about the order that it needs. Each includes the one before, except Ordered.
type Mode uint8

// front/server/cluster.go documents the commands that choose them.
const (
	// Ordered is the mode of every stock client: replies leave in the order of the requests.
	Ordered Mode = iota
	// Tagged replies leave when they are ready, and the client says which commands each one follows.
	Tagged
	// Runs is for a client that sends its commands as [call.Turn.InRuns] describes.
	Runs
	// ConcurrentRuns is for one whose runs need no order among them.
	ConcurrentRuns
)

// A Pipeline follows the commands of one connection. It is not safe for concurrent use, and must not be copied.
type Pipeline struct {
	owner   Owner
	timeout time.Duration
	now     time.Duration // as last passed in
	mode    Mode
	client  presence

	count   uint64 // the commands so far, which is the Number of the latest
	latest  Traits // of that one
	nextTag int64
	// patience counts the next commands that wait out an overload, although the client has request IDs. See countRefusal.
	patience int

	replies replyQueue
	// lastTaken is the latest plain write that has been answered with what it took.
	lastTaken uint64
	open      openList
	input
	refusals
	order
	deadlines
	sighting
}

// Init readies a zero Pipeline. Timeout is how long one with a plain write may make no progress.
func (p *Pipeline) Init(owner Owner, timeout time.Duration) { p.owner, p.timeout = owner, timeout }

// Mode returns the connection's mode.
func (p *Pipeline) Mode() Mode { return p.mode }

// SetMode applies to the commands that follow.
func (p *Pipeline) SetMode(mode Mode) { p.mode, p.since = mode, 0 }

// Count returns the Number of the latest command.
func (p *Pipeline) Count() uint64 { return p.count }

// Add numbers the client's next command, which must be zero. If replies keep their order, it takes its place among them now.
func (p *Pipeline) Add(c *Command, now time.Duration) {
	p.count, p.latest = p.count+1, 0
	p.AddPart(c, now)
	c.traits = 0
	p.SetTurn(&c.Turn)
	switch {
	case p.mode != Ordered:
		c.Tag = p.nextTag
		p.nextTag++
	case p.client != disconnected:
		p.replies.push(c)
	}
}

// AddPart is Add for a piece of work that has no reply of its own, and belongs to the latest command.
func (p *Pipeline) AddPart(c *Command, now time.Duration) {
	p.now = now
	c.traits, c.Tag, c.whole, c.arrival, c.DispatchedAt = part, Untagged, p.count, p.arrival, now
}

// SetTurn makes a turn that of the latest command.
func (p *Pipeline) SetTurn(turn *call.Turn) {
	*turn = call.Turn{}
	turn.Refusals, turn.Number, turn.Since = &p.shared, p.count, p.since
	turn.Declared, turn.InRuns, turn.Concurrent, turn.Patient = p.mode >= Tagged, p.mode >= Runs, p.mode == ConcurrentRuns, p.IsPatient(0)
	if turn.Since == 0 || turn.Since > turn.Number {
		turn.Since = turn.Number
	}
	if p.declared.has(turn.Number) && (!broken.Enabled || !broken.Rule("C4 TALLOW PIPELINE is ignored")) {
		turn.Since = min(turn.Since, p.declared.first)
	}
}

// Describe says what kind of command the latest one is, before it is admitted. Key is its first.
func (p *Pipeline) Describe(c *Command, traits Traits, staging command.Staging, key []byte) {
	c.traits, p.latest = c.traits|traits, traits
	if p.mode != Ordered {
		return
	}
	p.noteWrite(traits)
	c.Patient = p.IsPatient(0)
	p.classify(c, staging, key)
}

// Start says that the owner is about to pass a command on, and will Settle it when it returns.
func (p *Pipeline) Start(c *Command) {
	if c.Is(part) && c.Write {
		c.traits |= p.latest & PlainWrite
	}
	if p.since > p.highest {
		p.refused, p.patience = 0, max(p.patience-1, 0)
	}
	c.state, c.runningSince = Running, p.now
	p.open.add(c)
	if c.spread != nil {
		p.spreads = append(p.spreads, c)
	}
}

// Settle says that a command has an outcome, whether or not it was started. It may be called again if that changes.
func (p *Pipeline) Settle(c *Command, outcome command.Refusal, now time.Duration) {
	p.now = now
	if c.state == Waiting { // a spread block may end before its turn
		c.runningSince = neverRan
		p.open.waiting--
	}
	if c.state.isUnderWay() {
		p.open.noteReturn(c)
		c.state = Returned
		p.noteReturn(c)
	}
	if p.blocker == c {
		p.blocker = nil
	}
	if outcome != c.outcome && !c.Is(part) {
		c.outcome = outcome
		p.noteOutcome(c)
	}
}

// Answer says that a settled command's reply is final. One that is streamed holds up later writes until its last piece is Sent.
func (p *Pipeline) Answer(c *Command, isStreamed bool) {
	if c.Takes && c.Is(PlainWrite) && c.outcome == command.NotRefused {
		p.lastTaken = max(p.lastTaken, c.Number)
	}
	if isStreamed && c.Is(holdsWrites) {
		c.state = Streaming
		p.streams++
	} else {
		p.close(c)
		c.state = Answered
	}
	if c.Tag != Untagged && p.client != disconnected {
		p.replies.push(c)
	}
}

// Release must be called before a command's memory is used again. If its streamed reply was not all sent, what follows it is refused.
func (p *Pipeline) Release(c *Command) {
	if c.state == Streaming {
		p.StopAll(c)
	}
	p.close(c)
	c.state = Finished
}

// UnderWay counts the commands that have been started, and have not returned.
func (p *Pipeline) UnderWay() int { return p.open.underWay }

// Started yields those commands, the latest first.
func (p *Pipeline) Started() iter.Seq[*Command] {
	return func(yield func(*Command) bool) {
		for c := p.open.newest; c != nil; c = c.older {
			if c.state.isUnderWay() && !yield(c) {
				return
			}
		}
	}
}

// Find returns the one of them that has a tag, or nil.
func (p *Pipeline) Find(tag int64) *Command {
	if c := p.open.find(tag); c != nil && tag != Untagged && c.state.isUnderWay() {
		return c
	}
	return nil
}

// NoPartition stands for the partition of a message, which has none.
const NoPartition = clustermap.PartitionID(clustermap.SlotCount)
