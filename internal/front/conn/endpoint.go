package conn

import (
	"time"

	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/transport"
)

// An endpoint is a Conn as its transport and its line see it. The separate type keeps these methods from a [Handler].
type endpoint struct{ conn *Conn }

func (e endpoint) Receive(data []byte) { e.conn.receive(data) }
func (e endpoint) EndInput()           { e.conn.endInput() }
func (e endpoint) Disconnect()         { e.conn.disconnect() }
func (e endpoint) Evict(reason string) { e.conn.evict(reason) }
func (e endpoint) Abort()              { e.conn.abort() }

func (e endpoint) HangUp(transport.HangUp) { e.conn.noteHangUp() }

func (e endpoint) Writable(progress bool) {
	if progress {
		e.conn.noteProgress()
	}
	e.conn.Touch()
}

func (e endpoint) SafeUntil() time.Duration {
	c, config := e.conn, &e.conn.worker.server.config
	switch {
	case c.pipe.Count() == 0 || !c.session.Authenticated():
		return c.opened + min(calls.BriefStall, config.IdleGrace)
	case c.IsBusy() || c.isSubscriber() || c.IsCongested() || c.socket.UnreadBytes() > 0:
		return c.Now() + config.IdleGrace
	case c.midRequest() || !c.session.Transaction.Empty():
		return c.lastActive + config.StallTimeout
	}
	return c.lastActive + config.IdleGrace
}

func (e endpoint) Advance()         { e.conn.advance() }
func (e endpoint) IsHeldBack() bool { return e.conn.heldBack }
func (e endpoint) Sender() string   { return e.conn.currentSender() }

func (e endpoint) HeldBytes() int {
	return e.conn.unfinishedBytes() + e.conn.ahead.input.Held() + e.conn.pushes.HeldBytes()
}

func (e endpoint) NoteOutput() {
	e.conn.sentLastAt = e.conn.Now()
	e.conn.ahead.signs.NoteOutput(e.conn.Now())
	e.conn.noteProgress()
}

// Visit implements pacing.Reader.
func (e endpoint) Visit(mostReads int) (started, commands int) {
	c := e.conn
	count, underWay := c.pipe.Count(), c.pipe.UnderWay()
	for more := true; more && mostReads > 0 && c.state < orphaned && !c.heldBack && !c.inputEnded; mostReads-- {
		more = c.socket.(transport.Pollable).Read()
	}
	c.Touch()
	return c.pipe.UnderWay() - underWay, int(c.pipe.Count() - count)
}
