package client

import "lanternfall.example/tallow/internal/client/driver"

// InPieces returns a Caller whose long replies end in a *LongReply, rather than being gathered in memory.
// That holds for those over 4 MiB, and for shorter ones while the client holds 16 MiB of such replies.
func (c Caller) InPieces() Caller { return Caller{c.caller.InPieces(), c.hook} }

// A LongReply is a reply that is still at its node, as of the moment that its command ran. A Caller
// made by InPieces gets one as its error, and must read it to its end or close it.
// A Stream's later writes to that partition wait for the end of a read, and fail if it breaks off or is closed.
type LongReply struct{ reply *driver.LongReply }

func (l *LongReply) Error() string { return l.reply.Error() }

// Next passes done the next piece of the reply in wire form, which may be empty, or else an error. After an error,
// or once more is false, the reply has ended. Done must neither block nor use the client, and must copy what it keeps.
func (l *LongReply) Next(done func(piece []byte, more bool, err error)) { l.reply.Next(done) }

// Close lets the node forget the rest.
func (l *LongReply) Close() { l.reply.Close() }
