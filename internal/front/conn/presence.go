package conn

import (
	"time"

	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/proto/command"
)

// A hang-up reaches a socket only behind all of its client's input, so a full socket is no sign that a client is there. Four things are:
//
//   - a socket that has had room for a round trip,
//   - a reply that left a round trip ago, since a client that has closed answers that with a reset,
//   - output that waits for the client, for the same reason,
//   - and more input than its kernel can have held, which shows that it was there when that began to come.
//
// A connection that is held up and has none of these reads ahead to find out (readahead.go). If that takes more memory than
// it may have, its pipeline treats the client as gone until there is a sign again.

const (
	// roundTrip is taken for that of any client.
	roundTrip = 100 * time.Millisecond
	// lookAgain is the pause between two looks.
	lookAgain = 25 * time.Millisecond
	// enoughDryLooks stand for a socket with room, if its client never stops sending. They are counted, and not
	// timed, so that a slow machine takes longer to find out, and never gives up on a client for that.
	enoughDryLooks = 20
	// longStall is how long a pipeline with plain writes stands still before it is read ahead. One with a pop or wait has readAheadAfter.
	longStall = 250 * time.Millisecond
	// sendBuffer is taken for the most that a client's kernel holds for a socket, which by default is 4 MiB on Linux and macOS.
	// One that holds more hides a hang-up for another signLife for each sendBuffer.
	sendBuffer = 6 << 20
	// signLife is how long a bulk load is left unread after a sign.
	signLife = 500 * time.Millisecond
)

// signs has what a connection has noticed of its client. Each is a time, or zero.
type signs struct {
	// fullAt is when the socket last may have been full.
	fullAt time.Duration
	// readAt is that of the latest turn with input, in which so many bytes came.
	readAt    time.Duration
	readBytes int
	// repliedAt is that of some output, and provenAt that of earlier output which has drawn no reset.
	repliedAt, provenAt time.Duration
	// lookedAt is that of the latest look, if that has found nothing out. dryLooks counts those since the last sign
	// that have found the socket empty, of which the latest was at dryAt.
	lookedAt, dryAt time.Duration
	dryLooks        int
	// thereAt is that of the latest sign while the connection has been read ahead.
	thereAt time.Duration
	// countedAt is when so many bytes had reached the socket, while it is being read for a sign.
	countedAt time.Duration
	counted   uint64
}

// noteArrived takes the count of all bytes that have reached the socket.
func (s *signs) noteArrived(bytes uint64) {
	if s.countedAt != 0 && bytes > s.counted+sendBuffer {
		s.thereAt, s.countedAt = max(s.thereAt, s.countedAt), 0
	}
}

// wantsMore reports whether a connection that holds so much input should be read on. Past a sendBuffer, its client has been seen to
// send all the time, and would only fill the memory. It is then read only as far as it takes to see it again.
func (s *signs) wantsMore(now time.Duration, held int, arrived uint64) bool {
	if held >= sendBuffer && now-s.thereAt < signLife {
		s.countedAt = 0
		return false
	}
	if s.countedAt == 0 {
		s.countedAt, s.counted = now, arrived
	}
	return true
}

func (s *signs) noteLook(now time.Duration, unread int) {
	if s.lookedAt = now; unread == 0 && now-s.dryAt >= lookAgain {
		s.dryAt, s.dryLooks = now, s.dryLooks+1
	}
}

func (s *signs) noteRead(now time.Duration, bytes int) {
	if s.readAt != now {
		s.readAt, s.readBytes = now, 0
	}
	if s.readBytes += bytes; s.readBytes >= leastWindow {
		s.fullAt = now
	}
}

func (s *signs) noteOutput(now time.Duration) {
	if now-s.repliedAt >= roundTrip {
		s.provenAt, s.repliedAt = s.repliedAt, now
	}
}

// seenAt returns when the client was last known to be there, given the bytes that wait in its socket now.
func (c *Conn) seenAt(unread int) time.Duration {
	s, now := &c.ahead.signs, c.Now()
	if unread >= leastWindow {
		s.fullAt = now
	}
	switch s.noteArrived(c.received + uint64(unread)); {
	case s.fullAt == 0, now-s.fullAt >= roundTrip, c.IsCongested():
		return now
	case now-s.repliedAt >= roundTrip:
		return max(c.pipe.Earliest(), s.thereAt, s.repliedAt)
	}
	return max(c.pipe.Earliest(), s.thereAt, s.provenAt)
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
	unread := c.socket.UnreadBytes()
	seenAt := c.seenAt(unread)
	if s.noteLook(now, unread); s.dryLooks >= enoughDryLooks {
		seenAt = now
	}
	if c.pipe.NoteSeen(now, seenAt); c.pipe.IsSeen(now) {
		s.lookedAt, s.dryLooks = 0, 0
		return true
	}
	if c.hasMemoryAhead() {
		c.Touch()
		return false
	}
	if now-s.repliedAt < roundTrip { // that reply is about to be a sign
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
			time.AfterFunc(lookAgain, func() { c.AfterLook(then) })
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
	c.pauseFor(lookAgain)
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
	case s.lookedAt != 0 && now-s.lookedAt < longStall && c.hasMemoryAhead():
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
	c.touchIn(roundTrip)
	return false
}

// readsForSign is the end of readsForHangUp. A pop must know of a hang-up at once, so it is read for as far as it may be.
func (c *Conn) readsForSign(head *pipeline.Command) bool {
	s, unread := &c.ahead.signs, c.socket.UnreadBytes()
	s.thereAt = c.seenAt(unread)
	if s.wantsMore(c.Now(), c.ahead.input.Held(), c.received+uint64(unread)) || c.HasWaits() || head != nil && head.Removes {
		return true
	}
	c.touchIn(roundTrip)
	return false
}
