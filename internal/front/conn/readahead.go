package conn

import (
	"bytes"
	"time"

	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/front/presence"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Many clients write a whole pipeline before they read. If the connection stopped reading because its replies pile up,
// both sides would wait for ever, and closing it would have the client send everything again. So it reads ahead, and keeps
// that input until the client reads. Input that finds no memory either overflows: it is refused, at the cost of a count.

const (
	// maxReadAheadBytes bounds the input that is kept.
	maxReadAheadBytes = 64 << 20
	// A client that has read nothing for readAheadAfter may be stuck in a write. One that
	// is merely slow has until overflowAfter, which is well within a stock client's timeout for writing.
	readAheadAfter, overflowAfter = 50 * time.Millisecond, 500 * time.Millisecond
)

// A readAhead is the input behind the request at which a plain connection is paused. While there is any, the connection is held back.
type readAhead struct {
	input buffers.Queue
	// overflow is set while all requests are refused, which lasts until the client reads.
	overflow *overflow
	timed    bool
	// isForHangUp says that it is read although the connection is not jammed.
	isForHangUp bool
	signs       presence.Signs
}

// isJammed reports whether the connection can go on only once its client reads.
func (c *Conn) isJammed() bool { return c.heldBack && !c.Tagged() && c.HasTooMuchUnread() }

func (c *Conn) hasMemoryAhead() bool {
	bytes := c.ahead.input.Held()
	return bytes < maxIdleBytes || bytes < maxReadAheadBytes && !c.IsStrained()
}

// wantsInput reports whether the socket should be read.
func (c *Conn) wantsInput() bool {
	if !c.heldBack {
		return true
	}
	if !c.isJammed() { // a client on TLS may say that it leaves, and hang up only once that has been read
		c.ahead.isForHangUp = c.readsForHangUp()
		return c.ahead.isForHangUp || c.worker.server.config.TLS != nil && !c.Tagged() && len(c.input)+c.ahead.input.Held() < maxIdleBytes
	}
	wait := readAheadAfter
	if !c.hasMemoryAhead() {
		wait = overflowAfter
	}
	left := c.lastOutput + wait - c.Now()
	if left > 0 {
		c.touchIn(left)
	}
	return left <= 0
}

// touchIn has wantsInput asked again within some time, or soon after.
func (c *Conn) touchIn(delay time.Duration) {
	if !c.ahead.timed {
		c.ahead.timed = true
		c.worker.After(min(delay, readAheadAfter), func() {
			c.ahead.timed = false
			c.Touch()
		})
	}
}

// keepAhead takes input that the connection has read ahead, and reports whether it did.
func (c *Conn) keepAhead(data []byte) bool {
	a, jammed := &c.ahead, c.isJammed()
	if !jammed && !a.isForHangUp && a.input.IsEmpty() {
		return false
	}
	if jammed && a.overflow == nil && !c.hasMemoryAhead() && c.Now()-c.lastOutput >= overflowAfter {
		a.overflow = &overflow{conn: c}
		c.worker.server.complain("refusing the rest of a pipeline whose client does not read", "client", c.session.ID())
	}
	if len(data) > 0 {
		a.input.Push(buffers.Segment{Data: data})
	}
	return true
}

// resumeInput runs the input that has waited. It takes one piece of what was read ahead in each turn, as the socket would give.
func (c *Conn) resumeInput() {
	c.runBuffered()
	ahead := &c.ahead.input
	if c.heldBack || ahead.IsEmpty() {
		return
	}
	piece := ahead.Front()
	ahead.Consume(len(piece))
	c.runBehindBuffered(piece)
	if !c.heldBack && !ahead.IsEmpty() {
		c.heldBack = true
		c.Touch()
	}
}

// followDrain begins or ends the refusal of all input, as the pipeline asks.
func (c *Conn) followDrain() {
	switch o := c.ahead.overflow; {
	case c.pipe.IsDraining() && o == nil:
		c.ahead.overflow = &overflow{conn: c, follows: true}
	case !c.pipe.IsDraining() && o != nil && o.follows:
		o.Close()
	}
}

// An overflow is a run of refusals, which one call sends as its [calls.Pieces].
type overflow struct {
	conn  *Conn
	call  *Call
	count int
	// follows says that they are out of turn, and no refusals in their own right.
	follows bool
}

var (
	overflowReply  = resp.Render(nil, resp.AppendError(nil, command.ErrUnreadReplies.Error()), resp.RESP2)
	outOfTurnReply = resp.Render(nil, resp.AppendError(nil, command.ErrOutOfTurn.Error()), resp.RESP2)
)

// add refuses the next command. Spec is nil if that is unknown, and args if they are too large to read.
func (o *overflow) add(spec *command.Spec, args [][]byte) {
	c := o.conn
	o.count++
	c.session.Transaction.Skip(spec)
	c.session.NoteRefusal(spec, args)
	if c.state >= orphaned {
		c.stopReading()
		return
	}
	if o.call != nil {
		c.pipe.AddToRun()
	} else {
		o.call = c.newCall()
		if o.follows {
			c.pipe.StopForDrain(&o.call.Command)
		} else {
			o.call.StopFollowers()
		}
		o.call.AnswerInPieces(o)
	}
	if isPipelineDeclaration(args) { // it must hold for the rest of that pipeline too
		_ = c.declarePipeline(args)
	}
	if isWatch(spec) {
		c.noteFailedWatch(o.call)
	}
}

// Next is first called when the client has begun to read. What it sends from then on is behind a refusal like any other.
func (o *overflow) Next(done func(piece []byte, more bool, err error)) {
	o.Close()
	reply := overflowReply
	if o.follows {
		reply = outOfTurnReply
	}
	count := min(o.count, transport.WriteSize/len(reply))
	o.count -= count
	done(bytes.Repeat(reply, count), o.count > 0, nil)
}

func (o *overflow) Close() {
	if ahead := &o.conn.ahead; ahead.overflow == o {
		ahead.overflow = nil
	}
}
