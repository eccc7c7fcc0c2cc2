package conn

import (
	"time"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/presence"
	"lanternfall.example/tallow/internal/proto/command"
)

// A connection that is held up and has no sign of its client (package presence) reads ahead to find out (readahead.go).
// If that takes more memory than it may have, its pipeline treats the client as gone until there is a sign again.

// longStall is how long a pipeline with plain writes stands still before it is read ahead. One with a pop or wait has readAheadAfter.
const longStall = 250 * time.Millisecond

func (c *Conn) socketWith(unread int) presence.Socket {
	return presence.Socket{Now: c.Now(), Received: c.received, Unread: unread, IsCongested: c.IsCongested()}
}

// look tells the pipeline whether the client is there, has left or is hidden. It reports false if it can't say yet, and then reads ahead.
func (c *Conn) look() (isSure bool) {
	s, now := &c.ahead.signs, c.Now()
	if !c.HasLeft() {
		c.socket.LookForHangUp() // this process may have been paused
	}
	if c.HasLeft() {
		return true
	}
	seenAt := max(c.pipe.Earliest(), s.Look(c.socketWith(c.socket.UnreadBytes())))
	if c.pipe.NoteSeen(now, seenAt); c.pipe.IsSeen(now) {
		s.EndLook()
		return true
	}
	if c.hasMemoryAhead() {
		c.Touch()
		return false
	}
	if s.HasJustReplied(now) {
		return false
	}
	c.pipe.LoseSight(now)
	return true
}

// AfterLook runs a function on the connection's worker, once the commands that its client no longer wants have been cancelled.
// Any goroutine may call it.
func (c *Conn) AfterLook(then func()) {
	c.Post(func() {
		if !c.look() {
			time.AfterFunc(presence.LookAgain, func() { c.AfterLook(then) })
			return
		}
		c.pipe.Tick(c.Now())
		c.Touch()
		then()
	})
}

// Clock returns the function by which [Conn.Now] is read. Any goroutine may call that.
func (c *Conn) Clock() func() time.Duration { return c.worker.server.host.Clock }

// awaitsLook reports whether a command is an old plain write whose client may have left, and if so pauses the connection.
// Any command looks for a client that has been hidden.
func (c *Conn) awaitsLook(parsed *command.Command) bool {
	mayWrite := parsed.Writes() && parsed.RequestID == nil || parsed.Spec.Is(command.Publishes|command.RunsBlock)
	if needsLook := mayWrite && c.pipe.NeedsLook(c.Now()) || c.pipe.IsHidden(); !needsLook || c.look() {
		return false
	}
	c.pauseFor(presence.LookAgain)
	return true
}

// pauseFor keeps the next command from being dispatched for some time.
func (c *Conn) pauseFor(delay time.Duration) {
	pause := c.NewPart((*Call).Release)
	pause.HoldBackLaterCommands()
	c.worker.After(delay, func() { pause.Answer(nil) })
}

// readsForHangUp reports whether a connection that is held back should be read, so that a hang-up can reach it.
func (c *Conn) readsForHangUp() bool {
	s, now, head := &c.ahead.signs, c.Now(), c.pipe.Next()
	switch {
	case c.Tagged() || c.HasLeft():
		return false
	case s.HasLookedSince(now-longStall) && c.hasMemoryAhead():
		return c.readsForSign(head)
	case head == nil || c.pipe.UnderWay() == 0 || !c.pipe.HasPlainWrite() && !c.HasWaits():
		return false
	}
	wait := longStall
	if head.Removes || head.Is(pipeline.Blocking) {
		wait = readAheadAfter
	}
	if left := max(c.sentLastAt, head.DispatchedAt) + wait - now; left > 0 {
		c.touchIn(left)
		return false
	}
	if c.hasMemoryAhead() {
		return c.readsForSign(head)
	}
	c.look()
	c.touchIn(presence.RoundTrip)
	return false
}

// readsForSign is the end of readsForHangUp. A pop must know of a hang-up at once, so it is read for as far as it may be.
func (c *Conn) readsForSign(head *pipeline.Command) bool {
	if c.ahead.signs.WantsMore(c.socketWith(c.socket.UnreadBytes()), c.ahead.input.Held()) || c.HasWaits() || head != nil && head.Removes {
		return true
	}
	c.touchIn(presence.RoundTrip)
	return false
}
