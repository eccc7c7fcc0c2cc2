package conn

import (
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Deep in a pipeline, calls that take data no longer wait for each range before them. If such a range turns
// out long, and a call that takes data has passed it, its reply must not break off. So that is gathered before any of
// it is sent, and the read is refused if it breaks off or finds no memory. The connection and the later replies survive.

const errBrokeOff command.Error = "TRYAGAIN the long reply of this read broke off before any of it was sent"

// secureReply is called for the next reply until it returns true, if that is long.
func (op *Call) secureReply() (maySend bool) {
	if op.gathered == nil {
		if op.conn.pipe.SecureRange(&op.Command) {
			return true
		}
		op.gathered = &gathered{op: op}
	}
	c, piece := op.conn, op.Reply.Body
	if !op.rendered {
		piece = resp.Render(nil, piece, op.protocol)
	}
	op.gathered.pieces.push(segment{data: piece, given: true})
	op.hold(len(piece))
	op.Reply.Body = nil
	c.settleAccount()
	switch {
	case c.account.Strained(c.heldBytes()):
		op.refuseGathered(command.ErrNoMemoryForReply)
	case op.hasMore():
		op.pulling = true
		op.Pull(op.pulled)
	default:
		op.pieces, op.gathered, op.rendered = op.gathered, nil, true
		return true
	}
	return false
}

func (op *Call) refuseGathered(reason command.Error) {
	op.hold(-op.gathered.pieces.bytes)
	op.gathered = nil
	op.refuseReply(reason)
	op.StopFollowers()
	op.conn.touch()
}

// gathered is a whole reply in wire form. It is still sent at its client's pace, since the writes behind it wait for that.
type gathered struct {
	op     *Call
	pieces backlog
}

func (g *gathered) Next(done func(piece []byte, more bool, err error)) {
	piece := g.pieces.front()
	g.pieces.consume(len(piece))
	g.op.hold(-len(piece))
	done(piece, !g.pieces.empty(), nil)
}

func (*gathered) Close() {}
