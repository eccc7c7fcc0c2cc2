package serve

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

// refuseOutOfTurn ends a request that follows a refusal.
//
// That is itself noted only if the request was held: by then the client may have heard of
// the first refusal, and sent more behind this one. A chained request is noted too. Were it always,
// streams that share a connection could keep each other refused for good.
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

// followsUnapplied reports whether a request follows one that is still in the log. That one may yet meet a limit,
// which can't take back the entries behind it. So a chained request, which must not pass any refusal, waits.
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

// expire ends the started requests that arrived by the given time.
func (in *inflight) expire(by time.Duration) {
	var ended []pending
	for _, q := range [...]*fifo.Queue[pending]{&in.reads, &in.writes} {
		for q.Len() > 0 && q.Front().arrived <= by {
			ended = append(ended, q.Pop())
		}
	}
	if len(ended) > 0 {
		in.giveUp(ended...)
	}
}

// expireOverdue is expireStarted for a replica that goes on. It spares a committed write that takes data, and the
// rest of that one's pipeline: they only wait to be applied, and UNKNOWN would lose what is removed.
//
// Tallow's own client keeps time by itself, and cancels a write when that is up. While a backup works, such a write
// has its full time from when it was logged. While none does, a cancelled one ends at once.
// It still waits for one that takes data and has committed.
func (in *inflight) expireOverdue(by time.Duration) {
	r := in.replica
	switch {
	case !r.Serving() && slices.ContainsFunc(in.writes.Items(), in.isPatient):
		in.giveUpWhere(in.isPatient, func(p pending) bool { return p.arrived <= by })
		return
	case in.writes.Len() == 0 || !r.Serving() || in.writes.Front().arrived > by && r.HasWorkingQuorum():
		in.expire(by)
		return
	}
	mayCommit := r.HasWorkingQuorum()
	isLate := func(p pending) bool {
		switch {
		case !p.Write || !p.InRuns:
			return p.arrived <= by
		case mayCommit:
			return p.started <= by
		}
		return p.arrived <= by || p.Abandoned.Load()
	}
	willDeliver := func(p pending) bool {
		return in.isPatient(p) || p.Takes && p.at.Seq <= r.Commit() && (p.InRuns || !p.Abandoned.Load())
	}
	in.giveUpWhere(willDeliver, isLate)
}

// giveUpWhere gives up the started requests that are late. It spares a write that will deliver what it takes, and the rest of that one's pipeline.
func (in *inflight) giveUpWhere(willDeliver, isLate func(pending) bool) {
	pipelines := map[uint64]bool{}
	for _, p := range in.writes.Items() {
		pipelines[p.Conn] = pipelines[p.Conn] || willDeliver(p) && !p.InRuns
	}
	var ended []pending
	for _, q := range [...]*fifo.Queue[pending]{&in.reads, &in.writes} {
		q.Truncate(len(slices.DeleteFunc(q.Items(), func(p pending) bool {
			overdue := isLate(p) && !willDeliver(p) && !pipelines[p.Conn]
			if overdue {
				ended = append(ended, p)
			}
			return overdue
		})))
	}
	if len(ended) > 0 {
		in.giveUp(ended...)
	}
}

// giveUp ends requests that have left their queue, and those that were sent behind them.
// A read with a write in the log behind it is as much in doubt as that write: sent again, it might see the write.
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
