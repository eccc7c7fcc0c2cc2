package conn

import (
	"time"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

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
)

// A spell is a connection's latest refusals for overload.
type spell struct {
	firstAt, lastAt time.Duration
	first           uint64 // the Number of the latest command at firstAt
	// lastError is the Number of the latest command that got an error during a rest.
	lastError uint64
	// run is the latest call that was refused as it arrived, until it is released.
	run *Call
	// barrier is the Number of the latest command that ShedWithFollowers was the first to refuse.
	barrier uint64
}

var overloadedReply = resp.Render(nil, resp.AppendError(nil, command.ErrOverloaded.Error()), resp.RESP2)

// Shed refuses the call of the command being dispatched, for overload. A run of such refusals takes only one call.
func (op *Call) Shed() {
	c := op.conn
	// A plain connection that rested for as long as its commands followed a refusal might never catch up with them.
	if c.order.tagged || c.worker.now-c.order.lull.causedAt < refusalMemory {
		op.NoteOverload()
	}
	switch run := c.spell.run; {
	case op.Then != nil || op.guard != nil:
		op.Refuse(command.ErrOverloaded.Error())
	case op.tag != untagged || c.state >= orphaned:
		op.AnswerShared(overloadedReply)
	case run != nil && run.nextReply == op:
		run.repeatRefusal()
		c.worker.countShed(op.spec)
		c.replies.endAt(run)
		op.Release()
	default:
		c.spell.run = op
		op.AnswerRendered(append(op.Reply.Body[:0], overloadedReply...))
	}
	c.spell.lastError = c.commands
}

func (op *Call) repeatRefusal() {
	op.Reply.Body = append(op.Reply.Body, overloadedReply...)
	op.hold(len(overloadedReply))
}

// ShedWithFollowers is Shed for a handler that also refuses whatever was sent behind the command, to any partition.
func (op *Call) ShedWithFollowers() {
	if c := op.conn; !c.FollowsShed() {
		c.spell.barrier = c.commands
	}
	op.Shed()
}

// FollowsShed reports whether the command being dispatched was sent behind one that ShedWithFollowers refused.
func (c *Conn) FollowsShed() bool { return c.Turn().Since <= c.spell.barrier }

// shedWithoutCall refuses such a follower without a call, if it can join the run before it. It reports whether it did.
func (c *Conn) shedWithoutCall(args [][]byte) bool {
	run := c.spell.run
	if run == nil || run != c.replies.tail || !c.FollowsShed() || c.spell.lastAt != c.worker.now {
		return false
	}
	spec := command.Lookup(args[0])
	if spec == nil || spec.Is(command.Local|command.PerPartition) || c.session.Transaction.Open() {
		return false
	}
	c.commands++
	c.spell.lastError = c.commands
	run.repeatRefusal()
	c.worker.countShed(spec)
	return true
}

// NoteOverload is told of each request that is refused for overload.
func (op *Call) NoteOverload() {
	c := op.conn
	s, now := &c.spell, c.worker.now
	if s.lastAt == 0 || now-s.lastAt >= refusalMemory+c.worker.waiting().Wait {
		s.firstAt, s.first = now, c.commands
	}
	s.lastAt = now
	if c.place.pace != resting && c.shouldRest() {
		s.lastError = c.commands
		c.slowTo(resting)
	}
}

func (c *Conn) shouldRest() bool {
	w := c.worker
	lasted := w.now - c.spell.firstAt
	if !c.order.tagged {
		return lasted > 0 || c.place.pace == queued || w.strain.isLate()
	}
	light := lasted >= sampleTime && time.Duration(c.commands-c.spell.first)*lightGap < lasted
	return light && (w.isCrowded() || c.CrowdRests())
}

func (c *Conn) hasRested() bool {
	return c.worker.now-c.spell.lastAt >= refusalMemory && !c.worker.strain.isLate()
}

// holdsReplies reports whether the connection's replies should wait. Those of a resting one leave together. A plain
// client's error leaves only on a visit, since the requests that lie unread in the socket must not pass for retries.
func (c *Conn) holdsReplies() bool {
	head := c.replies.head
	if c.place.pace != resting || c.place.visiting || head == nil {
		return false
	}
	return c.started.first != nil || !c.order.tagged && head.Number <= c.spell.lastError
}
