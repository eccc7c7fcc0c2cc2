package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// This file keeps a connection's order when one of its requests fails. The client will send that one again, so those
// that it had sent behind it must not run first. [call.Turn] says which they are.

// refuseOutOfTurn ends a request that follows a refusal.
//
// This refusal holds back later requests in turn only if the request had been held, or is chained. While it was held,
// the client may have heard of the first refusal and sent more behind this one. If every refusal counted, callers that
// share a connection could keep each other refused for ever.
func (h *Host) refuseOutOfTurn(request *call.Request, wasHeld bool) {
	// Stock clients resend a pipeline's redirected commands together, so repeat a redirect.
	request.Outcome, request.MovedTo = call.OutOfTurn, request.RefusalTarget()
	if request.MovedTo != 0 {
		request.Outcome = call.Moved
	}
	if wasHeld || request.IsChained() || request.FollowsLimit() {
		request.NoteRefusal()
	}
	h.handBack(request)
}

// followsUnapplied reports whether a request was sent behind one that is still in the log. That one may yet fail at a
// limit, when it would be too late to take back the entries behind it. So a chained request, which must pass no refusal,
// waits for it.
func (in *inflight) followsUnapplied(p pending) bool {
	return slices.ContainsFunc(in.writes.Items(), func(earlier pending) bool {
		return earlier.Conn == p.Conn && p.Follows(earlier.Number)
	})
}

// releaseChain lets what waits behind a chained request go on, or be refused with it, once that has been applied.
func (in *inflight) releaseChain(request *call.Request) {
	if command.RefusalIn(request.Reply.Body) == command.Withheld {
		request.NoteRefusal()
	}
	in.replica.admission.retryHeld = true
}

// giveUp ends started requests whose fate is not known, and those that were sent behind them. The given ones have left
// their queues. A read with a write in the log behind it is as much in doubt as that write: if it were sent again, it
// might see the write.
func (in *inflight) giveUp(ended ...pending) {
	r := in.replica
	ended = append(ended, in.takeFollowers(ended)...)
	slices.SortFunc(ended, byTicket)
	lastWrite := map[uint64]uint64{} // by connection
	for _, p := range ended {
		if p.Write && !p.InRuns {
			lastWrite[p.Conn] = p.Number
		}
	}
	if c := r.running; c != nil && c.Request != nil && lastWrite[c.Conn] > c.Number {
		c.inDoubt = true
	}
	for _, p := range ended {
		if p.Write || lastWrite[p.Conn] > p.Number {
			r.host.finish(p.Request, call.Unknown)
		} else {
			r.host.finish(p.Request, call.Unavailable)
		}
	}
}

// takeFollowers removes the started requests from the connections of the given ones. A connection of
// Tallow's own client carries many runs, and that client gives up the rest of a run by itself.
func (in *inflight) takeFollowers(leaders []pending) (followers []pending) {
	conns := map[uint64]bool{}
	for _, p := range leaders {
		conns[p.Conn] = p.Refusals != nil && !p.InRuns
	}
	for _, q := range [...]*fifo.Queue[pending]{&in.reads, &in.writes} {
		kept := q.Items()[:0]
		for _, p := range q.Items() {
			if conns[p.Conn] {
				followers = append(followers, p)
			} else {
				kept = append(kept, p)
			}
		}
		q.Truncate(len(kept))
	}
	return followers
}

// unorder takes a step or a waiter out of its connection's order. It may wait for a long time, even for a later request
// of the same connection, so it must not hold that up.
func unorder(request *call.Request, ticket uint64) {
	const noConnection = 1 << 63
	request.Conn, request.Behind = noConnection|ticket, false
	request.Refusals, request.Since, request.Declared, request.InRuns = nil, request.Number, false, false
}
