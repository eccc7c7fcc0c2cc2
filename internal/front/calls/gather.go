package calls

import (
	"lanternfall.example/tallow/internal/base/buffers"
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
		if op.line.pipe.SecureRange(&op.Command) {
			return true
		}
		op.gathered = &gathered{op: op}
	}
	ln, piece := op.line, op.Reply.Body
	if !op.rendered {
		piece = resp.Render(nil, piece, op.protocol)
	}
	op.gathered.pieces.Push(buffers.Segment{Data: piece, Given: true})
	op.Hold(len(piece))
	op.Reply.Body = nil
	ln.settleAccount()
	switch {
	case ln.IsStrained():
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
	op.Hold(-op.gathered.pieces.Held())
	op.gathered = nil
	op.refuseReply(reason)
	op.StopFollowers()
	op.line.Touch()
}

// gathered is a whole reply in wire form. It is still sent at its client's pace, since the writes behind it wait for that.
type gathered struct {
	op     *Call
	pieces buffers.Queue
}

func (g *gathered) Next(done func(piece []byte, more bool, err error)) {
	piece := g.pieces.Front()
	g.pieces.Consume(len(piece))
	g.op.Hold(-len(piece))
	done(piece, !g.pieces.IsEmpty(), nil)
}

func (*gathered) Close() {}
