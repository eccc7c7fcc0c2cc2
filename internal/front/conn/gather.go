package conn

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Data may be taken behind a range that is not waited for. If that range turns out long, all of its reply is gathered
// before the first byte is sent. A break then costs only that reply, and not the connection with what was taken.

const (
	errBrokeOff      command.Error = "TRYAGAIN the long reply broke off before any of it was sent"
	errWriteBrokeOff command.Error = "UNKNOWN the block has run, but its long reply broke off before any of it was sent"
)

// A gathered is the start of a long reply, in wire form.
type gathered struct {
	pieces [][]byte
	ended  bool // what is left of the reply goes straight to the client
}

func (op *Call) isGathering() bool { return op.gathered != nil && !op.gathered.ended }

// guardStream is called when a reply that was not waited for is the next to be sent, and is long.
func (op *Call) guardStream() {
	op.unawaited = false
	f := &op.conn.order.fragile
	if f.lastTaker > op.Number {
		op.gathered = &gathered{}
		return
	}
	op.fragile, f.numbers = true, slices.Insert(f.numbers, 0, op.Number) // it is not too late to wait for it
}

// gather keeps the piece that has been pulled.
func (op *Call) gather(err error) {
	switch {
	case err != nil && op.Write:
		op.dropGathered(errWriteBrokeOff)
		return
	case err != nil:
		op.dropGathered(errBrokeOff)
		return
	}
	wire := op.Reply.Body
	if !op.rendered {
		wire = resp.Render(nil, wire, op.protocol)
	}
	switch c := op.conn; {
	case c.hasRoom(len(wire)):
		op.hold(len(wire))
		op.gathered.pieces, op.gathered.ended = append(op.gathered.pieces, slices.Clone(wire)), !op.hasMore()
		op.Reply.Body = op.Reply.Body[:0]
	case op.Write: // its reply can't be asked for again
		op.gathered.ended = true
	default:
		op.dropGathered(command.ErrNoRoomForReply)
	}
}

// dropGathered puts an error in place of the reply, and refuses the commands behind it that have not started.
func (op *Call) dropGathered(reason command.Error) {
	for _, piece := range op.gathered.pieces {
		op.hold(-len(piece))
	}
	op.closeStream()
	op.gathered, op.Reply.Body, op.rendered = nil, resp.AppendError(nil, reason.Error()), false
	op.noteWithheld()
	op.releaseOrder()
}

func (c *Conn) sendGathered(op *Call) error {
	if op.gathered == nil {
		return nil
	}
	pieces := op.gathered.pieces
	op.gathered = nil
	err := c.sendOutput()
	for i := 0; i < len(pieces) && err == nil; i++ {
		op.hold(-len(pieces[i]))
		err = c.send(segment{data: pieces[i], given: true})
	}
	return err
}
