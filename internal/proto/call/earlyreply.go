package call

import (
	"bytes"

	"lanternfall.example/tallow/internal/proto/resp"
)

// MaxEarlyReplyBytes bounds the body of an EarlyReply, which is sent twice and counts against no budget.
const MaxEarlyReplyBytes = 16 << 10

// An EarlyReply is the reply of a gateway's provisional pop, sent while the pop under it may still be withdrawn.
// The gateway may pass it on once it has passed on that pop's. The request stays open at the node until its verdict,
// so if the pop under it is withdrawn, the node runs it again in its place in line, and sends another reply.
type EarlyReply struct {
	Partition int64
	// Version names this run of the pop within its partition, and After names the run that it depends on, or is zero.
	Version, After uint64
	Body           []byte
}

// earlyReplyHeader begins a RESP3 push of the four fields. It follows the request's tag on the gateway's link.
const earlyReplyHeader = ">4\r\n"

// Header returns what precedes the rendered Body on the wire.
func (r EarlyReply) Header() []byte {
	header := resp.AppendWireInt(append(make([]byte, 0, 64), earlyReplyHeader...), r.Partition)
	return resp.AppendWireInt(resp.AppendWireInt(header, int64(r.Version)), int64(r.After))
}

// ParseEarlyReply reports whether a whole frame is an EarlyReply, and returns that with a Body in wire form that points into the frame.
func ParseEarlyReply(frame []byte) (_ EarlyReply, ok bool) {
	rest, ok := bytes.CutPrefix(frame, []byte(earlyReplyHeader))
	var numbers [3]int64
	for i := 0; i < len(numbers) && ok; i++ {
		item, err := resp.ParseItem(rest)
		numbers[i], rest, ok = item.Int, rest[item.Size:], err == nil && item.Kind == resp.Int
	}
	return EarlyReply{numbers[0], uint64(numbers[1]), uint64(numbers[2]), rest}, ok
}
