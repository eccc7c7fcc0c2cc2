package driver

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Only a first command with a key can carry a block's request ID at every feature level. So where the ID is
// the client's own, a block that starts with another gets an opener: an EXISTS of its first key, whose reply is dropped.

// scopeBlock sees to a block that writes, given the index of its first command.
func (c *Caller) scopeBlock(r *request, block []command.Command, first int) []command.Command {
	keyed := first + slices.IndexFunc(block[first:], func(c command.Command) bool { return c.HasKey && !isWatch(c.Spec) })
	switch {
	case keyed <= first:
	case c.hasID || block[first].RequestID != nil:
		r.key, r.scoped = append(r.key[:0], block[keyed].Key...), true
	case !c.client.options.NoRequestIDs:
		opener, _ := command.Parse([][]byte{[]byte("EXISTS"), block[keyed].Key})
		block, r.hasOpener = slices.Insert(block, first, opener), true
	}
	return block
}

// dropOpener readies the outcome of a block that has one for its caller.
func (r *request) dropOpener() {
	if long, isLong := r.err.(*LongReply); isLong { //nolint:errorlint // It is never wrapped.
		long.hasOpener = true
	}
	r.reply = withoutOpener(r.reply)
}

// withoutOpener takes the reply of EXEC, or its first piece.
func withoutOpener(reply []byte) []byte {
	header, err := resp.ParseItem(reply)
	if err != nil || header.Kind != resp.Array || header.Children == 0 {
		return reply
	}
	const headerAndOpener = 2
	lines := bytes.SplitAfterN(reply, []byte("\n"), headerAndOpener+1)
	return append(resp.AppendCommandHeader(nil, header.Children-1), lines[headerAndOpener]...)
}

// droppingOpener returns what takes each piece in place of done.
func (l *LongReply) droppingOpener(done func([]byte, bool, error)) func([]byte, bool, error) {
	return func(piece []byte, more bool, err error) {
		if len(piece) > 0 {
			piece, l.hasOpener = withoutOpener(piece), false
		}
		done(piece, more, err)
	}
}
