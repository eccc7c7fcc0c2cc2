package engine

import (
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/data/idtable"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// maxKeptReplyBytes bounds a reply that may be stored for a year, and is read on the core.
const maxKeptReplyBytes = 64 << 10

var errKeptReplyTooLong = fmt.Sprintf(
	"OOM the reply under a kept request ID may have %d bytes at most, so nothing was changed; read long values outside the block", maxKeptReplyBytes)

// isKept reports whether a decoded call has a kept request ID.
func isKept(c *call.Call) bool { return c.RequestID != nil && c.ID.Keep > 0 }

// dateKept says when the kept ID of a call that has just run is forgotten. That is no sooner than for a dated ID,
// since gateways, clients and adapters retry by themselves, and a retry under a forgotten ID would run.
func (x *execution) dateKept(request *idtable.Request, reply []byte) {
	request.Time = max(x.entry.Time, x.tx.Time())
	request.Keep = max(request.Keep, int64(x.retention/time.Second))
	if twophase.IsReferral(reply) && x.scope.Level() >= sinceReferralsLast {
		request.Keep += referralMarginSeconds
	}
}

// referralMarginSeconds is how much longer than its KEEP a referral lasts. Its block may run up to a timeout after it has passed there.
const referralMarginSeconds = 3600

// prolongPart follows each call that has found a stored reply. A kept request may have several records: its referrals, or one for each
// part that it is run in. All must last as long as the one that this attempt may go on to make, or a retry could run something again.
// So if the record is such a one, this ends the call's pauses, and has it count from now.
func (x *execution) prolongPart(request idtable.Request, stored *idtable.Reply) error {
	if request.Keep == 0 || x.scope.Level() < sinceReferralsLast {
		return nil
	}
	reply, _ := stored.Bytes() // a kept one is at hand
	id, origin := requestid.CutOrigin(x.call.RequestID)
	if isPart := x.call.Step == nil && (origin != nil || requestid.IsKeptSuccessor(id)); !isPart && !twophase.IsReferral(reply) {
		return nil
	}
	x.dateKept(&request, reply)
	x.tx.PrepareEnd(len(reply))
	x.remembered = true
	return x.partition.RequestIDs().Prolong(request)
}

// refusesLongKeptReply takes back a call that has just run, if its reply is too long to keep.
// A vote is never stored, and the pivot's own replies may be only the means to the block's.
func (x *execution) refusesLongKeptReply(c *call.Call) (refused bool) {
	size := len(x.out.Body)
	switch s := c.Step; {
	case !isKept(c):
		return false
	case s == nil, s.IsOpen:
	case s.Kind == twophase.Prepare, x.scope.Level() >= sinceOnlyStoredRepliesCount:
		return false
	default:
		for _, piece := range s.Around {
			size += len(piece)
		}
	}
	return x.refusesToKeep(size)
}

// refusesLongKeptDecision is refusesLongKeptReply for a Decide that follows votes, once its output is what it would store.
func (x *execution) refusesLongKeptDecision() (refused bool) {
	return isKept(x.call) && !x.call.Step.IsOpen && x.scope.Level() >= sinceOnlyStoredRepliesCount && x.refusesToKeep(len(x.out.Body))
}

func (x *execution) refusesToKeep(replyBytes int) (refused bool) {
	if refused = replyBytes > maxKeptReplyBytes; refused {
		x.refuse(errKeptReplyTooLong)
	}
	return refused
}
