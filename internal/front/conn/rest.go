package conn

import (
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file has a connection's two answers to an overload. One without request IDs is pushed back: its next command waits,
// and with it all its input. One that uses them is refused at once, since it can retry safely and would otherwise build up a backlog.
//
// Each exchange costs two system calls, even for a refusal, and a stock client then sends the request again at once. So a
// connection that keeps being refused rests: it is visited only a few times a second, and its requests come and go in batches.

const (
	// restTime is the time between two visits, if the worker keeps up.
	restTime = 125 * time.Millisecond
	// refusalMemory is how soon a second refusal must follow the first to start a rest, and how long one prolongs it.
	refusalMemory = 300 * time.Millisecond

	// A tagged connection serves many callers, and its client backs off by itself. It rests only if its worker is
	// crowded, and if over sampleTime it has had less than a request in each lightGap. A gateway's has more.
	sampleTime, lightGap = 50 * time.Millisecond, 500 * time.Microsecond

	// A command that is pushed back tries again after shortestPushBack, and then less often.
	// Once it has used a share of its timeout it joins its partition's queue, however long that is.
	shortestPushBack, pushBackShare = 5 * time.Millisecond, 3
)

// pushesBack reports whether a command must wait for an overload to ease, and if so pauses the connection.
func (c *Conn) pushesBack(parsed *command.Command) bool {
	transaction, key, hasKey := &c.session.Transaction, parsed.Key, parsed.HasKey && !parsed.Spec.Is(command.Local)
	next := writeTraits(parsed.Writes(), parsed.RequestID != nil, false)
	if transaction.Open() {
		block := transaction.Block()
		key, hasKey = block.Key()
		hasKey, next = hasKey && parsed.Spec.Is(command.RunsBlock), writeTraits(block.Writes(), block.HasRequestID(), false)
	}
	if !hasKey || !c.pipe.IsPatient(next) || c.pipe.HasLeft() || !c.handler.IsFull(key) {
		c.pushedBackAt = 0
		return false
	}
	w := c.worker
	if c.pushedBackAt == 0 {
		c.pushedBackAt = w.now
	}
	waited := w.now - c.pushedBackAt
	if waited >= w.server.config.PlainWriteTimeout/pushBackShare {
		c.pushedBackAt = 0
		return false
	}
	pause, delay := c.NewPart((*Call).Release), min(max(waited, shortestPushBack), restTime)
	pause.HoldBackLaterCommands()
	w.after(delay/2+rand.N(delay), func() { pause.Answer(nil) })
	return true
}

// A streak is a connection's latest refusals for overload.
type streak struct {
	firstAt, lastAt time.Duration
	first           uint64 // the Number of the latest command at firstAt
	// run is the latest call that was refused as it arrived, until it is released.
	run *Call
}

var overloadedReply = resp.Render(nil, resp.AppendError(nil, command.ErrOverloaded.Error()), resp.RESP2)

// MustShed reports whether the call of the command being dispatched is to be refused, since the worker or its partition has too much to do.
func (op *Call) MustShed(slot clustermap.Slot, isFull func(clustermap.Slot) bool) bool {
	isTooBusy := op.conn.IsTooBusyFor(slot)
	return !op.Patient && (isTooBusy || isFull(slot))
}

// Shed refuses the call of the command being dispatched, for overload. Unless that has been admitted to a partition, all that follows it is refused too.
func (op *Call) Shed() {
	if !op.IsRouted() {
		op.conn.pipe.StopForOverload(&op.Command)
	}
	op.NoteOverload()
	op.refuseForOverload()
}

// refuseForOverload lets a run of such refusals share one call.
func (op *Call) refuseForOverload() {
	c := op.conn
	switch run := c.streak.run; {
	case op.Then != nil || op.guard != nil:
		op.Refuse(command.ErrOverloaded.Error())
	case op.Tag != pipeline.Untagged || c.state >= orphaned:
		op.NoteOverload()
		op.AnswerShared(overloadedReply)
	case run != nil && c.pipe.Merge(&run.Command, &op.Command):
		c.pipe.Settle(&op.Command, command.Overloaded, c.worker.now)
		run.Reply.Body = append(run.Reply.Body, overloadedReply...)
		run.hold(len(overloadedReply))
		c.worker.countShed(op.spec)
		op.Release()
	default:
		c.streak.run = op
		op.AnswerRendered(append(op.Reply.Body[:0], overloadedReply...))
	}
}

// NoteOverload is told of each request that is refused for overload, other than for following another.
func (op *Call) NoteOverload() {
	c := op.conn
	s, now := &c.streak, c.worker.now
	if s.lastAt == 0 || now-s.lastAt >= refusalMemory+c.worker.waiting().Wait {
		s.firstAt, s.first = now, c.pipe.Count()
	}
	s.lastAt = now
	if c.place.pace != resting && !op.Patient && c.shouldRest() {
		c.slowTo(resting)
	}
}

func (c *Conn) shouldRest() bool {
	w := c.worker
	lasted := w.now - c.streak.firstAt
	if !c.Tagged() {
		return lasted > 0 || c.place.pace == queued || w.strain.isLate()
	}
	light := lasted >= sampleTime && time.Duration(c.pipe.Count()-c.streak.first)*lightGap < lasted
	return light && (w.isCrowded() || c.CrowdRests())
}

func (c *Conn) hasRested() bool {
	return c.worker.now-c.streak.lastAt >= refusalMemory && !c.worker.strain.isLate()
}

// holdsReplies reports whether the replies of a resting connection should wait, so that they leave together.
// A refusal waits for a visit too, or the requests that lie unread would be refused for its sake.
func (c *Conn) holdsReplies() bool {
	if c.place.pace != resting || c.place.visiting || c.pipe.Next() == nil {
		return false
	}
	return c.pipe.UnderWay() > 0 || !c.Tagged() && c.pipe.HasUnsentRefusal()
}
