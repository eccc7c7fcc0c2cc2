package conn

import (
	"time"

	"lanternfall.example/tallow/internal/front/transport"
)

// An endpoint is a Conn as its transport sees it. The separate type keeps these methods from a [Handler].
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
	e.conn.touch()
}

func (e endpoint) SafeUntil() time.Duration {
	c, config := e.conn, &e.conn.worker.server.config
	switch {
	case c.pipe.Count() == 0 || !c.session.Authenticated():
		return c.opened + min(briefStall, config.IdleGrace)
	case c.dirty || c.calls > 0 || c.isSubscriber() || c.congested() || c.socket.UnreadBytes() > 0:
		return c.worker.now + config.IdleGrace
	case c.midRequest() || !c.session.Transaction.Empty():
		return c.lastActive + config.StallTimeout
	}
	return c.lastActive + config.IdleGrace
}
