package engine

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/proto/call"
)

// maxKeptReplyBytes bounds a reply that may be stored for a year, and is read on the core.
const maxKeptReplyBytes = 64 << 10

var errKeptReplyTooLong = fmt.Sprintf(
	"OOM the reply under a kept request ID may have %d bytes at most, so nothing was changed; read long values outside the block", maxKeptReplyBytes)

// isKept reports whether a decoded call has a kept request ID.
func isKept(c *call.Call) bool { return c.RequestID != nil && c.ID.Keep > 0 }

// dateKept says when the kept ID of a call that has just run is forgotten. That is no sooner than for a dated ID,
// since gateways, clients and adapters retry by themselves, and a retry under a forgotten ID would run.
func (x *execution) dateKept(requests []idtable.Request) {
	for i := range requests {
		requests[i].Time = max(x.entry.Time, x.tx.Time())
		requests[i].Keep = max(requests[i].Keep, int64(x.retention/time.Second))
	}
}

// refusesLongKeptReply takes back a call that has just run, if its reply is too long to keep. That of a pivot includes the other slots'.
func (x *execution) refusesLongKeptReply(c *call.Call) (refused bool) {
	if !isKept(c) {
		return false
	}
	size := len(x.out.Body)
	if c.Step != nil {
		for _, piece := range c.Step.Around {
			size += len(piece)
		}
	}
	if refused = size > maxKeptReplyBytes; refused {
		x.refuse(errKeptReplyTooLong)
	}
	return refused
}
