package driver

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Only a first command with a key can carry a block's request ID at every feature level. So a block that starts with
// another gets an ID carrier: an EXISTS of its first key, whose reply is dropped. Under a caller's ID it gets one only if its
// first command takes no ONCE, so that it is the same block as any other client would send.

// scopeBlock sees to a block that writes, given the index of its first command.
func (c *Caller) scopeBlock(r *request, block []command.Command, first int) []command.Command {
	keyed := first + slices.IndexFunc(block[first:], func(c command.Command) bool { return c.HasKey && !isWatch(c.Spec) })
	switch {
	case keyed <= first:
	case c.hasID && takesOnce(block[first], c.id) || block[first].RequestID != nil:
		r.key = append(r.key[:0], block[keyed].Key...)
	case c.hasID || !c.client.options.NoRequestIDs || c.client.needsOwnID(r):
		carrier, _ := command.Parse([][]byte{[]byte("EXISTS"), block[keyed].Key})
		block, r.hasIDCarrier = slices.Insert(block, first, carrier), true
	}
	return block
}

func takesOnce(cmd command.Command, id string) bool {
	_, err := command.Parse(append([][]byte{[]byte("ONCE"), []byte(id)}, cmd.Args...))
	return err == nil
}

// dropIDCarrier readies the outcome of a block that has one for its caller.
func (r *request) dropIDCarrier() {
	if long, isLong := r.err.(*LongReply); isLong { //nolint:errorlint // It is never wrapped.
		long.hasIDCarrier = true
	}
	r.reply = withoutIDCarrier(r.reply)
}

// withoutIDCarrier takes the reply of EXEC, or its first piece.
func withoutIDCarrier(reply []byte) []byte {
	header, err := resp.ParseItem(reply)
	if err != nil || header.Kind != resp.Array || header.Children == 0 {
		return reply
	}
	const headerAndIDCarrier = 2
	lines := bytes.SplitAfterN(reply, []byte("\n"), headerAndIDCarrier+1)
	return append(resp.AppendCommandHeader(nil, header.Children-1), lines[headerAndIDCarrier]...)
}

// droppingIDCarrier returns what takes each piece in place of done.
func (l *LongReply) droppingIDCarrier(done func([]byte, bool, error)) func([]byte, bool, error) {
	return func(piece []byte, more bool, err error) {
		if len(piece) > 0 {
			piece, l.hasIDCarrier = withoutIDCarrier(piece), false
		}
		done(piece, more, err)
	}
}
